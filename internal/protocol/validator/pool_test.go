package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are about a corrupt processor that tries to turn a committee against its honest leader.

// bulky returns a writer's next bundle of about 50 kB that a committee owns.
func bulky(plan *proof.Plan, w *testnet.Writer, committee int) *ledger.Bundle {
	for {
		if b := w.Bundle(ledger.Entry{Kind: ledger.Amend, Body: make([]byte, 50_000)}); plan.Owner(b.ID) == committee {
			return b
		}
	}
}

// rotations returns a bundle with two of them.
func rotations(n *testnet.Network, w *testnet.Writer) *ledger.Bundle {
	second, third := keys.FromSeed([32]byte{2}), keys.FromSeed([32]byte{3})
	return w.Bundle(
		ledger.Rotation(n.Roster.Network, 0, ledger.KeyOf(1), n.Processors[0], second),
		ledger.Rotation(n.Roster.Network, 0, ledger.KeyOf(2), second, third),
	)
}

// A bundle may stop being genuine while it is in pools and batches. A leader that kept proposing it, to
// members that kept refusing the batch, would stall its committee; members that kept expecting it of a
// leader that no longer takes it would depose that leader.
func TestABundleThatStopsBeingGenuine(t *testing.T) {
	_, key := newFleet(1, 4).Network.Party("a writer")
	for name, spoil := range map[string]func(*testnet.Sealer) (poison, spoiler *ledger.Bundle){
		"two rotations": func(fleet *testnet.Sealer) (_, _ *ledger.Bundle) {
			return fleet.Network.Writer(0, 9).Swap, rotations(fleet.Network, fleet.Writer(0))
		},
		"the writer's key without a grant, then a swap": func(fleet *testnet.Sealer) (_, _ *ledger.Bundle) {
			n := fleet.Network
			_, swap := ledger.NewGeneration(n.Roster.Network, 0, 1, n.Processors[0], key)
			_, ungranted := ledger.NewGeneration(n.Roster.Network, 0, 9, key, key)
			fleet.Seal(swap)
			return ungranted, n.Writer(0, 2).Swap
		},
	} {
		fleet := newFleet(1, 4)
		poison, spoiler := spoil(fleet)
		s := voting(t, fleet, follower(fleet, 0))
		s.submit(poison)
		if s.sealed(testnet.Content{Bundles: []*ledger.Bundle{spoiler}}); s.pool.size > 0 {
			t.Errorf("%s: it is still pooled", name)
		}
		s.hear(s.proposal(s.batch(0, poison), 0)) // from a leader that is a seal behind
		if s.run(0); !s.voted(proof.Prepare) || s.pool.size > 0 {
			t.Errorf("%s: voted: %t; %d bytes are pooled", name, s.voted(proof.Prepare), s.pool.size)
		}
	}
}

func TestALeaderThatOrdersForgeriesIsReplaced(t *testing.T) {
	for _, signed := range []bool{false, true} {
		fleet := newFleet(1, 4)
		s := voting(t, fleet, follower(fleet, 0))
		forgery := fleet.Network.WriterWith(0, 1, keys.FromSeed([32]byte{})).Swap
		if !signed {
			forgery.Signature[0]++
		}
		for round := range uint64(3) {
			batch := s.batch(0, forgery)
			batch.Round += round
			s.fallDue(batch.Round, s.now)
			s.hear(s.proposal(batch, 0))
		}
		if s.run(0); !s.voted(proof.Complaint) || s.pool.size > 0 || !signed && s.voted(proof.Prepare) {
			t.Errorf("signed: %t; complained: %t; %d bytes are pooled", signed, s.voted(proof.Complaint), s.pool.size)
		}
	}
}

