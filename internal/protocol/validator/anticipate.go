package validator

import (
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Heavy work is done a few milliseconds at a time, so that the committee's messages do not queue
// behind it: the slowest of all committees decides when a round can be sealed.
const (
	claimsPerStep     = 11
	signaturesPerStep = 64 // of bundles; checking many together halves the cost of each
	bytesPerStep      = 256 << 10
)

// stuckAfter is how many fences in a row make a committee's next slot likely to be fenced too.
const stuckAfter = 2

// workAhead uses a free moment for work that a header will need, or else for the checkpoint.
func (v *Validator) workAhead() {
	s, waiting := &v.spread, len(v.spread.uncheckedBundles)
	complete := v.clock.last > v.sealedRound() && s.round(v.clock.last).sent >= v.grid.working-1
	if waiting >= signaturesPerStep || waiting > 0 && (complete || v.reached(s.bundlesSince.Add(v.Timing.Fetch/2))) {
		n := min(waiting, 2*signaturesPerStep)
		ledger.CheckSignatures(v.network, s.uncheckedBundles[:n])
		s.uncheckedBundles = s.uncheckedBundles[n:]
		v.wake(v.now)
	} else if (waiting == 0 || short && s.round(v.sealedRound()+1).sent >= v.grid.working-1) && len(v.seal.candidates) == 0 {
		v.anticipate()
	}
	if v.deadline.After(v.now) && v.state.HashChunk() {
		v.wake(v.now)
	}
}

// anticipate executes the next round's batches as they come, while their committees are still voting.
// The merged order is fixed in advance, so unless a slot is fenced the header will find this done.
// A wrong guess costs the whole round's work again, so the slot of a committee that keeps being fenced is
// passed over, unless it is certified. Guesses affect only speed.
func (v *Validator) anticipate() {
	s, slots := v.seal, v.spread.round(v.sealedRound()+1).slots
	for size := 0; s.anticipated < len(slots); s.anticipated++ {
		offers := slots[s.anticipated].offers
		switch {
		case !ledger.OnTurn(s.anticipated, v.sealedRound()+1):
		case size >= bytesPerStep:
			v.wake(v.now)
			return
		case v.spread.fences[s.anticipated] >= stuckAfter && slots[s.anticipated].certificate == nil:
			continue
		case len(offers) == 0 && !v.plan().Committees[s.anticipated].Benched:
			return
		case len(offers) > 0 && offers[0].Batch != nil:
			batch := v.spread.batches[offers[0].Digest]
			v.state.Anticipate(batch)
			size += batch.Size()
		}
	}
}

func (s *spread) countFences(block *proof.Block) {
	for i := range block.Slots {
		if slot := &block.Slots[i]; !ledger.OnTurn(int(slot.Committee), slot.Round) {
		} else if slot.Fenced() {
			s.fences[slot.Committee]++
		} else {
			s.fences[slot.Committee] = 0
		}
	}
}
