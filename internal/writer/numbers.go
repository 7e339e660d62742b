package writer

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A bundle's number fixes its committee, so passing one over steers work away from a committee that is full or
// late. But the window moves on only when every number has been logged, and a writer that gave such a committee
// its share in the end would go no faster than that committee does. So the numbers that can wait no longer are
// spent on tokens: bundles of one entry.

// takeNumber returns a number for a payload of the given size, or else for a token with one of the least size.
// Where most committees are full or late there is nothing to steer by, and tokens would only use numbers up.
func (w *Writer) takeNumber(size, least int) (number uint64, token, ok bool) {
	o, plan := &w.outbox, w.routes.plan
	var load [ledger.MaxCommittees]int
	var late [ledger.MaxCommittees]bool
	for _, f := range o.flights {
		load[f.owner] += f.bundle.Size()
		late[f.owner] = late[f.owner] || f.alarms > 0
	}
	fits := func(c, payload, room int) bool {
		return load[c] == 0 || load[c]+new(ledger.Bundle).Size()+payload <= room
	}
	roomy := func(c int) bool { return fits(c, size, w.share()) }
	timely := func(c int) bool { return roomy(c) && !late[c] && !w.routes.down[w.leaders(c)[0]] }
	o.openNumbers()
	if number, ok = w.takeLowest(timely); ok {
		return number, false, true
	}
	if mostly(plan, timely) {
		number, ok = w.takeLowest(func(c int) bool { return fits(c, least, w.share()+w.share()/6) })
		return number, true, ok
	}
	number, ok = w.takeLowest(roomy)
	return number, false, ok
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
