package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A validator cannot tell that its disk is old, so every start is treated as amnesia. It makes a nonce
// and gets it sealed, say at height S. That seal is younger than this start, so in an earlier life the
// validator can have held seal S-1 at most: it voted on no seal above S, and on no slot beyond the
// window of S-1. Past those, it is safe to vote whatever it has forgotten.
//
// If the fleet cannot seal without it, as after a blackout, it has only its journal to go on. It trusts
// an intact one after a wait, once enough peers have said that they are at the same height, and none
// has shown a vote of its own that the journal lacks.

// maxWitnesses caps the peers that must answer, since each may cost a handshake.
const maxWitnesses = 40

type rejoin struct {
	recovered wal.Live // shrinks as blocks settle it
	floor     *wal.Floor
	current   bool
	nextHello time.Time
	hellos    int
	passed    int                  // blocks that have been sealed while this validator kept up
	witnesses []ledger.ValidatorID // at this validator's height
}

func (v *Validator) startRejoin(recovered wal.Live) {
	recovered.Records = slices.Clone(recovered.Records)
	v.rejoin = rejoin{recovered: recovered, floor: recovered.Floor}
}

// inFleet reports whether the roster lists this validator with the keys that it holds.
func (v *Validator) inFleet() bool {
	roster := v.state.Roster()
	return roster.Has(v.Self) && roster.Validators[v.Self].Identity == v.Identity.Public() &&
		roster.Validators[v.Self].VoteKey == v.voteKey
}

// maySeal reports whether the validator may vote on the next seal. If damage has set its state back,
// it must first return to where the journal's votes begin.
func (v *Validator) maySeal() bool {
	r := &v.rejoin
	return r.current && v.state.Height() >= max(r.floor.Height, r.recovered.Height) && v.inFleet()
}

// mayOrder reports whether it may vote in its committee.
func (v *Validator) mayOrder() bool {
	return v.maySeal() && (v.plan().Epoch > v.rejoin.floor.Epoch || v.sealedRound() >= v.rejoin.floor.Round)
}

func (v *Validator) stepRejoin() {
	r := &v.rejoin
	if r.current {
		return
	}
	needed := min(v.seal.replica.Group.Quorum()-1, maxWitnesses)
	level := v.state.Height() >= max(v.sync.known, r.recovered.Height)
	if level && len(r.witnesses) >= needed && (r.floor != nil || v.TrustJournal) && v.reached(v.seal.since.Add(v.Timing.Resume)) {
		if r.floor == nil {
			v.setFloor(&wal.Floor{})
		}
		v.seal.since = v.now
		v.restartClock()
		v.becomeCurrent("resumed")
		return
	}
	if !v.reached(r.nextHello) {
		return
	}
	r.nextHello, r.hellos = v.after(2*v.Timing.retry()), r.hellos+1
	hello := &wire.Hello{Nonce: v.Nonce}
	// Peers in other committees too, so that one leader cannot keep the nonce out.
	asked := []ledger.ValidatorID{v.choose(v.grid.near), v.choose(v.grid.column)}
	if r.hellos%4 == 0 {
		asked = append(asked, v.anyPeer())
		if r.hellos >= 8 && r.passed >= 2 && level && !v.sync.eager {
			v.send(v.seal.leader(), &wire.Hail{Nonce: v.Nonce})
		}
	}
	if v.now.Sub(v.seal.since) >= v.Timing.Resume/2 && len(r.witnesses) < needed {
		if fleet := v.state.Roster().Fleet; len(fleet) <= 2*maxWitnesses {
			asked = append(asked, fleet...)
		} else if asked = append(asked, v.grid.near...); len(v.grid.near) < needed || v.now.Sub(v.seal.since) >= 2*v.Timing.Resume {
			for range 2 * (needed - len(r.witnesses)) { // its neighbours are not enough
				asked = append(asked, v.anyPeer())
			}
		}
		asked = slices.DeleteFunc(asked, func(id ledger.ValidatorID) bool { return slices.Contains(r.witnesses, id) })
	}
	for _, id := range asked {
		v.send(id, hello)
	}
}

func (v *Validator) onHello(from ledger.ValidatorID, m *wire.Hello) {
	if !m.Forwarded {
		v.send(from, v.status(m.Nonce))
	}
	v.orderNonce(wire.ToValidator(from), m)
}

// onLevelStatus takes the word of a peer at this validator's own height.
func (v *Validator) onLevelStatus(from ledger.ValidatorID, m *wire.Status) error {
	r, fleet := &v.rejoin, v.seal.replica.Group
	if r.current || m.Nonce != v.Nonce || !fleet.Roster.Has(from) {
		return nil
	}
	if c := m.Prepared; c != nil && r.floor != nil && c.Instance == v.seal.replica.Instance && v.forgot(fleet, c) {
		if err := fleet.Verify(v.Scheme, c, fleet.Quorum()); err != nil {
			return err
		}
		v.loseJournal(c)
	}
	if !slices.Contains(r.witnesses, from) {
		r.witnesses = append(r.witnesses, from)
	}
	return nil
}

// forgot reports whether a certificate of the fleet names a prepare or commit of this validator that its
// journal lacks. Complaints are never journalled, so they prove nothing.
func (v *Validator) forgot(fleet proof.Group, c *proof.Certificate) bool {
	seat := fleet.Seat(v.Self)
	if seat < 0 || !c.Signers.Has(seat) || c.Term <= v.rejoin.recovered.Height || c.Phase > proof.Commit {
		return false
	}
	promises := v.rejoin.recovered.Promises(c.Instance)
	if c.Phase == proof.Prepare {
		return !slices.Contains(promises.Accepted, c.Statement)
	}
	return !slices.ContainsFunc(promises.Prepared, func(p *proof.Certificate) bool { return p.View == c.View })
}

func (v *Validator) loseJournal(evidence *proof.Certificate) {
	v.event("journal_old", "it lacks this validator's vote at height %d", evidence.Term)
	v.rejoin.floor = nil
	v.save(&wal.Lost{})
}

// rejoinAfter saves a committed block, and sees what it says about this validator's past.
func (v *Validator) rejoinAfter(block *proof.Block, before *sealer) {
	r := &v.rejoin
	if !r.current && r.floor != nil && v.forgot(before.replica.Group, &block.Seal) {
		v.loseJournal(&block.Seal)
	}
	sealed := &wal.Sealed{Block: block}
	v.save(sealed)
	r.recovered.Apply(sealed)
	r.witnesses = nil
	if !v.sync.eager {
		r.passed++
	}
	if h := &block.Header; !r.current && (slices.Contains(block.Nonces(), v.Nonce) || h.Hailed.Has(v.Nonce)) {
		v.setFloor(&wal.Floor{Height: h.Height, Epoch: h.Epoch, Round: block.Slots[0].Round - 1 + v.params.Window})
		v.becomeCurrent("rejoined")
	}
}

func (v *Validator) setFloor(floor *wal.Floor) {
	v.rejoin.floor = floor
	v.save(floor)
}

// becomeCurrent starts the validator's timers afresh: nobody is to blame for the time that it was away.
func (v *Validator) becomeCurrent(how string) {
	v.event(how, "at height %d", v.state.Height())
	v.rejoin.current, v.spread.review = true, true
	v.seal.viewSince = v.now
	if v.lane != nil {
		v.lane.viewSince, v.lane.stalled = v.now, time.Time{}
	}
	v.wake(v.now)
}
