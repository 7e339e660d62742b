package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// sending is one copy of a bundle that a writer has sent, for a round or with an alarm.
type sending struct {
	at    time.Duration
	round uint64
}

func (w *costedWriter) noteSendings(m wire.Message) {
	submit, is := m.(*wire.Submit)
	if !is {
		return
	}
	for _, b := range submit.Bundles {
		w.sendings[b.ID] = append(w.sendings[b.ID], sending{w.now, submit.Round})
	}
}

// journey is the way of one bundle into the log.
type journey struct {
	first, last time.Duration // when it was first sent, and when for the slot that ordered it
	due, sealed time.Duration // that slot
}

// journeys returns those of the logged entries, by position. It also returns how many bytes writers sent for each that was
// sealed, of the bundles that first left during the measurement.
func (f *Fleet) journeys() (byPosition map[uint64]journey, copies float64) {
	byPosition = map[uint64]journey{}
	var sent, sealed int
	for _, c := range f.logbook.blocks {
		rounds := map[*ledger.Bundle]uint64{}
		for _, slot := range c.Block.Slots {
			if slot.Batch != nil {
				for _, b := range slot.Batch.Bundles {
					rounds[b] = slot.Batch.Round
				}
			}
		}
		var last *ledger.Bundle
		c.Block.Each(func(b *ledger.Bundle, l *ledger.Logged) {
			if b == nil {
				return
			}
			all := f.writers[b.ID.Processor].sendings[b.ID]
			j := journey{first: all[0].at, last: all[0].at, sealed: c.at}
			for _, s := range all {
				if s.round == rounds[b] {
					j.last = s.at
				}
			}
			j.due = min(max(c.Epoch.Due(f.trial.params(), rounds[b]).Sub(dawn), j.last), c.at)
			if byPosition[l.Position] = j; b != last && f.logbook.measures(j.first) {
				last, sent, sealed = b, sent+len(all)*b.Size(), sealed+b.Size()
			}
		})
	}
	return byPosition, float64(sent) / float64(max(sealed, 1))
}

// explainWaits writes what the answered transfers waited for on average: all of them, and the slowest hundredth.
func (f *Fleet) explainWaits(out io.Writer, r *Report) {
	journeys, copies := f.journeys()
	groups := slices.DeleteFunc(slices.Concat(r.groups...), func(g group) bool { return g.first < 0 || g.answered == never })
	slices.SortStableFunc(groups, func(a, b group) int { return cmp.Compare(b.answered-b.first, a.answered-a.first) })
	total := 0
	for _, g := range groups {
		total += g.count
	}
	quiet := slices.Concat(r.groups[len(r.groups)*9/10:]...)
	fmt.Fprintf(out, "%.0f a second were answered; the quiet processors had a p50 of %s, and waited %s at most\n", r.carried(),
		inMilliseconds(waitOf(quiet, 0.5, 0, r.Duration)), inMilliseconds(waitOf(quiet, 1, 0, r.Duration)))
	fmt.Fprintf(out, "writers sent %.2f bytes for each that was sealed\nmean ms     queued resent  slot  seal update\n", copies)
	for _, part := range [...]int{1, 100} {
		var sums [5]time.Duration
		count := 0
		for _, g := range groups {
			j, from := journeys[g.position], f.logbook.from
			times := [...]time.Duration{from + (g.first+g.last)/2, j.first, j.last, j.due, j.sealed, from + g.answered}
			for i := range sums {
				sums[i] += (times[i+1] - times[i]) * time.Duration(g.count)
			}
			if count += g.count; count >= total/part {
				break
			}
		}
		fmt.Fprintf(out, "slowest %3d%%", 100/part)
		for _, sum := range sums {
			fmt.Fprintf(out, " %5d", sum/time.Duration(max(count, 1))/ms)
		}
		fmt.Fprintln(out)
	}
}

// carried returns how many transfers a second were answered during the measurement.
func (r *Report) carried() float64 {
	count := 0
	for _, g := range slices.Concat(r.groups...) {
		if g.answered >= 0 && g.answered < r.Duration {
			count += g.count
		}
	}
	return float64(count) / r.Duration.Seconds()
}
