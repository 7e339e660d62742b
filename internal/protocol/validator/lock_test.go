package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are about the rules that keep two headers from being sealed at one height.

// freshHeader returns a block without batches that the seal's leader could draft now. It differs from view to view.
func (s *trial) freshHeader() *proof.Block {
	s.now = s.now.Add(1)
	block := *s.emptyHeader(s.round(), s.now)
	return &block
}

// lockIn has the validator commit a header in a view, and returns its block.
func (s *trial) lockIn(view uint32) *proof.Block {
	s.t.Helper()
	s.enterSealView(view, nil)
	block := s.freshHeader()
	s.hear(s.draft(block))
	s.run(0)
	s.certify(block.Header.Statement(proof.Prepare, view))
	if s.run(0); s.vote(proof.Fleet, proof.Commit) == nil {
		s.t.Fatal("it has not committed")
	}
	s.sent = nil
	return block
}

// neighbour returns a member of the validator's row that does not lead the seal.
func (s *trial) neighbour() ledger.ValidatorID {
	return except(s.others(s.committee()), s.sealLeader())[0]
}

func TestOnlyALaterCertificateReleasesALock(t *testing.T) {
	const locked, none = 2, -1
	for name, c := range map[string]struct {
		view           uint32
		preparedIn     int
		same, prepares bool
	}{
		"a new header in the second try": {view: 3, preparedIn: none},
		"a new header of a later leader": {view: 6, preparedIn: none},
		"one prepared before the lock":   {view: 6, preparedIn: locked - 1},
		"one prepared in the same view":  {view: 6, preparedIn: locked},
		"one prepared after the lock":    {view: 6, preparedIn: locked + 1, prepares: true},
		"the locked header":              {view: 6, preparedIn: 0, same: true, prepares: true},
	} {
		for _, restart := range []bool{false, true} {
			s := bystander(t)
			block := s.lockIn(locked)
			if restart {
				s.resume()
			}
			if s.enterSealView(c.view, nil); !c.same {
				block = s.freshHeader()
			}
			if c.preparedIn != none {
				s.try.lock = s.signed(block.Header.Statement(proof.Prepare, uint32(c.preparedIn)))
			}
			s.hear(s.draft(block))
			if s.run(0); s.preparedHeader() != c.prepares {
				t.Errorf("%s: it prepares: %t (restart: %t)", name, s.preparedHeader(), restart)
			}
		}
	}
}

// Under protocol 3's first release, a voter saved each view that it reported for, and promised to vote in no lower one.
func TestRecordsOfAViewChangeWithReportsStillBind(t *testing.T) {
	s := bystander(t)
	block := s.freshHeader()
	lock := s.signed(block.Header.Statement(proof.Prepare, 0))
	for _, record := range []wal.Record{
		&wal.Candidate{Candidate: wire.Candidate{Header: block.Header, Parent: block.Parent}},
		&wal.Accepted{Statement: lock.Statement}, &wal.Prepared{Certificate: *lock},
		&wal.Summoned{Certificate: *s.signed(s.complaint(2))},
		&wal.Entered{Statement: proof.Statement{Instance: lock.Instance, Phase: proof.Report, View: 3}},
	} {
		s.disk.Apply(record)
	}
	s.resume()
	_, lower := s.draft(block)
	lower.View, lower.Lock = 2, lock
	s.hear(s.signDraft(lower))
	s.certify(plain(&block.Header, 2))
	if s.run(0); s.preparedHeader() || s.vote(proof.Fleet, proof.Commit) != nil {
		t.Error("it voted in a view that it had left")
	}
	s.enterSealView(4, nil)
	s.hear(s.draft(s.freshHeader()))
	if s.run(0); s.preparedHeader() {
		t.Error("it has forgotten its lock")
	}
	s.enterSealView(6, lock)
	s.hear(s.draft(block))
	if s.run(0); !s.preparedHeader() {
		t.Error("it does not prepare the locked header")
	}
}

func TestAVoterCommitsInNoViewThatItHasLeft(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for _, view := range []uint32{1, 2} {
			s := bystander(t)
			first := s.freshHeader()
			s.hear(s.draft(first))
			s.run(0)
			s.enterSealView(view, nil)
			s.hear(s.draft(s.freshHeader()))
			if s.run(0); restart {
				s.resume()
			}
			s.certify(first.Header.Statement(proof.Prepare, 0))
			if s.run(0); s.vote(proof.Fleet, proof.Commit) != nil || len(s.disk.Promises(s.instance(proof.Fleet)).Prepared) > 0 {
				t.Errorf("it committed in view 0 after it prepared in view %d (restart: %t)", view, restart)
			}
		}
	}
}

