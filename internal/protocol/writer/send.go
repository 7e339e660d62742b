package writer

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// usualPayload is the size at which a bundle is cut without waiting for its slot. Small bundles make even batches.
	usualPayload = 24 << 10
	// alarmAfter is how many slots must be sealed without a bundle before a whole committee is told of it.
	alarmAfter = 3
)

// outbox is the generation's bundles that are not logged yet.
type outbox struct {
	flights []*flight // by ascending number
	last    uint64    // the highest number taken

	lastCut   uint64    // the round of the last bundle that was not full
	nextCut   time.Time // for the entries in the queue, or zero
	alarmedAt uint64    // the sealed round at the last alarm
	troubled  bool      // a bundle has failed or been slow since the last audition
}

// flight is a bundle on its way. It is booked for one slot at a time, and moves on only when that slot's leader has
// refused it or the slot is sealed. So it is not ordered twice, and no timer is needed.
type flight struct {
	bundle *ledger.Bundle
	askers []asker // the first of each entry

	slot     slot // none while it waits for one
	sentAt   time.Time
	refused  uint64 // the last round whose leader did not take it
	failures int    // slots that were sealed without it
}

// NextBundle returns a time before which a caller loses little by holding submissions back.
func (w *Writer) NextBundle() time.Time {
	if soon := w.now.Add(w.params.Round / 4); soon.Before(w.outbox.nextCut) {
		return soon // so that a burst is bundled as it comes, and not all at the last moment
	}
	return w.outbox.nextCut
}

// aim returns the next slot after a round for a bundle with so much work.
func (w *Writer) aim(id ledger.BundleID, after uint64, work int) slot {
	quota := int(w.log.newest.Quota(id.Processor).BatchWork)
	return w.routes.aim(w.now, id, after, func(s slot) bool {
		booked := 0
		for _, f := range w.outbox.flights {
			if f.slot.round == s.round && f.slot.committee == s.committee {
				booked += f.bundle.Work()
			}
		}
		return booked+work <= quota
	})
}

// stepBundles cuts bundles from the queue: full ones at once, and the rest once in each round, just in time for its
// slot. So a transfer waits for its bundle and for its round at the same time.
func (w *Writer) stepBundles() {
	e, o := &w.entries, &w.outbox
	o.nextCut = time.Time{}
	for w.generation.held && !e.unsifted && len(e.queue.askers) > 0 && o.mayCut() {
		id, limit := w.generation.swap.ID, o.bundleLimit()
		id.Number = o.last + 1
		if len(e.queue.askers) < ledger.MaxEntries && len(e.queue.payload) < limit {
			next := w.aim(id, o.lastCut, 0)
			if next.round == 0 || !w.due(next.cutAt) {
				o.nextCut = next.cutAt
				return
			}
			o.lastCut = next.round
		}
		taken := e.queue.take(e.queue.measure(limit))
		bundle, err := w.generation.pen.Sign(id.Number, taken.payload)
		if err != nil { // Submit checked every entry
			w.out.Fatal = fmt.Errorf("cutting bundle %d: %w", id.Number, err)
			return
		}
		o.last = id.Number
		w.launch(bundle, taken.askers)
	}
}

// mayCut reports whether the next number is within the window, and the last bundle has found a slot.
func (o *outbox) mayCut() bool {
	if len(o.flights) == 0 {
		return true
	}
	return o.last+1 < o.flights[0].bundle.ID.Number+ledger.BundleWindow && o.flights[len(o.flights)-1].slot.round != 0
}

// bundleLimit returns the most payload for a bundle. When many are in flight, the numbers that are left must last.
func (o *outbox) bundleLimit() int {
	if len(o.flights) > 0 && o.last > o.flights[0].bundle.ID.Number+ledger.BundleWindow/16 {
		return 2 * usualPayload
	}
	return usualPayload
}

func (w *Writer) launch(bundle *ledger.Bundle, askers []asker) {
	f := &flight{bundle: bundle, askers: askers}
	w.outbox.flights = append(w.outbox.flights, f)
	w.book(f)
}

