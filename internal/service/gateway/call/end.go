package call

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// wholeKey finds a request's context as it was before any wait was added.
type wholeKey struct{}

// Begin marks the context of a whole request, for BrokenOff and Overtime.
func Begin(ctx context.Context) context.Context { return context.WithValue(ctx, wholeKey{}, ctx) }

// BrokenOff returns an error if a request may submit no more, as when its token has been revoked. A request whose wait has run
// out still submits, and ctx.Err goes on naming the deadline, so that alone would hide a later revocation.
func BrokenOff(ctx context.Context) error {
	if whole, found := ctx.Value(wholeKey{}).(context.Context); found && whole.Err() != nil {
		return whole.Err()
	}
	if err := ctx.Err(); errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Overtime is for a request that finds its key by passing those that are taken. That search starts afresh with each copy, so
// if it ended with the wait, a short wait would never submit anything. The context outlasts the wait by the extra
// time, and is cancelled with the request. The deadline is the end of the wait, for client.CommitBy.
func Overtime(ctx context.Context, extra func() time.Duration) (_ context.Context, deadline time.Time, _ context.CancelFunc) {
	whole, found := ctx.Value(wholeKey{}).(context.Context)
	deadline, ends := ctx.Deadline()
	if !found || !ends || BrokenOff(ctx) != nil {
		return ctx, time.Time{}, func() {}
	}
	longer, cancel := context.WithTimeout(Begin(whole), max(time.Until(deadline), 0)+extra())
	stop := context.AfterFunc(ctx, func() {
		if BrokenOff(ctx) != nil {
			cancel()
		}
	})
	return longer, deadline, func() { stop(); cancel() }
}

// SearchEnded is for a loop that searches the history once for each of many items, under the context of Overtime. Without it, the
// work would go on after its caller has left or been revoked. Nothing has been submitted when it returns an error.
func SearchEnded(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return api.Problemf(api.Unavailable, "the history could not be searched within the wait; ask again with a longer one, or for less at once")
	}
	return ctx.Err()
}
