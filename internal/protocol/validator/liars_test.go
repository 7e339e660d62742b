package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A captured committee can certify any digest. Executing another slot's batch in its place is an error,
// which would stop each leader of the seal in turn.
func TestACapturedCommitteeCertifiesAnotherSlotsBatch(t *testing.T) {
	fleet := newFleet(3, 4)
	s := voting(t, fleet, fleet.State.Epoch().SealLeader)
	honest, captured := (s.grid.self.row+1)%3, (s.grid.self.row+2)%3
	batch := s.batch(honest)
	s.hear(s.proposal(batch, 0))
	statement := s.statement(proof.Commit, batch)
	for _, c := range []int{honest, captured} {
		statement.Committee = uint16(c)
		s.hear(s.grid.rows[c][0], &wire.Certified{Certificate: *s.certificate(statement)})
	}
	s.run(s.Timing.Committee + s.Timing.Grace)
	if d := s.seal.draft; d == nil || d.Certificates[honest] == nil || d.Certificates[captured] != nil {
		t.Errorf("the draft is %+v", d)
	}
}

// The batches under a draft are asked for before its certificates are checked. A false one that names a
// true batch for a later round must not keep that batch from being fetched for its own.
func TestAFalseDraftCannotBlockAFetch(t *testing.T) {
	fleet := newFleet(2, 4)
	block := fleet.Execute(testnet.Content{Rounds: 2})
	s := voting(t, fleet, follower(fleet, 0))
	batch, lie := block.Slots[1].Batch, *block.Slots[3].Certificate
	lie.Digest = batch.Digest()
	s.hear(s.seal.leader(), s.draft(block.Header, proof.Certificates{nil, nil, nil, &lie}))
	s.run(0)

	s.need(block.Slots[1].Certificate)
	s.hear(s.grid.rows[1][0], &wire.Found{Batch: batch})
	if s.spread.batches[batch.Digest()] == nil {
		t.Error("the batch was refused")
	}
}

// Complaints and reports are not journalled as prepares and commits are. After a blackout, a liar that
// could pass them off as forgotten votes would keep the fleet from ever resuming.
func TestOnlyForgottenVotesShowAJournalToBeOld(t *testing.T) {
	for phase, old := range map[proof.Phase]bool{proof.Prepare: true, proof.Commit: true, proof.Complaint: false, proof.Report: false} {
		s := restarted(t, newFleet(1, 4), 0)
		shown := s.certificate(proof.Statement{Instance: s.seal.replica.Instance, Phase: phase, View: 1, Sequence: 1})
		s.hear(1, &wire.Status{Nonce: s.Nonce, Prepared: shown})
		s.hear(2, &wire.Status{Nonce: s.Nonce})
		if s.run(2 * s.Timing.Resume); s.Status().Current == old {
			t.Errorf("after a certificate of phase %d, it resumed: %t", phase, s.Status().Current)
		}
	}
}

// A benched committee's slots are fenced as a matter of course, which is no licence to fence the others'.
func TestUnfairFencesCountWhileACommitteeIsBenched(t *testing.T) {
	fleet := newFleet(3, 4)
	for !fleet.State.Epoch().Plan.Committees[2].Benched {
		fleet.Commit(testnet.Content{Fenced: []int{2}})
	}
	for fenced, blamed := range map[int]bool{1: true, 2: false} {
		s := voting(t, fleet, follower(fleet, 0))
		for range 3 {
			s.certify(s.certificate(s.statement(proof.Commit, s.batch(fenced))), s.now.Add(-s.Timing.Grace))
			s.seal.draftAt = s.now
			s.sealed(testnet.Content{Fenced: []int{fenced}})
		}
		if s.fedUpWithSeal() != blamed {
			t.Errorf("after fences of committee %d, it complains: %t", fenced, !blamed)
		}
	}
}

// Every member leads some far view, and so can sign a batch for it.
func TestStrangersCannotPushBatchesOfViewsThatHaveNotBegun(t *testing.T) {
	fleet := newFleet(2, 7)
	s := voting(t, fleet, follower(fleet, 0))
	for view := uint32(1); view < 7; view++ {
		if liar, m := s.proposal(s.batch(1), view); liar != s.spread.sources[1] {
			s.hear(liar, m)
		}
	}
	if len(s.spread.batches) > 0 {
		t.Error("it has stored one, and would check its signatures and execute it")
	}
}

