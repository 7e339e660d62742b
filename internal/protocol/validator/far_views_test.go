package validator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Nobody lies. Two of four are down for an hour, in which the other two go through view after view. Then one of those dies, the
// other is restarted, and the first two come back. Three of four are up, and their disks are intact.
func TestARestartedValidatorBringsOthersIntoItsView(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", restarted), func(t *testing.T) {
			r := newRig(t, riggedNetwork(testnet.Shape{Seed: *rigSeed, Committees: 1, Size: 4}))
			r.stop(2)
			r.stop(3)
			r.run(time.Hour)
			r.stop(0)
			if restarted {
				r.start(1)
			}
			r.run(time.Second)
			r.start(2)
			r.start(3)
			r.mustGoOn(r.bound())
		})
	}
}

// Nobody lies. Three of seven go down, a fourth two minutes later, and the rest two minutes after that. Five come back. They are
// in three views, far apart, and none of those has the f+1 members that it takes to leave it. So the log never goes on.
func TestABlackoutInStagesEndsThoughTwoStayDown(t *testing.T) {
	for _, stage := range []time.Duration{0, 2 * time.Minute} {
		t.Run(fmt.Sprint("stage=", stage), func(t *testing.T) {
			r := newRig(t, riggedNetwork(testnet.Shape{Seed: *rigSeed, Committees: 1, Size: 7}))
			for _, group := range [][]ledger.ValidatorID{{4, 5, 6}, {3}, {0, 1, 2}} {
				for _, id := range group {
					r.stop(id)
				}
				r.run(stage)
			}
			for _, id := range []ledger.ValidatorID{1, 2, 3, 5, 6} {
				r.start(id)
			}
			r.mustGoOn(r.bound())
		})
	}
}
