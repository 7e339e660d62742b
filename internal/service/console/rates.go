package console

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// rates works out entries a second by the headers' own clock. By the console's, a steady rate would jump with every seal that fell
// just outside its second. A second in which no block was seen has no rate until later blocks show what was logged in it.
type rates struct {
	marks []mark // the last block before the seconds that have no rate, and those since
	open  int    // how many such seconds there are
}

type mark struct {
	time             time.Time
	height, position uint64
}

func (r *rates) add(b *node.Block) { r.marks = append(r.marks, mark{b.Time, b.Height, b.Position}) }

// fill is called with each new sample, which is the last, and gives their rates to those that can now have one.
func (r *rates) fill(samples []sample) {
	if r.open++; len(r.marks) < 2 {
		return
	}
	end := r.marks[len(r.marks)-1].time
	each := end.Sub(r.marks[0].time) / time.Duration(r.open)
	for back := range min(r.open, len(samples)) {
		samples[len(samples)-1-back].Entries = r.before(end.Add(-time.Duration(back)*each), each)
	}
	r.restart()
}

// restart counts on from the last block.
func (r *rates) restart() { r.marks, r.open = r.marks[max(0, len(r.marks)-1):], 0 }

// before returns the rate over a span, or nil if any of its blocks was missed or follows a restart order. A block's entries came evenly since the block before.
func (r *rates) before(end time.Time, span time.Duration) *float64 {
	if span <= 0 {
		return nil
	}
	entries := 0.0
	for i, to := range r.marks[1:] {
		from := r.marks[i]
		overlap := min(to.time.Sub(end).Seconds(), 0) - max(from.time.Sub(end).Seconds(), -span.Seconds())
		if overlap <= 0 {
			continue
		} else if to.height != from.height+1 || to.position < from.position || to.position-from.position >= ledger.PositionStep {
			return nil
		}
		entries += float64(to.position-from.position) * overlap / to.time.Sub(from.time).Seconds()
	}
	return new(entries / span.Seconds())
}
