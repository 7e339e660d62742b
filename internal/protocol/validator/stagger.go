package validator

import (
	"time"

	"github.com/tidewater-ledger/tidewater/proof"
)

// Where a round is usually sealed before the next begins, a late seal means that the machines are busy. The
// next round's batches would then take the cores and disks from its last votes, and both rounds would be late.
// So a leader staggers its batch: it lets that seal finish first, if it does so soon.
//
// Where distance or lasting load makes sealing take longer than a round, two rounds at once are the rule, and
// waiting would only slow the log. There, seals are seldom prompt, and nobody waits.

const (
	// A seal earns one credit if it comes before the next round's batch is owed, and otherwise costs lateCost.
	// Leaders stagger with half of fullCredit, so five late seals in a row end it.
	fullCredit = 16
	lateCost   = 2
)

type stagger struct{ credit int }

// staggering returns how long this leader may put off a round's batch for the seal before it.
func (v *Validator) staggering(round uint64) time.Duration {
	switch {
	case short || round != v.sealedRound()+2 || v.stagger.credit < fullCredit/2:
		return 0
	case v.spread.round(round-1).sent < v.grid.working-1: // that seal waits for a fence, not for the machines
		return 0
	case v.clock.seen >= round: // a third of the committees have not waited, so the grace is about to start
		return 0
	}
	return min(v.params.Round, v.Timing.Grace) / 2
}

// settleStagger learns from a block, while the spread still has its rounds. Members keep count too, since
// one of them is the next leader.
func (v *Validator) settleStagger(block *proof.Block) {
	due, credit := v.spread.round(block.Slots[0].Round).due, &v.stagger.credit
	if v.lane != nil && !due.IsZero() && v.now.Sub(due)+v.lane.lead < v.params.Round {
		*credit = min(*credit+1, fullCredit)
	} else {
		*credit = max(*credit-lateCost, 0)
	}
}