func TestAVoterCommitsOnlyAHeaderThatItHolds(t *testing.T) {
	s := bystander(t)
	s.hear(s.draft(s.freshHeader()))
	s.run(0)
	s.certify(s.freshHeader().Header.Statement(proof.Prepare, 0))
	if s.run(0); !s.preparedHeader() || s.vote(proof.Fleet, proof.Commit) != nil {
		t.Error("it has not prepared the one, or has committed the other")
	}
}

func TestAValidatorThatMayNotVoteOnlyLearnsTheSeal(t *testing.T) {
	fleet := newFleet(2, 4)
	s := restarted(t, fleet, follower(fleet, 0))
	block := s.freshHeader()
	s.hear(s.draft(block))
	s.run(0)
	s.certify(block.Header.Statement(proof.Prepare, 0))
	s.run(0)
	if s.seal(&block.Header); len(sentOf[*wire.Vote](s)) > 0 {
		t.Error("it voted")
	}
}

// The voter is locked on one header, and the draft has the later certificate of another. A liar is first to pass it on.
func TestWhoeverPassesOnADraftCannotSpoilItsLock(t *testing.T) {
	for name, c := range map[string]struct {
		swap    func(s *trial, h *proof.Header) *proof.Certificate
		shunned bool
	}{
		"none":            {func(*trial, *proof.Header) *proof.Certificate { return nil }, true},
		"a forged one":    {func(s *trial, h *proof.Header) *proof.Certificate { return forged(s.signed(plain(h, 5))) }, true},
		"another's":       {func(s *trial, _ *proof.Header) *proof.Certificate { return s.signed(plain(&s.freshHeader().Header, 4)) }, true},
		"of its own view": {func(s *trial, h *proof.Header) *proof.Certificate { return s.signed(plain(h, 6)) }, true},
		"an earlier one":  {func(s *trial, h *proof.Header) *proof.Certificate { return s.signed(plain(h, 0)) }, false},
	} {
		s := bystander(t)
		block := s.freshHeader()
		s.lockIn(2)
		s.enterSealView(6, s.signed(plain(&block.Header, 4)))
		leader, draft := s.draft(block)
		lie := *draft
		lie.Lock = c.swap(s, &block.Header)
		s.hear(s.neighbour(), &lie)
		if s.run(0); s.preparedHeader() || slices.Contains(s.shunned(), s.neighbour()) != c.shunned {
			t.Errorf("%s: it prepares: %t, and shuns %v", name, s.preparedHeader(), s.shunned())
		}
		s.hear(leader, draft)
		if s.run(0); !s.preparedHeader() {
			t.Errorf("%s: it does not prepare the true draft", name)
		}
	}
}

// The row's first aggregator takes the committee's certificate out of the draft. The next one has had that copy too.
func TestANewAggregatorPassesOnTheCertificatesThatTheFirstHid(t *testing.T) {
	s, block := voter(t, testnet.Content{})
	_, stripped := s.drafted(block.Header, block.Closings())
	s.hear(s.neighbour(), stripped)
	s.run(0)
	s.hear(relayed(s.draft(block)))
	s.run(0)
	if passed := sentOf[*wire.Draft](s); len(passed) == 0 || len(passed[0].Prepared) != len(block.Slots) {
		t.Error("the row does not get them")
	}
}

// If it could lock, the header would be prepared again without its committees, and sealed with no endorsement.
func TestAPrepareCertificateWithoutACommitteeCountsNowhere(t *testing.T) {
	for name, c := range map[string]struct {
		endorsers proof.Committees
		absent    [4]int // of each committee
		valid     bool
	}{
		"all that it names":             {0b01, [4]int{0, 2}, true},
		"one that is short":             {0b11, [4]int{0, 2}, false},
		"a committee that is not there": {0b10001, [4]int{}, false},
		"the committees alone":          {0b11, [4]int{0, 0, 4, 4}, false},
		"just a quorum":                 {0, [4]int{4, 1}, true},
		"a vote less":                   {0, [4]int{4, 2}, false},
	} {
		for _, inDraft := range []bool{false, true} {
			fleet := newFleet(4, 4)
			s := voting(t, fleet, follower(fleet, 0))
			var signers []ledger.ValidatorID
			for committee, absent := range c.absent {
				signers = append(signers, s.members(committee)[absent:]...)
			}
			block := s.freshHeader()
			statement := plain(&block.Header, 0)
			statement.Endorsers = c.endorsers
			if s.enterSealView(2, s.signed(statement, signers...)); inDraft {
				s.hear(s.draft(block))
			} else {
				s.hear(s.sealLeader(), &wire.Certified{Certificate: *s.try.lock})
			}
			if taken := s.sealer.Status().Prepared != nil; taken != c.valid || (len(s.shunned()) == 0) != c.valid {
				t.Errorf("a certificate with %s is taken: %t (in a draft: %t)", name, taken, inDraft)
			}
		}
	}
}

func TestBadSealsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*trial, *proof.Certificate){
		"":                func(*trial, *proof.Certificate) {},
		"nineteen of 30":  func(s *trial, c *proof.Certificate) { *c = *s.signed(c.Statement, s.state.Roster().Fleet[:19]...) },
		"another digest":  func(_ *trial, c *proof.Certificate) { c.Digest[0]++ },
		"a signer added":  func(_ *trial, c *proof.Certificate) { c.Signers.Add(29) },
		"a seat too high": func(_ *trial, c *proof.Certificate) { c.Signers.Add(30) },
		"no signers":      func(_ *trial, c *proof.Certificate) { c.Signers = nil },
		"another height":  func(s *trial, c *proof.Certificate) { c.Sequence++; *c = *s.signed(c.Statement) },
		"reports":         func(s *trial, c *proof.Certificate) { c.Phase = proof.Report; *c = *s.signed(c.Statement) },
		"prepares": func(s *trial, c *proof.Certificate) {
			c.Phase = proof.Prepare
			*c = *s.signed(c.Statement)
			c.Phase = proof.Commit
		},
	} {
		fleet := newFleet(1, 30)
		s := voting(t, fleet, follower(fleet, 0))
		seal := s.signed(s.freshHeader().Header.Statement(proof.Commit, 0), s.state.Roster().Fleet[:20]...)
		spoil(s, seal)
		s.hear(s.sealLeader(), &wire.Certified{Certificate: *seal})
		if taken := s.sealer.Status().Seal != nil; taken != (name == "") || (len(s.shunned()) == 0) != taken {
			t.Errorf("%q: it is taken: %t, and %v are shunned", name, taken, s.shunned())
		}
	}
}

func TestTheLeaderWaitsForAQuorumOfEachEndorser(t *testing.T) {
	s, endorser, other := sealLeaderOfThree(t)
	s.hear(s.proposal(s.busy(endorser), 0))
	s.certify(prepared(s.busy(endorser), 0))
	answer := s.ownDraft().Answer()
	certified := func(voters ...ledger.ValidatorID) bool {
		for _, id := range voters {
			s.hear(id, &wire.Vote{Vote: pbft.Vote{Certificate: *s.signed(answer, id)}})
		}
		s.run(0)
		return s.sealer.Status().Prepared != nil
	}
	if certified(slices.Concat(s.others(s.committee()), s.members(other), s.members(endorser)[:2])...) {
		t.Fatal("two of a committee of four endorsed a header")
	}
	if !certified(s.members(endorser)[2]) {
		t.Error("three did not")
	}
}

// sealedAmong has a lying leader take one side of the fleet through both phases, and show each sum however short it is. One
// voter stands for the honest ones of that side, who all hear the same. It reports whether that voter commits, and takes the seal.
func sealedAmong(t *testing.T, size, side int) bool {
	fleet := newFleet(1, size)
	s := voting(t, fleet, except(fleet.Network.Roster.Fleet, fleet.State.Epoch().SealLeader)[0])
	signers, block := append(s.others(0)[:side-1], s.config.Self), s.freshHeader()
	s.hear(s.draft(block))
	s.run(0)
	s.hear(s.sealLeader(), &wire.Certified{Certificate: *s.signed(block.Header.Statement(proof.Prepare, 0), signers...)})
	s.run(0)
	s.hear(s.neighbour(), &wire.Certified{Certificate: *s.signed(block.Header.Statement(proof.Commit, 0), signers...)})
	commits, sealed := s.vote(proof.Fleet, proof.Commit) != nil, s.sealer.Status().Seal != nil
	if commits != sealed {
		t.Errorf("on %d votes of %d, it commits: %t, and takes the seal: %t", side, size, commits, sealed)
	}
	return sealed
}

// With a quorum of 2f+1 = 19, nine liars would fork thirty: 9+10 on one side and 9+11 on the other.
func TestNoSplitOfTheFleetSealsTwoHeaders(t *testing.T) {
	forks := func(size, liars int) bool {
		for honest := 1; 2*honest <= size-liars; honest++ {
			if sealedAmong(t, size, liars+honest) && sealedAmong(t, size, size-honest) {
				return true
			}
		}
		return false
	}
	for _, size := range []int{4, 5, 6, 7, 8, 9, 10, 11, 12, 30} {
		if liars := (size - 1) / 3; forks(size, liars) {
			t.Errorf("%d liars forked a fleet of %d", liars, size)
		}
	}
	if !forks(30, 10) {
		t.Error("ten liars could not fork thirty, so the attack is too weak to show anything")
	}
}