// The processor fills its share of the leader's pool, and gives the members a bundle to complain about.
func TestAFullShareDoesNotKeepOutWhatMembersExpect(t *testing.T) {
	for crowding := range 2 {
		fleet := newFleet(2, 4)
		w, plan := fleet.Writer(0), fleet.State.Epoch().Plan
		s := voting(t, fleet, plan.Committees[0].Leader(0))
		for range 10 {
			s.submit(bulky(plan, w, crowding))
		}
		expected := bulky(plan, w, 0)
		if s.hear(follower(fleet, 0), &wire.Submit{Bundles: []*ledger.Bundle{expected}}); s.pool.byID[expected.ID] == nil {
			t.Errorf("with the share full of committee %d's bundles, the leader dropped it", crowding)
		}
	}
}

// With a lying member's help it can fill even that room, but only with bundles that the leader then orders.
func TestAProcessorThatFloodsTheLeaderCannotComplainOfIt(t *testing.T) {
	for name, generation := range map[string]uint64{"logged": 1, "skipped": 9} {
		fleet := newFleet(1, 4)
		w, plan := fleet.Writer(0), fleet.State.Epoch().Plan
		s := voting(t, fleet, follower(fleet, 0))
		s.submit(bulky(plan, w, 0))
		for range 2 { // by now it has passed that on, and the leader had no room
			s.sealed(testnet.Content{})
		}
		if generation > 1 {
			w = fleet.Network.Writer(0, generation)
		}
		for range 8 {
			s.sealed(testnet.Content{Bundles: []*ledger.Bundle{bulky(plan, w, 0), bulky(plan, w, 0), bulky(plan, w, 0), bulky(plan, w, 0)}})
		}
		s.sent = nil
		for range 3 {
			s.sealed(testnet.Content{})
		}
		if !slices.ContainsFunc(s.sent, func(e wire.Envelope) bool { return len(wire.Bundles(e.Message)) > 0 }) || s.fedUpWithLane() {
			t.Errorf("after a flood that was %s, it complains (%t), or does not pass the bundle on again", name, s.fedUpWithLane())
		}
		for range 4 {
			s.sealed(testnet.Content{})
		}
		if !s.fedUpWithLane() {
			t.Errorf("after a flood that was %s, it never complains", name)
		}
	}
}

// A processor rotates its key because it may be stolen. The thief must not go on filling its share, or
// taking the place of its next swap.
func TestARetiredKeyGetsNothingPooled(t *testing.T) {
	fleet := newFleet(1, 4)
	n, w, next := fleet.Network, fleet.Writer(0), keys.FromSeed([32]byte{2})
	fleet.Seal(w.Bundle(ledger.Rotation(n.Roster.Network, 0, ledger.KeyOf(1), n.Processors[0], next)))
	s := voting(t, fleet, follower(fleet, 0))
	inFlight, swap := w.Bundle(testnet.Transfer(2, "0:1", "1:1", 1)), n.WriterWith(0, 2, next).Swap
	s.submit(n.Writer(0, 2).Swap, swap, inFlight)
	if len(s.pool.byID) != 2 || s.pool.byID[swap.ID].Bundle != swap {
		t.Errorf("%d bundles are pooled, or the thief's swap is", len(s.pool.byID))
	}
}

// The rounds that were due before a leader took over are sealed under it, but it could put nothing in them.
func TestANewLeaderIsNotBlamedForOverdueRounds(t *testing.T) {
	fleet := newFleet(1, 4)
	w, plan := fleet.Writer(0), fleet.State.Epoch().Plan
	s := voting(t, fleet, follower(fleet, 0))
	s.submit(bulky(plan, w, 0))
	overdue := s.sealedRound() + 6
	s.fallDue(overdue, s.now)
	summons := s.certificate(proof.Statement{Instance: s.lane.replica.Instance, Phase: proof.Complaint, View: 1})
	s.hear(s.lane.leader(), &wire.Certified{Certificate: *summons})
	for s.run(0); s.sealedRound() < overdue+censoredAge/ageOfRound; s.sealed(testnet.Content{}) {
		if s.censored() {
			t.Fatalf("it is blamed in round %d, having taken over in round %d", s.sealedRound(), overdue)
		}
	}
	if !s.censored() {
		t.Error("it is never blamed")
	}
}
