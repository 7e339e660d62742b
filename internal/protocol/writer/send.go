package writer

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// overdueSeals must pass before a bundle is overdue. When the seal stalls, resending would not help.
	overdueSeals = 3
	// alarmBytes bounds what one seal makes the Writer send to each member of a committee. Under
	// overload everything is overdue, and sending it all thirty times over would make that worse.
	alarmBytes = 32 << 10
)

// outbox is the generation's bundles that are not logged yet.
type outbox struct {
	flights []*flight // oldest first
	// free has the numbers up to last that no bundle has taken, ascending.
	free []uint64
	last uint64

	nextCut  time.Time
	blocked  bool          // no number is usable until a seal comes or the routes change
	sealed   bool          // a block has been learnt since the last Step
	troubled bool          // a bundle has been slow since the last audition
	usual    time.Duration // a moving average of how long a bundle takes to be logged
}

// flight is a bundle on its way.
type flight struct {
	bundle *ledger.Bundle
	askers []asker // the first of each entry
	epoch  uint64
	owner  int
	sentTo []ledger.ValidatorID // in this epoch
	// When its wait began: at the first sending in this epoch, or at the last alarm.
	since  time.Time
	height uint64
	alarms int
	jams   bool // it has been reported for holding up the window
}

// share is how many bytes may be in flight to one committee. A validator drops what would take a
// processor beyond its share of the pool, and may hold some bundles of other committees too.
func (w *Writer) share() int { return w.params.PoolShare() * 3 / 4 }

// NextBundle returns the time before which only a full bundle is cut. A caller loses little by holding
// submissions back until then.
func (w *Writer) NextBundle() time.Time { return w.outbox.nextCut }

// stepBundles cuts bundles from the queue: full ones at once, and the rest once in each Bundling.
func (w *Writer) stepBundles() {
	e, o := &w.entries, &w.outbox
	for w.generation.held && !e.unsifted && !o.blocked && len(e.queue.askers) > 0 {
		limit := w.bundleLimit()
		if full := len(e.queue.askers) >= ledger.MaxEntries || len(e.queue.payload) >= limit; !full && !w.due(o.nextCut) {
			return
		}
		size, count := e.queue.measure(limit)
		least, _ := e.queue.measure(0)
		number, filler, ok := w.takeNumber(size, least)
		if o.blocked = !ok; o.blocked {
			w.noticeJam()
			return
		}
		if filler {
			size, count = least, 1
		} else {
			o.nextCut = w.now.Add(w.config.Bundling)
		}
		taken := e.queue.take(size, count)
		bundle, err := w.generation.pen.Sign(number, taken.payload)
		if err != nil { // Submit checked every entry
			w.out.Fatal = fmt.Errorf("cutting bundle %d: %w", number, err)
			return
		}
		nUnaimed.Add(1)
		w.launch(bundle, taken.askers)
	}
}

// bundleLimit returns the most payload for a bundle. Small bundles make even batches, but while an old
// one holds the window back, the numbers that are left must last.
func (w *Writer) bundleLimit() int {
	limit := int(w.params.BatchBytes) / 8
	if f := w.outbox.flights; len(f) > 0 && f[len(f)-1].bundle.ID.Number > f[0].bundle.ID.Number+ledger.BundleWindow/8 {
		limit *= 2
	}
	return min(limit, ledger.MaxPayload)
}

func (w *Writer) launch(bundle *ledger.Bundle, askers []asker) {
	f := &flight{bundle: bundle, askers: askers}
	w.outbox.flights = append(w.outbox.flights, f)
	w.assign(f)
	w.offer(f, w.leaders(f.owner))
}

// assign starts a flight to the committee that owns it in the present epoch.
func (w *Writer) assign(f *flight) {
	plan := w.routes.plan
	f.epoch, f.owner = plan.Epoch, plan.Owner(f.bundle.ID)
	f.sentTo, f.since, f.height, f.alarms = nil, w.now, w.log.cursor.Height, 0
}

// offer sends a bundle to those of the validators that have not had it.
func (w *Writer) offer(f *flight, to []ledger.ValidatorID) {
	var m *wire.Submit
	for _, id := range to {
		if slices.Contains(f.sentTo, id) {
			continue
		}
		if m == nil {
			m = &wire.Submit{Bundles: []*ledger.Bundle{f.bundle}}
		}
		f.sentTo = append(f.sentTo, id)
		w.send(id, m)
	}
}

// forgetSent assumes that a validator whose link was down has nothing that was sent to it.
func (w *Writer) forgetSent(peer ledger.ValidatorID) {
	for _, f := range w.outbox.flights {
		f.sentTo = slices.DeleteFunc(f.sentTo, func(id ledger.ValidatorID) bool { return id == peer })
	}
	w.routes.changed = true
}

// land ends the flight of a logged bundle and returns its askers, or nil if it was not in flight.
func (w *Writer) land(bundle *ledger.Bundle) []asker {
	o := &w.outbox
	i := slices.IndexFunc(o.flights, func(f *flight) bool { return f.bundle.Label == bundle.Label })
	if i < 0 {
		return nil
	}
	f := o.flights[i]
	o.troubled = o.troubled || w.now.Sub(f.since) > 3*w.unit
	if o.flights = slices.Delete(o.flights, i, i+1); f.alarms == 0 {
		o.usual += (w.now.Sub(f.since) - o.usual) / 16
	}
	return f.askers
}

// stepResends sends bundles after their owners and leaders, and raises the alarm over the overdue.
func (w *Writer) stepResends() {
	o := &w.outbox
	if !o.sealed && !w.routes.changed {
		return
	}
	var alarmed [ledger.MaxCommittees]int
	for _, f := range o.flights {
		if f.epoch != w.routes.plan.Epoch {
			w.assign(f)
		}
		if o.sealed && alarmed[f.owner] < alarmBytes && w.overdue(f) {
			alarmed[f.owner] += f.bundle.Size()
			w.alarm(f)
		}
		w.offer(f, w.leaders(f.owner))
	}
	o.sealed, o.blocked = false, false
}

// overdue reports whether a bundle has waited four rounds, or two more than is usual on a slow network.
func (w *Writer) overdue(f *flight) bool {
	patience := min(max(4*w.unit, w.outbox.usual+2*w.unit)<<min(f.alarms, 2), 16*w.unit)
	return w.log.cursor.Height >= f.height+overdueSeals && w.now.Sub(f.since) >= patience
}

// alarm sends a bundle to every member of its committee. They pass it to their leader, and replace the
// leader if it still leaves the bundle out.
func (w *Writer) alarm(f *flight) {
	f.sentTo, f.since, f.height, f.alarms = nil, w.now, w.log.cursor.Height, f.alarms+1
	w.offer(f, w.routes.plan.Committees[f.owner].Members)
	w.outbox.troubled = true
	w.event("overdue", "bundle %d at committee %d", f.bundle.ID.Number, f.owner)
}
