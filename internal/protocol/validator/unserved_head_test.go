package validator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// One of four is down. The liar that leads the seal keeps a seal to itself, and falls silent. The other comes back with its
// disk intact, and the liar sends it one true Status, of a height that it will never serve.
func TestAHeadThatNobodyServesCannotKeepAValidatorFromVoting(t *testing.T) {
	for _, shown := range []bool{false, true} {
		t.Run(fmt.Sprint("shown=", shown), func(t *testing.T) {
			r := newRig(t, riggedNetwork(testnet.Shape{Seed: *rigSeed, Committees: 1, Size: 4}))
			liar, victim := r.plan.Succession[0], r.plan.Succession[2]
			r.members[liar].liar = true
			r.stop(victim)
			height := r.height() + 3
			r.lie = func(_, _ ledger.ValidatorID, message wire.Message) wire.Message {
				if m, ok := inner(message).(*wire.Certified); ok && m.Phase == proof.Commit && m.Term == height {
					return nil
				}
				return message
			}
			if _, ok := r.until(time.Minute, func() bool { return uint64(len(r.members[liar].blocks)) == height }); !ok {
				t.Fatal("the liar has no seal to hide")
			}
			r.stop(liar)
			r.start(victim)
			if shown {
				r.post(liar, victim, &wire.Status{Head: &r.members[liar].blocks[height-1].Sealed})
			}
			r.mustGoOn(r.bound())
		})
	}
}
