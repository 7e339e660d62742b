package follow

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/proof"
)

// fellow is the last seal that another Writer has put in this one's keeper, as a gateway's deputy does. The keeper has room only for
// the highest, so this Writer holds the log to that seal before it saves its own over it. Then a seal that is lost stops every start.
// It may be above the block of this Writer's nonce, and so is not among the places that are held.
type fellow struct {
	seal  *proof.Sealed // nil if there is none
	place chain.Place
}

func (w *Witness) fellowsLast() fellow {
	if w.keeper != nil {
		if kept := w.keeper.LastSeal(); kept != nil && kept != w.seal && kept != w.fellow.seal {
			w.fellow = fellow{kept, chain.PlaceOf(&kept.Header)}
		}
	}
	return w.fellow
}

// stopsForFellow ends the Writer if a block that it has learnt, or an order, shows that the log lacks the fellow's seal.
func (w *Witness) stopsForFellow(s *proof.Sealed) bool {
	other := w.fellowsLast()
	if other.seal == nil {
		return false
	}
	order, givenUp := other.seal.Header.GivenUp(w.head.newest)
	switch {
	case givenUp:
		w.stopForOrder(order, other.place)
	case other.place.Excludes(&s.Header):
		w.seal, w.place = other.seal, other.place // which the error names
		w.stop(other.place, s)
	default:
		return false
	}
	return true
}
