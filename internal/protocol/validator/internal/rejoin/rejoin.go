// Package rejoin decides when a validator that has just started may vote.
//
// A validator cannot tell that its disk is old, so every start is treated as amnesia. It makes a nonce and gets it
// sealed, say at height S. That seal is younger than this start, so in an earlier life the validator can have held
// seal S-1 at most: it voted on no seal above S, and on no slot beyond the window of S-1. Past those, it is safe to
// vote whatever it has forgotten.
//
// If the fleet cannot seal without it, as after a blackout, it has only its write-ahead log to go on. It trusts an
// intact one after a wait, once enough peers have said that they are at the same height, and none has shown a vote of
// its own that the log lacks.
package rejoin

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/grid"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/peers"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxWitnesses caps the peers that must answer, since each may cost a handshake.
const maxWitnesses = 40

// Rejoiner is one start of a validator.
type Rejoiner struct {
	env   *env.Env
	peers *peers.Peers
	grids *grid.Set

	nonce   ledger.Nonce
	trusted bool // by an operator's word
	voteKey keys.VoteKey

	recovered wal.Live // shrinks as blocks settle it
	floor     *wal.Floor
	current   bool
	nextHello time.Time
	hellos    int
	passed    int                  // blocks that have been sealed while this validator kept up
	witnesses []ledger.ValidatorID // at this validator's height
}

// New begins with what the disk held.
func New(e *env.Env, p *peers.Peers, grids *grid.Set, nonce ledger.Nonce, trusted bool, recovered wal.Live) *Rejoiner {
	recovered.Records = slices.Clone(recovered.Records)
	return &Rejoiner{
		env: e, peers: p, grids: grids, nonce: nonce, trusted: trusted, voteKey: e.Voter.Key(),
		recovered: recovered, floor: recovered.Floor,
	}
}

// Recovered returns the records from before this start that no block has settled. The caller must not change them.
func (r *Rejoiner) Recovered() *wal.Live { return &r.recovered }

// Current reports whether the validator has reached the present since it started.
func (r *Rejoiner) Current() bool { return r.current }

// MaySeal reports whether the validator may vote on the next seal. If damage has set its state back, it must first
// return to where its recorded votes begin.
func (r *Rejoiner) MaySeal() bool {
	return r.current && r.env.Log.Height() >= max(r.floor.Height, r.recovered.Height) && r.inFleet()
}

// MayOrder reports whether it may vote in a committee.
func (r *Rejoiner) MayOrder() bool { return r.MaySeal() && r.env.Round() >= r.floor.Round }

// inFleet reports whether the roster lists this validator with the keys that it holds.
func (r *Rejoiner) inFleet() bool {
	roster, self := r.env.Log.Roster(), r.env.Self
	return roster.Has(self) && roster.Validators[self].Identity == r.env.Identity.Public() && roster.Validators[self].VoteKey == r.voteKey
}

// Situation is what the other parts know of the fleet.
type Situation struct {
	Known      uint64 // the highest height proved to be sealed
	CatchingUp bool
	QuietSince time.Time // the last seal, or this start
	SealLeader ledger.ValidatorID
}

// Step asks for the nonce to be sealed, and resumes if the fleet stands still.
func (r *Rejoiner) Step(s Situation) {
	if r.current {
		return
	}
	e := r.env
	needed := min(proof.FleetOf(e.Log.Roster()).Quorum()-1, maxWitnesses)
	level := e.Log.Height() >= max(s.Known, r.recovered.Height)
	if level && len(r.witnesses) >= needed && (r.floor != nil || r.trusted) && e.Await(s.QuietSince.Add(e.Timing.Resume)) {
		if r.floor == nil {
			r.setFloor(&wal.Floor{})
		}
		r.becomeCurrent("resumed")
		return
	}
	if !e.Await(r.nextHello) {
		return
	}
	r.nextHello = e.After(3 * e.Timing.Retry())
	r.hellos++
	// Peers in other committees too, so that one leader cannot keep the nonce out.
	g := r.grids.Current
	asked := []ledger.ValidatorID{r.peers.Choose(g.Near), r.peers.Choose(g.Column)}
	if r.hellos%4 == 0 {
		asked = append(asked, r.peers.Any())
		if r.hellos >= 8 && r.passed >= 2 && level && !s.CatchingUp {
			e.Send(s.SealLeader, &wire.RejoinRequest{Nonce: r.nonce})
		}
	}
	if quiet := e.Now.Sub(s.QuietSince); quiet >= e.Timing.Resume*3/5 && len(r.witnesses) < needed {
		asked = append(asked, r.possibleWitnesses(needed, quiet)...)
	}
	hello := &wire.Hello{Nonce: r.nonce}
	for _, id := range asked {
		e.Send(id, hello)
	}
}

