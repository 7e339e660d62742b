package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has a call for each kind of payment. They are shorthands for Commit, which also takes an entry's
// optional fields: a Reference, a Deadline, and Linked to make a chain.

// Hold sets an amount aside for a payee, whose processor may accept or refuse it until a time. After that it
// lapses. If the outcome is ledger.Held, the result's position names the hold.
func (c *Client) Hold(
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
func (c *Client) Accept(ctx context.Context, key ledger.Key, hold uint64) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Accept, Key: key, Resolves: hold})
}

// AcceptPart pays out only an amount of the hold, and gives the rest back to its payer. If the hold
// has less, the outcome is Invalid, and the hold stays open.
func (c *Client) AcceptPart(ctx context.Context, key ledger.Key, hold uint64, amount int64) (Result, error) {
	if amount <= 0 {
		return Result{}, fmt.Errorf("%w: the amount must be at least 1", ErrInvalid)
	}
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Accept, Key: key, Resolves: hold, Amount: amount})
}

// Refuse gives the hold at a position back to its payer. The authority may also refuse one from an embargoed account or a suspended processor.
func (c *Client) Refuse(ctx context.Context, key ledger.Key, hold uint64) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Refuse, Key: key, Resolves: hold})
}

// Freeze stops all debits of one of the processor's accounts. It can still be paid.
func (c *Client) Freeze(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Freeze, Key: key, From: account})
}

// Unfreeze allows debits again.
func (c *Client) Unfreeze(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Unfreeze, Key: key, From: account})
}

// Embargo freezes anyone's account, in a way that its own processor cannot undo. Only the authority may.
func (c *Client) Embargo(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Embargo, Key: key, To: account})
}

// Lift ends an embargo. If the account's own processor has frozen it too, it stays frozen.
func (c *Client) Lift(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Lift, Key: key, To: account})
}

// Permit lets one transfer out of an account that the processor has frozen or, as the authority, embargoed. That must have exactly
// this payee and amount. Freezing or unfreezing the account withdraws the permit. This takes protocol 6.
func (c *Client) Permit(ctx context.Context, key ledger.Key, from, to ledger.Account, amount int64) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Permit, Key: key, From: from, To: to, Amount: amount})
}

// CloseAccount closes one of the processor's accounts. The outcome is ledger.Closed, or ledger.NotEmpty if the account has money,
// or an open hold from or to it. This takes protocol 6.
func (c *Client) CloseAccount(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Close, Key: key, From: account})
}

// ReopenAccount undoes CloseAccount. The outcome is ledger.Invalid if the account is not closed.
func (c *Client) ReopenAccount(ctx context.Context, key ledger.Key, account ledger.Account) (Result, error) {
	return c.commitOne(ctx, ledger.Entry{Kind: ledger.Reopen, Key: key, From: account})
}

// ProveBalance returns a receipt whose Balance is that of one of the processor's accounts at the receipt's position.
// It logs an entry that changes nothing, so it takes as long as a transfer, and makes this client the writer.
func (c *Client) ProveBalance(ctx context.Context, account ledger.Account) (*proof.Receipt, error) {
	if account.Processor != c.options.Processor {
		return nil, fmt.Errorf("%w: %v", ErrForeignAccount, account)
	}
	result, err := c.commitOne(ctx, ledger.Entry{Kind: ledger.Attest, Key: c.ownKey(), From: account})
	switch {
	case err != nil:
		return nil, err
	case result.Outcome == ledger.UnknownAccount:
		return nil, fmt.Errorf("%w: %v", ErrUnknownAccount, account)
	case result.Status != Committed || result.Outcome != ledger.Posted:
		return nil, fmt.Errorf("the attestation is %v, with the outcome %v", result.Status, result.Outcome)
	}
	return c.ReceiptAt(ctx, result.Position)
}

// EndOf returns the position at which one of the processor's holds has ended, or zero if it was open at another. It reads the log again, back
// to the hold, and goes on where it was if ctx ends and the call is repeated.
func (c *Client) EndOf(ctx context.Context, hold, through uint64) (uint64, error) {
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.End(request, hold, through) })
	if len(reply.Returns.Returns) == 0 {
		return 0, err
	}
	return reply.Returns.Returns[0].Position, nil
}

// HasNotice reads the log as EndOf does, for a notice between two positions that has the accounts and the reference of an entry.
func (c *Client) HasNotice(ctx context.Context, like ledger.Entry, after, through uint64) (bool, error) {
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.Notices(request, &like, after, through) })
	return len(reply.Returns.Returns) > 0, err
}
