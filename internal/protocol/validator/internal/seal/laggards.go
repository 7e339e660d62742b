package seal

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A header needs a quorum of each committee under it, so one with no vote to spare holds up the whole log whenever a member is slow.
// The leader sees that: the fleet's quorum has come, and that committee's has not. Once this has cost too much, it fences the
// committee's slots without waiting, and writers take their bundles to the rest of the lane. Every validator votes on every
// header, so the leader also sees when the committee is prompt again.
//
// Voters know nothing of this, and count the batches as left out. So it spends only strikes that it can spare.

const (
	// holdUpDrain is the share of the time for which a committee may hold up headers: 1 in 8.
	holdUpDrain = 8
	// spareWrongs is how many strikes a leader spends on such committees.
	spareWrongs = maxWrongs / 2
)

// laggards is what a leader knows of the committees of one epoch.
type laggards struct {
	epoch uint64
	of    [ledger.MaxCommittees]laggard
}

type laggard struct {
	held       time.Duration // for how long it has lately held up headers,
	heldAt     time.Time     // as of this time
	asideUntil time.Time
}

// noteVotes finds whom this leader's draft waits for, once the fleet has a quorum.
func (s *Sealer) noteVotes() {
	h, fleet := s.open, s.env.Fleet()
	if h.draft == nil || !s.tree.Asks(h.draft.Answer()) {
		return
	}
	if heard := s.tree.Heard(); heard.Count() >= fleet.Quorum() {
		if h.awaited = s.parts.Grids.Current.Plan.Lacking(fleet, h.draft.Answer().Endorsers, heard); h.quorumAt.IsZero() {
			h.quorumAt = s.env.Now
		}
	}
}

// judgeCommittees takes in the prepare certificate of this leader's draft.
func (s *Sealer) judgeCommittees(prepared *proof.Certificate) {
	e, h, plan := s.env, s.open, s.parts.Grids.Current.Plan
	if s.laggards.epoch != plan.Epoch {
		s.laggards = laggards{epoch: plan.Epoch}
	}
	for c := range plan.Committees {
		l := &s.laggards.of[c]
		switch {
		case h.awaited.Has(c):
			took := e.Now.Sub(env.Latest(h.quorumAt, s.parts.Pace.PausedUntil())) - e.Timing.Aggregator/2
			l.held, l.heldAt = max(l.held-e.Now.Sub(l.heldAt)/holdUpDrain, 0)+max(took, 0), e.Now
			if l.held >= e.Timing.Seal && s.canSpare(c) {
				e.Event("committee_aside", "committee %d has held up headers for %v", c, l.held.Round(time.Millisecond))
				l.asideUntil = e.Now.Add(time.Duration(wrongMemory*e.Params.Window) * e.Params.Round)
			}
		case e.Now.Before(l.asideUntil) && e.Fleet().IncludesQuorumOf(plan.Committees[c].Members, prepared.Signers):
			l.asideUntil = time.Time{}
		}
	}
}

// canSpare reports whether half of a committee's lane would still work without it, and voters would forgive that.
func (s *Sealer) canSpare(committee int) bool {
	standIns := s.standIns(committee)
	wrongs := (maxWrongs + standIns) / (1 + standIns) // as addWrong counts them
	for _, w := range s.conduct.wrongs {
		if w.committee != committee {
			wrongs++
		}
	}
	for c := range s.parts.Grids.Current.Plan.Committees {
		if c != committee && s.wantsAside(c) && !s.conduct.hasWronged(c) {
			wrongs++
		}
	}
	return 2*standIns >= int(s.env.Params.Cycle()) && wrongs <= spareWrongs
}

// standIns counts the others of a committee's lane that work, and are not set aside.
func (s *Sealer) standIns(committee int) (count int) {
	params, stalled := s.env.Params, s.env.Log.Epoch().Stalled()
	for c := params.Lane(committee); c < int(params.Committees); c += int(params.Wave) {
		if c != committee && !stalled.Has(c) && !s.wantsAside(c) {
			count++
		}
	}
	return count
}

func (s *Sealer) wantsAside(committee int) bool {
	return s.laggards.epoch == s.env.Log.Epoch().Plan.Epoch && s.env.Now.Before(s.laggards.of[committee].asideUntil)
}

// aside reports whether a committee's slots are to be fenced. They are not while its lane needs it.
func (s *Sealer) aside(committee int) bool {
	return s.wantsAside(committee) && s.standIns(committee) > 0
}
