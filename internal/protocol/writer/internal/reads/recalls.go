package reads

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/pending"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxReviews bounds how many times the log is being read again at once. Each has one request to a validator under way.
const maxReviews = 4

// recall is a search of the log for keys that the index may have forgotten. It can take longer than a caller waits, so it
// goes on when its read is cancelled, and the next read of the same keys joins it.
type recall struct {
	*pending.Recall
	done bool
	err  error
}

// review serves all the recalls that were waiting when it began.
type review struct {
	*follow.Review
	top     uint64 // the height that it began from
	recalls []*recall
}

// Recall asks that the log be searched for some keys with one date, so that they are not Forgotten for a while.
func (rs *Reads) Recall(request uint64, keys []ledger.Key) {
	wanted, err := rs.parts.Keys.Recall(keys)
	if err != nil {
		rs.refuse(request, err)
		return
	}
	r := rs.recalls[wanted]
	if r == nil {
		r = &recall{Recall: wanted}
		rs.recalls[wanted], rs.unserved = r, append(rs.unserved, r)
	}
	rs.begin(&read{request: request, step: func() (env.Reply, bool) { return env.Reply{Err: r.err}, r.done }})
}

func (rs *Reads) stepReviews() {
	head := rs.parts.Head
	if !head.Current() {
		return
	}
	rs.reviews = slices.DeleteFunc(rs.reviews, func(v *review) bool { return len(v.recalls) == 0 })
	if len(rs.unserved) > 0 && len(rs.reviews) < maxReviews {
		rs.reviews = append(rs.reviews, &review{rs.parts.Fetcher.NewReview(), head.Cursor().Height, rs.unserved})
		rs.unserved = nil
	}
	for _, v := range rs.reviews {
		floor := v.Height()
		for _, r := range v.recalls {
			floor = min(floor, r.Through())
		}
		if floor < v.Height() {
			v.Step(floor, func(u *proof.Update) { rs.visit(v, u) })
		}
		rs.end(v, nil, func(r *recall) bool { return r.Through() >= v.Height() })
		rs.end(v, env.ErrUnavailable, func(*recall) bool { return v.Stuck() })
	}
}

func (rs *Reads) visit(v *review, u *proof.Update) {
	rs.end(v, nil, func(r *recall) bool { return r.EndsAt(u) })
	for i := range u.Slots {
		for _, p := range u.Slots[i].Bundles {
			if p.Bundle.ID.Number == 0 { // a swap, which takes no key
				continue
			}
			p.Result.Each(p.Bundle, func(l *ledger.Logged) {
				date, _ := l.Key.Date()
				for _, r := range v.recalls {
					if r.Date() == date {
						r.Note(new(env.RecordOf(l, u.Header.Time, uint8(u.Slots[i].Committee))))
					}
				}
			})
		}
	}
}

// end takes some recalls from a review, as finished or with an error.
func (rs *Reads) end(v *review, err error, which func(*recall) bool) {
	v.recalls = slices.DeleteFunc(v.recalls, func(r *recall) bool {
		if !which(r) {
			return false
		}
		if r.done, r.err, r.Wanted = true, err, false; err == nil {
			r.Finish(v.top)
		}
		delete(rs.recalls, r.Recall)
		rs.env.WakeAfter(time.Millisecond) // others may wait for the review's place
		return true
	})
}
