package sim

import (
	"math/rand/v2"
	"testing"
)

func TestTheProtocolSwitchesAmongFaultsAndLiars(t *testing.T) {
	requireReached(t, sweep(t, *seeds/20, only(t, "switch")), "protocol switched in the storm", "header of another protocol", "header_refused")
}

func TestAPowerLossAtEveryWriteOfTheSwitch(t *testing.T) {
	four := func(random *rand.Rand) Shape {
		shape := briefStorm(random)
		shape.Committees, shape.Size, shape.Reserves = 1, 4, 0
		return shape
	}
	for name, blackout := range map[string]bool{"of one": false, "of all": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for write := 0; ; write++ {
				r := Run(1, Scenario{Name: "switch-crash", shape: four, plot: crashInSwitch(write, blackout)}, Options{})
				if r.Failure != "" {
					t.Fatalf("at write %d: %s", write, r.Failure)
				}
				if r.Events["fault: power loss in the switch"] > 0 {
					continue
				}
				if t.Logf("the switch has %d writes", write); write < 4*3 || r.Events["protocol switched in the storm"] == 0 {
					t.Error("four validators cannot have written three blocks")
				}
				return
			}
		})
	}
}