func TestForgeriesCostAFewChecksForEachLiar(t *testing.T) {
	for name, forgery := range map[string]func(s *trial, digest canon.Hash) wire.Message{
		"seals in drafts of the next height": func(s *trial, digest canon.Hash) wire.Message {
			seal := s.certificate(proof.Statement{Instance: s.seal.replica.Instance, Phase: proof.Commit, Sequence: 1, Digest: digest})
			return &wire.Draft{Candidate: wire.Candidate{Header: proof.Header{Height: 2}}, Previous: forged(seal)}
		},
		"certificates": func(s *trial, digest canon.Hash) wire.Message {
			statement := s.statement(proof.Commit, s.batch(1))
			statement.Digest = digest
			return &wire.Certified{Certificate: *forged(s.certificate(statement))}
		},
	} {
		fleet := newFleet(16, 4)
		s := voting(t, fleet, follower(fleet, 0))
		for i := range 100 {
			s.hear(s.grid.rows[1][0], forgery(s, canon.Hash{byte(i)}))
		}
		if s.run(time.Second); s.checks.claims > 2*claimsPerStep {
			t.Errorf("%s: one liar cost %d signature checks", name, s.checks.claims)
		}
	}
}

// A committee's leader passes on its certificate only once.
func TestLiarsCannotCrowdOutACertificate(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	statement := s.statement(proof.Commit, s.batch(1))
	for range 100 {
		s.hear(s.grid.rows[1][0], &wire.Certified{Certificate: *forged(s.certificate(statement))})
	}
	s.hear(s.grid.rows[1][1], &wire.Certified{Certificate: *s.certificate(statement)})
	if s.run(s.Timing.Fetch); s.spread.slot(&statement).certificate == nil {
		t.Error("the true certificate was dropped")
	}
}

// An epoch's first proposals often overtake the seal that opens it.
func TestLiarsCannotCrowdOutAnEarlyMessage(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	batch := s.batch(1)
	batch.Epoch++
	honest, early := s.proposal(batch, 0)
	s.hear(honest, early)
	junk := &wire.Proposal{Statement: early.Statement, Batch: &ledger.Batch{Bundles: []*ledger.Bundle{{Payload: make([]byte, 2<<20)}}}}
	for range maxEarlyPerPeer {
		s.hear(s.lane.leader(), junk)
	}
	if s.early.size > maxEarlyBytes || s.early.queue[0].message != wire.Message(early) {
		t.Errorf("it holds %d bytes, and the oldest is from validator %d", s.early.size, s.early.queue[0].from)
	}
}

// complain has members of the validator's row sign a complaint of the seal, for it to add up.
func (s *trial) complain(view uint32, members []ledger.ValidatorID) {
	fleet := s.seal.replica.Group
	for _, id := range members {
		vote := &wire.Vote{}
		vote.Statement = proof.Statement{Instance: s.seal.replica.Instance, Phase: proof.Complaint, View: view}
		vote.Signers = proof.NewSigners(len(fleet.Members))
		vote.Signers.Add(fleet.Seat(id))
		s.fleet.Network.Sign(fleet, &vote.Certificate)
		s.hear(id, vote)
	}
}

// Complaints are well signed and nobody asks for them, so they could keep any validator checking sums.
func TestComplaintsCannotKeepAnAggregatorBusy(t *testing.T) {
	fleet := newFleet(5, 30)
	s := voting(t, fleet, follower(fleet, 0))
	row := slices.DeleteFunc(slices.Clone(s.grid.rows[0]), func(id ledger.ValidatorID) bool { return id == s.Self })
	for view := range uint32(100) {
		s.complain(1+view, row[:9])
	}
	if s.run(s.params.Round); s.checks.claims > 0 {
		t.Errorf("nine liars cost %d signature checks", s.checks.claims)
	}
	view := uint32(1)
	if s.seal.replica.Leader(view) == s.Self {
		view++
	}
	s.checks.claims, s.sent = 0, nil
	for range 10 {
		s.complain(view, row[:10])
		s.run(s.Timing.Aggregator / 2)
	}
	summed := slices.ContainsFunc(s.sent, func(e wire.Envelope) bool {
		vote, ok := e.Message.(*wire.Vote)
		return ok && vote.Signers.Count() == 10 && e.To == wire.ToValidator(s.seal.replica.Leader(view))
	})
	if !summed || s.checks.claims > 1 {
		t.Errorf("ten members' complaints were passed on: %t, for %d checks", summed, s.checks.claims)
	}
}

// Signatures are checked ahead only in free moments, and a busy validator may have none.
func TestBatchesThatLostAreNotKeptForChecking(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	junk := s.batch(1, fleet.Network.Writer(0, 9).Swap)
	s.hold(junk.Digest(), junk)
	if s.spread.settle(junk.Round); len(s.spread.uncheckedBundles) > 0 {
		t.Error("its bundles outlive its round")
	}
}

