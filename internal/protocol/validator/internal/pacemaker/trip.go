package pacemaker

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// maxTrip, in graces, is the longest round trip that is believed.
	maxTrip = 5
	// tripMemory, in graces, is how long it takes to forget one grace of a committee's need.
	tripMemory = 600
	// starvedAfter is by how many a committee's fenced batches must outnumber its ordered ones. One leader is replaced sooner.
	starvedAfter = 3
)

// trips estimates a round trip where that is longer than the configured times allow for. How late batches come does not show it:
// a near leader may need a distant member's vote, and an idle log has few batches.
type trips struct {
	// commits is how long the last seals' second phases took. The shortest is distance, and not work.
	commits [8]time.Duration
	next    int

	needs   [ledger.MaxCommittees]need
	drafted proof.Committees // the open height's draft needs their votes
}

// need is the trip that one committee seems to need. It may be dead instead, and then no wait helps.
type need struct {
	starved int
	trip    time.Duration
	at      time.Time
	since   uint64 // the first round of its present run of empty slots, or 0
	futile  bool   // the trip does not count for now
}

func (t *trips) sawCommit(took time.Duration) {
	t.commits[t.next], t.next = took, (t.next+1)%len(t.commits)
}

// left returns what has not been forgotten of the trip.
func (n *need) left(now time.Time) time.Duration { return n.trip - now.Sub(n.at)/tripMemory }

// SawDraft takes in whose votes the open height needs.
func (p *Pacemaker) SawDraft(endorsers proof.Committees) { p.trips.drafted = endorsers }

// SawClosing takes in a sealed slot, whether its batch had come, and when its draft did, or the zero time. A committee that orders
// nothing for long holds up the log only briefly in every other window, in case a distant member has come back.
func (p *Pacemaker) SawClosing(slot *proof.Filled, came bool, draftAt time.Time) {
	n, grace, params := &p.trips.needs[slot.Committee], p.usual.Grace, p.env.Params
	if slot.HasBatch() {
		if n.futile, n.since = false, 0; slot.Batch.Empty() { // it shows nothing of the trip, since liars may vote for those alone
			return
		}
		// Its quorum has answered once before the draft and once after it. If both were quick, members were absent, and not distant.
		if took := max(draftAt.Sub(p.Due(slot.Round)), p.env.Now.Sub(draftAt)); !draftAt.IsZero() && took < n.left(p.env.Now) {
			n.trip, n.at = took, p.env.Now
		}
		n.starved = max(n.starved-1, 0)
		return
	}
	if came && n.starved < starvedAfter-1 {
		n.starved++
	} else if came {
		n.trip, n.at = max(p.trip(), 2*grace)+grace, p.env.Now
	}
	n.since = cmp.Or(n.since, slot.Round)
	long := slot.Round >= n.since+params.Window+2*params.Cycle()
	if long && came {
		n.trip = maxTrip * grace
	}
	n.futile = long && slot.Round%(2*params.Window) >= max(params.Window/4, params.Cycle())
}

// Phase returns the least that a vote of the fleet has lately taken. It has no work in it, so a load hardly lengthens it.
func (p *Pacemaker) Phase() time.Duration { return slices.Min(p.trips.commits[:]) }

// trip returns the estimate, or zero if the configured times will do.
func (p *Pacemaker) trip() time.Duration {
	t := &p.trips
	trip := p.Phase()
	for c := range p.env.Params.Committees {
		if n := &t.needs[c]; n.trip > 0 && (t.drafted.Has(int(c)) || !n.futile && !p.spared(int(c))) {
			trip = max(trip, n.left(p.env.Now))
		}
	}
	return p.bounded(trip)
}

// spared reports whether a committee is stalled, while others do its lane's work. Nobody then waits for it on the chance that it is only distant.
func (p *Pacemaker) spared(committee int) bool {
	at := p.env.Log.Epoch()
	return at.Stalled().Has(committee) && at.StandIns(p.env.Params, committee) > 0
}

// headStart returns how much sooner a committee proposes, so that it can show that it is back without anyone's waiting for it.
// That is the longest trip, once it has been spared for a window. Time on the bench does not count, since it shows no distance.
func (p *Pacemaker) headStart(committee int) time.Duration {
	since := p.trips.needs[committee].since
	if since == 0 || p.env.Round() < max(since, p.env.Log.Epoch().BenchedUntil(committee))+p.env.Params.Window || !p.spared(committee) {
		return 0
	}
	return maxTrip * p.usual.Grace
}

// DeadlinesFor returns the deadlines for a committee's slots. One that seems dead gets none of the time that others have needed.
func (p *Pacemaker) DeadlinesFor(committee int) env.Deadlines {
	if !p.trips.needs[committee].futile {
		return p.env.Timing
	}
	return p.deadlines(p.bounded(p.Phase()))
}

func (p *Pacemaker) bounded(trip time.Duration) time.Duration {
	grace := p.usual.Grace
	if trip < grace*3/2 {
		return 0
	}
	return min(trip, maxTrip*grace)
}
