package rejoin

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/pacemaker"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Clocks that drift ahead together show no jump. Only others' clocks can show that, so a client that watches the log run into its future
// objects unasked. Nobody waits for that word, and it counts only when over half of the processors give it.

// objectionFor is for how much of the log's time an objection stands unless it is repeated. So none lapses in a stall.
const objectionFor = time.Minute

// reading is the clock of a processor that has objected.
type reading struct {
	clock   time.Time
	heardAt time.Time
	logTime int64 // then
}

// objects counts on by the monotonic clock, so a correction of this validator's takes effect at once.
func (c reading) objects(now time.Time) bool {
	return c.clock.Add(now.Sub(c.heardAt)).Sub(now) < -pacemaker.Gap
}

// readClock takes an objection, or an answer of a processor that has objected. One of its clients that agrees outweighs the others.
func (r *Rejoiner) readClock(p ledger.ProcessorID, clock int64, unasked bool) {
	e := r.env
	if last, known := r.readings[p]; known && last.objects(e.Now) || !known && unasked {
		r.readings[p] = reading{time.Unix(0, clock), e.Now, r.place().Time}
	}
}

// outvoted returns how the processors stand if over half of them object, and at least two, or else nil.
func (r *Rejoiner) outvoted() *tally {
	if len(r.readings) == 0 {
		return nil
	}
	logTime, books := r.place().Time, r.env.Log.Books()
	maps.DeleteFunc(r.readings, func(_ ledger.ProcessorID, c reading) bool { return c.logTime < logTime-int64(objectionFor) })
	t := tally{all: len(books.Books) - 1}
	harmless := max(t.all/2, 1)
	if len(r.readings) <= harmless || r.waived {
		return nil
	}
	for p, c := range r.readings {
		if p != ledger.Authority && !books.Pending.Suspended(p) && c.objects(r.env.Now) {
			t.dissenting = append(t.dissenting, p)
		}
	}
	if t.needed = len(t.dissenting) - harmless; t.needed <= 0 {
		return nil
	}
	slices.Sort(t.dissenting)
	return &t
}

func (r *Rejoiner) awaitClocks(t *tally) {
	r.await("clock", *t, fmt.Sprintf("this validator's clock is over %v ahead of those of %d of the %d processors: %s; "+
		`put right whichever are wrong, or follow "Clocks that were all fast" in the operators' guide`,
		pacemaker.Gap, len(t.dissenting), t.all, t.describe("tell an earlier time")))
}
