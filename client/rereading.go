package client

import (
	"context"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A Rereading asks validators for a processor's own entries again, from a position back to genesis. It is for one goroutine at a time.
type Rereading struct {
	client *Archive
	left   uint64     // the last position that has not been visited
	at     proof.Mark // of its block, once that is known
}

// Reread begins a Rereading of the entries up to a position.
func (c *Archive) Reread(through uint64) *Rereading { return &Rereading{client: c, left: through} }

// Finish visits each entry that is left, once and in no order. The value is reused. After an error, it can be called again.
// ErrGone says that every validator has pruned the next block.
func (r *Rereading) Finish(ctx context.Context, visit func(*ledger.Logged)) error {
	if r.left > 0 && r.at.Height == 0 {
		block, err := r.client.blockOf(ctx, r.left)
		if err != nil {
			return err
		}
		r.at = block.mark
	}
	for r.left > 0 {
		reply, err := r.client.read(ctx, func(w *writer.Writer, request uint64) { w.ReadBack(request, r.at) })
		if err != nil {
			return err
		}
		for _, news := range reply.News {
			news.Update.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
				if l.Position <= r.left {
					visit(l)
				}
			})
		}
		r.at, r.left = reply.Below, min(r.left, reply.Below.Position)
	}
	return nil
}

// EndOf returns the position at which one of the processor's holds has ended, or zero if it was open at another. It reads the log again, back
// to the hold, and goes on where it was if ctx ends and the call is repeated.
func (c *Archive) EndOf(ctx context.Context, hold, through uint64) (uint64, error) {
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.End(request, hold, through) })
	if len(reply.Returns.Returns) == 0 {
		return 0, err
	}
	return reply.Returns.Returns[0].Position, nil
}

// HasNotice reads the log as EndOf does, for a notice between two positions that has the accounts and the reference of an entry.
func (c *Archive) HasNotice(ctx context.Context, like ledger.Entry, after, through uint64) (bool, error) {
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.Notices(request, &like, after, through) })
	return len(reply.Returns.Returns) > 0, err
}
