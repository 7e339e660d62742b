package rejoin

import (
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/pacemaker"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// doubtFor is how long a validator waits before it believes a jump of its clock on few words or none. A brief error shows by ending,
// and processors that would contradict a liar have time to speak.
const doubtFor = pacemaker.Gap

// BelievesClock reports whether the validator may date and vote for headers by its clock. If that is in doubt, it asks others.
func (r *Rejoiner) BelievesClock(quietSince time.Time) bool {
	if t := r.outvoted(); t != nil {
		r.awaitClocks(t)
		return false
	}
	if r.pace.DoubtsClock() && r.current && r.clockIsConfirmed(quietSince) {
		r.pace.BelieveClock()
	}
	return !r.pace.DoubtsClock()
}

func (r *Rejoiner) clockIsConfirmed(quietSince time.Time) bool {
	e, jumpedAt := r.env, r.pace.JumpedAt()
	if e.Log.Height() == 0 { // a first start asks nobody
		return jumpedAt.IsZero() || e.Await(jumpedAt.Add(doubtFor))
	}
	t := r.tally(func(_ ledger.ProcessorID, w word) stance {
		switch {
		case w.heardAt.Before(jumpedAt):
			return silent
		case agrees(w):
			return consents
		}
		return dissents
	})
	if t.needed <= 0 || r.vouched(func(w word) bool { return !w.heardAt.Before(jumpedAt) && agrees(w) }) {
		return true
	}
	// After a blackout nothing bounds the gap, so it takes half. A fleet that has only stalled must heal with one honest client.
	blackout := r.resumed && len(r.since) < 2 // the first seal may complete what was voted on before
	enough := r.waived || !blackout && t.consenting > len(t.dissenting)
	if enough && !t.halfDissent && (blackout && jumpedAt.IsZero() || e.Await(env.Latest(jumpedAt, quietSince).Add(doubtFor))) {
		return true
	}
	if r.askValidators(quietSince); e.Await(quietSince.Add(e.Timing.Resume)) {
		r.await("clock", t, fmt.Sprintf("this validator's clock is %v beyond the last header, and too few processors confirm it: %s; "+
			"put the clocks right, or start their gateways", e.Now.Sub(time.Unix(0, r.place().Time)).Round(time.Second), t.describe("tell an earlier time")))
	}
	return false
}

// agrees reports whether a word shows that this validator's clock is not far too fast. A faster clock than its own is no objection.
func agrees(w word) bool { return w.lead >= -pacemaker.Gap }
