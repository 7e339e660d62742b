package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// AccountsAtOnce is the most accounts in one read of balances.
const AccountsAtOnce = 1024

// Accounts is Balances for the processor's accounts from an index on, in order. It returns AccountsAtOnce of them, or fewer
// if there are no more.
func (c *Reader) Accounts(ctx context.Context, minPosition uint64, first uint32) (Balances, error) {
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

// Balances reads up to 1024 of the processor's own accounts at one position. That is no lower than any
// position that the client had reported before the call, nor than any committed before it was opened, nor
// than minPosition, for which it waits. The first read waits for the mirror: see Options.Accounts. A client that may be
// more than a few seconds behind the log waits until it is not, so there is no answer while the log is stalled.
func (c *Reader) Balances(ctx context.Context, minPosition uint64, accounts ...ledger.Account) (Balances, error) {
	accounts = slices.Clone(accounts)
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.Balances(request, accounts, minPosition) })
	return Balances(reply.Balances), err
}

// Balance reads what one account can spend, as Balances does.
func (c *Reader) Balance(ctx context.Context, account ledger.Account) (amount int64, position uint64, err error) {
	balances, err := c.Balances(ctx, 0, account)
	if err != nil {
		return 0, 0, err
	}
	if balances.Amounts[0] < 0 {
		return 0, balances.Position, fmt.Errorf("%w: %v", ErrUnknownAccount, account)
	}
	return balances.Amounts[0], balances.Position, nil
}

// Totals reads the sums over all of the processor's accounts, at a position as for Balances. It needs no mirror.
func (c *Reader) Totals(ctx context.Context, minPosition uint64) (Totals, error) {
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.Totals(request, minPosition) })
	return Totals(reply.Totals), err
}

// Holds lists up to limit open holds that the processor has placed or has to answer, from the first after a position.
// The limit is at most 10,000. They are read from the mirror, at a position as for Balances.
func (c *Reader) Holds(ctx context.Context, minPosition, after uint64, limit int) (Holds, error) {
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.Holds(request, after, limit, minPosition) })
	return Holds(reply.Holds), err
}

// HoldsOn is Holds for those that have set aside one account's money. Each call of either passes over all open holds.
func (c *Reader) HoldsOn(ctx context.Context, account ledger.Account, minPosition, after uint64, limit int) (Holds, error) {
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.HoldsOn(request, account, after, limit, minPosition) })
	return Holds(reply.Holds), err
}

// LastBalances is Balances at the last position that the client has verified, however old that is. It answers while the log
// is stalled, so it suits counting back to an earlier balance, and must not be taken for the present.
func (c *Reader) LastBalances(ctx context.Context, minPosition uint64, accounts ...ledger.Account) (Balances, error) {
	accounts = slices.Clone(accounts)
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.LastBalances(request, accounts, minPosition) })
	return Balances(reply.Balances), err
}

// Profile returns what one of the processor's own accounts was opened with, which may be nothing.
func (c *Reader) Profile(ctx context.Context, account ledger.Account) ([]byte, error) {
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.Profile(request, account) })
	return reply.Profile, err
}
