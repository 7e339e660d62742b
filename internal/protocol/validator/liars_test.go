package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// sealLeaderOfThree returns the seal's leader, and the two committees that it does not sit in.
func sealLeaderOfThree(t *testing.T) (s *trial, one, other int) {
	fleet := newFleet(3, 4)
	s = voting(t, fleet, fleet.State.Epoch().SealLeader)
	return s, (s.committee() + 1) % 3, (s.committee() + 2) % 3
}

// busy returns a batch for a committee's next slot that somebody waits for.
func (s *trial) busy(committee int) *ledger.Batch {
	batch := s.batch(committee)
	batch.Nonces = []ledger.Nonce{{byte(committee), 1}}
	return batch
}

// A captured committee can certify any digest. Executing another slot's batch in its place is an error,
// which would stop each leader of the seal in turn.
func TestACapturedCommitteeCertifiesAnotherSlotsBatch(t *testing.T) {
	s, honest, captured := sealLeaderOfThree(t)
	batch := s.busy(honest)
	s.hear(s.proposal(batch, 0))
	statement := prepared(batch, 0)
	s.certify(statement)
	statement.Committee = uint16(captured)
	s.certify(statement)
	if endorsers := s.ownDraft().Header.Endorsers; !endorsers.Has(honest) || endorsers.Has(captured) {
		t.Errorf("the draft orders the slots of committees %b", endorsers)
	}
}

// A committee's leader passes on its certificate only once.
func TestLiarsCannotCrowdOutACertificate(t *testing.T) {
	s, honest, other := sealLeaderOfThree(t)
	for _, c := range []int{honest, other} {
		s.hear(s.proposal(s.busy(c), 0))
		for range 100 {
			s.hear(s.members(c)[1], &wire.Certified{Certificate: *forged(s.signed(prepared(s.busy(c), 0)))})
		}
	}
	s.certify(prepared(s.busy(honest), 0))
	if endorsers := s.ownDraft().Header.Endorsers; !endorsers.Has(honest) || endorsers.Has(other) {
		t.Errorf("the draft orders the slots of committees %b", endorsers)
	}
}

func TestOnlyItsLeaderCanPassACommitteesSlot(t *testing.T) {
	s, honest, other := sealLeaderOfThree(t)
	s.hear(s.proposal(s.busy(other), 0))
	s.certify(prepared(s.busy(other), 0))
	for _, c := range []int{honest, s.committee()} {
		for _, id := range s.others(proof.Fleet) {
			if c != honest || id != s.plan().Committees[c].Leader(0) {
				s.hear(id, &wire.Pass{Instance: s.instance(c), Round: s.round() + 1})
			}
		}
	}
	if s.run(s.params.Round + s.timing().Grace/2); len(sentOf[*wire.Draft](s)) > 0 {
		t.Fatal("it has not waited for the slot")
	}
	s.hear(s.plan().Committees[honest].Leader(0), &wire.Pass{Instance: s.instance(honest), Round: s.round() + 1})
	if s.run(0); len(sentOf[*wire.Draft](s)) == 0 {
		t.Error("it still waits")
	}
}

// The batches under a draft are asked for on its leader's word. A false one that names a true batch for a later round
// must not keep that batch from being fetched for its own.
func TestAFalseDraftCannotBlockAFetch(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	block := fleet.Execute(testnet.Content{Rounds: 2, Passed: []int{0}})
	lie := block.Slots[1].Closing
	lie.Digest = block.Slots[0].Digest
	s.hear(s.drafted(block.Header, proof.Closings{lie}))
	s.run(2 * s.params.Round)

	s.enterSealView(1, nil)
	s.hear(s.draft(block))
	s.run(0)
	for _, slot := range block.Slots {
		s.hear(s.members(1)[0], &wire.Found{Batch: slot.Batch})
	}
	if s.run(0); !s.preparedHeader() {
		t.Error("the batch was refused")
	}
}

// Every member leads some far view, and so can sign a batch for it.
func TestStrangersCannotPushBatchesOfViewsThatHaveNotBegun(t *testing.T) {
	fleet := newFleet(2, 7)
	s := voting(t, fleet, follower(fleet, 0))
	for committee := range 2 {
		for view := uint32(1); view < 7; view++ {
			if liar, m := s.proposal(s.busy(committee), view); !s.spreader.IsSource(liar, m.Instance) {
				s.hear(liar, m)
			}
		}
	}
	if s.run(0); len(s.saved) > 0 {
		t.Error("it has stored one, and would check its signatures and execute it")
	}
}

