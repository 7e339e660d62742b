package validator

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file judges leaders that make progress, but badly. Timeouts deal with those that make none.

// conduct is what this validator remembers of the seal from one height to the next.
type conduct struct {
	strikes      strikes // against the seal's leader
	mostlyFenced int     // blocks in a row
	aggregators  []aggregator
	relayed      uint64 // the last seal passed to the row
	accused      []ledger.ValidatorID
}

type aggregator struct {
	id     ledger.ValidatorID
	chosen bool // rather than being the row's member in this validator's column
	silent int  // drafts since it last sent votes
	late   int  // drafts since its row's prepares last came in time to count
}

func (c *conduct) beginEpoch(g *grid) {
	old := c.aggregators
	c.aggregators, c.accused = nil, nil
	for r, row := range g.rows {
		a := aggregator{id: row[g.self.column]}
		if old != nil && old[r].chosen && slices.Contains(row, old[r].id) {
			a = old[r]
		}
		c.aggregators = append(c.aggregators, a)
	}
	c.strikes.level = max(0, c.strikes.level-1)
}

// strikes counts a leader's bad turns against its good ones.
type strikes struct {
	score int
	level int // raised each time a leader is replaced for strikes, in case it is the network that is slow
}

func (s *strikes) limit() int { return 6 << s.level }

func (s *strikes) add(bad bool) {
	if bad {
		s.score = min(s.score+2, s.limit()+4)
	} else if s.score > 0 {
		s.score--
	}
}

func (s *strikes) out() bool { return s.score >= s.limit() }

// condemn is for a fault that needs no second chance.
func (s *strikes) condemn() { s.score = 4 * s.limit() }

// pardon starts afresh with a new leader.
func (s *strikes) pardon() {
	if s.out() {
		s.level = min(s.level+1, 3)
	}
	s.score = 0
}

// unfairlyFenced reports whether this validator held a fenced slot's certificate well before the header.
// A leader that has just taken over is not held to that: the certificates went to the one before.
func (v *Validator) unfairlyFenced(s *proof.Filled, before *sealer) bool {
	slot := &v.spread.round(s.Round).slots[s.Committee]
	return before.view == 0 && s.Fenced() && slot.certificate != nil && slot.certifiedAt.Add(v.Timing.Grace/2).Before(before.draftAt)
}

// judgeSeal runs when a block has been committed, while the grid and the spread are still its own.
func (v *Validator) judgeSeal(block *proof.Block, before *sealer) {
	c, fenced, unfair := &v.conduct, 0, false
	benched := len(v.grid.rows) - v.grid.working
	for i := range block.Slots {
		if s := &block.Slots[i]; s.Fenced() {
			fenced++
			unfair = unfair || v.unfairlyFenced(s, before) && !v.plan().Committees[s.Committee].Benched
		}
	}
	rounds := len(block.Slots) / len(v.grid.rows)
	slow := v.slowSeal(block, before)
	if unfair {
		v.event("fence_unfair", "height %d", block.Header.Height)
	}
	switch {
	case block.Header.Proposer != before.replica.Leader(0):
		c.strikes.pardon()
	case before.view > 0 && block.Seal.View > 0:
		// The deposed leader's header had prepared, and so it names that leader again.
		c.strikes.condemn()
	default:
		c.strikes.add(slow || unfair)
	}
	if 2*(fenced-benched*rounds) > v.grid.working*rounds {
		c.mostlyFenced++
	} else {
		c.mostlyFenced = 0
	}
}

// slowSeal reports whether the leader was late with a header, or the whole height took too long. A header
// is due two graces after its first round's batches: one for their certificates, and one for a fence.
// If that has passed before the height opens, the leader has only the time to execute and send.
func (v *Validator) slowSeal(block *proof.Block, before *sealer) bool {
	seen := v.spread.round(block.Slots[0].Round).seen
	if seen.IsZero() {
		return false
	}
	due := latest(seen.Add(v.grace()+v.Timing.Grace), before.since.Add(v.Timing.Aggregator*3/2))
	return before.draftAt.After(due) || v.now.Sub(latest(seen, before.since)) > v.grace()+v.Timing.Committee
}

// judgeLane does the same for this committee's slots in the block.
func (v *Validator) judgeLane(block *proof.Block) {
	l := v.lane
	if l == nil {
		return
	}
	for i := int(l.committee); i < len(block.Slots); i += len(v.grid.rows) {
		switch s := &block.Slots[i]; {
		case !ledger.OnTurn(int(s.Committee), s.Round):
		case !s.Fenced():
			l.progress(s.Round)
			l.strikes.add(false)
			if s.Certificate.View > l.view { // this member has missed a view change
				v.askView(l.replica.Leader(s.Certificate.View))
			}
		case l.benched:
		case v.unfairlyFenced(s, v.seal):
			l.loudUntil = s.Round + 4*v.params.Window
		case s.Round > l.viewRound+1:
			v.event("slot_fenced", "round %d", s.Round)
			l.strikes.add(true)
		}
	}
}

func (v *Validator) signedBy(leader ledger.ValidatorID, statement *proof.Statement, signature keys.Signature) bool {
	return v.state.Roster().Validators[leader].Identity.Verify(statement.ProposalMessage(v.network), signature)
}

// accuse hands the caller proof that a leader signed two proposals, once an epoch for each leader.
func (v *Validator) accuse(leader ledger.ValidatorID, a proof.Statement, aSigned keys.Signature, b proof.Statement, bSigned keys.Signature) {
	if slices.Contains(v.conduct.accused, leader) {
		return
	}
	v.conduct.accused = append(v.conduct.accused, leader)
	v.event("equivocation", "validator %d", leader)
	v.out.Evidence = append(v.out.Evidence, Equivocation{leader, [2]proof.Statement{a, b}, [2]keys.Signature{aSigned, bSigned}})
}
