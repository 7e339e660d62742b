package sim

import (
	"fmt"
	"github.com/tidewater-ledger/tidewater/ledger"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTheProtocolSwitchesAmongFaultsAndLiars(t *testing.T) {
	requireReached(t, sweep(t, *seeds/20, only(t, "switch")), "protocol switched in the storm", "header of another protocol", "header_refused")
}

func fromEachOlderProtocol(t *testing.T, test func(*testing.T, ledger.Protocol)) {
	for from := ledger.FirstProtocol; from < ledger.LatestProtocol; from++ {
		t.Run(fmt.Sprint("from ", from), func(t *testing.T) {
			t.Parallel()
			test(t, from)
		})
	}
}

func TestAPowerLossAtEveryWriteOfTheSwitch(t *testing.T) {
	fromEachOlderProtocol(t, losePowerInASwitch)
}

func losePowerInASwitch(t *testing.T, from ledger.Protocol) {
	four := func(random *rand.Rand) Shape {
		shape := briefStorm(random)
		shape.Committees, shape.Size, shape.Reserves, shape.Protocol = 1, 4, 0, from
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

func TestNoTransferWaitsTwoSecondsInAnUpgrade(t *testing.T) { fromEachOlderProtocol(t, upgradeInTurn) }

// Each validator is restarted in turn, as if with a new program. Then one crashes, and the protocol is switched without it.
func upgradeInTurn(t *testing.T, from ledger.Protocol) {
	const turn, down = 4 * time.Second, 500 * ms
	shape := func(*rand.Rand) Shape {
		return Shape{Committees: 2, Size: 4, Window: 48, EpochRounds: 60, Storm: 11 * turn, Protocol: from}
	}
	upgrade := Scenario{Name: "upgrade", shape: shape, plot: func(w *world) {
		for i, m := range w.machines {
			w.after(time.Duration(i)*turn+time.Second, func() { m.kill(); w.after(down, m.start) })
		}
		w.after(time.Duration(len(w.machines))*turn+time.Second, func() {
			crashed := pick(w.random, w.machines...)
			crashed.kill()
			w.remedy = append(w.remedy, crashed.start)
			w.switchProtocol()
		})
	}}
	for seed := range *seeds / 100 {
		r := Run(seed, upgrade, Options{})
		longest := slices.Max(r.Waits)
		if t.Logf("seed %d: %v", seed, longest); r.Failure != "" || r.Events["protocol switched in the storm"] == 0 || longest > 2*time.Second {
			t.Errorf("it did not switch, or not quickly: %s", r.Failure)
		}
	}
}
