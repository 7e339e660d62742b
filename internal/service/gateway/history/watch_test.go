package history

import (
	"reflect"
	"testing"
)

func TestAWatchIsToldWhatASearchWouldFind(t *testing.T) {
	f := newFixture(20, 1)
	s := f.open(t, t.TempDir())
	defer s.Close()
	f.seal(20, 50)
	f.feed(t, s)
	var positions []uint64
	for position := range uint64(2000) {
		positions = append(positions, position, position)
	}
	stopped, watch := s.WatchEnds(positions), s.WatchEnds(positions)
	stopped.Stop()
	for range 20 {
		f.seal(20, 50)
	}
	f.feed(t, s)
	var want []Event
	_, err := s.Scan(0, func(e *Event) bool {
		if e.EndsHold() {
			want = append(want, *e)
		}
		return true
	})
	must(t, err)
	if got, missed := watch.Take(); len(want) == 0 || !reflect.DeepEqual(got, want) || missed || len(watch.News) == 0 {
		t.Errorf("it has %d of %d ends, and missed is %v", len(got), len(want), missed)
	}
	if got, _ := stopped.Take(); len(got) > 0 {
		t.Error("one that has stopped is told")
	}

	f.seal(20, 50) // whose ends are skipped
	start := newsOf(f.sealer.Blocks[len(f.sealer.Blocks)-1]).Cursor
	f.seal(20, 50)
	news := newsOf(f.sealer.Blocks[len(f.sealer.Blocks)-1])
	news.Start = &start
	must(t, s.Append(news))
	if _, missed := watch.Take(); !missed {
		t.Error("it is not told that the history has begun again")
	}
	if watch.Stop(); len(s.watches.byHold) > 0 {
		t.Errorf("%d holds are still watched", len(s.watches.byHold))
	}
}
