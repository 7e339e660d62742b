package catchup

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxSightings is how many seals may wait to be believed.
const maxSightings = 16

// sightings take a descent to the blocks below a lost one that no hash leads to. Only their seals can prove those, and a validator that is cut
// off cannot know whose keys have been retired. So a seal is believed once the log has gone on since it came, if it stands under the roster that is then in force.
type sightings struct {
	wanted Span    // the next step looks there, unless it is zero
	tasks  []*task // of the last look
	seen   []sighting
}

type sighting struct {
	proof.Sealed
	head uint64    // the log's height when it came
	at   time.Time // zero until the next step
}

// highest returns the highest header of a span that can be believed. If there is none, it looks above those that wait.
func (s *sightings) highest(r *Replica, span Span) (best *proof.Header) {
	unseen := span
	s.seen = slices.DeleteFunc(s.seen, func(seen sighting) bool {
		h := &seen.Header
		if h.Height < span.First || h.Height > span.Last {
			return false
		}
		if seen.at.IsZero() || r.height() <= seen.head || time.Unix(0, r.head.Header.Time).Sub(seen.at) <= 2*r.config.Timing.Skew {
			unseen.First = max(unseen.First, h.Height+1)
			return false
		}
		if believable(r, &seen.Sealed) && (best == nil || h.Height > best.Height) {
			best = h
		}
		return true
	})
	if best == nil && unseen.First <= unseen.Last && (s.wanted == Span{} || r.random.IntN(2) == 0) { // each hole gets its turn
		s.wanted = unseen
	}
	return best
}

func believable(r *Replica, s *proof.Sealed) bool {
	return s.StandsUnder(r.books.Roster) && !chain.PlaceOf(&r.head.Header).Excludes(&s.Header)
}

// step asks for both ends of the span, and a block between. Nothing says how many are lost.
func (s *sightings) step(r *Replica, now time.Time, f *fetcher) {
	for i := range s.seen {
		if s.seen[i].at.IsZero() {
			s.seen[i].at = now
		}
	}
	span := s.wanted
	if span == (Span{}) || slices.ContainsFunc(s.tasks, func(t *task) bool { return !t.done }) {
		return
	}
	s.wanted, s.tasks = Span{}, nil
	for _, height := range slices.Compact([]uint64{span.Last, span.First + r.random.Uint64N(span.Last-span.First+1), span.First}) {
		s.tasks = append(s.tasks, blocksTask(Span{height, height}, func(b *proof.Block) error {
			f.cost += max(BlockSize(b), blockToll)
			err := r.verify(b)
			if err == nil && believable(r, &b.Sealed) {
				s.seen = append(s.seen[max(0, len(s.seen)+1-maxSightings):], sighting{Sealed: b.Sealed, head: r.height()})
			}
			return err
		}))
		f.add(s.tasks[len(s.tasks)-1])
	}
}