func TestForgeriesCostAFewChecksForEachLiar(t *testing.T) {
	slot := func(s *trial, committee int, digest canon.Hash) wire.Message {
		statement := prepared(s.batch(committee), 0)
		statement.Digest = digest
		return &wire.Certified{Certificate: *forged(s.signed(statement))}
	}
	seal := func(s *trial, digest canon.Hash) *proof.Certificate {
		instance := s.instance(proof.Fleet)
		return forged(s.signed(proof.Statement{Instance: instance, Phase: proof.Commit, Sequence: instance.Term, Digest: digest}))
	}
	for name, forgery := range map[string]func(s *trial, digest canon.Hash) (committee int, m wire.Message){
		"seals in drafts of the next height": func(s *trial, digest canon.Hash) (int, wire.Message) {
			next := proof.Header{Height: s.state.Height() + 2}
			return 1, &wire.Draft{Candidate: wire.Candidate{Header: next}, Previous: seal(s, digest)}
		},
		"seals": func(s *trial, digest canon.Hash) (int, wire.Message) {
			return 1, &wire.Certified{Certificate: *seal(s, digest)}
		},
		"certificates of its committee": func(s *trial, digest canon.Hash) (int, wire.Message) { return 0, slot(s, 0, digest) },
		"certificates of another":       func(s *trial, digest canon.Hash) (int, wire.Message) { return 1, slot(s, 1, digest) },
	} {
		fleet := newFleet(16, 4)
		s := voting(t, fleet, follower(fleet, 0))
		for i := range 100 {
			committee, m := forgery(s, canon.Hash{byte(i)})
			s.hear(s.others(committee)[0], m)
		}
		if s.run(time.Second); s.checks.claims > 2 {
			t.Errorf("%s: one liar cost %d signature checks", name, s.checks.claims)
		}
	}
}

// A captured committee can make any number of true ones.
func TestTrueCertificatesCostAFewChecksForEachSlot(t *testing.T) {
	s, captured, _ := sealLeaderOfThree(t)
	for view := range uint32(100) {
		s.certify(prepared(s.batch(captured), view))
	}
	if s.run(0); s.checks.claims > 2 {
		t.Errorf("one slot cost %d signature checks", s.checks.claims)
	}
}

// A proposal often overtakes the seal that brings its round into the window.
func TestLiarsCannotCrowdOutAnEarlyMessage(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	batch := s.batch(0)
	batch.Round += s.params.Window
	honest, early := s.proposal(batch, 0)
	s.hear(honest, early)
	junk := &wire.Proposal{
		Statement: early.Statement,
		Batch:     &ledger.Batch{Bundles: []*ledger.Bundle{{Payload: make([]byte, 2<<20)}}},
	}
	for range 100 {
		s.hear(s.members(1)[0], junk)
	}
	if s.run(0); s.voted(proof.Prepare) {
		t.Fatal("it voted beyond the window")
	}
	if s.sealed(idle(fleet, 1)); !s.voted(proof.Prepare) {
		t.Error("the early proposal was lost")
	}
}

// Complaints are well signed, and liars can send them unasked, so they could keep any validator checking sums.
func TestComplaintsCannotKeepAnAggregatorBusy(t *testing.T) {
	fleet := newFleet(5, 30)
	s := voting(t, fleet, follower(fleet, 0))
	complain := func(view uint32, members []ledger.ValidatorID) {
		s.hear(relayed(s.call(s.complaint(view))))
		s.run(0)
		for _, id := range members {
			s.hear(id, &wire.Vote{Vote: pbft.Vote{Certificate: *s.signed(s.complaint(view), id)}})
		}
	}
	for n := range uint32(100) {
		complain(proof.SealViews*(1+n), s.others(0)[:9])
	}
	if s.run(s.params.Round); s.checks.claims > 0 {
		t.Errorf("nine liars cost %d signature checks", s.checks.claims)
	}
	s.until("it passes on a call", func() bool { return len(sentOf[*wire.Call](s)) > 0 })
	s.checks.claims, s.sent = 0, nil
	s.now = s.sealer.Overdue() // so that its own complaint is in the first sum
	for range 10 {
		complain(proof.SealViews, s.others(0)[:10])
		s.run(s.timing().Aggregator / 2)
	}
	summed, otherViews := false, map[uint32]bool{}
	for _, e := range s.sent {
		if vote, ok := e.Message.(*wire.Vote); ok && vote.Committee == proof.Fleet && e.To != wire.ToValidator(s.config.Self) {
			summed = summed || vote.Signers.Count() == 11 && e.To == wire.ToValidator(s.state.Epoch().SealLeaderAfter(1))
			if vote.View != proof.SealViews {
				otherViews[vote.View] = true // each has only its own complaint
			}
		}
	}
	if checks := s.checks.claims - len(otherViews); !summed || checks > 1 {
		t.Errorf("ten members' complaints were passed on: %t, for %d checks", summed, checks)
	}
	if most := int(10 * (s.timing().Aggregator / 2) / s.env.Timing.Summon()); len(otherViews) > most {
		t.Errorf("it answered %d further callers, in the time for %d", len(otherViews), most)
	}
}

