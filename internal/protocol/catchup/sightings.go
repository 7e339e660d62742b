package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxSightings is how many headers may wait to be believed.
const maxSightings = 16

// sightings take a descent to the blocks below a lost one that no hash leads to, which can happen only to those of protocols before 6.
// A seal cannot prove those: it may be of retired keys, or of a log that was given up. So more peers must give the block than may lie.
// A validator that is cut off cannot know whose keys have been retired, so they count only once the log has gone on, and if they then
// still have the keys with which they spoke.
type sightings struct {
	fetcher *fetch.Fetcher // nil until needed
	wanted  Span           // the next step looks there, unless it is zero
	tasks   []*fetch.Task  // of the last look
	above   Span           // what that has left above the highest block that it found, or zero
	seen    []sighting

	landings landings // which share the fetcher
}

type sighting struct {
	proof.Mark
	givers []ledger.ValidatorID
	roster *ledger.Roster // in force when they were asked
	head   uint64         // the log's height when it came
	at     time.Time      // zero until the next step
}

// highest returns the highest header of a span that can be believed. If there is none, it looks above those that wait.
func (s *sightings) highest(r *Replica, span Span) (best *proof.Mark) {
	if r.books.Roster.Genesis.Protocol >= ledger.Protocol6 {
		return nil
	}
	landing := s.landings.highest(r, span)
	if landing != nil {
		span.First = landing.Height + 1
	}
	unseen := span
	s.seen = slices.DeleteFunc(s.seen, func(seen sighting) bool {
		h := &seen.Mark
		if h.Height < span.First || h.Height > span.Last {
			return false
		}
		if seen.at.IsZero() || r.height() <= seen.head || time.Unix(0, r.head.Header.Time).Sub(seen.at) <= 2*r.config.Timing.Skew {
			unseen.First = max(unseen.First, h.Height+1)
			return false
		}
		if seen.convinces(r.books.Roster) && (best == nil || h.Height > best.Height) {
			best = h
		}
		return true
	})
	if best == nil && unseen.First <= unseen.Last && (s.wanted == Span{} || r.random.IntN(2) == 0) { // each hole gets its turn
		s.wanted = unseen
	}
	return cmp.Or(best, landing)
}

// convinces reports whether one of the givers must be honest, by a roster's bound on liars.
func (s *sighting) convinces(roster *ledger.Roster) bool {
	kept := slices.DeleteFunc(slices.Clone(s.givers), func(id ledger.ValidatorID) bool { return !roster.Has(id) || !roster.Keeps(s.roster, id) })
	return len(kept) > ledger.Faults(len(roster.Fleet))
}

func (s *sightings) idle() bool { return s.fetcher.Idle() && s.wanted == Span{} && !s.landings.wanted }

func (s *sightings) step(r *Replica, now time.Time, pace int) {
	if s.idle() && len(s.seen) == 0 {
		return
	} else if s.fetcher == nil {
		s.fetcher, s.tasks = r.newFetcher(fetch.Config{Window: 1, Tries: backfillTries}), nil
	}
	s.landings.look(r, s.fetcher)
	if s.look(r, now); !s.fetcher.Idle() {
		s.fetcher.Step(now, pace)
	}
}

// look asks for both ends of the span, and a block between. Nothing says how many are lost, so it goes on above any that it finds.
func (s *sightings) look(r *Replica, now time.Time) {
	for i := range s.seen {
		if s.seen[i].at.IsZero() {
			s.seen[i].at = now
		}
	}
	span := cmp.Or(s.above, s.wanted)
	if span == (Span{}) || slices.ContainsFunc(s.tasks, func(t *fetch.Task) bool { return !t.Closed() }) {
		return
	}
	if s.above, s.tasks = (Span{}), nil; span == s.wanted {
		s.wanted = Span{}
	} else if span.First > span.Last {
		return
	}
	for _, height := range slices.Compact([]uint64{span.Last, span.First + r.random.Uint64N(span.Last-span.First+1), span.First}) {
		s.tasks = append(s.tasks, s.poll(r, s.fetcher, height, span.Last))
		s.fetcher.Add(s.tasks[len(s.tasks)-1])
	}
}

// poll asks one peer after another for a block, until enough have given the same.
func (s *sightings) poll(r *Replica, f *fetch.Fetcher, height, last uint64) *fetch.Task {
	givers, roster := map[canon.Hash][]ledger.ValidatorID{}, r.books.Roster
	return &fetch.Task{
		Polls:   true,
		Request: getBlock(height),
		Accept: func(from ledger.ValidatorID, m wire.Message) (v fetch.Verdict, err error) {
			answer, ok := m.(*wire.Blocks)
			if !ok || len(answer.Blocks) != 1 || answer.Blocks[0].Header.Height != height || answer.Blocks[0].Header.Version >= ledger.Protocol6 {
				return v, fetch.ErrUseless
			} else if _, givenUp := answer.Blocks[0].Header.GivenUp(r.books.Roster); givenUp { // an honest peer may not know that yet
				return v, fetch.ErrUseless
			}
			f.Charge(max(BlockSize(answer.Blocks[0]), namedBlockToll))
			mark := answer.Blocks[0].Header.Mark()
			givers[mark.Header] = append(givers[mark.Header], from)
			seen := sighting{Mark: mark, givers: givers[mark.Header], roster: roster, head: r.height()}
			if !seen.convinces(roster) {
				return v, nil
			}
			s.seen = append(s.seen[max(0, len(s.seen)+1-maxSightings):], seen)
			s.above = Span{max(s.above.First, height+1), last}
			return fetch.Verdict{Done: true}, nil
		},
	}
}