// An aggregator that keeps the seal's messages from its row, and sends only the liars' votes, leaves the
// row's honest members behind. They would blame the leader for that.
func TestAnAggregatorMustSpeakForItsRow(t *testing.T) {
	for signers, stays := range map[int]bool{9: false, 20: true} {
		fleet := newFleet(2, 30)
		s := voting(t, fleet, fleet.State.Epoch().SealLeader)
		row, group := 1-s.grid.self.row, s.seal.replica.Group
		first, sum := s.aggregator(row), &wire.Vote{}
		sum.Statement = proof.Statement{Instance: s.seal.replica.Instance, Phase: proof.Prepare, Sequence: 1}
		sum.Signers = proof.NewSigners(len(group.Members))
		for _, id := range s.grid.rows[row][:signers] {
			sum.Signers.Add(group.Seat(id))
		}
		fleet.Network.Sign(group, &sum.Certificate)
		for range maxLate + 1 {
			s.reviewAggregators()
			s.hear(first, sum)
		}
		if (s.aggregator(row) == first) != stays {
			t.Errorf("with %d votes in each sum, it stayed: %t", signers, !stays)
		}
	}
}

// Liars hail first, and change their nonces while each header is being sealed, so that none is ever settled.
func TestLiarsCannotKeepTheirPlacesAmongHails(t *testing.T) {
	fleet := newFleet(8, 30)
	s := voting(t, fleet, fleet.State.Epoch().SealLeader)
	others := slices.DeleteFunc(slices.Clone(s.state.Roster().Fleet), func(id ledger.ValidatorID) bool { return id == s.Self })
	lie := func(turn byte) {
		for i, liar := range others[1:][:ledger.Faults(len(others))] {
			s.hear(liar, &wire.Hail{Nonce: ledger.Nonce{byte(i), turn}})
		}
	}
	honest := ledger.Nonce{2: 1}
	lie(0)
	for turn := range byte(3) {
		s.hear(others[0], &wire.Hail{Nonce: honest})
		h := &proof.Header{Proposer: s.Self, Hailed: s.chooseHailed()}
		if h.Hailed.Has(honest) {
			return
		}
		lie(turn + 1)
		s.settleHails(h)
	}
	t.Error("the honest nonce is in none of three headers")
}

// enterSealView has a quorum that has prepared nothing begin a view of the seal.
func (s *trial) enterSealView(view uint32) {
	r := s.seal.replica
	report := pbft.Vote{Base: s.state.Height()}
	digest := canon.SumOf("report", canon.Func(func(c *canon.Codec) { canon.U64(c, &report.Base) }))
	report.Certificate = *s.certificate(proof.Statement{Instance: r.Instance, Phase: proof.Report, View: view, Digest: digest})
	if err := r.NewView(&pbft.NewView{Instance: r.Instance, View: view, Reports: []pbft.Vote{report}}); err != nil {
		s.t.Fatal(err)
	}
	s.noticeSealView()
}

// A new leader keeps the header that it voted for in an earlier view. It must still check the certificates
// that come, since it fences nothing while one that came in time is waiting.
func TestAnUncheckedCertificateCannotSilenceANewSealLeader(t *testing.T) {
	fleet := newFleet(4, 4)
	s := voting(t, fleet, fleet.State.Epoch().SealLeaderOf(1))
	block := fleet.Execute(testnet.Content{Fenced: []int{0, 1, 2, 3}})
	s.seal.add(&wire.Candidate{Header: block.Header, Certificates: block.Certificates()}).saved = true
	s.enterSealView(1)
	other := (s.grid.self.row + 1) % 4
	s.hear(s.grid.rows[other][0], &wire.Certified{Certificate: *forged(s.certificate(s.statement(proof.Commit, s.batch(other))))})
	if s.run(10 * s.Timing.Seal); s.seal.draft == nil {
		t.Error("it has proposed nothing")
	}
}

// A header's certificates move a voter's clock, and say when later headers are due. False ones for a whole
// window, of the committees that a voter need not check, would make the next leader look slow.
func TestExcusedCertificatesCannotMoveTheClock(t *testing.T) {
	fleet := newFleet(3, 4)
	s := voting(t, fleet, follower(fleet, 0))
	seat := s.seal.replica.Group.Seat(s.Self)
	certificates := make(proof.Certificates, 3*s.params.Window)
	for i := range certificates {
		if excused(seat, 12, i%3, 3) {
			statement := s.statement(proof.Commit, s.batch(i%3))
			statement.Sequence, statement.Digest = uint64(1+i/3), canon.Hash{}
			certificates[i] = forged(s.certificate(statement))
		}
	}
	block, err := fleet.State.Execute(fleet.Execute(testnet.Content{Rounds: s.params.Window}).Header, certificates, make([]*ledger.Batch, len(certificates)))
	if err != nil {
		t.Fatal(err)
	}
	s.hear(s.seal.leader(), s.draft(block.Header, certificates))
	if s.run(0); s.clock.seen > 0 || !s.seal.refuted {
		t.Errorf("it takes round %d for sent, and blames the leader: %t", s.clock.seen, s.seal.refuted)
	}
}