// An aggregator that keeps the seal's messages from its row, and sends only the liars' votes, leaves the
// row's honest members behind. They would blame the leader for that.
func TestAnAggregatorMustSpeakForItsRow(t *testing.T) {
	for signers, stays := range map[int]bool{9: false, 20: true} {
		fleet := newFleet(2, 30)
		for fleet.State.Epoch().Plan.Epoch == 0 { // fences cut an epoch short and end its rows, but never two in a row
			fleet.Commit(testnet.Content{Fenced: []int{0, 1}})
		}
		s := voting(t, fleet, fleet.State.Epoch().SealLeader)
		row := s.members(1 - s.committee())
		for _, id := range row {
			s.Link(s.now, id, true)
		}
		var aggregators []ledger.ValidatorID
		for range 16 {
			s.sent = nil
			h := &s.ownDraft().Header
			relay := slices.IndexFunc(s.sent, func(e wire.Envelope) bool {
				_, isRelay := e.Message.(*wire.Relay)
				return isRelay && slices.Contains(row, ledger.ValidatorID(e.To.ID))
			})
			aggregators = append(aggregators, ledger.ValidatorID(s.sent[relay].To.ID))
			sum := s.signed(h.Statement(proof.Prepare, 0), row[:signers]...)
			s.hear(aggregators[len(aggregators)-1], &wire.Vote{Vote: pbft.Vote{Certificate: *sum}})
			s.seal(h)
		}
		if s.plan().Epoch > 1 {
			t.Fatal("the rows have been drawn again")
		}
		if (len(slices.Compact(aggregators[1:])) == 1) != stays {
			t.Errorf("with %d votes in each sum, it stayed: %t", signers, !stays)
		}
	}
}

// A new leader keeps the header that it voted for in an earlier view, and must propose one of its own all the same.
func TestAForgedCertificateCannotSilenceANewSealLeader(t *testing.T) {
	fleet := newFleet(4, 4)
	s := voting(t, fleet, fleet.State.Epoch().SealLeaderAfter(1))
	s.hear(s.draft(fleet.Execute(testnet.Content{Fenced: []int{0, 1, 2, 3}})))
	if s.run(0); !s.preparedHeader() {
		t.Fatal("it has not voted in the first view")
	}
	s.enterSealView(proof.SealViews, nil)
	other := (s.committee() + 1) % 4
	s.hear(s.members(other)[0], &wire.Certified{Certificate: *forged(s.signed(prepared(s.batch(other), 0)))})
	if h := s.ownDraft().Header; h.Proposer != s.config.Self {
		t.Errorf("it proposed the header of validator %d", h.Proposer)
	}
}

// Each is passed to a whole row, so one to every row would reach the whole fleet.
func TestLiarsCannotFloodAHealthyFleetWithCalls(t *testing.T) {
	s := bystander(t)
	view := s.nextTurn()
	call := func() (passedOn int) {
		for range 20 {
			s.hear(relayed(s.call(s.complaint(view))))
			s.hear(relayed(s.call(s.lastingComplaint(view, 1))))
		}
		s.run(0)
		return len(slices.DeleteFunc(sentOf[*wire.Call](s), func(m *wire.Call) bool { return m.View != view }))
	}
	if passedOn := call(); passedOn > 0 {
		t.Errorf("it passed on %d while the seal was not late", passedOn)
	}
	s.until("it complains", func() bool { return s.answered(view) })
	if passedOn := call(); passedOn != len(except(s.others(0), s.plan().SealLeader(view))) {
		t.Errorf("it passed on %d once it was", passedOn)
	}
}

