package history

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// chain returns the files that hold the events, in order.
func (s *Store) chain() []*logcache.Part { return partsOf(slices.Concat(s.next.segments, s.pieces)) }

// noteDamage stops reads, and leaves the rest to the next Append.
func (s *Store) noteDamage(damage *logcache.Damage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.damaged[damage.Part] = true
	s.show()
}

func (s *Store) damageMet() []*logcache.Part {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.damaged))
}

// dropDamaged goes back to before the first file in which damage has been met, and reports whether there was one.
func (s *Store) dropDamaged() (bool, error) {
	met := s.damageMet()
	if len(met) == 0 {
		return false, nil
	}
	err := s.endSave(true)
	// A slow read may have met a file that had already been dropped.
	dropped := slices.ContainsFunc(s.chain(), func(part *logcache.Part) bool { return slices.Contains(met, part) }) ||
		slices.ContainsFunc(s.next.runs, func(r *run) bool { return slices.Contains(met, r.Part) })
	if err == nil && dropped {
		err = s.restore(s.chain(), met)
	}
	if err != nil {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, part := range met {
		delete(s.damaged, part)
	}
	s.show()
	s.wake()
	return dropped, nil
}

// restore makes the history that of a chain of files, up to the first that is known or found to be damaged, and
// deletes the rest. It keeps the runs that fit. The result is not proved.
func (s *Store) restore(chain, damaged []*logcache.Part) error {
	starting := damaged == nil
	s.next.proved = false
	for {
		if err := s.stopMerges(); err != nil {
			return err
		}
		if i := slices.IndexFunc(chain, func(part *logcache.Part) bool { return slices.Contains(damaged, part) }); i >= 0 {
			s.log.Warn("the history of events is damaged, and will be read from the log again", "after_position", chain[i].From.Position)
			s.folder.Remove(chain[i:]...)
			chain = chain[:i]
		}
		if i := slices.IndexFunc(s.next.runs, func(r *run) bool { return slices.Contains(damaged, r.Part) }); i >= 0 {
			s.log.Warn("the index of events is damaged, and will be made again", "after_position", s.next.runs[i].From.Position)
			s.replaceRuns(i, len(s.next.runs))
		}
		err := s.load(chain)
		damage, found := errors.AsType[*logcache.Damage](err)
		if !found || starting && logcache.IsUnread(err) {
			if s.publish(); err == nil && s.old != nil {
				s.old.fit(&s.next)
			}
			return err
		}
		damaged = []*logcache.Part{damage.Part}
	}
}

// load rebuilds the balances, the tail, and what the index lacks.
func (s *Store) load(chain []*logcache.Part) error {
	s.next, s.pieces, s.tailBytes = view{runs: s.next.runs, loads: s.next.loads + 1}, nil, 0
	s.subtotals = subtotals{byList: map[uint64]int64{}}
	for i, part := range chain {
		next := &segment{Part: part}
		err := canon.Decode(part.Layout, &next.layout)
		if i == 0 {
			s.next.floor, s.next.lull, s.next.origin = part.From, s.savedLull(part.From), next.origin
		}
		if err == nil && (next.origin != s.next.origin || next.kind != piece && len(s.pieces) > 0) {
			err = errors.New("it is from another life of the gateway, and does not fit the files before it")
		}
		if err != nil {
			return &logcache.Damage{Part: part, Err: err}
		}
		if next.kind != piece {
			s.next.segments = append(s.next.segments, next)
		} else {
			s.pieces = append(s.pieces, next)
		}
		s.next.Cursor = part.To
	}
	s.replaceRuns(s.next.fittingRuns(), len(s.next.runs))
	if s.keepUndated && (s.next.origin != 0 || s.next.floor.Height > 0 && len(s.next.runs) == 0) {
		return &logcache.Damage{Part: chain[0], Err: errors.New("the index lacks the holds before it")}
	}
	if err := s.dropIncomplete(); err != nil {
		return err
	}
	err := s.replay()
	for _, piece := range s.pieces {
		if err != nil {
			break
		}
		_, err = piece.scan(new(uint64), func(chunk page) bool {
			s.addToTail(page{chunk.last, bytes.Clone(chunk.data)}, func(*Event) {})
			return true
		})
	}
	return err
}

// fittingRuns returns how many of the runs index the first segments. They may be from another life, whose segments ended elsewhere.
func (v *view) fittingRuns() (count int) {
	for i, r := range v.runs {
		if r.origin != v.origin || v.runs[0].From.Height > v.floor.Height || r.thinned && r.To.Height > v.floor.Height {
			break
		}
		if r.To == v.floor || slices.ContainsFunc(v.segments, func(s *segment) bool { return s.To == r.To }) {
			count = i + 1
		}
	}
	return count
}

// replay brings the balances and the index to the end of the segments.
func (s *Store) replay() error {
	segments, err := s.loadBalances()
	if err != nil {
		return err
	}
	if from, to := s.next.indexed(), s.next.tailStart(); from != to {
		s.log.Info("indexing the stored events", "after_position", from.Position, "to_position", to.Position)
	}
	var postings []posting
	for _, segment := range segments {
		indexed := segment.To.Height <= s.next.indexed().Height
		err := segment.each(func(e *Event) {
			if postings = s.post(postings, e); indexed {
				postings = postings[:0]
			}
		})
		if postings = s.subtotals.mark(postings); err == nil && !indexed {
			err = s.addRun(segment, postings)
		}
		if err != nil {
			return err
		}
		if postings = postings[:0]; segment.balances > 0 {
			s.sinceCopy = 0
		}
	}
	return nil
}

func (s *Store) addRun(of *segment, postings []posting) error {
	r, err := s.indexOf(of.From, of.To, of.origin, postings)
	if err != nil {
		return err
	}
	s.next.runs = append(s.next.runs, r)
	return s.tendIndex()
}

// loadBalances sets the balances to what they were before some segments, and returns those. They include all that the index lacks.
func (s *Store) loadBalances() ([]*segment, error) {
	s.balances.pages, s.sinceCopy = nil, 0
	segments := s.next.segments
	for i, segment := range slices.Backward(segments) {
		if segment.balances > 0 && segment.To.Height <= s.next.indexed().Height {
			return segments[i+1:], segment.readBalances(s.balances.restorePage)
		}
	}
	if s.next.floor.Height == s.next.origin {
		return segments, nil
	}
	// The first events are forgotten, so the balances are worked back from the first copy.
	first := slices.IndexFunc(segments, func(s *segment) bool { return s.balances > 0 })
	if first < 0 {
		return nil, &logcache.Damage{Part: s.chain()[0], Err: errors.New("no file has the balances that its events start from")}
	}
	err := segments[first].readBalances(s.balances.restorePage)
	for i := 0; i <= first && err == nil; i++ {
		err = segments[i].each(func(e *Event) {
			s.changes(e, func(list uint32, amount int64) { s.balances.add(list, -amount) })
		})
	}
	return segments, err
}
