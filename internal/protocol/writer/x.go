package writer

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const ms = time.Millisecond

var (
	xA                  = ledger.X("a")
	leastAim, mostAim   = time.Duration(ledger.XInt("TW_AIM_MS", 7)) * ms, time.Duration(ledger.XInt("TW_AIM_MAX_MS", 45)) * ms
	origin              = time.Date(2029, time.December, 31, 23, 59, 59, 0, time.UTC) // the simulator's dawn, less a second
	reporting           sync.Once
	nAimed, nMissed     atomic.Int64
	nUnaimed, sumMargin atomic.Int64
	sumSlack            atomic.Int64
)

// aim estimates, on this writer's own clock, the last moment to send for committee c's slot in round r:
// origin + base + off[c] + r rounds. Leaders answer each bundle with how long it had to spare.
type aim struct {
	known      bool
	base       time.Duration
	off        [ledger.MaxCommittees]time.Duration
	samples    [ledger.MaxCommittees]int
	used       [ledger.MaxCommittees]uint64 // the last round aimed at
	dev, boost time.Duration
	streak     int
	least      time.Duration // the smallest error of the streak
	round      uint64        // of the last bundle that was not full
	nextProbe  time.Time
	probes     int
	owners     [ledger.BundleWindow]struct {
		id    ledger.BundleID
		epoch uint64
		owner int
	}
}

func (a *aim) margin() time.Duration { return max(min(leastAim+5*a.dev+a.boost, mostAim), leastAim) }

func (w *Writer) onAim(m *wire.Aim) {
	a, c := &w.aim, int(m.Committee)%ledger.MaxCommittees
	if m.Aimed != 0 {
		nAimed.Add(1)
		sumMargin.Add(int64(a.margin()))
		if m.Round > m.Aimed {
			nMissed.Add(1)
			a.boost = min(a.boost+3*ms, mostAim)
		} else {
			sumSlack.Add(int64(m.Slack))
			a.boost = max(a.boost-3*ms/400, 0)
		}
	}
	sample := time.Duration(m.Stamp) + m.Slack - time.Duration(m.Round)*w.params.Round
	if !a.known {
		a.known, a.base, a.dev = true, sample, 2*ms
	}
	err := sample - a.base - a.off[c]
	if a.samples[c]++; a.samples[c] == 1 {
		a.off[c] += err
		return
	}
	// A run of large errors of one sign means that the fleet's clock has slipped.
	switch {
	case err.Abs() < 20*ms:
		a.streak = 0
	case a.streak == 0 || (err > 0) != (a.least > 0):
		a.streak, a.least = 1, err
	default:
		if a.streak++; err.Abs() < a.least.Abs() {
			a.least = err
		}
		if a.streak >= 3 {
			a.base, err, a.streak = a.base+a.least, err-a.least, 0
		}
	}
	e := min(max(err, -24*ms), 24*ms)
	a.base += e / 6
	if a.off[c] += e / 3; err.Abs() > 24*ms && a.streak < 2 {
		a.off[c] += (err - e) / 3
	}
	a.dev += (max(-e, 0) - a.dev) / 32
}

func report() {
	for range time.Tick(5 * time.Second) {
		n, missed := nAimed.Swap(0), nMissed.Swap(0)
		if margin, slack := sumMargin.Swap(0), sumSlack.Swap(0); n > missed {
			fmt.Fprintf(os.Stderr, "aim: %d bundles, %.2f%% missed, %d unaimed, margin %.1f ms, spare %.1f ms\n",
				n, 100*float64(missed)/float64(n), nUnaimed.Swap(0), float64(margin)/float64(n)/1e6, float64(slack)/float64(n-missed)/1e6)
		}
	}
}

