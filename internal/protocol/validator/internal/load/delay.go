package load

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/proof"
)

// Faults make the way into the log longer, and the same traffic then has more bytes on it. A fixed budget would cut the rate of a
// fleet that has cores to spare. So it grows with the delay, at a rate that the fleet has carried without any.

const (
	// provenShare is how much of that rate counts. If all did, a budget could feed on the delay that it had caused itself.
	provenShare = 0.75
	// provenMemory is in how long about two thirds of a rate are forgotten, once there is no such traffic.
	provenMemory = time.Minute
	// mostSpans bounds the delay that counts.
	mostSpans = 8
)

type delay struct {
	longest time.Duration // that a batch has lately waited for its seal
	proven  float64       // the most bytes in a span that have been logged while that was short
}

// noteDelay takes in a block, which came some time after the last. Kept is how much of the recent past is remembered.
func (g *Gauge) noteDelay(block *proof.Block, took time.Duration, kept float64) {
	d := &g.delay
	d.longest = time.Duration(float64(d.longest) * kept)
	if first := slices.IndexFunc(block.Slots, func(s proof.Filled) bool { return s.HasBatch() && !s.Batch.Empty() }); first >= 0 {
		d.longest = max(d.longest, g.age(block.Slots[first].Round))
	}
	carried := g.lately.all
	if d.longest > g.span*3/2 {
		carried = min(carried, d.proven)
	}
	d.proven = max(d.proven*max(1-float64(took)/float64(provenMemory), 0), carried)
}

func (g *Gauge) age(round uint64) time.Duration {
	return min(g.env.Now.Sub(g.pace.Due(round)), mostSpans*g.span)
}

// delayed returns the bytes that are added to the budget for the time by which batches wait longer than a span.
func (g *Gauge) delayed() float64 {
	wait := g.delay.longest
	if first, found := g.slots.FirstWork(g.env.Round()); found {
		wait = max(wait, g.age(first))
	}
	return provenShare * g.delay.proven * float64(max(wait-g.span, 0)) / float64(g.span)
}
