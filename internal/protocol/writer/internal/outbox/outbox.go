// Package outbox cuts bundles from the queue of pending entries, and keeps sending each until it is logged. Within
// a generation an entry goes into one bundle only, and a retry is the same bytes again.
package outbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/head"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/pending"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/routes"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// UsualPayload is the size at which a bundle is cut without waiting for its slot. Small bundles make even batches.
	UsualPayload = 24 << 10
	// AlarmAfter is how many slots must be sealed without a bundle before a whole committee is told of it.
	AlarmAfter = 3
)

// Outbox is the generation's bundles that are not logged yet.
type Outbox struct {
	env     *env.Env
	head    *head.Head
	routes  *routes.Routes
	pending *pending.Set

	flights []*flight // by ascending number
	last    uint64    // the highest number taken

	lastCut   uint64    // the round of the last bundle that was not full
	nextCut   time.Time // for the entries in the queue, or zero
	alarmedAt uint64    // the sealed round at the last alarm
	troubled  bool
}

// flight is a bundle on its way. It is booked for one slot at a time, and moves on only when that slot's leader has
// refused it or the slot is sealed. So it is not ordered twice, and no timer is needed.
type flight struct {
	bundle  *ledger.Bundle
	waiters []pending.Waiter // the first of each entry

	slot     routes.Slot // none while it waits for one
	sentAt   time.Time
	refused  uint64 // the last round whose leader did not take it
	late     int    // leaders that said it came too late
	failures int    // slots that were sealed without it
}

// New returns an empty Outbox.
func New(e *env.Env, h *head.Head, r *routes.Routes, p *pending.Set) *Outbox {
	return &Outbox{env: e, head: h, routes: r, pending: p}
}

// Troubled reports whether a bundle has failed or been slow since ForgetTrouble.
func (o *Outbox) Troubled() bool { return o.troubled }

// ForgetTrouble notes that something has been done about it.
func (o *Outbox) ForgetTrouble() { o.troubled = false }

// Recall ends the generation's bundles, and puts their entries back in the queue.
func (o *Outbox) Recall() {
	var unlogged pending.Entries
	for _, f := range o.flights {
		if f.bundle.ID.Number != 0 {
			unlogged.Extend(pending.Entries{Payload: f.bundle.Payload, Waiters: f.waiters})
		}
	}
	o.pending.PutBack(unlogged)
	*o = *New(o.env, o.head, o.routes, o.pending)
}

// NextBundle returns a time before which a caller loses little by holding submissions back.
func (o *Outbox) NextBundle() time.Time {
	soon := o.env.Now.Add(o.env.Params.Round / 4)
	if soon.Before(o.nextCut) {
		return soon // so that a burst is bundled as it comes, and not all at the last moment
	}
	return o.nextCut
}

// Aim returns the next slot after a round for a bundle with so much work.
func (o *Outbox) Aim(id ledger.BundleID, after uint64, work int) routes.Slot {
	quota := int(o.head.Newest().Quota(id.Processor).BatchWork)
	return o.routes.Aim(o.env.Now, id, after, func(s routes.Slot) bool {
		booked := 0
		for _, f := range o.flights {
			if f.slot.Round == s.Round && f.slot.Committee == s.Committee {
				booked += f.bundle.Work()
			}
		}
		return booked+work <= quota
	})
}

// Cut makes bundles from the queue: full ones at once, and the rest once in each round, just in time for its
// slot. So a transfer waits for its bundle and for its round at the same time. The signer is nil unless the Writer
// holds the generation.
func (o *Outbox) Cut(signer *ledger.BundleSigner) {
	o.nextCut = time.Time{}
	for signer != nil && o.pending.Sendable() && o.mayCut() {
		id, limit := signer.ID(o.last+1), o.bundleLimit()
		if !o.pending.Fills(limit) {
			next := o.Aim(id, o.lastCut, 0)
			if next.Round == 0 || !o.env.Await(next.CutAt) {
				o.nextCut = next.CutAt
				return
			}
			o.lastCut = next.Round
		}
		taken := o.pending.Take(limit)
		bundle, err := signer.Sign(id.Number, taken.Payload)
		if err != nil { // Submit checked every entry
			o.env.Out.Fatal = fmt.Errorf("cutting bundle %d: %w", id.Number, err)
			return
		}
		o.last = id.Number
		o.Send(bundle, taken.Waiters)
	}
}

// mayCut reports whether the next number is within the window, and the last bundle has found a slot.
func (o *Outbox) mayCut() bool {
	if len(o.flights) == 0 {
		return true
	}
	return o.last+1 < o.flights[0].bundle.ID.Number+ledger.BundleWindow && o.flights[len(o.flights)-1].slot.Round != 0
}

