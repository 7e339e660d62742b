package shares

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// freshBeats is how many beats a claim counts in, its own included.
	freshBeats = 3
	// checksPerSlice is how many signatures are checked at a time.
	checksPerSlice = 16
)

// gossip spreads claims without a connection of its own. In each beat every validator signs one claim, at a moment of its own, and
// asks a few neighbours, one at a time, for the claims that it lacks. So it receives and checks each claim once.
type gossip struct {
	*env
	topic     canon.Hash                         // under which its claims are signed
	claims    map[ledger.ValidatorID]*wire.Claim // the latest of each; all are verified, and of the fleet in force
	witnesses map[mark]map[ledger.ValidatorID]bool
	phase     time.Duration // of its claim, in a beat

	nextPull  time.Time
	pulled    uint64 // the request that may be answered
	partner   ledger.ValidatorID
	unchecked []wire.Claim
	told      map[ledger.ValidatorID]int // claims sent to each in this beat
	news      bool                       // since the last review
}

func newGossip(e *env, phase time.Duration) gossip {
	return gossip{env: e, phase: phase, told: map[ledger.ValidatorID]int{}}
}

// beginTopic forgets all claims.
func (g *gossip) beginTopic(topic canon.Hash) {
	g.topic, g.unchecked, g.pulled = topic, nil, 0
	g.claims, g.witnesses = map[ledger.ValidatorID]*wire.Claim{}, map[mark]map[ledger.ValidatorID]bool{}
}

// mark is what honest validators that keep up all say in one beat.
type mark struct {
	beat, volumes uint64
	head          canon.Hash
}

// FleetOf returns the hash of the last roster that changed a validator. A claim counts only under the fleet for which it was signed.
func FleetOf(roster *ledger.Roster) canon.Hash {
	n := len(roster.Amendments)
	for n > 0 && len(roster.Amendments[n-1].Validators) == 0 {
		n--
	}
	return roster.After(n).Hash
}

// beatOf is an epoch, within bounds.
func beatOf(g *ledger.Genesis) time.Duration {
	return min(max(time.Duration(g.Params.EpochRounds)*g.Params.Round, 2*time.Second), time.Minute)
}

func (g *gossip) fresh(beat uint64) bool { return beat <= g.beat && g.beat-beat < freshBeats }

// lacks is a validator's byte in GetClaims.
func (g *gossip) lacks(id ledger.ValidatorID) uint64 {
	if id == g.Self || !g.view.Books.Roster.Has(id) {
		return 0
	} else if c := g.claims[id]; c != nil {
		return g.beat - c.Beat
	}
	return freshBeats
}

func (g *gossip) forgetStale() {
	for id, c := range g.claims {
		if !g.fresh(c.Beat) {
			delete(g.claims, id)
		}
	}
	for m := range g.witnesses {
		if !g.fresh(m.beat) {
			delete(g.witnesses, m)
		}
	}
	clear(g.told)
}

func (g *gossip) record(c wire.Claim) {
	m := mark{c.Beat, c.Volumes, c.Head}
	if g.witnesses[m] == nil {
		g.witnesses[m] = map[ledger.ValidatorID]bool{}
	}
	g.claims[c.Validator], g.witnesses[m][c.Validator], g.news = &c, true, true
}

func (g *gossip) pull(now time.Time, hurried bool) {
	if len(g.view.Neighbours) == 0 || len(g.unchecked) > 0 {
		return
	}
	if !now.Before(g.nextPull) {
		pause := g.period / time.Duration(2*bits.Len(uint(len(g.places))))
		if hurried {
			pause = min(pause, 2*g.Timing.Seal)
		}
		g.nextPull = now.Add(g.about(max(pause, g.Timing.Seal)))
		g.pulled, g.partner = g.random.Uint64(), g.view.Neighbours[g.random.IntN(len(g.view.Neighbours))]
		m := &wire.GetClaims{Request: g.pulled, Beat: g.beat, Fleet: g.topic, Lacks: make([]byte, len(g.view.Books.Roster.Validators))}
		for id := range m.Lacks {
			m.Lacks[id] = byte(g.lacks(ledger.ValidatorID(id)))
		}
		g.send(g.partner, m)
	}
	g.wake(g.nextPull)
}

// tell gives one validator up to twice the fleet's claims in a beat, which is more than an honest one lacks.
func (g *gossip) tell(to ledger.ValidatorID, m *wire.GetClaims) {
	if m.Fleet != g.topic || g.told[to] >= 2*len(g.places) {
		return
	}
	answer := &wire.Claims{Request: m.Request}
	for id, lacks := range m.Lacks {
		if c := g.claims[ledger.ValidatorID(id)]; c != nil && c.Beat <= m.Beat && c.Beat+uint64(lacks) > m.Beat {
			answer.Claims = append(answer.Claims, *c)
		}
	}
	if g.told[to] += max(len(answer.Claims), 1); len(answer.Claims) > 0 {
		g.send(to, answer)
	}
}

func (g *gossip) receiveClaims(now time.Time, from ledger.ValidatorID, m *wire.Claims) {
	if from == g.partner && m.Request == g.pulled && g.pulled != 0 {
		g.pulled, g.unchecked = 0, m.Claims[:min(len(m.Claims), len(g.places))]
		g.workAt(now)
	}
}

// checkClaims stops at an answer's first false signature.
func (g *gossip) checkClaims(time.Time) bool {
	some := g.unchecked[:min(len(g.unchecked), checksPerSlice)]
	g.unchecked = g.unchecked[len(some):]
	for _, c := range some {
		if !g.fresh(c.Beat) || c.Beat+g.lacks(c.Validator) <= g.beat {
			continue
		}
		if !g.view.Books.Roster.Validators[c.Validator].Identity.Verify(c.Message(g.topic), c.Signature) {
			g.note("false_source", "validator %d: a claim that validator %d did not sign", g.partner, c.Validator)
			g.unchecked = nil
			break
		}
		g.record(c)
	}
	return len(some) > 0
}

// vouchedSafe returns the highest Safe that an honest validator must have named.
func (g *gossip) vouchedSafe() uint64 {
	var heard []uint64
	for _, c := range g.claims {
		heard = append(heard, c.Safe)
	}
	if slices.Sort(heard); len(heard) > g.faults() {
		return heard[len(heard)-1-g.faults()]
	}
	return 0
}

func (g *gossip) sign(c wire.Claim) {
	c.Signature = g.Identity.Sign(c.Message(g.topic))
	g.record(c)
}

// dueClaim begins this beat's claim on a topic, when that is due. It speaks of the volumes that had ended well before the beat, so that
// honest claims name the same head.
func (k *Keeper) dueClaim(g *gossip) (_ wire.Claim, due bool) {
	began, c := int64(k.beat)*int64(k.period), wire.Claim{Validator: k.Self, Beat: k.beat}
	if own := g.claims[k.Self]; k.unsettled || k.untied || own != nil && (own.Beat == k.beat || k.view.Time < began+int64(g.phase)) {
		return c, false
	}
	for _, v := range k.recent {
		if v.time < began-int64(k.period/2) {
			c.Volumes, c.Head, c.Through = v.number+1, v.hash, v.last
		}
	}
	awaitsScrub := c.Volumes == 0 && len(k.recent) > 0 && k.recent[0].number > 0 && len(k.recent) < maxRecent // which is about to come to that volume
	return c, !awaitsScrub
}

func (k *Keeper) claim(time.Time) bool {
	c, due := k.dueClaim(&k.gossip)
	if due {
		c.From, c.Safe, c.Whole = k.heldFrom, k.safe(), k.Retention.Whole
		k.sign(c)
	}
	return due
}
