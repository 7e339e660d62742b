package shares

import (
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A panel is the first seats of a volume's lot, and codes that volume. The lot only spreads the work: more vouchers are needed
// than there are liars, whichever seats they have.
type panel struct{ seats, needed int }

// panelOf has an eighth more seats than it needs, so that a few silent validators hold up nobody.
func panelOf(fleet int) panel {
	needed := ledger.Faults(fleet) + 1
	return panel{min(fleet, needed+ceil(needed, 8)), needed}
}

// Coders lists the fleet by its seats in a lot, given its places.
func Coders(lot canon.Hash, places []ledger.ValidatorID) []ledger.ValidatorID {
	return draw(lot, places, len(places))
}

// draw returns some of a fleet, in an order that the lot decides.
func draw(lot canon.Hash, fleet []ledger.ValidatorID, seats int) []ledger.ValidatorID {
	random, all := rand.NewChaCha8(lot), slices.Clone(fleet)
	for i := range seats {
		j := i + int(random.Uint64()%uint64(len(all)-i))
		all[i], all[j] = all[j], all[i]
	}
	return all[:seats]
}
