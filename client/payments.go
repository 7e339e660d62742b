package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Hold sets an amount aside for a payee, whose processor may accept or refuse it until a time. After that it
// lapses. If the outcome is ledger.Held, the result's position names the hold.
func (c *Orders) Hold(
	ctx context.Context, key ledger.Key, from, to ledger.Account, amount int64, until time.Time,
) (Result, error) {
	nanoseconds, err := LogTime(until)
	if err != nil {
		return Result{Key: key}, err
	}
	return c.commitOne(ctx, ledger.Entry{Key: key, From: from, To: to, Amount: amount, HoldUntil: nanoseconds})
}

// LogTime returns a time in the form of an entry's Deadline or HoldUntil.
func LogTime(t time.Time) (int64, error) {
	nanoseconds := t.UnixNano()
	if nanoseconds <= 0 || !time.Unix(0, nanoseconds).Equal(t) {
		return 0, fmt.Errorf("%w: the log's times are from 1970 to 2262", ErrInvalid)
	}
	return nanoseconds, nil
}

// Accept pays out the hold at a position, which must be payable to the processor.
func (c *Orders) Accept(ctx context.Context, key ledger.Key, hold uint64) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Accept, Key: key, Resolves: hold})
}

// AcceptPart pays out only an amount of the hold, and gives the rest back to its payer. If the hold
// has less, the outcome is Invalid, and the hold stays open.
func (c *Orders) AcceptPart(ctx context.Context, key ledger.Key, hold uint64, amount int64) (Result, error) {
	if amount <= 0 {
		return Result{}, fmt.Errorf("%w: the amount must be at least 1", ErrInvalid)
	}
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Accept, Key: key, Resolves: hold, Amount: amount})
}

// Refuse gives the hold at a position back to its payer. The authority may also refuse one from an embargoed account or a suspended processor.
func (c *Orders) Refuse(ctx context.Context, key ledger.Key, hold uint64) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Refuse, Key: key, Resolves: hold})
}

// Freeze stops all debits of one of the processor's accounts. It can still be paid.
func (c *Orders) Freeze(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Freeze, Key: key, From: account})
}

// Unfreeze allows debits again.
func (c *Orders) Unfreeze(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Unfreeze, Key: key, From: account})
}

// Embargo freezes anyone's account, in a way that its own processor cannot undo. Only the authority may.
func (c *Orders) Embargo(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Embargo, Key: key, To: account})
}

// Lift ends an embargo. If the account's own processor has frozen it too, it stays frozen.
func (c *Orders) Lift(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Lift, Key: key, To: account})
}

// Permit lets one transfer out of an account that the processor has frozen or, as the authority, embargoed. That must have exactly
// this payee and amount. Freezing or unfreezing the account withdraws the permit. This takes protocol 6.
func (c *Orders) Permit(ctx context.Context, key ledger.Key, from, to ledger.Account, amount int64) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Permit, Key: key, From: from, To: to, Amount: amount})
}

// CloseAccount closes one of the processor's accounts. The outcome is ledger.Closed, or ledger.NotEmpty if the account has money,
// or an open hold from or to it. This takes protocol 6.
func (c *Orders) CloseAccount(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Close, Key: key, From: account})
}

// ReopenAccount undoes CloseAccount. The outcome is ledger.Invalid if the account is not closed.
func (c *Orders) ReopenAccount(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Reopen, Key: key, From: account})
}

// Transfer commits one transfer from one of the processor's accounts. A rejection, such as for
// insufficient funds, is an Outcome and not an error.
func (c *Orders) Transfer(ctx context.Context, key ledger.Key, from, to ledger.Account, amount int64) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Transfer, Key: key, From: from, To: to, Amount: amount})
}

// OpenAccount opens the processor's next account, whose index is the result's Opened.
func (c *Orders) OpenAccount(ctx context.Context, key ledger.Key, profile []byte) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Open, Key: key, Body: profile})
}

// Issue creates money in an account. Only the authority may.
func (c *Orders) Issue(ctx context.Context, key ledger.Key, to ledger.Account, amount int64) (Result, error) {
	own := ledger.Account{Processor: ledger.Authority}
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Issue, Key: key, From: own, To: to, Amount: amount})
}

// Redeem destroys money in the authority's own account. Only the authority may.
func (c *Orders) Redeem(ctx context.Context, key ledger.Key, amount int64) (Result, error) {
	own := ledger.Account{Processor: ledger.Authority}
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Redeem, Key: key, From: own, To: own, Amount: amount})
}
