package history

import (
	"fmt"
	"slices"
	"sort"

	"github.com/tidewater-ledger/tidewater/client"
)

// BeyondHorizon is the error that a read starts before the oldest event that is kept.
type BeyondHorizon struct {
	Floor uint64 // the history has every event after this position
}

func (e *BeyondHorizon) Error() string {
	return fmt.Sprint("this gateway keeps only the events after position ", e.Floor)
}

// Floor returns the position after which the history has every event. It is zero unless there is a horizon.
func (s *Store) Floor() uint64 { return s.view().floor.Position }

// readable reports why the view cannot serve the events after a position.
func (v *view) readable(after uint64) error {
	if !v.proved {
		return ErrRebuilding
	}
	if after < v.floor.Position {
		return &BeyondHorizon{v.floor.Position}
	}
	return nil
}

// startAt empties the history, and makes it begin after a cursor.
func (s *Store) startAt(at client.Cursor) error {
	err := s.endSave(true)
	if err != nil {
		return err
	}
	lull := s.next.lullUpTo(at)
	s.folder.Remove(s.chain()...)
	err = s.restore(nil, nil)
	s.next.Cursor, s.next.origin = at, at.Height
	s.raiseFloor(at, lull)
	return err
}

// forget deletes the segments that are older than the retention. The oldest that stays must have a copy of the
// balances, since they could not be added up again without the events that go.
func (s *Store) forget() {
	v, first := &s.next, 0
	for i := 1; i < len(v.segments) && v.segments[i].From.Time <= v.Time-int64(s.retention); i++ {
		if v.segments[i].balances > 0 {
			first = i
		}
	}
	if first > 0 {
		old := v.segments[:first]
		s.old.take(old)
		s.old.adding.Wait()
		s.raiseFloor(v.segments[first].From, v.lullAfter(first))
		v.segments = slices.Clone(v.segments[first:])
		s.publish()
		s.folder.Remove(partsOf(old)...)
		var room int64
		for _, segment := range v.segments {
			room += segment.Size
		}
		s.old.tidy(v.floor, room)
	}
	if len(v.segments) > 0 { // those that will be forgotten next, so that nothing need wait for them then
		s.old.take(v.segments[:1+slices.IndexFunc(v.segments[1:], func(s *segment) bool { return s.balances > 0 })])
	}
	old := v.runs[:sort.Search(len(v.runs), func(i int) bool { return v.runs[i].To.Height > v.floor.Height })]
	if s.keepUndated {
		s.thin(old)
	} else if len(old) > 0 && !slices.ContainsFunc(old, s.isMerging) {
		s.replaceRuns(0, len(old))
	}
}

// Anchor is an account's verified balance at a position.
type Anchor struct {
	Position uint64
	Balance  int64
}

// AnchoredStatement is Statement for a history that may not have started at genesis. Such a history knows only by how
// much each balance has changed since it began, so one true balance is needed to give the lines theirs.
func (s *Store) AnchoredStatement(account uint32, after uint64, limit int, anchor Anchor) (Statement, error) {
	offset, v, err := s.offset(account, anchor)
	if err != nil {
		return Statement{}, err
	}
	page, err := s.statement(&v, uint64(account), after, limit)
	for i := range page.Lines {
		page.Lines[i].Balance += offset
	}
	return page, err
}

// offset returns what an account's running balances lack, and the view in which that is so.
func (s *Store) offset(account uint32, anchor Anchor) (int64, view, error) {
	s.applying.RLock()
	v, running := s.view(), s.balances.get(account)
	s.applying.RUnlock()
	if v.Position < anchor.Position {
		return 0, v, ErrRebuilding
	}
	since, err := s.statement(&v, uint64(account), anchor.Position, 1)
	if len(since.Lines) > 0 {
		running = since.Lines[0].Balance - since.Lines[0].Change
	}
	return anchor.Balance - running, v, err
}
