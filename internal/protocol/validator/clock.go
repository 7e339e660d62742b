package validator

import (
	"github.com/tidewater-ledger/tidewater/ledger"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// clock says when each round falls due, by this validator's own timer. Wall clocks play no part.
//
// Every validator restarts it on the seal that opens an epoch, which aligns them to within a network
// delay. From there it counts rounds by itself, with two corrections. It jumps forward when most
// committees have sent a round that it has not reached. And it never gets more than a round ahead of
// what a third of them have sent.
type clock struct {
	last      uint64    // the highest round that is due
	lastAt    time.Time // when it was due
	notBefore time.Time // for the round after
	blocked   bool      // that round must wait for a seal, or for the one before to be seen
	resting   bool      // the network is idle
	seen      uint64    // the highest round that a third of the committees are known to have sent
	ahead     int       // rounds in a row that were seen over half a round after they were due
}

// inFlight is how many rounds may be due and unsealed: one with the seal, and one with the committees. More
// would only queue, and a round costs much the same however little it holds. So when the fleet is short of
// CPU, rounds grow longer and fuller until it copes.

// restartClock makes the epoch's first round due soon, leaving time for bundles to reach their new owners.
func (v *Validator) restartClock() {
	sealed := v.sealedRound()
	for _, r := range v.spread.rounds {
		r.due, r.seen = time.Time{}, time.Time{}
	}
	v.clock = clock{last: sealed, seen: sealed, lastAt: v.now.Add(v.params.Round/8 - v.params.Round)}
}

func (v *Validator) stepClock() {
	c := &v.clock
	for {
		blocked := c.last >= min(v.state.Horizon(), v.sealedRound()+inFlight) || c.seen+v.unseen() < c.last
		resting := v.idle()
		if c.blocked && !blocked || c.resting && !resting {
			c.notBefore = v.now
		}
		c.blocked, c.resting = blocked, resting
		interval := v.params.Round
		if resting {
			interval = v.Timing.Heartbeat
		}
		at := latest(c.lastAt.Add(interval), c.notBefore)
		if blocked || !v.reached(at) {
			return
		}
		v.fallDue(c.last+1, at)
	}
}

// idle reports whether the log has been quiet, and nothing is known to be on its way into it.
func (v *Validator) idle() bool {
	return v.state.Epoch().Idle(v.params) && v.spread.busyUntil <= v.sealedRound() &&
		v.pool.waiting == 0 && (v.lane == nil || len(v.lane.nonces) == 0)
}

// fallDue makes every round up to the given one due.
func (v *Validator) fallDue(round uint64, at time.Time) {
	for c := &v.clock; c.last < round; c.lastAt = at {
		if c.last++; c.last > v.sealedRound() {
			v.spread.round(c.last).due = at
		}
	}
}

// sawRound takes in how many working committees, other than one that this validator leads, are known
// to have sent their batch for a round.
func (v *Validator) sawRound(round uint64, committees int) {
	c, others := &v.clock, v.grid.on(round)
	if v.lane != nil && v.lane.leader() == v.Self && !v.lane.benched && ledger.OnTurn(int(v.lane.committee), round) {
		others--
	}
	if 2*committees > others && committees > 0 {
		if l := v.lane; short && l != nil && round == c.last+1 && !c.blocked && !c.resting {
			// A small jump should not move the moment at which writers aim.
			if jump := c.lastAt.Add(v.params.Round).Sub(v.now); jump > 0 && l.lead > 0 {
				l.lead = max(l.lead-jump, 0)
			}
		}
		v.fallDue(round, v.now)
	}
	if 3*committees < others || round <= c.seen {
		return
	}
	c.seen, v.spread.round(round).seen = round, v.now
	if short {
		if due := v.spread.round(round).due; due.IsZero() || v.now.Sub(due) <= 110*time.Millisecond {
			c.ahead = 0
		} else if c.ahead++; c.ahead >= 6 {
			c.lastAt, c.ahead = c.lastAt.Add(20*time.Millisecond), 0
		}
		return
	}
	if round != c.last || v.now.Sub(c.lastAt) <= v.params.Round/2 {
		c.ahead = 0
	} else if c.ahead++; c.ahead >= 3 {
		c.lastAt, c.ahead = v.now.Add(-v.params.Round/4), 0
	}
}

// A round can be sealed only when its last certificate has reached the seal's leader. So that leader
// tells each committee how late its certificates come, and committee leaders propose that much sooner.
// This makes up for timers that started apart, for distance and for slow machines alike.

// timeToPropose reports whether this committee's leader should fill its slot in a round now.
func (v *Validator) timeToPropose(round uint64) bool {
	if short {
		return v.shortTimeToPropose(round)
	}
	c, lead := &v.clock, v.lane.lead
	switch {
	case round == c.last:
		return v.reached(c.lastAt.Add(v.staggering(round) - lead))
	case round == c.last+1 && lead > 0 && !c.blocked && !c.resting:
		return v.reached(latest(c.lastAt.Add(v.params.Round+v.staggering(round)-lead), c.notBefore))
	}
	return round < c.last
}

// lateness returns, as the seal's leader, how each committee did in a round against the median.
func (v *Validator) lateness(number uint64) []time.Duration {
	if short {
		return v.shortLateness(number)
	}
	slots := v.spread.round(number).slots
	late := make([]time.Duration, len(slots))
	for c := range slots {
		if slots[c].certificate != nil {
			late[c] = slots[c].certifiedAt.Sub(v.now)
		}
	}
	median := slices.Sorted(slices.Values(late))[len(late)/2]
	for c := range late {
		late[c] -= median
	}
	return late
}

// heedLateness moves the lead a quarter of the way. It also leaks, so that the committees cannot drift
// together, and is bounded, so that a lying leader of the seal costs less than a round.
func (v *Validator) heedLateness(m *wire.Draft) {
	if short {
		v.shortHeed(m)
		return
	}
	if l := v.lane; l != nil && len(m.Lateness) == len(v.grid.rows) {
		bound := v.params.Round / 2
		late := min(max(m.Lateness[l.committee], -bound), bound)
		l.lead = min(max(l.lead-l.lead/32+late/4, -bound/2), bound)
	}
}