// bundleLimit returns the most payload for a bundle. When many are in flight, the numbers that are left must last.
func (o *Outbox) bundleLimit() int {
	if len(o.flights) > 0 && o.last > o.flights[0].bundle.ID.Number+ledger.BundleWindow/16 {
		return 2 * UsualPayload
	}
	return UsualPayload
}

// Send books a signed bundle, and keeps it until it is logged or recalled.
func (o *Outbox) Send(bundle *ledger.Bundle, waiters []pending.Waiter) {
	f := &flight{bundle: bundle, waiters: waiters}
	o.flights = append(o.flights, f)
	o.book(f)
}

// book sends a bundle to the leader of the next slot that it can reach, and returns whether there is one.
func (o *Outbox) book(f *flight) bool {
	f.slot, f.sentAt = o.Aim(f.bundle.ID, f.refused, f.bundle.Work()), o.env.Now
	if f.slot.Round != 0 {
		o.env.Send(f.slot.Leader, &wire.Submit{Round: f.slot.Round, Bundles: []*ledger.Bundle{f.bundle}})
	}
	return f.slot.Round != 0
}

// Resend books again the bundles that have no slot, oldest first.
func (o *Outbox) Resend() {
	var full [ledger.MaxCommittees]bool // by lane
	for _, f := range o.flights {
		lane := o.env.Params.LaneOf(f.bundle.ID, 0)
		if f.slot.Round == 0 && !full[lane] {
			full[lane] = !o.book(f) && f.refused == 0
		}
	}
}

// OnBooking takes a leader's answer.
func (o *Outbox) OnBooking(from ledger.ValidatorID, m *wire.Booking) {
	i := slices.IndexFunc(o.flights, func(f *flight) bool { return f.bundle.ID.Number == m.Number })
	if i < 0 {
		return
	}
	f := o.flights[i]
	if f.slot.Round == 0 || f.slot.Round != m.Round || f.slot.Leader != from {
		return
	}
	if m.Slack != 0 {
		o.routes.TimeLeader(f.slot, f.sentAt, m.Slack)
	}
	if m.Booked {
		return
	}
	if m.Slack >= 0 { // it was in time
		o.routes.Avoid(from)
	} else {
		f.late++
	}
	if m.Slack >= 0 || f.late > AlarmAfter { // or a censor need only say that everything comes too late
		o.noteFailure(f)
	}
	o.env.Event("bundle_refused", "bundle %d by committee %d in round %d, with %v to spare",
		m.Number, f.slot.Committee, m.Round, m.Slack)
	f.refused, f.slot = m.Round, routes.Slot{}
}

// Confirm forgets a logged bundle and returns its waiters, or nil if it was not in flight.
func (o *Outbox) Confirm(bundle *ledger.Bundle) []pending.Waiter {
	i := slices.IndexFunc(o.flights, func(f *flight) bool { return f.bundle.Label == bundle.Label })
	if i < 0 {
		return nil
	}
	waiters := o.flights[i].waiters
	o.troubled = o.troubled || o.env.Now.Sub(o.flights[i].sentAt) > 3*o.env.Unit
	o.flights = slices.Delete(o.flights, i, i+1)
	return waiters
}

// CloseSlots frees the bundles whose slots a block has closed without them. Those that it logged are confirmed first.
func (o *Outbox) CloseSlots(sealed *proof.Sealed) {
	h := &sealed.Header
	// If others' batches were ordered, and this committee was not fenced, its leader has chosen to leave the bundle out.
	healthy := h.Endorsers != 0 && sealed.Seal.View == 0
	for _, f := range o.flights {
		f.refused = 0
		if f.slot.Round == 0 || f.slot.Round > h.Round {
			continue
		}
		if healthy && !h.Stalled.Has(f.slot.Committee) {
			o.routes.Avoid(f.slot.Leader)
		}
		o.env.Event("bundle_moved", "bundle %d from committee %d in round %d",
			f.bundle.ID.Number, f.slot.Committee, f.slot.Round)
		o.noteFailure(f)
		f.slot = routes.Slot{}
	}
}

// noteFailure counts a slot that a bundle was in time for, and did not get. If that keeps happening to the oldest,
// every member of the committee is told. They pass it to their leader, and replace the leader if it still leaves the
// bundle out. Under overload everything fails, so this is done for one bundle, a few times in a window.
func (o *Outbox) noteFailure(f *flight) {
	f.failures++
	o.troubled = true
	alarmedLately := o.alarmedAt != 0 && o.routes.SealedRound() < o.alarmedAt+o.env.Params.Window/4
	if f != o.flights[0] || f.failures < AlarmAfter || alarmedLately {
		return
	}
	o.alarmedAt = o.routes.SealedRound()
	o.env.Event("overdue", "bundle %d at committee %d", f.bundle.ID.Number, f.slot.Committee)
	m := &wire.Submit{Bundles: []*ledger.Bundle{f.bundle}}
	for _, id := range f.slot.Plan.Committees[f.slot.Committee].Members {
		o.env.Send(id, m)
	}
}
