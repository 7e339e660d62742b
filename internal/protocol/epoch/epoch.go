// Package epoch derives the schedule from the sealed log: who sits where, who leads, and which committees are
// stalled. It is pure, and uses no randomness but the log's own seed.
package epoch

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// State is the part of the replicated state that steers consensus. It never changes; After returns the next.
type State struct {
	proof.Schedule
	// Round is the last sealed round.
	Round uint64
	// SealLeader leads view 0 of the next height.
	SealLeader ledger.ValidatorID

	seed       canon.Hash
	attendance []attendance // by validator; those who have joined lately may be beyond its end
	records    []record     // by committee
}

// attendance sums up what a validator's leaders have said of its votes.
type attendance struct {
	missed    uint8  // batches in a row that it has not voted for, up to missingAfter
	tardiness uint16 // a moving average of how often a certificate was made without it
}

const (
	missingAfter = 3
	// Tardiness forgets over about tardyBatches, and grows by tardyStep for each certificate missed.
	tardyBatches = 64
	tardyStep    = 512
)

// record is how a committee has done.
type record struct {
	failed bool // its last slot that was not passed is empty
	// A committee that withholds its commit costs the whole fleet a second try, so it is benched: honest
	// leaders of the seal leave its slots out. A bench that is earned again soon lasts twice as long.
	benchedUntil, benchLength uint64 // in rounds
}

// maxBench is the longest bench, in windows.
const maxBench = 64

// New returns the state at genesis.
func New(roster *ledger.Roster) *State {
	params := roster.Genesis.Params
	s := &State{seed: roster.Network, records: make([]record, params.Committees)}
	first := &proof.Plan{FirstRound: 1, LastRound: params.EpochRounds}
	s.begin(s.staff(first, firstSeating(roster, s.seed), roster))
	return s
}

// Horizon returns the last round that a committee may order.
func (s *State) Horizon(params ledger.Params) uint64 {
	last := s.Plan.LastRound
	if next := s.Early(); next != nil {
		last = next.LastRound
	}
	return min(s.Round+params.Window, last)
}

// Benched reports whether a committee's slots are to be left out for now.
func (s *State) Benched(committee int) bool { return s.records[committee].benchedUntil > s.Round }

// Stalled returns the committees that have yet to show, with an ordered slot, that they work again.
func (s *State) Stalled() (set proof.Committees) {
	for c, r := range s.records {
		if r.failed {
			set = set.With(c)
		}
	}
	return set
}

// SealLeaderAfter returns the n-th successor of the seal's leader, or for 0 that leader.
func (s *State) SealLeaderAfter(n uint32) ledger.ValidatorID {
	order := s.Plan.Succession
	if n == 0 {
		return s.SealLeader
	}
	first := max(0, slices.Index(order, s.SealLeader))
	return order[(uint64(first)+uint64(n))%uint64(len(order))]
}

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

// After returns the state after a block. Pending is the roster with every amendment logged so far.
func (s *State) After(pending *ledger.Roster, h *proof.Header, slots []proof.Filled) *State {
	params, next := pending.Genesis.Params, *s
	next.Views, next.attendance, next.records = slices.Clone(s.Views), slices.Clone(s.attendance), slices.Clone(s.records)
	if h.Reveal != (keys.VoteSignature{}) {
		next.seed = canon.Sum("seed", s.seed[:], h.Reveal[:])
	}
	if h.Height == 1 {
		next.Origin = h.Time
	}
	next.SealLeader, next.Round = h.Proposer, h.Round
	for i := range slots {
		next.observe(params, &slots[i])
	}
	next.drawIfDue(pending)
	if next.Round >= next.Plan.LastRound {
		next.begin(next.Next)
		next.drawIfDue(pending)
	}
	return &next
}

func (s *State) observe(params ledger.Params, slot *proof.Filled) {
	c := int(slot.Committee)
	s.records[c].failed = !slot.HasBatch() || s.Benched(c)
	switch slot.State {
	case proof.Ordered:
		s.Views[c] = max(s.Views[c], slot.View)
		s.noteAttendance(slot.Members, slot.Batch.Attendance)
	case proof.Withheld:
		s.bench(params, c)
	}
}

func (s *State) noteAttendance(members []ledger.ValidatorID, report ledger.Attendance) {
	if report == (ledger.Attendance{}) {
		return
	}
	for seat, id := range members {
		for len(s.attendance) <= int(id) {
			s.attendance = append(s.attendance, attendance{})
		}
		a := &s.attendance[id]
		a.tardiness -= a.tardiness / tardyBatches
		if report.Prompt>>seat&1 == 0 {
			a.tardiness += tardyStep
		}
		a.missed = min(a.missed+1, missingAfter)
		if (report.Prompt|report.Late)>>seat&1 != 0 {
			a.missed = 0
		}
	}
}

