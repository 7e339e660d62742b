package devnet

import (
	"crypto/rand"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// FoundSimulated founds a network that the caller runs in its own process, with a round that does not depend on this machine.
// It asks for each validator's address, and for that of its status port.
func FoundSimulated(d Dir, shape Shape, place func() (address, status string)) error {
	if err := shape.check(); err != nil {
		return err
	}
	params, err := shape.params(ledger.DefaultRound)
	if err != nil {
		return err
	}
	f := founding{name: "simulated test network", seed: rand.Text(), shape: shape, params: params, date: time.Now()}
	for range shape.validators() {
		address, status := place()
		f.sites, f.plan.Validators = append(f.sites, site{"local", address}), append(f.plan.Validators, Placement{Admin: status})
	}
	return f.write(d)
}