func TestMisplacedMessagesAreRefused(t *testing.T) {
	for name, misplace := range map[string]func(*ledger.Batch, *proof.Statement){
		"a round without a slot":        func(b *ledger.Batch, s *proof.Statement) { b.Round++; s.Sequence++ },
		"no round":                      func(b *ledger.Batch, s *proof.Statement) { b.Round, s.Sequence = 0, 0 },
		"a committee that is not there": func(b *ledger.Batch, s *proof.Statement) { b.Committee += 2; s.Committee += 2 },
		"the fleet":                     func(b *ledger.Batch, s *proof.Statement) { s.Committee, s.Term = proof.Fleet, 4 },
		"a round of another epoch":      func(b *ledger.Batch, s *proof.Statement) { b.Epoch++; s.Term++ },
		"the batch of another round":    func(b *ledger.Batch, _ *proof.Statement) { b.Round += 2 },
		"another phase":                 func(_ *ledger.Batch, s *proof.Statement) { s.Phase = proof.Commit },
		"endorsers":                     func(_ *ledger.Batch, s *proof.Statement) { s.Endorsers = 1 },
	} {
		for committee := range 2 {
			fleet := newFleet(2, 4, inWavesOf(1), inEpochsOf(20))
			s := voting(t, fleet, follower(fleet, 0))
			leader, m := s.proposal(s.busy(committee), 0)
			misplace(m.Batch, &m.Statement)
			m.Digest = m.Batch.Digest()
			m.Signature = fleet.Network.Identities[leader].Sign(m.ProposalMessage(fleet.Network.Roster.Network))
			s.hear(leader, m)
			if s.run(0); len(s.saved) > 0 || !slices.Equal(s.shunned(), []ledger.ValidatorID{leader}) {
				t.Errorf("committee %d proposed for %s: it saved %d records, and shuns %v", committee, name, len(s.saved), s.shunned())
			}
		}
	}
}

func TestNobodyCanProposeInALeadersName(t *testing.T) {
	for _, committee := range []int{0, 1, proof.Fleet} {
		fleet := newFleet(2, 4)
		s := voting(t, fleet, follower(fleet, 0))
		var lie wire.Message
		var leader ledger.ValidatorID
		if committee == proof.Fleet {
			id, m := s.draft(fleet.Execute(idle(fleet, 1)))
			m.Signature[0]++
			leader, lie = id, m
		} else {
			id, m := s.proposal(s.busy(committee), 0)
			m.Signature[0]++
			leader, lie = id, m
		}
		liar := except(s.others(committee), leader)[0]
		s.hear(liar, lie)
		if s.run(0); len(s.saved) > 0 || !slices.Equal(s.shunned(), []ledger.ValidatorID{liar}) {
			t.Errorf("in committee %d, it saved %d records, and shuns %v", committee, len(s.saved), s.shunned())
		}
	}
}

// Signatures cannot be subtracted, so a true sum that overlaps the honest votes would make them useless.
func TestAVoteMayNameOnlyThoseThatItsSenderSpeaksFor(t *testing.T) {
	fleet := newFleet(2, 7)
	s := committeeLeader(t, fleet)
	liars := s.others(s.committee())[:2]
	s.hear(liars[0], &wire.Vote{Vote: pbft.Vote{Certificate: *s.signed(prepared(s.batch(s.committee()), 0), liars...)}})
	if len(s.shunned()) != 1 {
		t.Error("a committee's leader took two members' votes from one")
	}
	s = voting(t, fleet, fleet.State.Epoch().SealLeader)
	liars = []ledger.ValidatorID{s.others(0)[0], s.others(1)[0]}
	sum := s.signed(s.ownDraft().Header.Statement(proof.Prepare, 0), liars...)
	s.hear(liars[0], &wire.Vote{Vote: pbft.Vote{Certificate: *sum}})
	if len(s.shunned()) != 1 {
		t.Error("the seal's leader took a sum from two rows")
	}
}

