package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// trial is one real validator, with a test that plays everyone else. It is for attacks that need exact
// aim; package sim runs whole networks.
type trial struct {
	*Validator
	t      *testing.T
	fleet  *testnet.Sealer
	checks *countingScheme
	sent   []wire.Envelope
	events []Event
}

type countingScheme struct {
	keys.Scheme
	claims int
}

func (s *countingScheme) Verify(claims ...keys.Claim) bool {
	s.claims += len(claims)
	return s.Scheme.Verify(claims...)
}

func newFleet(committees, size int) *testnet.Sealer {
	return fleetWithBatches(committees, size, leastRoom)
}

func fleetWithBatches(committees, size int, batchBytes uint32) *testnet.Sealer {
	return testnet.New(testnet.Shape{Committees: committees, Size: size, EpochRounds: 300, Edit: func(g *ledger.Genesis) {
		g.Params.BatchBytes = batchBytes
	}}).Sealer()
}

// restarted starts a validator that has the fleet's log so far and an intact journal.
func restarted(t *testing.T, fleet *testnet.Sealer, self ledger.ValidatorID) *trial {
	n := fleet.Network
	s, state := &trial{t: t, fleet: fleet, checks: &countingScheme{Scheme: n.Scheme}}, chain.New(n.Roster, n.Scheme)
	for _, block := range fleet.Blocks {
		if _, err := state.Replay(block); err != nil {
			t.Fatal(err)
		}
	}
	s.Validator = New(fleet.Start.Add(time.Hour), Config{
		Self: self, Identity: n.Identities[self], Voter: n.Voters[self], Scheme: s.checks,
		Timing: DefaultTiming(n.Genesis.Params.Round), Nonce: ledger.Nonce{1},
	}, state, wal.Live{Floor: &wal.Floor{}, Height: state.Height()})
	return s
}

// voting starts one that has resumed.
func voting(t *testing.T, fleet *testnet.Sealer, self ledger.ValidatorID) *trial {
	s := restarted(t, fleet, self)
	s.becomeCurrent("resumed")
	s.run(0)
	return s
}

// follower returns a member of a committee that leads nothing for now.
func follower(fleet *testnet.Sealer, committee int) ledger.ValidatorID {
	at := fleet.State.Epoch()
	order := at.Plan.Committees[committee].Succession[2:]
	return order[slices.IndexFunc(order, func(id ledger.ValidatorID) bool { return id != at.SealLeader })]
}

func (s *trial) hear(from ledger.ValidatorID, m wire.Message) {
	s.Receive(s.now, wire.ToValidator(from), m)
}

func (s *trial) submit(bundles ...*ledger.Bundle) {
	s.Receive(s.now, wire.Peer{Role: wire.Processor, ID: uint16(bundles[0].ID.Processor)}, &wire.Submit{Bundles: bundles})
}

// run steps the validator for a while, and at least until it has nothing to do at once.
func (s *trial) run(length time.Duration) {
	s.t.Helper()
	for now, end := s.now, s.now.Add(length); !now.After(end); {
		effects, deadline := s.Step(now)
		if effects.Fatal != nil {
			s.t.Fatalf("the validator stopped: %v", effects.Fatal)
		}
		s.sent = slices.Concat(s.sent, effects.Send, effects.Cast)
		s.events = append(s.events, effects.Events...)
		now = latest(deadline, now.Add(10*time.Microsecond))
		if !deadline.After(s.now) {
			end = latest(end, now)
		}
	}
}

// sealed has the fleet seal a block, and the validator commit it.
func (s *trial) sealed(content testnet.Content) {
	s.t.Helper()
	done, err := s.state.Replay(s.fleet.Commit(content).Block)
	if err != nil {
		s.t.Fatal(err)
	}
	s.commit(done)
	s.run(0)
}

func (s *trial) statement(phase proof.Phase, batch *ledger.Batch) proof.Statement {
	return proof.Statement{
		Instance: proof.Instance{Committee: batch.Committee, Term: batch.Epoch}, Phase: phase, Sequence: batch.Round, Digest: batch.Digest(),
	}
}

// batch returns one for a committee's slot in the next round.
func (s *trial) batch(committee int, bundles ...*ledger.Bundle) *ledger.Batch {
	return &ledger.Batch{Epoch: s.plan().Epoch, Round: s.sealedRound() + 1, Committee: uint16(committee), Bundles: bundles}
}

// proposal returns a batch as the leader of a view would sign it, and that leader.
func (s *trial) proposal(batch *ledger.Batch, view uint32) (ledger.ValidatorID, *wire.Proposal) {
	m, leader := &wire.Proposal{Statement: s.statement(proof.Prepare, batch), Batch: batch}, s.plan().Committees[batch.Committee].Leader(view)
	m.View = view
	m.Signature = s.fleet.Network.Identities[leader].Sign(m.ProposalMessage(s.network))
	return leader, m
}

// certificate returns a quorum's votes in the instance that a statement names.
func (s *trial) certificate(statement proof.Statement) *proof.Certificate {
	group := proof.FleetOf(s.state.Roster())
	if statement.Committee != proof.Fleet {
		group.Members = s.plan().Committees[statement.Committee].Members
	}
	return s.fleet.Network.Certify(group, statement, len(group.Members))
}

func forged(c *proof.Certificate) *proof.Certificate {
	c.Signature[0]++
	return c
}

// draft returns a header for the next rounds as the seal's first leader would sign it.
func (s *trial) draft(h proof.Header, certificates proof.Certificates) *wire.Draft {
	h.Certificates = certificates.Hash()
	statement := h.Statement(proof.Prepare, 0)
	signature := s.fleet.Network.Identities[s.state.Epoch().SealLeader].Sign(statement.ProposalMessage(s.network))
	return &wire.Draft{Candidate: wire.Candidate{Header: h, Certificates: certificates}, Signature: signature}
}

// voted reports whether the validator has cast a vote in a phase of its committee.
func (s *trial) voted(phase proof.Phase) bool {
	return slices.ContainsFunc(s.sent, func(e wire.Envelope) bool {
		vote, ok := e.Message.(*wire.Vote)
		return ok && vote.Phase == phase && vote.Committee != proof.Fleet
	})
}
