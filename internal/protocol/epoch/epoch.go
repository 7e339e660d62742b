// Package epoch derives each epoch's plan from the sealed log: when an epoch ends, who sits where, who
// leads, and which committees are benched. It is pure, and uses no randomness but the log's own seed.
package epoch

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// State is the part of the replicated state that steers consensus. Methods return changed copies.
type State struct {
	Plan *proof.Plan
	// Next is the seating of the following epoch, drawn early so that connections can be warm.
	Next Seating
	// Round is the last sealed round.
	Round uint64
	// Views has the highest view in each committee's sealed certificates of this epoch.
	Views []uint32
	// SealLeader leads view 0 of the next height.
	SealLeader ledger.ValidatorID

	seed      canon.Hash
	started   int64    // the time of the header before this epoch; for epoch 0, of the first header
	quiet     uint64   // rounds since anything happened
	lastSeen  []uint64 // by validator: the last round whose certificate it signed
	lastAsked []uint64 // by validator: the last round that its committee certified
	tardiness []uint16 // by validator: a moving average of how often its committee certified without it
	records   []record // by committee
	operators []penalty
}

// record is how a committee has done.
type record struct {
	fenced    uint64 // slots in a row, in this epoch
	certified uint64 // slots in all, in this epoch
	bench     penalty
}

// penalty lasts twice as long each time that it is earned again soon.
type penalty struct{ until, length uint64 }

// Lengths of penalties, in epochs. A benched committee's capacity is missed, so it is soon tried again.
// A demoted operator costs nothing, and every lying leader that gets a turn delays somebody by seconds.
const (
	firstBench    = 1
	firstDemotion = 8
	maxPenalty    = 32
)

func (p *penalty) impose(from, first uint64) {
	if p.until > from {
		return
	}
	if p.length > 0 && from <= p.until+p.length {
		p.length = min(2*p.length, maxPenalty)
	} else {
		p.length = first
	}
	p.until = from + p.length
}

// New returns the state at genesis.
func New(roster *ledger.Roster) *State {
	s := &State{
		seed:      roster.Network,
		lastSeen:  make([]uint64, len(roster.Validators)),
		lastAsked: make([]uint64, len(roster.Validators)),
		tardiness: make([]uint16, len(roster.Validators)),
		records:   make([]record, roster.Genesis.Params.Committees),
		operators: make([]penalty, len(roster.Genesis.Operators)),
	}
	s.begin(0, firstSeating(roster, s.seed), roster, []ledger.ValidatorID{0})
	return s
}

// LastRound returns the round with which the epoch ends, unless it ends early.
func (s *State) LastRound(params ledger.Params) uint64 {
	if ledger.Awake {
		return s.Plan.FirstRound + 10*params.EpochRounds - 1
	}
	return s.Plan.FirstRound + params.EpochRounds - 1
}

// Idle reports whether nothing has happened for a whole window.
func (s *State) Idle(params ledger.Params) bool { return s.quiet >= params.Window && !ledger.Awake }

// RevealMessage is what the proposer of an epoch's first header signs. A BLS signature is unique, so
// the proposer can withhold it but not choose it.
func RevealMessage(network canon.Hash, epoch uint64) canon.Hash {
	return canon.Sum("reveal", network[:], canon.Encode(canon.Func(func(c *canon.Codec) { canon.U64(c, &epoch) })))
}

// RevealClaim returns the signature check for a header's Reveal. The proposer must be on the roster.
func RevealClaim(roster *ledger.Roster, h *proof.Header) keys.Claim {
	return keys.Claim{
		Keys:    []*keys.VoteKey{&roster.Validators[h.Proposer].VoteKey},
		Message: RevealMessage(roster.Network, h.Epoch), Signature: h.Reveal,
	}
}

// Observe returns the state after a block, and whether that block ends the epoch. If so, call Turn.
func (s *State) Observe(roster *ledger.Roster, h *proof.Header, slots []proof.Filled) (next *State, over bool) {
	next = s.clone()
	if h.Reveal != (keys.VoteSignature{}) {
		next.seed = canon.Sum("seed", s.seed[:], h.Reveal[:])
	}
	if h.Height == 1 {
		next.started = h.Time
	}
	if h.Proposer != s.SealLeader {
		next.blame(roster, s.SealLeader)
	}
	next.SealLeader, next.Round = h.Proposer, h.Round
	next.quiet += h.Round - s.Round
	for i := range slots {
		next.observeSlot(roster, &slots[i])
	}
	return next, next.over(roster.Genesis.Params, h.Time)
}