func (s *State) attendanceOf(id ledger.ValidatorID) attendance {
	if int(id) < len(s.attendance) {
		return s.attendance[id]
	}
	return attendance{}
}

// StandIns returns how many other committees of a committee's lane are not benched.
func (s *State) StandIns(params ledger.Params, committee int) (standIns int) {
	for c := range s.records {
		if c != committee && params.Lane(c) == params.Lane(committee) && !s.Benched(c) {
			standIns++
		}
	}
	return standIns
}

// bench sets a committee aside, unless it is the last of its lane: somebody must own the buckets.
func (s *State) bench(params ledger.Params, committee int) {
	r := &s.records[committee]
	if s.StandIns(params, committee) == 0 || s.Benched(committee) {
		return
	}
	if r.benchLength > 0 && s.Round <= r.benchedUntil+maxBench*params.Window {
		r.benchLength = min(2*r.benchLength, maxBench*params.Window)
	} else {
		r.benchLength = params.Window
	}
	r.benchedUntil = s.Round + r.benchLength
}

// Notice returns how many rounds before an epoch its plan is drawn. That is early enough for connections to be
// made and for the window to reach into it, and late enough to know of nearly every death.
func Notice(params ledger.Params) uint64 { return max(params.Window, params.EpochRounds/8) }

// drawIfDue makes the next plan, and so fixes its roster.
func (s *State) drawIfDue(roster *ledger.Roster) {
	params := roster.Genesis.Params
	if s.Next != nil || s.Round+Notice(params) < s.Plan.LastRound {
		return
	}
	current := Seating{Reserves: s.Plan.Reserves}
	for _, committee := range s.Plan.Committees {
		current.Committees = append(current.Committees, committee.Members)
	}
	next := &proof.Plan{
		Epoch: s.Plan.Epoch + 1, FirstRound: s.Plan.LastRound + 1, LastRound: max(s.Plan.LastRound, s.Round) + params.EpochRounds,
	}
	s.Next = s.staff(next, current.fitted(roster).shuffled(roster, next.Epoch, s.seed, s.absences()), roster)
}

// staff fills in who sits and who leads in a plan.
func (s *State) staff(plan *proof.Plan, seating Seating, roster *ledger.Roster) *proof.Plan {
	plan.Amendments, plan.Reserves = uint32(len(roster.Amendments)), seating.Reserves
	plan.Succession = sealOrder(roster, plan.Epoch)
	random := newRandom(s.seed, "leaders", plan.Epoch)
	for c, members := range seating.Committees {
		var incumbent []ledger.ValidatorID
		if s.Plan != nil && !s.records[c].failed {
			incumbent = append(incumbent, s.Plan.Committees[c].Leader(s.Views[c]))
		}
		plan.Committees = append(plan.Committees, proof.Committee{
			Members: members, Succession: s.succession(roster, members, incumbent, random),
		})
	}
	return plan
}

func (s *State) begin(plan *proof.Plan) {
	s.Plan, s.Next = plan, nil
	s.SealLeader, s.Views = plan.Succession[0], make([]uint32, len(plan.Committees))
}

// absences tells the missing from those who only share a committee with too many of them. A draw that
// took both for dead would spread the wrong ones, and stall further committees in every epoch.
func (s *State) absences() func(ledger.ValidatorID) absence {
	unreported := map[ledger.ValidatorID]bool{}
	for c := range s.Stalled().All() {
		for _, id := range s.Plan.Committees[c].Members {
			unreported[id] = true
		}
	}
	return func(id ledger.ValidatorID) absence {
		switch {
		case s.attendanceOf(id).missed >= missingAfter:
			return missing
		case unreported[id]:
			return unheard
		}
		return present
	}
}

// Code implements canon.Value.
func (s *State) Code(c *canon.Codec) {
	s.Schedule.Code(c)
	canon.U64(c, &s.Round)
	canon.U16(c, &s.SealLeader)
	s.seed.Code(c)
	canon.List(c, &s.attendance, ledger.MaxValidators, func(c *canon.Codec, a *attendance) {
		canon.U8(c, &a.missed)
		canon.U16(c, &a.tardiness)
	})
	canon.List(c, &s.records, ledger.MaxCommittees, func(c *canon.Codec, r *record) {
		canon.Bool(c, &r.failed)
		canon.U64(c, &r.benchedUntil)
		canon.U64(c, &r.benchLength)
	})
}