func TestAPeerPaysForTheBytesThatItFetches(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	batch := s.batch(1)
	large := fleet.Network.Writer(0, 1).Bundle(ledger.Entry{Kind: ledger.Amend, Body: make([]byte, ledger.MaxPayload/2)})
	batch.Bundles = slices.Repeat([]*ledger.Bundle{large}, int(s.params.BatchBytes)/large.Size())
	s.hear(s.proposal(batch, 0))
	s.sent = nil
	for _, asker := range s.others(0)[:2] {
		for range 30 {
			s.hear(asker, &wire.Want{Digest: batch.Digest()})
		}
	}
	s.run(0)
	answers := slices.DeleteFunc(s.sent, func(e wire.Envelope) bool { _, found := e.Message.(*wire.Found); return !found })
	if len(answers) != 8 {
		t.Errorf("two peers that asked 30 times each for a full batch got it %d times", len(answers))
	}
}

// The leader hears only so many votes from each peer, and the next sum may be the one that it needs.
func TestAMemberCannotMakeItsAggregatorSpendItsAllowance(t *testing.T) {
	fleet := newFleet(5, 7)
	s := voting(t, fleet, follower(fleet, 0))
	s.run(s.params.Round)
	header := s.emptyHeader(s.round(), s.now).Header
	leader, draft := s.drafted(header, nil)
	s.hear(leader, &wire.Relay{Inner: draft})
	s.run(0)
	prepare := func(id ledger.ValidatorID) {
		s.hear(id, &wire.Vote{Vote: pbft.Vote{Certificate: *s.signed(header.Statement(proof.Prepare, 0), id)}})
		s.run(time.Millisecond)
	}
	row := except(s.others(0), leader)
	for _, id := range row {
		prepare(id)
	}
	s.sent = nil
	for range 100 {
		prepare(row[0])
	}
	sums := slices.DeleteFunc(s.sent, func(e wire.Envelope) bool { _, vote := e.Message.(*wire.Vote); return !vote })
	if len(sums) == 0 || len(sums) > 6 {
		t.Errorf("a vote that was repeated for 100 ms made %d sums", len(sums))
	}
}

// The row hears only so many proposals from each peer, and the aggregator may lead its committee. Each copy would also be
// answered, out of the allowance that the members' votes need.
func TestTheSealsLeaderCannotMakeAnAggregatorSpendItsAllowance(t *testing.T) {
	fleet := newFleet(5, 7)
	s := voting(t, fleet, follower(fleet, 0))
	s.run(s.params.Round)
	leader, draft := s.drafted(s.emptyHeader(s.round(), s.now.Add(time.Minute)).Header, nil) // so that it casts no vote itself
	for range 200 {
		s.hear(leader, &wire.Relay{Inner: draft})
		s.run(time.Millisecond)
	}
	if copies := len(sentOf[*wire.Draft](s)) / len(except(s.others(0), leader)); copies < 2 || copies > 8 {
		t.Errorf("a draft that was repeated for 200 ms went to each member %d times", copies)
	}
}

// A member passes on overdue bundles to its leader, and each costs a signature check or two.
func TestAMemberPaysForTheForgedBundlesThatItPassesOn(t *testing.T) {
	s, w := watcher(t)
	liar, honest := s.others(0)[0], s.others(0)[1]
	passOn := func(from ledger.ValidatorID, w *testnet.Writer, count int) (checked int) {
		for i := range count {
			// As if it had come over the network, so that nothing about it is known yet.
			m, err := wire.Decode(wire.Append(nil, &wire.Submit{Bundles: []*ledger.Bundle{w.Bundle(testnet.Transfer(uint64(i), "0:1", "1:1", 1))}}))
			if err != nil {
				t.Fatal(err)
			}
			if s.hear(from, m); m.(*wire.Submit).Bundles[0].Checked() {
				checked++
			}
		}
		return checked
	}
	forger := s.fleet.Network.WriterWith(0, 2, keys.Generate())
	if checked := passOn(liar, forger, 500); checked == 0 || checked > 40 {
		t.Errorf("%d forged bundles of one member were checked in one instant", checked)
	}
	if checked := passOn(honest, w, 500); checked != 500 {
		t.Errorf("only %d of another member's 500 true bundles were looked at", checked)
	}
	if s.run(time.Second); passOn(liar, w, 1) != 1 {
		t.Error("a second later, the first member is still not heard")
	}
}