// book sends a bundle to the leader of the next slot that it can reach, and returns whether there is one.
func (w *Writer) book(f *flight) bool {
	f.slot, f.sentAt = w.aim(f.bundle.ID, f.refused, f.bundle.Work()), w.now
	if f.slot.round != 0 {
		w.send(f.slot.leader, &wire.Submit{Round: f.slot.round, Bundles: []*ledger.Bundle{f.bundle}})
	}
	return f.slot.round != 0
}

// stepResends books again the bundles that have no slot, oldest first.
func (w *Writer) stepResends() {
	var full [ledger.MaxCommittees]bool // by lane
	for _, f := range w.outbox.flights {
		lane := w.params.LaneOf(f.bundle.ID, 0)
		if f.slot.round == 0 && !full[lane] {
			full[lane] = !w.book(f) && f.refused == 0
		}
	}
}

// onBooking takes a leader's answer.
func (w *Writer) onBooking(from ledger.ValidatorID, m *wire.Booking) {
	i := slices.IndexFunc(w.outbox.flights, func(f *flight) bool { return f.bundle.ID.Number == m.Number })
	if i < 0 {
		return
	}
	f := w.outbox.flights[i]
	if f.slot.round == 0 || f.slot.round != m.Round || f.slot.leader != from {
		return
	}
	if m.Slack != 0 {
		w.routes.timeLeader(f.slot, f.sentAt, m.Slack)
	}
	if m.Booked {
		return
	}
	if m.Slack >= 0 { // it was in time
		w.routes.avoid(from)
		w.noteFailure(f)
	}
	w.event("bundle_refused", "bundle %d by committee %d in round %d, with %v to spare", m.Number, f.slot.committee, m.Round, m.Slack)
	f.refused, f.slot = m.Round, slot{}
}

// land ends the flight of a logged bundle and returns its askers, or nil if it was not in flight.
func (w *Writer) land(bundle *ledger.Bundle) []asker {
	o := &w.outbox
	i := slices.IndexFunc(o.flights, func(f *flight) bool { return f.bundle.Label == bundle.Label })
	if i < 0 {
		return nil
	}
	askers := o.flights[i].askers
	o.troubled = o.troubled || w.now.Sub(o.flights[i].sentAt) > 3*w.unit
	o.flights = slices.Delete(o.flights, i, i+1)
	return askers
}

// settleFlights frees the bundles whose slots a block has closed without them. Those that it logged have landed.
func (w *Writer) settleFlights(sealed *proof.Sealed) {
	h := &sealed.Header
	// If others' batches were ordered, and this committee was not fenced, its leader has chosen to leave the bundle out.
	healthy := h.Endorsers != 0 && sealed.Seal.View == 0
	for _, f := range w.outbox.flights {
		f.refused = 0
		if f.slot.round == 0 || f.slot.round > h.Round {
			continue
		}
		if healthy && !h.Stalled.Has(f.slot.committee) {
			w.routes.avoid(f.slot.leader)
		}
		w.event("bundle_moved", "bundle %d from committee %d in round %d", f.bundle.ID.Number, f.slot.committee, f.slot.round)
		w.noteFailure(f)
		f.slot = slot{}
	}
}

// noteFailure counts a slot that a bundle was in time for, and did not get. If that keeps happening to the oldest,
// every member of the committee is told. They pass it to their leader, and replace the leader if it still leaves the
// bundle out. Under overload everything fails, so this is done for one bundle, a few times in a window.
func (w *Writer) noteFailure(f *flight) {
	o := &w.outbox
	f.failures++
	o.troubled = true
	if f != o.flights[0] || f.failures < alarmAfter || o.alarmedAt != 0 && w.routes.sealed < o.alarmedAt+w.params.Window/4 {
		return
	}
	o.alarmedAt = w.routes.sealed
	w.event("overdue", "bundle %d at committee %d", f.bundle.ID.Number, f.slot.committee)
	m := &wire.Submit{Bundles: []*ledger.Bundle{f.bundle}}
	for _, id := range f.slot.plan.Committees[f.slot.committee].Members {
		w.send(id, m)
	}
}
