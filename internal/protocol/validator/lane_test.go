package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

// The bundle may have been in the fenced batch, so the operator is not warned until the leader leaves it out again.
func TestOnlyAFenceJustBeforeExcusesASuspicion(t *testing.T) {
	for name, last := range map[string]testnet.Content{"no fence": {}, "a fence": {Fenced: []int{0}}} {
		fleet := newFleet(1, 4)
		w, plan := fleet.Writer(0), fleet.State.Epoch().Plan
		s := voting(t, fleet, follower(fleet, 0))
		warned := func() bool {
			return slices.ContainsFunc(s.events, func(e Event) bool { return e.Kind == "censorship_suspected" })
		}
		s.submit(bulky(plan, w, 0))
		for range censoredAge/ageOfRound - 1 {
			s.sealed(testnet.Content{})
		}
		if s.sealed(last); !s.fedUpWithLane() || warned() != (last.Fenced == nil) {
			t.Errorf("after %s, it complains: %t, and warns: %t", name, s.fedUpWithLane(), warned())
		}
		if s.sealed(testnet.Content{}); !warned() {
			t.Errorf("after %s and one more round, it has not warned", name)
		}
	}
}
