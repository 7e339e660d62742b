package deputy

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Present returns the position of a seal that is younger than the call. A client waits for such a seal before it says that a key is not logged.
func (c *Clients) Present(ctx context.Context) (uint64, error) {
	for {
		c.deputyFor(ctx, time.Time{}, nil)
		var asked *client.Client
		var fresh ledger.Key
		if !await(ctx, func() bool {
			asked = c.Foremost()
			now, known := asked.LogTime()
			fresh = ledger.DatedKey(now, client.NewKey())
			return known
		}) {
			return 0, ctx.Err()
		}
		_, err := asked.Lookup(ctx, fresh)
		switch at := asked.Progress(); {
		case errors.Is(err, client.ErrClosed) && asked != c.own: // the deputy has been relieved
		case errors.Is(err, client.ErrForgotten) && ctx.Err() == nil: // the seal has taken longer than a horizon
			time.Sleep(pollEvery)
		case err != nil && !errors.Is(err, client.ErrNotFound):
			return 0, err
		case at.State != client.Learning: // or it has begun again meanwhile, from an earlier position
			return c.give(at.Position), nil
		}
	}
}

// EntryAt is that of whichever client first reaches the present.
func (c *Clients) EntryAt(ctx context.Context, position uint64) (ledger.Logged, error) {
	if deputy := c.deputyFor(ctx, time.Time{}, nil); deputy != nil {
		if e, err := deputy.EntryAt(ctx, position); !errors.Is(err, client.ErrClosed) {
			return e, err
		}
	}
	return c.own.EntryAt(ctx, position)
}
