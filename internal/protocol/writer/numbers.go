package writer

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A bundle's number fixes its committee, so passing one over steers work away from a committee that is full or
// late. But the window moves on only when every number has been logged, and a writer that gave such a committee
// its share in the end would go no faster than that committee does. So the numbers that can wait no longer are
// spent on fillers: bundles of one entry.

// outlook is how each committee is doing, as far as this writer's own bundles show.
type outlook struct {
	*Writer
	load [ledger.MaxCommittees]int
	late [ledger.MaxCommittees]bool
}

func (w *Writer) outlook() *outlook {
	l := &outlook{Writer: w}
	for _, f := range w.outbox.flights {
		l.load[f.owner] += f.bundle.Size()
		l.late[f.owner] = l.late[f.owner] || f.alarms > 0
	}
	return l
}

// fits reports whether a bundle would keep the bytes in flight to a committee within room. The first always does.
func (l *outlook) fits(committee, payload, room int) bool {
	return l.load[committee] == 0 || l.load[committee]+new(ledger.Bundle).Size()+payload <= room
}

func (l *outlook) timely(committee int) bool {
	return !l.late[committee] && !l.routes.down[l.leaders(committee)[0]]
}

// takeNumber returns a number for a payload of size bytes, or else for a filler, whose payload has least bytes.
// Where most committees are full or late there is nothing to steer by, and fillers would only use numbers up.
func (w *Writer) takeNumber(size, least int) (number uint64, filler, ok bool) {
	l := w.outlook()
	roomy := func(c int) bool { return l.fits(c, size, w.share()) }
	good := func(c int) bool { return roomy(c) && l.timely(c) }
	w.outbox.openNumbers()
	if number, ok = w.takeLowest(good); ok {
		return number, false, true
	}
	if mostly(w.routes.plan, good) {
		// A full committee must still get fillers, so they may exceed the share, though not a validator's pool.
		number, ok = w.takeLowest(func(c int) bool { return l.fits(c, least, w.share()+w.share()/6) })
		return number, true, ok
	}
	number, ok = w.takeLowest(roomy)
	return number, false, ok
}

// noticeJam says, once for each, when the window is used up behind an overdue bundle. Nothing more can be sent
// until that is logged.
func (w *Writer) noticeJam() {
	if o := &w.outbox; len(o.free) == 0 && o.flights[0].alarms > 0 && !o.flights[0].jams {
		o.flights[0].jams = true
		w.event("jammed", "bundle %d at committee %d", o.flights[0].bundle.ID.Number, o.flights[0].owner)
	}
}

// mostly reports whether at least half of the working committees are good.
func mostly(plan *proof.Plan, good func(committee int) bool) bool {
	margin := 0
	for c := range plan.Committees {
		switch {
		case plan.Committees[c].Benched:
		case good(c):
			margin++
		default:
			margin--
		}
	}
	return margin >= 0
}

// openNumbers frees those that the window allows, up to half a window beyond the lowest that was passed over.
func (o *outbox) openNumbers() {
	lowest := o.last + 1
	if len(o.free) > 0 {
		lowest = o.free[0]
	}
	for _, f := range o.flights {
		lowest = min(lowest, f.bundle.ID.Number)
	}
	for o.last+1 < lowest+ledger.BundleWindow && (len(o.free) == 0 || o.last < o.free[0]+ledger.BundleWindow/2) {
		o.last++
		o.free = append(o.free, o.last)
	}
}

// takeLowest takes the lowest free number whose committee will do.
func (w *Writer) takeLowest(will func(committee int) bool) (number uint64, ok bool) {
	o, id := &w.outbox, w.generation.swap.ID
	for i := range o.free {
		if id.Number = o.free[i]; will(w.routes.plan.Owner(id)) {
			o.free = slices.Delete(o.free, i, i+1)
			return id.Number, true
		}
	}
	return 0, false
}
