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

// One ReadBack ends after so many entries of the whole log, or so many units, so its reply is small and a caller that gives up loses little.
const readBackEntries, readBackUnits = 1 << 16, 5

// ReadBack asks for the updates of some blocks, from a header that is known to be the log's downwards. They are in the reply's News, without cursors.
func (rs *Reads) ReadBack(request uint64, from proof.Mark) {
	review, began := rs.parts.Fetcher.NewReviewFrom(from), rs.env.Now
	var reply env.Reply
	step := func() (env.Reply, bool) {
		if review.Position() > 0 {
			review.Step(0, func(u *proof.Update) { reply.News = append(reply.News, env.News{Update: u}) })
		}
		enough := from.Position-review.Position() >= readBackEntries || len(reply.News) > 0 && rs.env.Now.Sub(began) >= readBackUnits*rs.env.Unit
		if enough || review.Position() == 0 {
			reply.Below = review.Mark()
			return reply, true
		}
		err := review.Unstick()
		return env.Reply{Err: err}, err != nil
	}
	rs.begin(&read{request: request, step: step, review: review})
}
