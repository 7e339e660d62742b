package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

var xO, xP, xL, xS = pbft.X("o"), pbft.X("p"), pbft.X("l"), pbft.X("s")
var xC, xN, xG, xB, xE = pbft.X("c"), pbft.X("n"), pbft.X("g"), pbft.X("b"), pbft.X("e")

// short: the clock's rules are in milliseconds, as they are today at 250 ms, rather than in rounds.
var short = xC || ledger.Waves > 1 || pbft.X("a")
var inFlight = uint64(max(ledger.XInt("TW_FLIGHT", 2), 2))

func sealPhase() proof.Phase {
	if xC {
		return proof.Commit
	}
	return proof.Prepare
}

// unseen is how many more rounds the clock may run ahead of what a third of the committees have sent.
func (v *Validator) unseen() uint64 {
	if !short {
		return 0
	}
	return uint64((249 * time.Millisecond) / v.params.Round)
}

func (v *Validator) proposeAt(round uint64) time.Time {
	c := &v.clock
	at := c.lastAt.Add(time.Duration(int64(round)-int64(c.last))*v.params.Round - v.lane.lead)
	if round > c.last && c.notBefore.After(c.lastAt) {
		at = latest(at, c.notBefore)
	}
	return at
}

func (v *Validator) shortTimeToPropose(round uint64) bool {
	c := &v.clock
	if round > c.last && (c.blocked || c.resting || round > v.sealedRound()+inFlight) {
		return false
	}
	return v.reached(v.proposeAt(round))
}

// shortLateness covers all of a header's rounds. Zero means that the committee had no turn.
func (v *Validator) shortLateness(last uint64) []time.Duration {
	late := make([]time.Duration, len(v.grid.rows))
	if v.wavePhase == nil {
		v.wavePhase = make([]time.Duration, ledger.Waves)
	}
	for number := v.sealedRound() + 1; number <= last; number++ {
		r := v.spread.round(number)
		var times []time.Duration
		at := func(c int) time.Duration {
			if r.slots[c].certificate == nil {
				return 0
			}
			return r.slots[c].certifiedAt.Sub(v.now)
		}
		for c := range r.slots {
			if ledger.OnTurn(c, number) {
				times = append(times, at(c))
			}
		}
		slices.Sort(times)
		median := (times[len(times)/2] + times[(len(times)-1)/2]) / 2
		phase, mean := &v.wavePhase[number%ledger.Waves], time.Duration(0)
		if !r.due.IsZero() {
			*phase += (min(v.now.Add(median).Sub(r.due), 300*time.Millisecond) - *phase) / 8
		}
		for _, p := range v.wavePhase {
			mean += p / time.Duration(ledger.Waves)
		}
		for c := range r.slots {
			if ledger.OnTurn(c, number) {
				late[c] = (at(c) - median + (*phase-mean)/2) | 1
			}
		}
	}
	return late
}

func (v *Validator) shortHeed(m *wire.Draft) {
	l := v.lane
	if l == nil || len(m.Lateness) != len(v.grid.rows) || m.Lateness[l.committee] == 0 {
		return
	}
	const ms = time.Millisecond
	late := min(max(m.Lateness[l.committee], -40*ms), 40*ms)
	l.lead = min(max(l.lead-l.lead/128+late/12, -90*ms), 110*ms)
}

// collector returns who adds up this committee's commit votes.
func (v *Validator) collector() ledger.ValidatorID {
	id := v.lane.members[v.grid.places[v.seal.leader()].column]
	if v.gone(id) {
		return v.lane.leader()
	}
	return id
}

// backs reports whether a committee may order a bundle of the owner.
func (v *Validator) backs(committee, owner int) bool {
	n := len(v.grid.rows)
	return committee == owner || xB && uint64((committee-owner+n)%n) < ledger.Waves
}

// aimed tells a writer how its aim was, and passes late bundles to the next wave. It reports whether
// the message needs no more handling.
func (v *Validator) aimed(from wire.Peer, m *wire.Submit) bool {
	l := v.lane
	if l == nil || l.leader() != v.Self {
		return m.Hops > 0
	}
	c, n := int(l.committee), len(v.grid.rows)
	next := ledger.NextTurn(c, max(l.proposed, v.sealedRound()))
	if m.Stamp != 0 && from.Role != wire.Validator {
		slack := max(v.proposeAt(next).Sub(v.now), 0)
		v.reply(from, &wire.Aim{Stamp: m.Stamp, Aimed: m.Round, Round: next, Slack: slack, Committee: l.committee})
	}
	if !xB || ledger.Waves == 1 || len(m.Bundles) != 1 || from.Role == wire.Validator && m.Hops == 0 {
		return false
	}
	b := m.Bundles[0]
	if books := v.state.Books(); v.pool.byID[b.ID] != nil || books.Spent(b.ID) || !books.Genuine(b) ||
		(v.plan().Owner(b.ID)+int(m.Hops))%n != c {
		return m.Hops > 0
	}
	missed := m.Round != 0 && m.Round < next || m.Round == 0 && v.clock.last <= l.proposed
	if missed && uint64(m.Hops)+1 < ledger.Waves {
		v.event("bundle_passed", "round %d, hop %d", m.Round, m.Hops)
		v.send(v.leaderOf((c+1)%n), &wire.Submit{Bundles: m.Bundles, Round: next - ledger.Waves + 1, Hops: m.Hops + 1})
	}
	if m.Hops > 0 && !missed {
		if p := v.keep(b, v.params.PoolShare()); p != nil && !v.owns(p) {
			p.owner = c
			v.pool.waiting++
		}
	}
	return m.Hops > 0
}

// holdSeal reports whether a new seal can wait for the next draft, which is ready at once.
func (v *Validator) holdSeal(seal *proof.Certificate) bool {
	s := v.seal
	if !xC || xE || seal.Phase != proof.Commit || s.draft == nil || s.view != 0 {
		return false
	}
	next := s.draft.Header.Round + 1
	if next > v.state.Horizon() || v.certifiedIn(v.spread.round(next)) < v.grid.working {
		return false
	}
	v.heldSeal = seal
	return true
}

// releaseSeal runs once the next height has had its chance of a draft.
func (v *Validator) releaseSeal() {
	if seal := v.heldSeal; seal != nil && seal.Term < v.seal.height {
		if v.heldSeal = nil; v.seal.draft == nil {
			m := &wire.Certified{Certificate: *seal}
			v.broadcast(v.send, m, &wire.Relay{Inner: m})
		}
	}
}

func (v *Validator) turnsIn(block *proof.Block) (n int) {
	for i := v.grid.self.row; i < len(block.Slots); i += len(v.grid.rows) {
		if ledger.OnTurn(v.grid.self.row, block.Slots[i].Round) {
			n++
		}
	}
	return n
}
