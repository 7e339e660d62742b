package proof

import (
	"reflect"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Lapse leads from a hold that lapsed up to its header, under protocol 3. No processor sent a lapse and no committee ordered it,
// so in a receipt this takes the place of the run, the bundle and the slot.
type Lapse struct {
	Hold ledger.Hold `json:"hold"`
	Path canon.Path  `json:"path"`
}

// Code implements canon.Value.
func (l *Lapse) Code(c *canon.Codec) {
	l.Hold.Code(c)
	l.Path.Code(c)
}

// position is the lapse's, since lapses take the last positions under their header.
func (l *Lapse) position(h *Header) uint64 {
	return h.Position - uint64(l.Path.Leaves) + uint64(l.Path.Index) + 1
}

func lapseLeaf(hold *ledger.Hold) canon.Hash { return canon.SumOf("lapse", hold) }

func lapseTree(lapses []ledger.Hold) canon.Tree {
	leaves := make([]canon.Hash, len(lapses))
	for i := range lapses {
		leaves[i] = lapseLeaf(&lapses[i])
	}
	return canon.NewTree(leaves)
}

// lapseReceipt returns the receipt of the block's lapse number i, which is at a position.
func (b *Block) lapseReceipt(i int, position uint64, history []*ledger.Amendment) (*Receipt, error) {
	r := &Receipt{Position: position, Proof: Evidence{
		Amendments: historyOf(b.Header.Roster, history), Sealed: b.Sealed,
		Lapse: &Lapse{Hold: b.Lapses[i], Path: lapseTree(b.Lapses).Path(i)},
	}}
	return r, r.derive()
}

func (r *Receipt) deriveLapse() error {
	lapse, h := r.Proof.Lapse, &r.Proof.Header
	if r.Position != lapse.position(h) {
		return invalid("the lapse is not at position %d", r.Position)
	}
	r.Entry, r.Outcome = ledger.Entry{Kind: ledger.Lapse, Resolves: lapse.Hold.Position}, ledger.Lapsed
	r.Time, r.Hold, r.Balance = h.Time, lapse.Hold, ledger.Balance{}
	return nil
}

// includesLapse also requires that there is no bundle and no slot.
func (e *Evidence) includesLapse() bool {
	return reflect.DeepEqual(*e, Evidence{Lapse: e.Lapse, Sealed: e.Sealed, Amendments: e.Amendments}) &&
		e.Lapse.Path.Proves(lapseLeaf(&e.Lapse.Hold), e.Header.Lapses)
}
