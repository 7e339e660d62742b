package audit

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Fault says where a log first goes wrong.
type Fault struct {
	// Position is the first bad one. Damage to an entry is traced to the start of its bundle, since a
	// signature covers no less; damage to a slot or a header, to the first position under it.
	Position uint64 `json:"position"`
	Height   uint64 `json:"height,omitempty"`
	Origin   string `json:"origin,omitempty"` // whose copy it was; empty if every copy has the fault
	Problem  string `json:"problem"`

	source Source // set if another copy may be good
}

func (f *Fault) Error() string {
	text := fmt.Sprintf("first bad position %d", f.Position)
	if f.Height > 0 {
		text += fmt.Sprintf(", in block %d", f.Height)
	}
	if f.Origin != "" {
		text += ", from " + f.Origin
	}
	return text + ": " + f.Problem
}

// fork describes two different blocks that were both sealed, which takes a third of the fleet lying.
func (a *auditor) fork(one, other *served) *Fault {
	return &Fault{
		Position: a.nextSealer(one).NextPosition(a.report.Position), Height: a.state.Height() + 1,
		Problem: fmt.Sprintf("%s and %s hold different blocks, both sealed: %s and %s",
			one.origin, other.origin, one.block.Header.Hash(), other.block.Header.Hash()),
	}
}

// nextSealer returns the roster of the next block. That is a restart order's, if the audit's trust or a copy of the block proves one.
func (a *auditor) nextSealer(c *served) *ledger.Roster {
	if ordered := a.state.Awaits(a.Trust.Roster); ordered != nil {
		return ordered
	}
	if c.block != nil && !c.cut {
		if sealer, err := a.state.SealerOf(c.block); err == nil {
			return sealer
		}
	}
	return a.state.Roster()
}

// claimsOrder reports whether an unverified header reads as the first of a restart order. Mere damage to another is most unlikely to.
func (a *auditor) claimsOrder(h *proof.Header) bool {
	return h.Previous == a.state.HeadHash() && h.Roster != a.state.Roster().Hash &&
		h.Position >= a.report.Position+ledger.PositionStep && h.Position < 1<<53
}

// locate narrows down what is wrong with a copy of the next block.
func (a *auditor) locate(c *served) *Fault {
	b, sealer := c.block, a.nextSealer(c)
	fault := &Fault{
		Position: sealer.NextPosition(a.report.Position), Height: a.state.Height() + 1,
		Origin: c.origin, Problem: c.err.Error(), source: c.source,
	}
	if b != nil && b.Header.Begins(sealer) && c.cut { // the order comes behind the slots
		b.Order = proof.OrderOf(sealer)
	} else if b != nil && sealer == a.state.Roster() && a.claimsOrder(&b.Header) {
		fault.Position = b.Header.Position/ledger.PositionsPerSecond*ledger.PositionsPerSecond + 1
		fault.Problem += fmt.Sprintf("; by its own word, which cannot be checked, a restart order has left out the positions after %d", a.report.Position)
	}
	if b == nil || b.Header.Previous != a.state.HeadHash() || b.Verify(a.Scheme, sealer) != nil {
		return fault
	}
	executed, position := a.rehearse(c), fault.Position
	for i := range b.Slots {
		slot := &b.Slots[i]
		cut := c.cut && i == len(b.Slots)-1
		end, whole := a.signedPart(slot, position, cut)
		if !whole {
			fault.Position = end
			return fault
		}
		if !certified(slot) {
			fault.Position = position
			return fault
		}
		if executed != nil {
			if at, differs := firstDifference(slot, &executed.Slots[i], position); differs {
				fault.Position = at
				return fault
			}
		}
		position = end
	}
	return fault
}

// signedPart walks a slot that starts at a position, for as long as its bundles are signed and in their
// places. It returns the position after them. If cut is set, decoding stopped in the last bundle.
func (a *auditor) signedPart(slot *proof.Filled, position uint64, cut bool) (end uint64, whole bool) {
	for j, bundle := range slot.Bundles() {
		if cut && j == len(slot.Bundles())-1 || j >= len(slot.Results) {
			return position, false
		}
		result := &slot.Results[j]
		if logged := result.Skip == ledger.NotSkipped; logged != (bundle.Payload != nil) ||
			logged && (result.First != position || !bundle.Authentic(a.founding.Network)) {
			return position, false
		} else if logged {
			position += uint64(bundle.Count)
		}
	}
	return position, !cut
}

// rehearse returns what executing the copy's batches gives, or nil if they cannot be executed.
func (a *auditor) rehearse(c *served) *proof.Block {
	if c.cut || c.block.Header.Roster != a.state.Roster().Hash { // a bad copy must not put an order in force
		return nil
	}
	batches := make([]*ledger.Batch, len(c.block.Slots))
	for i := range batches {
		batches[i] = c.block.Slots[i].Batch
	}
	executed, _ := a.state.Execute(c.block.Header, c.block.Closings(), batches) // nil on error
	a.state.AllBalances()                                                       // undoes it
	return executed
}

// certified reports whether a slot has the batch that it names.
func certified(slot *proof.Filled) bool {
	return slot.HasBatch() == (slot.Batch != nil) && (slot.Batch == nil || slot.Batch.Digest() == slot.Digest)
}

// firstDifference returns the first position at which a slot's results are not those of execution.
func firstDifference(got, want *proof.Filled, position uint64) (at uint64, differs bool) {
	for j, bundle := range got.Bundles() {
		g, w := &got.Results[j], &want.Results[j]
		if g.Skip != w.Skip || g.First != w.First || g.Accounts != w.Accounts {
			return position, true
		}
		index := min(
			firstOther(g.Rejections, w.Rejections, func(r ledger.Rejection) uint16 { return r.Index }),
			firstOther(g.Resolutions, w.Resolutions, func(r ledger.Resolution) uint16 { return r.Index }),
			firstOther(g.Attestations, w.Attestations, func(a ledger.Attestation) uint16 { return a.Index }),
		)
		if index != noIndex {
			return position + uint64(min(index, int(bundle.Count)-1)), true
		}
		if g.Entries != w.Entries {
			return position, true
		}
		if g.Skip == ledger.NotSkipped {
			position += uint64(bundle.Count)
		}
	}
	return 0, false
}

const noIndex = 1 << 16

// firstOther returns the index of the first entry of which two lists of a result say different things, or noIndex.
func firstOther[T comparable](got, want []T, indexOf func(T) uint16) int {
	for len(got) > 0 && len(want) > 0 && got[0] == want[0] {
		got, want = got[1:], want[1:]
	}
	index := noIndex
	for _, rest := range [][]T{got, want} {
		if len(rest) > 0 {
			index = min(index, int(indexOf(rest[0])))
		}
	}
	return index
}
