package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// timesSent counts the messages of one type that the validator has sent to another.
func timesSent[M wire.Message](s *trial, to ledger.ValidatorID) (n int) {
	for _, e := range s.sent {
		if _, ok := e.Message.(M); ok && e.To == wire.ToValidator(to) {
			n++
		}
	}
	return n
}

func TestAPassIsRepeatedOnceToANewLeaderOfTheSeal(t *testing.T) {
	fleet := newFleet(4, 4)
	plan := fleet.State.Epoch().Plan
	own := slices.IndexFunc(plan.Committees, func(c proof.Committee) bool { return !slices.Contains(plan.Succession[:2], c.Leader(0)) })
	s := voting(t, fleet, plan.Committees[own].Leader(0))
	s.until("it passes", func() bool { return timesSent[*wire.Pass](s, s.sealLeader()) == 1 })
	s.enterSealView(s.nextTurn(), nil)
	if s.run(time.Millisecond); timesSent[*wire.Pass](s, s.sealLeader()) != 1 {
		t.Errorf("the new leader is told %d times", timesSent[*wire.Pass](s, s.sealLeader()))
	}
}

func TestAFalseCertificateAmongSeveralCostsOnlyItsSender(t *testing.T) {
	for _, lies := range []bool{false, true} {
		fleet := newFleet(5, 4)
		s := voting(t, fleet, fleet.State.Epoch().Plan.SealLeader(0))
		round := s.ownDraft().Header.Round + 1
		s.checks.calls = 0
		var liars []ledger.ValidatorID
		var statements []proof.Statement
		for i := range 4 {
			committee := (s.committee() + 1 + i) % 5
			batch := s.busy(committee)
			batch.Round = round
			if statements = append(statements, prepared(batch, 0)); lies && i == 1 {
				liars = s.members(committee)[1:2]
				s.hear(liars[0], &wire.Certified{Certificate: *forged(s.signed(statements[i]))})
			}
			s.hear(s.members(committee)[0], &wire.Certified{Certificate: *s.signed(statements[i])})
		}
		if !slices.Equal(s.shunned(), liars) || !lies && s.checks.calls != 1 {
			t.Errorf("with the liars %v, it shuns %v after %d checks", liars, s.shunned(), s.checks.calls)
		}
		for _, statement := range statements {
			if c := s.slots.Get(round, int(statement.Committee)).Certificate; c == nil || c.Signature != s.signed(statement).Signature {
				t.Errorf("with the liars %v, committee %d has the certificate %v", liars, statement.Committee, c)
			}
		}
	}
}

// A committee's leader can fill its batches with bundles that are in the log already.
func TestOnlyLoggedBytesExcuseASlowLeaderOfTheSeal(t *testing.T) {
	for _, padded := range []bool{false, true} {
		fleet := newFleet(2, 7, func(g *ledger.Genesis) { g.Params.BatchBytes = ledger.MaxBatchBytes })
		w := fleet.Writer(0)
		s := voting(t, fleet, follower(fleet, 1))
		s.sealsSlowly(s.timing().Seal/10, 0)
		s.enterSealView(s.nextTurn(), nil)
		next := func() *ledger.Bundle { return bulky(fleet, w, s.params.LaneOf(w.Signer.ID(w.Next), s.plan().Epoch)) }
		bundle := next()
		seals := s.sealsBatchesSlowly(s.timing().Seal*3/4, 0, func() *ledger.Batch {
			batch := s.batch(0)
			for range ledger.MaxBatchBytes / bundle.Size() {
				if batch.Bundles = append(batch.Bundles, bundle); !padded {
					bundle = next()
				}
			}
			return batch
		})
		if (seals > 0) != padded {
			t.Errorf("padded: %t; it complains after %d seals", padded, seals)
		}
	}
}

func TestALeaderThatFinishedAnothersHeaderIsExcusedOnlyOnce(t *testing.T) {
	fleet := newFleet(4, 4)
	s := voting(t, fleet, follower(fleet, 0))
	block := fleet.Execute(idle(fleet, 1))
	s.run(s.due(block.Header.Round).Sub(s.now))
	s.enterSealView(s.nextTurn(), s.signed(block.Header.Statement(proof.Prepare, 0)))
	s.hear(s.draft(block))
	s.seal(&block.Header)
	for headers := 1; headers <= 2; headers++ {
		block = s.rewritten(fleet.Execute(idle(fleet, 1)), func(h *proof.Header, _ proof.Closings) { h.Proposer = s.sealLeader() })
		s.run(max(s.due(block.Header.Round).Sub(s.now), 0))
		for committee := range 4 {
			s.hear(s.proposal(s.busy(committee), 0))
		}
		s.hear(s.draft(block))
		if s.seal(&block.Header); s.complainsWithin(s.timing().Seal/2) != (headers == 2) {
			t.Fatalf("after %d headers that leave out every batch, it complains: %t", headers, s.complains())
		}
	}
}

// No frame of protocol 3 can carry such a field, but the simulator's liars can set one.
func TestAFieldThatIsNotHashedFramesNoLeader(t *testing.T) {
	fleet := newFleet(2, 4, func(g *ledger.Genesis) { g.Protocol = ledger.Protocol3 })
	s := voting(t, fleet, follower(fleet, 0))
	leader, draft := s.draft(fleet.Execute(idle(fleet, 1)))
	altered := *draft
	altered.Header.History[0]++
	s.hear(leader, draft)
	s.hear(leader, &altered)
	if s.run(0); len(s.evidence) > 0 || altered.Header.Hash() != draft.Header.Hash() {
		t.Errorf("it holds %d proofs of equivocation, or the field is hashed", len(s.evidence))
	}
}