func (r *Rejoiner) possibleWitnesses(needed int, quiet time.Duration) []ledger.ValidatorID {
	asked := slices.Clone(r.env.Log.Roster().Fleet)
	if near := r.grids.Current.Near; len(asked) > 2*maxWitnesses {
		asked = slices.Clone(near)
		if len(near) < needed || quiet >= 2*r.env.Timing.Resume { // its neighbours are not enough
			for range 2 * (needed - len(r.witnesses)) {
				asked = append(asked, r.peers.Any())
			}
		}
	}
	return slices.DeleteFunc(asked, func(id ledger.ValidatorID) bool { return slices.Contains(r.witnesses, id) })
}

// OnLevelStatus takes the word of a peer at this validator's own height.
func (r *Rejoiner) OnLevelStatus(from ledger.ValidatorID, m *wire.Status) error {
	fleet := proof.FleetOf(r.env.Log.Roster())
	if r.current || m.Nonce != r.nonce || !fleet.Roster.Has(from) {
		return nil
	}
	open := proof.Instance{Committee: proof.Fleet, Term: r.env.Log.Height() + 1}
	if c := m.Prepared; c != nil && r.floor != nil && c.Instance == open && r.forgot(fleet, c) {
		if err := fleet.Verify(r.env.Scheme, c, fleet.Quorum()); err != nil {
			return err
		}
		r.loseFloor(c)
	}
	if !slices.Contains(r.witnesses, from) {
		r.witnesses = append(r.witnesses, from)
	}
	return nil
}

// forgot reports whether a certificate of the fleet names a prepare or commit of this validator that its disk lacks.
// Complaints are never recorded, so they prove nothing.
func (r *Rejoiner) forgot(fleet proof.Group, c *proof.Certificate) bool {
	seat := fleet.Seat(r.env.Self)
	if seat < 0 || !c.Signers.Has(seat) || c.Term <= r.recovered.Height || c.Phase > proof.Commit {
		return false
	}
	promises := r.recovered.Promises(c.Instance)
	if c.Phase == proof.Prepare {
		return !slices.Contains(promises.Accepted, c.Statement)
	}
	return !slices.ContainsFunc(promises.Prepared, func(p *proof.Certificate) bool { return p.View == c.View })
}

func (r *Rejoiner) loseFloor(evidence *proof.Certificate) {
	r.env.Event("journal_old", "it lacks this validator's vote at height %d", evidence.Term)
	r.floor = nil
	r.env.Save(&wal.Lost{})
}

// Sealed saves a committed block, and sees what it says about this validator's past. The order of those records
// matters: the disk must never have a block that hides a forgotten vote, or a floor without its block.
func (r *Rejoiner) Sealed(s *env.Summary, catchingUp bool) {
	block, h := s.Block, &s.Block.Header
	if !r.current && r.floor != nil && r.forgot(proof.FleetOf(chain.RosterOf(r.env.Log.Roster(), h)), &block.Seal) {
		r.loseFloor(&block.Seal)
	}
	record := &wal.Sealed{Block: block}
	r.env.Save(record)
	r.recovered.Apply(record)
	r.witnesses = nil
	if !catchingUp {
		r.passed++
	}
	if !r.current && (slices.Contains(block.Nonces(), r.nonce) || h.Hailed.Has(r.nonce)) {
		r.setFloor(&wal.Floor{Height: h.Height, Round: s.Before.Round + r.env.Params.Window})
		r.becomeCurrent("rejoined")
	}
}

func (r *Rejoiner) setFloor(floor *wal.Floor) {
	r.floor = floor
	r.env.Save(floor)
}

func (r *Rejoiner) becomeCurrent(how string) {
	r.env.Event(how, "at height %d", r.env.Log.Height())
	r.current = true
	r.env.Wake(r.env.Now)
}