func (s *State) observeSlot(roster *ledger.Roster, slot *proof.Filled) {
	if !ledger.OnTurn(int(slot.Committee), slot.Round) {
		return
	}
	committee, r := &s.Plan.Committees[slot.Committee], &s.records[slot.Committee]
	if slot.Fenced() && !committee.Benched || slot.Batch != nil && !slot.Batch.Empty() {
		s.quiet = 0
	}
	if slot.Fenced() {
		r.fenced++
		return
	}
	r.fenced, r.certified = 0, r.certified+1
	for seat, id := range slot.Members {
		s.lastAsked[id] = slot.Round
		s.tardiness[id] -= s.tardiness[id] / tardyRounds
		if slot.Certificate.Signers.Has(seat) {
			s.lastSeen[id] = slot.Round
		} else {
			s.tardiness[id] += tardyStep
		}
	}
	if old := s.Views[slot.Committee]; slot.Certificate.View > old {
		for i := range min(slot.Certificate.View-old, uint32(len(committee.Members))) {
			s.blame(roster, committee.Leader(old+i))
		}
		s.Views[slot.Committee] = slot.Certificate.View
	}
}

func (s *State) blame(roster *ledger.Roster, leader ledger.ValidatorID) {
	s.operators[roster.Validators[leader].Operator].impose(s.Plan.Epoch+1, firstDemotion)
}

// stuckAfter is how many fences in a row show that a committee needs more than a view change. It is
// also the least length of an epoch that ends early.
func stuckAfter(params ledger.Params) uint64 { return 2 * params.Window }

func (s *State) over(params ledger.Params, now int64) bool {
	for c, r := range s.records {
		if !s.Plan.Committees[c].Benched && r.fenced >= stuckAfter(params) {
			return true
		}
	}
	// Idle rounds are long, so an idle epoch is measured by the clock instead.
	aged := time.Duration(now-s.started) >= time.Duration(params.EpochRounds)*params.Round
	return s.Round >= s.LastRound(params) || s.Idle(params) && aged
}

// Turn returns the state at the start of the next epoch, in which roster is in force.
func (s *State) Turn(roster *ledger.Roster, now int64) *State {
	next, epoch := s.clone(), s.Plan.Epoch+1
	next.started = now
	for len(next.lastSeen) < len(roster.Validators) {
		next.lastSeen, next.lastAsked = append(next.lastSeen, s.Round), append(next.lastAsked, s.Round)
		next.tardiness = append(next.tardiness, 0)
	}
	length, sealer := max((s.Round+1-s.Plan.FirstRound)/ledger.Waves, 1), []ledger.ValidatorID{s.SealLeader}
	for c := range next.records {
		r := &next.records[c]
		// The seal's leader can keep a bundle out by fencing one slot in each window, and nobody can tell
		// that from a slow committee. So it does not stay after an epoch that would have allowed it.
		if !s.Plan.Committees[c].Benched && (length-min(length, r.certified))*stuckAfter(roster.Genesis.Params) >= length {
			sealer = nil
		}
		if !s.Plan.Committees[c].Benched && r.fenced >= min(stuckAfter(roster.Genesis.Params), length/2+1) {
			r.bench.impose(epoch, firstBench)
		} else if r.fenced < r.certified {
			r.bench.until = min(r.bench.until, epoch) // it works again
		}
		r.fenced, r.certified = 0, 0
	}
	next.begin(epoch, next.seating(roster), roster, sealer)
	return next
}

// seating returns who sits where in the next epoch. Next was drawn an epoch ago, and may gather validators
// that have died since. It is then drawn again, at the price of cold connections. Live validators far from
// their leader miss certificates too, so that price is paid only if some leader has failed.
func (s *State) seating(roster *ledger.Roster) Seating {
	early, absent := s.Next.fitted(roster), s.absences(roster)
	if slices.Max(s.Views) == 0 || early.stalled(absent) == 0 {
		return early
	}
	current := Seating{Reserves: s.Plan.Reserves}
	for _, committee := range s.Plan.Committees {
		current.Committees = append(current.Committees, committee.Members)
	}
	if late := current.fitted(roster).shuffled(roster, s.Plan.Epoch+1, s.seed, absent); late.stalled(absent) < early.stalled(absent) {
		return late
	}
	return early
}

