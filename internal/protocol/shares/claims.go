package shares

import (
	"math/bits"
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
	claims    map[ledger.ValidatorID]*wire.Claim // the latest of each; all are verified, and of the fleet in force
	witnesses map[mark]map[ledger.ValidatorID]bool
	phase     time.Duration        // of its claim, in a beat
	whole     []ledger.ValidatorID // the others that keep every block, as of the last review

	nextPull  time.Time
	pulled    uint64 // the request that may be answered
	partner   ledger.ValidatorID
	unchecked []wire.Claim
	told      map[ledger.ValidatorID]int // claims sent to each in this beat
	news      bool                       // since the last review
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

func (k *Keeper) fresh(beat uint64) bool { return beat <= k.beat && k.beat-beat < freshBeats }

// lacks is a validator's byte in GetClaims.
func (k *Keeper) lacks(id ledger.ValidatorID) uint64 {
	if id == k.Self || !k.view.Books.Roster.Has(id) {
		return 0
	} else if c := k.claims[id]; c != nil {
		return k.beat - c.Beat
	}
	return freshBeats
}

func (k *Keeper) forgetStale() {
	for id, c := range k.claims {
		if !k.fresh(c.Beat) {
			delete(k.claims, id)
		}
	}
	for m := range k.witnesses {
		if !k.fresh(m.beat) {
			delete(k.witnesses, m)
		}
	}
	clear(k.told)
}

func (k *Keeper) record(c wire.Claim) {
	m := mark{c.Beat, c.Volumes, c.Head}
	if k.witnesses[m] == nil {
		k.witnesses[m] = map[ledger.ValidatorID]bool{}
	}
	k.claims[c.Validator], k.witnesses[m][c.Validator], k.news = &c, true, true
}

// claim signs this beat's claim when that is due. It speaks of the volumes that had ended well before the beat, so that
// honest claims name the same head.
func (k *Keeper) claim(time.Time) bool {
	began := int64(k.beat) * int64(k.period)
	if own := k.claims[k.Self]; k.unsettled || k.untied || own != nil && (own.Beat == k.beat || k.view.Time < began+int64(k.phase)) {
		return false
	}
	c := wire.Claim{Validator: k.Self, Beat: k.beat, From: k.heldFrom, Safe: k.safe(), Whole: k.Retention.Whole}
	for _, v := range k.recent {
		if v.time < began-int64(k.period/2) {
			c.Volumes, c.Head, c.Through = v.number+1, v.hash, v.last
		}
	}
	if c.Volumes == 0 && len(k.recent) > 0 && k.recent[0].number > 0 && len(k.recent) < maxRecent {
		return false // the scrub is about to come to that volume
	}
	c.Signature = k.Identity.Sign(c.Message(k.fleet))
	k.record(c)
	return true
}

func (k *Keeper) pull(now time.Time) {
	if len(k.view.Neighbours) == 0 || len(k.unchecked) > 0 {
		return
	}
	if !now.Before(k.nextPull) {
		pause := k.period / time.Duration(2*bits.Len(uint(len(k.places))))
		if k.unsettled {
			pause = min(pause, 2*k.Timing.Seal)
		}
		k.nextPull = now.Add(k.about(max(pause, k.Timing.Seal)))
		k.pulled, k.partner = k.random.Uint64(), k.view.Neighbours[k.random.IntN(len(k.view.Neighbours))]
		m := &wire.GetClaims{Request: k.pulled, Beat: k.beat, Fleet: k.fleet, Lacks: make([]byte, len(k.view.Books.Roster.Validators))}
		for id := range m.Lacks {
			m.Lacks[id] = byte(k.lacks(ledger.ValidatorID(id)))
		}
		k.send(k.partner, m)
	}
	k.wake(k.nextPull)
}

// tell gives one validator up to twice the fleet's claims in a beat, which is more than an honest one lacks.
func (k *Keeper) tell(to ledger.ValidatorID, m *wire.GetClaims) {
	if m.Fleet != k.fleet || k.told[to] >= 2*len(k.places) {
		return
	}
	answer := &wire.Claims{Request: m.Request}
	for id, lacks := range m.Lacks {
		if c := k.claims[ledger.ValidatorID(id)]; c != nil && c.Beat <= m.Beat && c.Beat+uint64(lacks) > m.Beat {
			answer.Claims = append(answer.Claims, *c)
		}
	}
	if k.told[to] += max(len(answer.Claims), 1); len(answer.Claims) > 0 {
		k.send(to, answer)
	}
}

func (k *Keeper) receiveClaims(now time.Time, from ledger.ValidatorID, m *wire.Claims) {
	if from == k.partner && m.Request == k.pulled && k.pulled != 0 {
		k.pulled, k.unchecked = 0, m.Claims[:min(len(m.Claims), len(k.places))]
		k.workAt(now)
	}
}

// checkClaims stops at an answer's first false signature.
func (k *Keeper) checkClaims(time.Time) bool {
	some := k.unchecked[:min(len(k.unchecked), checksPerSlice)]
	k.unchecked = k.unchecked[len(some):]
	for _, c := range some {
		if !k.fresh(c.Beat) || c.Beat+k.lacks(c.Validator) <= k.beat {
			continue
		}
		if !k.view.Books.Roster.Validators[c.Validator].Identity.Verify(c.Message(k.fleet), c.Signature) {
			k.note("false_source", "validator %d: a claim that validator %d did not sign", k.partner, c.Validator)
			k.unchecked = nil
			break
		}
		k.record(c)
	}
	return len(some) > 0
}

// someWhole draws a few of the validators that say that they keep every block.
func (k *Keeper) someWhole() (ids []ledger.ValidatorID) {
	for i := range min(wholeSources, len(k.whole)) {
		j := i + k.random.IntN(len(k.whole)-i)
		k.whole[i], k.whole[j] = k.whole[j], k.whole[i]
		ids = append(ids, k.whole[i])
	}
	return ids
}
