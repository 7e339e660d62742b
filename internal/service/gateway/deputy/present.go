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
	if _, err := asked.Lookup(ctx, fresh); err != nil && !errors.Is(err, client.ErrNotFound) {
		return 0, err
	}
	return asked.Progress().Position, nil
}