// begin makes the plan of an epoch, and draws the seating of the one after. Sealer has the seal's leader,
// if that may stay.
func (s *State) begin(epoch uint64, seating Seating, roster *ledger.Roster, sealer []ledger.ValidatorID) {
	plan := &proof.Plan{Epoch: epoch, FirstRound: s.Round + 1, Reserves: seating.Reserves}
	random := newRandom(s.seed, "leaders", epoch)
	working := 0
	for c, members := range seating.Committees {
		var incumbent []ledger.ValidatorID
		if s.Plan != nil {
			if leader := s.Plan.Committees[c].Leader(s.Views[c]); !s.absent(roster, leader) {
				incumbent = append(incumbent, leader)
			}
		}
		committee := proof.Committee{Members: members, Benched: s.records[c].bench.until > epoch}
		committee.Succession = s.succession(roster, members, incumbent, epoch, random)
		plan.Committees = append(plan.Committees, committee)
		if !committee.Benched {
			working++
		}
	}
	if working == 0 { // someone must own the buckets
		for c := range plan.Committees {
			plan.Committees[c].Benched, s.records[c].bench = false, penalty{}
		}
	}
	plan.Succession = s.succession(roster, roster.Fleet, sealer, epoch, random)
	if order := plan.Succession; sealer == nil && order[0] == s.SealLeader {
		order[0], order[1] = order[1], order[0]
	}
	s.Plan, s.SealLeader, s.Views = plan, plan.Succession[0], make([]uint32, len(plan.Committees))
	s.Next = seating.shuffled(roster, epoch+1, s.seed, s.absences(roster))
}

// absent reports whether a validator has signed no sealed certificate lately.
func (s *State) absent(roster *ledger.Roster, id ledger.ValidatorID) bool {
	return s.Round-s.lastSeen[id] > lately(roster.Genesis.Params)
}

// absences tells the missing from those who only shared a committee with too many of them. A draw that
// took both for dead would spread the wrong ones, and stall further committees in every epoch.
func (s *State) absences(roster *ledger.Roster) func(ledger.ValidatorID) absence {
	return func(id ledger.ValidatorID) absence {
		switch params, missed := roster.Genesis.Params, s.lastAsked[id]-s.lastSeen[id]; {
		case missed > lately(params):
			return min(missing+absence((missed-1)/params.EpochRounds), longMissing)
		case s.absent(roster, id):
			return unheard
		}
		return present
	}
}

// lately is a number of rounds.
func lately(params ledger.Params) uint64 { return min(params.EpochRounds, 3*params.Window) / 2 }

// SealLeaderOf returns who leads the next height in a view.
func (s *State) SealLeaderOf(view uint32) ledger.ValidatorID {
	order := s.Plan.Succession
	first := max(0, slices.Index(order, s.SealLeader))
	return order[(uint64(first)+uint64(view))%uint64(len(order))]
}

func (s *State) clone() *State {
	clone := *s
	clone.Views, clone.lastSeen, clone.lastAsked = slices.Clone(s.Views), slices.Clone(s.lastSeen), slices.Clone(s.lastAsked)
	clone.tardiness = slices.Clone(s.tardiness)
	clone.records, clone.operators = slices.Clone(s.records), slices.Clone(s.operators)
	return &clone
}

// Code implements canon.Value.
func (s *State) Code(c *canon.Codec) {
	canon.Required(c, &s.Plan)
	canon.List(c, &s.Next.Committees, ledger.MaxCommittees, proof.CodeIDs)
	proof.CodeIDs(c, &s.Next.Reserves)
	canon.U64(c, &s.Round)
	canon.List(c, &s.Views, ledger.MaxCommittees, canon.U32)
	canon.U16(c, &s.SealLeader)
	s.seed.Code(c)
	canon.U64(c, &s.started)
	canon.U64(c, &s.quiet)
	canon.List(c, &s.lastSeen, ledger.MaxValidators, canon.U64)
	canon.List(c, &s.lastAsked, ledger.MaxValidators, canon.U64)
	canon.List(c, &s.tardiness, ledger.MaxValidators, canon.U16)
	canon.List(c, &s.records, ledger.MaxCommittees, func(c *canon.Codec, r *record) {
		canon.U64(c, &r.fenced)
		canon.U64(c, &r.certified)
		codePenalty(c, &r.bench)
	})
	canon.List(c, &s.operators, ledger.MaxValidators, codePenalty)
}

func codePenalty(c *canon.Codec, p *penalty) {
	canon.U64(c, &p.until)
	canon.U64(c, &p.length)
}
