package client

import (
	"context"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// AccountsAtOnce is the most accounts in one read of balances.
const AccountsAtOnce = 1024

// Accounts is Balances for the processor's accounts from an index on, in order. It returns AccountsAtOnce of them, or fewer
// if there are no more.
func (c *Client) Accounts(ctx context.Context, minPosition uint64, first uint32) (Balances, error) {
	accounts := make([]ledger.Account, AccountsAtOnce)
	for i := range accounts {
		accounts[i] = ledger.Account{Processor: c.options.Processor, Index: min(first, ledger.MaxAccounts) + uint32(i)}
	}
	b, err := c.Balances(ctx, minPosition, accounts...)
	if end := slices.Index(b.Amounts, -1); end >= 0 { // accounts are opened in order
		b.Amounts, b.Held, b.Frozen, b.Embargoed, b.Closed = b.Amounts[:end], b.Held[:end], b.Frozen[:end], b.Embargoed[:end], b.Closed[:end]
	}
	return b, err
}
