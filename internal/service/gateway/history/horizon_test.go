package history

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
)

// A history that starts in the middle of the log and forgets must agree with a whole one on all that it keeps.
func TestAHistoryWithAHorizonAgreesWithAWholeOne(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	for range 150 {
		f.seal(40, 200)
	}
	blocks, whole := f.sealer.Blocks, f.open(t, t.TempDir())
	defer whole.Close()
	f.feed(t, whole)
	began := time.Now().Add(-time.Hour)
	dated := func(i int) *client.News {
		news := newsOf(blocks[i])
		news.Cursor.Time = began.Add(time.Duration(i) * 200 * time.Millisecond).UnixNano()
		return news
	}
	options := f.options(0)
	options.Horizon, options.Pace.Records = time.Second, 1000
	const skipped = 20
	for _, end := range []int{30, 140, len(blocks)} { // three lives
		s, err := Open(dir, options)
		must(t, err)
		for i := max(skipped, int(s.Cursor().Height)); i < end; i++ {
			news := dated(i)
			if i == skipped {
				news.Start = &dated(i - 1).Cursor
			}
			must(t, errors.Join(s.Append(news), s.endSave(true)))
		}
		floor, anchorAt := s.Floor(), blocks[end-4].Header.Position
		if end > 100 && (floor <= blocks[skipped].Header.Position || s.next.Time-s.next.floor.Time < int64(s.retention)) {
			t.Errorf("at height %d, it keeps all after height %d", end, s.next.floor.Height)
		}
		var beyond *BeyondHorizon
		events, _, err := whole.Events(0, 1<<20)
		must(t, err)
		forgotten := events[slices.IndexFunc(events, func(e Event) bool { return e.Position > floor })-1].Position
		if _, _, err := s.Events(forgotten-1, 1); !errors.As(err, &beyond) || beyond.Floor != floor {
			t.Errorf("events from before the floor gave %v", err)
		}
		for account := range uint32(40) {
			all, err := whole.Statement(account, 0, 1<<20)
			must(t, err)
			anchor, want := Anchor{Position: anchorAt}, []Line{}
			for _, line := range all.Lines {
				if line.Position <= anchorAt {
					anchor.Balance = line.Balance
				}
				if line.Position > floor && line.Position <= s.Position() {
					want = append(want, line)
				}
			}
			got, err := s.AnchoredStatement(account, floor, 1<<20, anchor)
			if err != nil || !reflect.DeepEqual(got.Lines, want) {
				t.Fatalf("account %d has %d lines, which differ from the %d of the whole: %v", account, len(got.Lines), len(want), err)
			}
		}
		must(t, s.Close())
	}
}
