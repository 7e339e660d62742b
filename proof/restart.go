package proof

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Begins reports whether this is the first header of a restart order, given that order's roster.
func (h *Header) Begins(ordered *ledger.Roster) bool {
	order := ordered.Order()
	return h.Roster == ordered.Hash && order.Height > 0 && h.Height == order.Height+1 && h.Previous == order.Header
}

// GivenUp returns the order by which a roster has given the header up. It finds none if neither it nor an earlier one names the header's.
func (h *Header) GivenUp(latest *ledger.Roster) (order ledger.Restart, found bool) {
	if sealer := latest.Former(h.Roster); sealer != nil && sealer.Incarnation() != latest.Incarnation() {
		return latest.GivesUp(sealer, h.Height, h.Hash())
	}
	return order, false
}

// Basis returns the seal by which a receipt is judged, and its roster, given the receipt's Sealer. That is its latest seal, unless an order
// has given that up. The receipt's own block may have been kept even so.
func (t Trust) Basis(r *Receipt, sealer *ledger.Roster) (*Sealed, *ledger.Roster) {
	if _, found := r.Proof.Latest().Header.GivenUp(t.Roster); found {
		return &r.Proof.Sealed, sealer.Former(r.Proof.Header.Roster)
	}
	return r.Proof.Latest(), sealer
}

// OrderOf returns what a restart order's first block has in its Order.
func OrderOf(ordered *ledger.Roster) []*ledger.Amendment {
	return ordered.Amendments[ordered.Order().InForce:]
}

// orderTag cannot be taken for what follows it, which is a flag.
const orderTag = uint8(ledger.Protocol6)

// CodeOrder codes Order, which takes no byte if it is empty.
func (b *Block) CodeOrder(c *canon.Codec) {
	if b.Header.Version >= ledger.Protocol6 && canon.Tagged(c, orderTag, len(b.Order) > 0) {
		if ledger.CodeAmendments(c, &b.Order); len(b.Order) == 0 {
			c.Fail("a block announces a restart order, and has none")
		}
	}
}

// CheckOrder holds Order to the roster that has sealed the block. The header commits to that roster, and so to Order.
func (b *Block) CheckOrder(sealer *ledger.Roster) error {
	var want []*ledger.Amendment
	if b.Header.Begins(sealer) {
		want = OrderOf(sealer)
	}
	same := len(b.Order) == len(want)
	for i := 0; same && i < len(want); i++ {
		same = canon.SumOf("amendment", b.Order[i]) == canon.SumOf("amendment", want[i])
	}
	if !same {
		return invalid("block %d does not have the restart order that its roster gives it", b.Header.Height)
	}
	return nil
}
