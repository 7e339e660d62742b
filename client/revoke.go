package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Revocations keeps the users whom the log has revoked. The client calls it on its own goroutine.
type Revocations interface {
	// Add is called before the Feed gets that block or a later one, and before the client stops learning. It may repeat a user.
	Add(...ledger.User)
	Has(ledger.User) bool
}

// Errors of Revoke, after which the log does not list the users. A repeat does not help until the operators have acted.
var (
	ErrNoRevocations      = errors.New("the log lists revocations only once the network has switched to protocol 6")
	ErrTooManyRevocations = errors.New("the log's list of this processor's revocations is full, until the operators replace its key")
)

// Revoke logs that users have lost their rights, and ends the present generation. After the position that it returns, nothing is
// logged from a Backlog of theirs in any of the processor's clients that has Options.Revocations, whichever blocks that has read.
// After any other error than those above it may yet take effect, and can be repeated.
func (c *Client) Revoke(ctx context.Context, users ...ledger.User) (position uint64, err error) {
	if _, err := c.awaitProgress(ctx, func(at Progress) bool { return at.State != Learning }); err != nil {
		return 0, err
	}
	if c.Roster().Protocol < ledger.Protocol6 {
		return 0, ErrNoRevocations
	}
	if err := c.listRevoked(ctx, slices.Clone(users)); err != nil {
		return 0, err
	}
	var ended uint64
	if err := c.call(ctx, func(l *loop) { ended = l.writer.Progress().Generation; l.writer.EndGeneration() }); err != nil {
		return 0, err
	}
	at, err := c.awaitProgress(ctx, func(at Progress) bool { return at.Generation > ended })
	return at.Position, err
}

// RoomToRevoke returns how many more users the log's list takes. It does not wait, and may be too high while the client is learning.
func (c *Client) RoomToRevoke(context.Context) (int, error) {
	if c.running.Err() != nil {
		return 0, c.closed()
	}
	return ledger.FirstRevocations - int(c.roomUsed.Load()), nil
}

// listRevoked returns once the log's list has the users.
func (c *Client) listRevoked(ctx context.Context, users []ledger.User) error {
	users, err := c.unlisted(ctx, users)
	if err != nil || len(users) == 0 {
		return err
	}
	entries := make([]ledger.Entry, len(users))
	for i, user := range users {
		key, _ := c.revoking.LoadOrStore(user, c.ownKey())
		entries[i] = ledger.Revocation(c.options.Processor, key.(ledger.Key), user)
	}
	results, err := c.Commit(ctx, entries...)
	for i, r := range results {
		if r.Status != Committed && r.Status != Pending {
			c.revoking.CompareAndDelete(users[i], entries[i].Key)
		}
	}
	if err != nil {
		return err
	}
	if users, err = c.unlisted(ctx, users); len(users) > 0 {
		return ErrPending
	}
	return err
}

// unlisted returns the users that the log's list lacks, unless it has no room for any.
func (c *Client) unlisted(ctx context.Context, users []ledger.User) ([]ledger.User, error) {
	var listed ledger.Users
	if err := c.call(ctx, func(l *loop) { listed = l.writer.Revoked() }); err != nil {
		return nil, err
	}
	users = slices.DeleteFunc(users, func(u ledger.User) bool { return slices.Contains(listed, u) })
	if len(users) > 0 && listed.Room() == 0 {
		return nil, ErrTooManyRevocations
	}
	return users, nil
}

func (c *Client) awaitProgress(ctx context.Context, reached func(Progress) bool) (Progress, error) {
	const pollEvery = 10 * time.Millisecond
	for tick := time.Tick(pollEvery); ; {
		if at := c.Progress(); reached(at) {
			return at, nil
		}
		if _, err := await(ctx, c.session, tick); err != nil {
			return Progress{}, err
		}
	}
}

// isWithdrawn reports whether a backlog has been withdrawn, or its user is revoked at present. That may be undone before it is logged.
func (l *loop) isWithdrawn(b *Backlog) bool {
	return b.withdrawn.Load() || l.options.Revocations != nil && b.User != (ledger.User{}) && l.options.Revocations.Has(b.User)
}

func (l *loop) noteRevoked(users []ledger.User) {
	l.roomUsed.Store(int64(ledger.FirstRevocations - l.writer.Revoked().Room()))
	if l.options.Revocations != nil && len(users) > 0 {
		l.options.Revocations.Add(users...)
	}
}
