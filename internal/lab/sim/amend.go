package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// amendments adds and removes validators during the storm. One that is removed runs on, and the network
// still carries what it sends.
func (w *world) amendments() {
	w.reseated = true
	w.every(10*beat, func() bool {
		if w.stormy && w.sender.ready() && !w.sender.awaits(w.amending) {
			w.amend()
		}
		return w.stormy
	})
}

func (w *world) amend() {
	roster := w.referee.head().Books.Pending
	var amendment ledger.Amendment
	size := len(roster.Fleet)
	if id := ledger.ValidatorID(len(roster.Validators)); int(id) < w.validators() && w.chance(0.7) {
		described, _, _ := w.secrets.Validator(int(id))
		amendment.Validators = append(amendment.Validators, ledger.Change{ID: id, Validator: described})
		if int(id) == len(w.byID) { // the log may have refused it before
			w.after(w.between(0, 20*beat), w.addMachine(id).start)
		}
		size++
	}
	if w.chance(0.7) && size > roster.Genesis.Params.Seats() && faults(size-1) >= w.unreliable() {
		id := pick(w.random, slices.DeleteFunc(slices.Clone(roster.Fleet), func(id ledger.ValidatorID) bool { return w.byID[id] == w.soundArchive })...)
		leaver := roster.Validators[id]
		leaver.Removed = true
		amendment.Validators = append(amendment.Validators, ledger.Change{ID: id, Validator: leaver})
		size--
	}
	if len(amendment.Validators) == 0 {
		return
	}
	w.smallest = min(w.smallest, size)
	w.submitAmendment(roster, &amendment)
}

func (w *world) submitAmendment(roster *ledger.Roster, amendment *ledger.Amendment) {
	entry := w.secrets.Approve(roster, ledger.KeyOf(w.random.Uint64()), amendment)
	w.referee.model.offer(w.sender.writer.Processor, entry)
	w.amending = w.sender.writer.Bundle(entry)
	w.sender.await(w.amending)
	w.note(nil, "amendment", "")
}

func (s *sender) awaits(bundle *ledger.Bundle) bool {
	return slices.ContainsFunc(s.pending, func(a *awaited) bool { return a.bundle == bundle })
}
