package validator

import (
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Heavy work is done a few milliseconds at a time, so that the committee's messages do not queue
// behind it: the slowest of all committees decides when a round can be sealed.
const (
	claimsPerStep     = 11
	signaturesPerStep = 64 // of bundles; checking many together halves the cost of each
	bytesPerStep      = 256 << 10
)

// workAhead uses a free moment for work that a header will need.
func (v *Validator) workAhead() {
	s, waiting := &v.spread, len(v.spread.uncheckedBundles)
	complete := v.clock.last > v.sealedRound() && s.round(v.clock.last).sent >= v.grid.working-1
	if waiting >= signaturesPerStep || waiting > 0 && (complete || v.reached(s.bundlesSince.Add(v.Timing.Fetch/2))) {
		n := min(waiting, 2*signaturesPerStep)
		ledger.CheckSignatures(v.network, s.uncheckedBundles[:n])
		s.uncheckedBundles = s.uncheckedBundles[n:]
		v.wake(v.now)
	} else if waiting == 0 && len(v.seal.candidates) == 0 {
		v.anticipate()
	}
}

// anticipate executes the next round's batches as they come, while their committees are still voting.
// The merged order is fixed in advance, so unless a slot is fenced the header will find this done.
// A wrong guess costs the whole round's work again, so a committee that keeps being fenced is expected to be.
func (v *Validator) anticipate() {
	s, slots := v.seal, v.spread.round(v.sealedRound()+1).slots
	for size := 0; s.anticipated < len(slots); s.anticipated++ {
		offers := slots[s.anticipated].offers
		switch {
		case size >= bytesPerStep:
			v.wake(v.now)
			return
		case v.spread.fences[s.anticipated] >= 2 && slots[s.anticipated].certificate == nil:
		case len(offers) == 0 && !v.plan().Committees[s.anticipated].Benched:
			return
		case len(offers) > 0 && offers[0].Batch != nil:
			batch := v.spread.batches[offers[0].Digest]
			v.state.Anticipate(batch)
			size += batch.Size()
		}
	}
}
