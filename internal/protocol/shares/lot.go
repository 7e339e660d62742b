package shares

import (
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A panel is the first seats of a volume's lot. The hashes that so many of them vouch for are true.
type panel struct{ seats, needed int }

// panels returns the panel that codes each volume, and a wider one that is nearly always enough while a third of the fleet is silent.
// Each needs more vouchers than there are liars, or so many that a lot seats that many liars less than once in 2^80 draws.
func panels(fleet int) (narrow, wide panel) {
	const slack = 8
	honest := ledger.Faults(fleet) + 1
	needed := min(honest, 72)
	return panel{min(fleet, needed+min(slack, ceil(needed, slack))), needed}, panel{min(fleet, 320), min(honest, 200)}
}

// Coders lists the seats of a lot's wide panel, given the fleet's places.
func Coders(lot canon.Hash, places []ledger.ValidatorID) []ledger.ValidatorID {
	_, wide := panels(len(places))
	return draw(lot, places, wide.seats)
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
