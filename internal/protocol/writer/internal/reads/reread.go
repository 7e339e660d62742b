package reads

import (
	"cmp"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Reread asks for the news after a height, up to a higher header that is known to be the log's.
func (rs *Reads) Reread(request, after uint64, through proof.Mark) {
	review := rs.parts.Fetcher.NewReviewFrom(through)
	var reply env.Reply
	step := func() (env.Reply, bool) {
		review.Step(after, func(u *proof.Update) {
			inner, err := u.Cursor(rs.env.Config.Processor)
			reply.News, reply.Err = append(reply.News, env.News{Update: u, Cursor: env.CursorAt(inner, &u.Header)}), cmp.Or(reply.Err, err)
		})
		if review.Height() <= after {
			slices.Reverse(reply.News)
			return reply, true
		}
		err := review.Unstick()
		return env.Reply{Err: err}, err != nil
	}
	rs.begin(&read{request: request, step: step, review: review})
}
