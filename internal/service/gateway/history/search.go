package history

import (
	"cmp"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// next returns the first event after a position.
func (v *view) next(after uint64) (first Event, found bool, err error) {
	err = v.scan(after, func(e *Event) bool {
		first, found = *e, true
		return false
	})
	return first, found, err
}

// Event returns the event of money at a position, if the history has one there.
func (s *Store) Event(position uint64) (Event, bool, error) {
	v := s.view()
	if !v.proved {
		return Event{}, false, ErrRebuilding
	}
	if position <= v.floor.Position { // a search would read the oldest segment, which is the next to be deleted
		return Event{}, false, nil
	}
	e, found, err := v.next(position - 1)
	if err != nil {
		return Event{}, false, s.failed(err)
	}
	return e, found && e.Position == position && IsEvent(&e, s.processor), nil
}

// EventsAt is Event for many positions, and gives the zero event for each that it lacks. A few goroutines each pass once over a part of the history.
func (s *Store) EventsAt(positions []uint64) ([]Event, error) {
	const readsAtOnce, forEachRead = 8, 32
	v := s.view()
	if !v.proved {
		return nil, ErrRebuilding
	}
	var order []int
	for i, position := range positions {
		if position > v.floor.Position {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(positions[a], positions[b]) })
	events := make([]Event, len(positions))
	var reads errgroup.Group
	for part := range slices.Chunk(order, max(forEachRead, (len(order)+readsAtOnce-1)/readsAtOnce)) {
		reads.Go(func() error {
			after := positions[part[0]] - 1
			return v.skim(&after, func(e *Event) bool {
				for ; len(part) > 0 && positions[part[0]] <= e.Position; part = part[1:] {
					if positions[part[0]] == e.Position && IsEvent(e, s.processor) {
						events[part[0]] = *e
					}
				}
				if len(part) > 0 {
					after = positions[part[0]] - 1
				}
				return len(part) > 0
			})
		})
	}
	return events, s.failed(reads.Wait())
}

// WithReference returns up to limit events that have a reference, after a position. Their lines have no balances.
func (s *Store) WithReference(reference string, after uint64, limit int) (Statement, error) {
	v := s.view()
	page, err := s.statement(&v, referenceList(reference), after, limit)
	page.Lines = slices.DeleteFunc(page.Lines, func(l Line) bool {
		return client.StorableReference(l.Reference) != client.StorableReference(reference)
	})
	return page, err
}

// HoldsWithKey is WithReference for the holds with an undated key that are payable to the processor.
func (s *Store) HoldsWithKey(key ledger.Key, after uint64, limit int) (Statement, error) {
	v := s.view()
	page, err := s.statement(&v, keyList(key), after, limit)
	page.Lines = slices.DeleteFunc(page.Lines, func(l Line) bool { return l.Key != key })
	return page, err
}

// PositionBefore returns a position that divides the events so far: those up to it are earlier than a time, in Unix
// nanoseconds, and those after it are not. The log's time only grows, so this is a binary search and needs no index.
// For a time beyond the horizon it returns zero, from which no read can start.
func (s *Store) PositionBefore(time int64) (uint64, error) {
	v := s.view()
	if !v.proved {
		return 0, ErrRebuilding
	}
	if time <= v.floor.Time { // the events that would tell are forgotten
		return 0, nil
	}
	// Every event up to low is earlier than the time, and none after high is.
	low, high := v.tailStart().Position, v.Position
	if i := sort.Search(len(v.segments), func(i int) bool { return v.segments[i].To.Time >= time }); i < len(v.segments) {
		low, high = v.segments[i].From.Position, v.segments[i].To.Position
	}
	for low < high {
		middle := low + (high-low)/2
		e, found, err := v.next(middle)
		if err != nil {
			return 0, s.failed(err)
		}
		if found && e.Time < time {
			low = e.Position
		} else {
			high = middle
		}
	}
	return low, nil
}