// stepProbe keeps the estimate fresh while there is nothing to send.
func (w *Writer) stepProbe() {
	a := &w.aim
	if !xA || w.routes.plan == nil || !w.log.current || !w.due(a.nextProbe) {
		return
	}
	n := len(w.routes.plan.Committees)
	a.probes++
	a.nextProbe = w.after(70 * ms)
	w.send(w.leaders((a.probes + int(w.config.Processor)) % n)[0], &wire.Submit{Stamp: uint64(w.now.Sub(origin))})
}

func (w *Writer) ownerOf(number uint64) int {
	id, plan := w.generation.swap.ID, w.routes.plan
	id.Number = number
	o := &w.aim.owners[number%ledger.BundleWindow]
	if o.id != id || o.epoch != plan.Epoch {
		o.id, o.epoch, o.owner = id, plan.Epoch, plan.Owner(id)
	}
	return o.owner
}

// target picks the first round from the given one that can be reached, and its lowest free number.
func (w *Writer) target(from uint64, size int) (index int, round uint64, cut time.Time, ok bool) {
	a, l, margin := &w.aim, w.outlook(), w.aim.margin()
	w.outbox.openNumbers()
	n, now := len(w.routes.plan.Committees), w.now.Sub(origin)
	first := max(int64((now-a.base-slices.Max(a.off[:n]))/w.params.Round), 1)
	if from > uint64(first)+16 { // the estimate has moved a long way
		from = 0
	}
	from = max(from, uint64(first))
	for round = from; round < from+16; round++ {
		for _, fresh := range []bool{true, false} {
			var good [ledger.MaxCommittees]bool
			some := false
			for c := range n {
				deadline := a.base + a.off[c] + time.Duration(round)*w.params.Round
				good[c] = ledger.OnTurn(c, round) && a.samples[c] > 0 && now <= deadline-margin*4/5 && (!fresh || a.used[c] != round) &&
					l.fits(c, size, w.share()) && l.timely(c)
				some = some || good[c]
			}
			for i := 0; some && i < len(w.outbox.free); i++ {
				if c := w.ownerOf(w.outbox.free[i]); good[c] {
					return i, round, origin.Add(a.base + a.off[c] + time.Duration(round)*w.params.Round - margin), true
				}
			}
		}
	}
	return 0, 0, cut, false
}

// stepAimed cuts full bundles at once, and one other in each round. It reports whether it could aim.
func (w *Writer) stepAimed() bool {
	a, e, o := &w.aim, &w.entries, &w.outbox
	if !xA || !a.known || !w.generation.held || e.unsifted {
		return false
	}
	for {
		limit, from := w.bundleLimit(), a.round+1
		full := len(e.queue.askers) >= ledger.MaxEntries || len(e.queue.payload) >= limit
		if full {
			from = 0
		}
		i, round, cut, ok := w.target(from, min(limit, len(e.queue.payload)))
		if !ok {
			return false
		}
		if o.nextCut = cut; cut.Sub(w.now) > 10*ms {
			o.nextCut = w.now.Add(min(cut.Sub(w.now)-3*ms, 15*ms))
		}
		if len(e.queue.askers) == 0 || !full && !w.due(cut) {
			return true
		}
		size, count := e.queue.measure(limit)
		number := o.free[i]
		o.free = slices.Delete(o.free, i, i+1)
		if a.used[w.ownerOf(number)] = round; !full {
			a.round = round
		}
		taken := e.queue.take(size, count)
		bundle, err := w.generation.pen.Sign(number, taken.payload)
		if err != nil {
			w.out.Fatal = err
			return true
		}
		f := &flight{bundle: bundle, askers: taken.askers}
		o.flights = append(o.flights, f)
		w.assign(f)
		m := &wire.Submit{Bundles: []*ledger.Bundle{bundle}, Round: round, Stamp: uint64(w.now.Sub(origin))}
		for _, id := range w.leaders(f.owner) {
			f.sentTo = append(f.sentTo, id)
			w.send(id, m)
		}
		if a.probes >= 2*len(w.routes.plan.Committees) {
			a.nextProbe = w.now.Add(2*w.params.Round + 20*ms)
		}
	}
}
