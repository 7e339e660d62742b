package writer

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// routes is where to send. No value of it can cause a wrong answer.
type routes struct {
	plan     *proof.Plan // the latest that a verified header named; nil before the first
	planHash canon.Hash
	views    []uint32 // by committee: the highest in the certificates of the processor's own slots
	down     map[ledger.ValidatorID]bool
	// changed means that a leader, a link or a source may be different since the last Step.
	changed    bool
	neighbours []ledger.ValidatorID
}

// adoptRoutes takes from the sources the roster and the plan that the last header names.
func (w *Writer) adoptRoutes() {
	r := &w.routes
	for _, s := range w.following.sources {
		if w.log.resumed {
			w.adoptRoster(s)
		}
		if s.routes != nil && s.planHash == w.log.plan && r.planHash != w.log.plan {
			r.plan, r.planHash, r.changed = s.routes.Plan, s.planHash, true
			r.views = make([]uint32, len(r.plan.Committees))
		}
	}
	if r.planHash == w.log.plan || !w.log.current {
		return
	}
	for _, s := range slices.Clone(w.following.sources) {
		if w.now.Sub(s.asked) >= 5*w.unit && s.height >= w.log.cursor.Height {
			w.drop(s, "it withholds the plan")
		}
	}
}

// onSlot notes the view in which one of the processor's slots was certified.
func (w *Writer) onSlot(slot *proof.Slot) {
	r, c := &w.routes, slot.Certificate
	if r.plan != nil && c != nil && c.Term == r.plan.Epoch && int(slot.Committee) < len(r.views) && c.View > r.views[slot.Committee] {
		r.views[slot.Committee], r.changed = c.View, true
	}
}

// views returns the views that a committee may be in: one for each source, since a source may lie.
func (w *Writer) views(committee int) []uint32 {
	r := &w.routes
	views := make([]uint32, 0, sourceCount)
	for _, s := range w.following.sources {
		if s.routes != nil && s.planHash == r.planHash && committee < len(s.routes.Views) {
			views = append(views, max(r.views[committee], s.routes.Views[committee]))
		}
	}
	if len(views) == 0 {
		return append(views, r.views[committee])
	}
	return slices.Compact(views)
}

// leaders returns whom to send a committee's bundles to. That is its leader and, if the link to the
// leader is down, the next two in line that are not: they pass bundles on, and may soon lead.
func (w *Writer) leaders(committee int) (to []ledger.ValidatorID) {
	c := &w.routes.plan.Committees[committee]
	for _, view := range w.views(committee) {
		if to = append(to, c.Leader(view)); !w.routes.down[c.Leader(view)] {
			continue
		}
		for next, found := uint32(1), 0; found < 2 && int(next) < len(c.Succession); next++ {
			if id := c.Leader(view + next); !w.routes.down[id] {
				to, found = append(to, id), found+1
			}
		}
	}
	return to
}

// stepNeighbours keeps connections warm to all who are likely to be needed in a hurry.
func (w *Writer) stepNeighbours() {
	r := &w.routes
	if !r.changed {
		return
	}
	ids := w.sourceIDs()
	if r.plan != nil {
		for c := range r.plan.Committees {
			ids = append(ids, w.leaders(c)...)
		}
	}
	slices.Sort(ids)
	if ids = slices.Compact(ids); !slices.Equal(ids, r.neighbours) {
		r.neighbours, w.out.Neighbours = ids, append([]ledger.ValidatorID{}, ids...)
	}
	r.changed = false
}
