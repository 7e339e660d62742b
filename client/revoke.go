package client

import (
	"cmp"
	"context"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Revocations keeps the users whom the log has revoked. The client calls it on its own goroutine.
type Revocations interface {
	// Add is called before the Feed gets that block. A client reads a block only once, so the user should outlast a restart.
	Add(ledger.User)
	Has(ledger.User) bool
}

// Revoke logs that users have lost their rights, and ends the present generation. After the position that it returns, nothing is
// logged from a Backlog of theirs in any of the processor's clients that has Options.Revocations and has not skipped that block.
// After an error it may yet take effect, and can be repeated.
func (c *Client) Revoke(ctx context.Context, users ...ledger.User) (position uint64, err error) {
	const pollEvery = 10 * time.Millisecond
	entries := make([]ledger.Entry, len(users))
	for i, user := range users {
		entries[i] = ledger.Revocation(c.options.Processor, c.ownKey(), user)
	}
	results, err := c.Commit(ctx, entries...)
	for _, result := range results {
		if result.Status != Committed {
			err = cmp.Or(err, ErrPending)
		}
	}
	if err != nil {
		return 0, err
	}
	var ended uint64
	if err := c.call(ctx, func(l *loop) { ended = l.writer.Progress().Generation; l.writer.EndGeneration() }); err != nil {
		return 0, err
	}
	for tick := time.Tick(pollEvery); ; {
		if at := c.Progress(); at.Generation > ended {
			return at.Position, nil
		}
		if _, err := await(ctx, c, tick); err != nil {
			return 0, err
		}
	}
}

// isWithdrawn reports whether a backlog has been withdrawn, or its user revoked.
func (l *loop) isWithdrawn(b *Backlog) bool {
	if l.options.Revocations != nil && b.User != (ledger.User{}) && l.options.Revocations.Has(b.User) {
		b.Withdraw()
	}
	return b.withdrawn.Load()
}

func (l *loop) noteRevoked(users []ledger.User) {
	for i := 0; l.options.Revocations != nil && i < len(users); i++ {
		l.options.Revocations.Add(users[i])
	}
}
