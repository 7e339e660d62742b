package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are about members that watch their leader, and a corrupt processor that tries to turn them against an
// honest one.

// watcher returns a member of the only committee, and a writer.
func watcher(t *testing.T, edits ...func(*ledger.Genesis)) (*trial, *testnet.Writer) {
	fleet := newFleet(1, 4, edits...)
	w := fleet.Writer(0)
	return voting(t, fleet, follower(fleet, 0)), w
}

// turnsToComplaint seals the same block until the validator complains of its committee's leader.
func (s *trial) turnsToComplaint(content testnet.Content) (turns int) {
	s.t.Helper()
	for s.sent = nil; !s.voted(proof.Complaint); turns++ {
		if turns > 40 {
			s.t.Fatal("it never complains")
		}
		s.sealed(content)
	}
	return turns
}

// usualTurns returns how many turns a leader that has just had work gets to order a bundle that is overdue.
func usualTurns(t *testing.T) int {
	s, w := watcher(t)
	s.sealed(testnet.Content{Bundles: []*ledger.Bundle{bulky(s.fleet, w, 0)}})
	s.submit(0, bulky(s.fleet, w, 0))
	return s.turnsToComplaint(testnet.Content{})
}

func TestALeaderThatLeavesOutAnOverdueBundleIsReplaced(t *testing.T) {
	for name, content := range map[string]testnet.Content{"empty batches": {}, "passes": {Passed: []int{0}}} {
		s, w := watcher(t)
		s.submit(0, bulky(s.fleet, w, 0))
		turns := s.turnsToComplaint(content)
		if forwarded := len(sentOf[*wire.Submit](s)); forwarded < 2 || s.count("censorship_suspected") != 1 {
			t.Errorf("after %d %s, it had passed the bundle on %d times, and warned %d times", turns, name, forwarded, s.count("censorship_suspected"))
		}
		t.Run(name, func(t *testing.T) { expected.Require(t, turns <= 5, "it complains after %d turns", turns) })
	}
	t.Run("after work", func(t *testing.T) {
		turns := usualTurns(t)
		if most := 9; turns > most {
			t.Errorf("it complains after %d turns, and the known miss explains only %d", turns, most)
		}
		expected.Require(t, turns <= 5, "it complains after %d turns", turns)
	})
}

// The bundle may have been in the fenced batch, so the operator is not warned until the leader leaves it out again.
func TestOnlyAFenceJustBeforeExcusesASuspicion(t *testing.T) {
	s, w := watcher(t)
	s.sealed(testnet.Content{Bundles: []*ledger.Bundle{bulky(s.fleet, w, 0)}})
	s.submit(0, bulky(s.fleet, w, 0))
	for range usualTurns(t) - 1 {
		s.sealed(testnet.Content{})
	}
	if s.sealed(testnet.Content{Fenced: []int{0}}); !s.voted(proof.Complaint) || s.count("censorship_suspected") > 0 {
		t.Errorf("after a fence, it complains: %t, and warns: %d", s.voted(proof.Complaint), s.count("censorship_suspected"))
	}
	s.sealed(testnet.Content{})
	soon := s.count("censorship_suspected") > 0
	if s.sealed(testnet.Content{}); s.count("censorship_suspected") == 0 {
		t.Error("it has not warned since")
	}
	expected.Require(t, soon, "one round later, it has warned: %t", soon)
}

func TestALeaderIsReplacedForFencesInARowAndNotForRareOnes(t *testing.T) {
	s, _ := watcher(t)
	for range 10 {
		s.sealed(testnet.Content{Fenced: []int{0}})
		for range 3 {
			s.sealed(testnet.Content{})
		}
	}
	if s.voted(proof.Complaint) {
		t.Error("it complains of one fence in four")
	}
	if turns := s.turnsToComplaint(testnet.Content{Fenced: []int{0}}); turns > 3 {
		t.Errorf("it took %d fences in a row", turns)
	}
}

// rotations returns a bundle with two of them.
func rotations(n *testnet.Network, w *testnet.Writer) *ledger.Bundle {
	second, third := keys.FromSeed([32]byte{2}), keys.FromSeed([32]byte{3})
	return w.Bundle(
		testnet.Rotation(n.Roster.Network, 0, ledger.KeyOf(1), n.Processors[0], second),
		testnet.Rotation(n.Roster.Network, 0, ledger.KeyOf(2), second, third),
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
			_, swap := testnet.NewGeneration(n.Roster.Network, 0, 1, n.Processors[0], key)
			_, ungranted := testnet.NewGeneration(n.Roster.Network, 0, 9, key, key)
			fleet.Seal(swap)
			return ungranted, n.Writer(0, 2).Swap
		},
	} {
		fleet := newFleet(1, 4)
		poison, spoiler := spoil(fleet)
		s := voting(t, fleet, follower(fleet, 0))
		s.submit(0, poison)
		if s.sealed(testnet.Content{Bundles: []*ledger.Bundle{spoiler}}); s.Status().PooledBytes > 0 {
			t.Errorf("%s: it is still pooled", name)
		}
		s.hear(s.proposal(s.batch(0, poison), 0)) // from a leader that is a seal behind
		if s.run(0); !s.voted(proof.Prepare) || s.Status().PooledBytes > 0 {
			t.Errorf("%s: voted: %t; %d bytes are pooled", name, s.voted(proof.Prepare), s.Status().PooledBytes)
		}
	}
}

// Otherwise its members would depose one leader after another.
func TestNoLeaderOwesABundleThatASwitchHasPutOverTheQuota(t *testing.T) {
	fleet := newFleet(1, 4, withQuotaOf(1), func(g *ledger.Genesis) { g.Protocol = ledger.Protocol6 })
	w, entry := fleet.Writer(0), testnet.Transfer(1, "0:1", "1:1", 1)
	entry.Returns = 1
	s := voting(t, fleet, follower(fleet, 0))
	if s.submit(0, w.Bundle(slices.Repeat([]ledger.Entry{entry}, ledger.MaxChain+1)...)); s.Status().PooledBytes == 0 {
		t.Fatal("it is not watched")
	}
	before := len(fleet.Blocks)
	fleet.Switch(ledger.Protocol7)
	for _, block := range fleet.Blocks[before:] {
		s.replay(block)
	}
	if s.Status().PooledBytes > 0 {
		t.Error("it is still watched")
	}
}

// The processor books a bundle for each of a leader's coming slots, and then rotates the key that granted them.
func TestALeaderDoesNotProposeWhatARotationHasRevoked(t *testing.T) {
	fleet := newFleet(2, 4)
	n, w := fleet.Network, fleet.Writer(0)
	s := committeeLeader(t, fleet)
	revoked, first := n.Writer(0, 9), s.nextSlot()+2
	for round := first; round < first+4; round++ {
		if !s.book(round, owned(fleet, revoked, s.committee(), 1)).Booked {
			t.Fatal("a bundle was not booked")
		}
	}
	s.sealed(testnet.Content{Bundles: []*ledger.Bundle{rotations(n, w)}})
	for round := first; round < first+4; round++ {
		if len(s.proposed(round)) > 0 {
			t.Fatal("it proposed one, which its members hold against it")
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
			s.hear(s.proposal(batch, 0))
		}
		if s.run(0); !s.voted(proof.Complaint) || s.Status().PooledBytes > 0 || !signed && s.voted(proof.Prepare) {
			t.Errorf("signed: %t; complained: %t; %d bytes are pooled", signed, s.voted(proof.Complaint), s.Status().PooledBytes)
		}
	}
}

// The processor fills its quota at the leader, and gives the members a bundle to complain about.
func TestAFullQuotaDoesNotKeepOutWhatMembersExpect(t *testing.T) {
	for _, overdue := range []bool{false, true} {
		fleet := newFleet(2, 4, withQuotaOf(1))
		w := fleet.Writer(0)
		s := committeeLeader(t, fleet)
		expected, round := bulky(fleet, w, s.committee()), s.nextSlot()
		if overdue {
			round = 0
		}
		for range 10 {
			s.submit(round, bulky(fleet, w, s.committee()))
		}
		s.hear(s.others(s.committee())[0], &wire.Submit{Bundles: []*ledger.Bundle{expected}})
		if !slices.Contains(s.proposed(s.nextSlot()), expected) {
			t.Errorf("with the quota full of later bundles (overdue: %t), the leader left it out", overdue)
		}
	}
}

// It can fill even that room, but only with earlier bundles that the leader then orders.
func TestAProcessorThatFloodsTheLeaderCannotComplainOfIt(t *testing.T) {
	for name, generation := range map[string]uint64{"logged": 2, "skipped": 5} {
		s, _ := watcher(t)
		fleet := s.fleet
		s.sealed(testnet.Content{Bundles: []*ledger.Bundle{fleet.Network.Writer(0, 2).Swap}})
		w, late := fleet.Network.Writer(0, generation), fleet.Network.Writer(0, generation)
		late.Next = 500
		s.submit(0, bulky(fleet, late, 0))
		for range 2 { // by now it has passed that on, and the leader had no room
			s.sealed(testnet.Content{})
		}
		for range 8 {
			s.sealed(testnet.Content{Bundles: []*ledger.Bundle{bulky(fleet, w, 0), bulky(fleet, w, 0), bulky(fleet, w, 0)}})
		}
		flooded := s.voted(proof.Complaint)
		if turns := s.turnsToComplaint(testnet.Content{}); flooded || turns < 4 || turns > 7 ||
			len(sentOf[*wire.Submit](s)) == 0 {
			t.Errorf("it complained during a flood that was %s: %t, and %d turns after it", name, flooded, turns)
		}
	}
}

// In each turn the leader orders one of the processor's bundles, with a lower number than the one that is watched.
func TestALowerNumberExcusesALeaderOnlyIfItLeftNoRoom(t *testing.T) {
	for name, c := range map[string]struct {
		transfers, others int
		complains         bool
	}{
		"there was room":                 {1, 0, true},
		"others filled the batch":        {1, 4, false},
		"a few batches filled the quota": {ledger.MaxEntries / 2, 0, false},
	} {
		s, w := watcher(t, withQuotaOf(1))
		other, late := s.fleet.Network.Writer(1, 1), *w
		s.sealed(testnet.Content{Bundles: []*ledger.Bundle{other.Swap}})
		late.Next = 500
		s.submit(0, bulky(s.fleet, &late, 0))
		for range 20 {
			content := testnet.Content{Bundles: []*ledger.Bundle{owned(s.fleet, w, 0, c.transfers)}}
			for range c.others {
				content.Bundles = append(content.Bundles, bulky(s.fleet, other, 0))
			}
			s.sealed(content)
		}
		if complains := s.voted(proof.Complaint); complains != c.complains {
			t.Errorf("when %s, it complains: %t", name, complains)
		}
	}
}

// Members see only what was ordered, so a bundle that was not must not be the reason for leaving out another.
func TestABundleThatIsOverTheQuotaKeepsOutNoOther(t *testing.T) {
	for _, booked := range []bool{false, true} {
		fleet := newFleet(2, 4, withQuotaOf(1))
		w := fleet.Writer(0)
		s := committeeLeader(t, fleet)
		bundles, over := fitting(fleet, w, s.committee())
		round := uint64(0)
		if booked { // and then it even has the same number
			w.Next, round = over.ID.Number, s.nextSlot()
		}
		bundles = append(bundles, owned(fleet, w, s.committee(), 1))
		s.submit(0, bundles...)
		s.submit(round, over)
		if got := s.proposed(s.nextSlot()); !slices.Equal(got, bundles) {
			t.Errorf("it proposed %d bundles, or the wrong ones (booked: %t)", len(got), booked)
		}
	}
}

// A censor could otherwise excuse itself for free, with the processor's old bundles or with forged ones.
func TestSpentAndForgedBundlesExcuseNoCensor(t *testing.T) {
	for _, forge := range []bool{false, true} {
		s, w := watcher(t)
		filler := bulky(s.fleet, w, 0)
		if forge {
			filler.Signature[0]++
		}
		s.sealed(testnet.Content{Bundles: []*ledger.Bundle{filler}})
		s.submit(0, bulky(s.fleet, w, 0))
		if turns := s.turnsToComplaint(testnet.Content{Bundles: slices.Repeat([]*ledger.Bundle{filler}, 4)}); turns > usualTurns(
			t,
		) {
			t.Errorf("it took %d turns (forged: %t)", turns, forge)
		}
	}
}

// Others fill every batch. An honest leader serves each of them once before it gets to the overdue bundle. A censor has the
// same few fill its batches again and again.
func TestAFullBatchExcusesALeaderOnlyOnceForEachProcessor(t *testing.T) {
	const perBatch, batches = 4, 15
	for name, fillers := range map[string]int{"in turn": perBatch * batches, "the same": perBatch, "forged": perBatch * batches} {
		fleet := testnet.New(testnet.Shape{Committees: 1, Size: 4, Processors: 1 + fillers, EpochRounds: 3000}).Sealer()
		fleet.Begin()
		var writers []*testnet.Writer
		for p := range ledger.ProcessorID(1 + fillers) {
			writers = append(writers, fleet.Writer(p))
		}
		s, next := voting(t, fleet, follower(fleet, 0)), 0
		fill := func() {
			var content testnet.Content
			for i := range perBatch {
				b := bulky(fleet, writers[1+next%fillers], 0)
				if name == "forged" && i > 0 { // with nothing logged, the leader would count as idle
					b.Signature[0]++
				}
				content.Bundles, next = append(content.Bundles, b), next+1
			}
			s.sealed(content)
		}
		fill()
		s.submit(0, bulky(fleet, writers[0], 0))
		s.sent = nil
		for range max(usualTurns(t)+2, batches) {
			fill()
		}
		if complains := s.voted(proof.Complaint); complains == (name == "in turn") {
			t.Errorf("with processors that are %s, it complains: %t", name, complains)
		}
	}
}

// A processor rotates its key because it may be stolen. The thief must not go on filling its share, or
// taking the place of its next swap.
func TestARetiredKeyGetsNothingPooled(t *testing.T) {
	fleet := newFleet(1, 4)
	n, w, next := fleet.Network, fleet.Writer(0), keys.FromSeed([32]byte{2})
	fleet.Seal(w.Bundle(testnet.Rotation(n.Roster.Network, 0, ledger.KeyOf(1), n.Processors[0], next)))
	inFlight, swap := w.Bundle(testnet.Transfer(2, "0:1", "1:1", 1)), n.WriterWith(0, 2, next).Swap
	for _, overdue := range []bool{false, true} {
		s := voting(t, fleet, fleet.State.Epoch().Plan.Committees[0].Leader(0))
		round := s.nextSlot()
		if overdue {
			round = 0
		}
		s.submit(round, n.Writer(0, 2).Swap, swap, inFlight)
		if got := s.proposed(s.nextSlot()); !slices.Equal(got, []*ledger.Bundle{inFlight, swap}) {
			t.Errorf("it proposed %d bundles, or the thief's swap (overdue: %t)", len(got), overdue)
		}
	}
}

// The rounds that were due before a leader took over are sealed under it, but it could put nothing in them.
func TestANewLeaderIsNotBlamedForOverdueRounds(t *testing.T) {
	for name, content := range map[string]testnet.Content{"empty": {}, "fenced": {Fenced: []int{0}}} {
		s, w := watcher(t)
		s.submit(0, bulky(s.fleet, w, 0))
		s.run(6 * s.params.Round)
		s.enterView(0, 1)
		s.run(0)
		for range 6 {
			s.sealed(content)
		}
		if blamed := s.voted(proof.Complaint); blamed || s.turnsToComplaint(testnet.Content{}) != usualTurns(t) {
			t.Errorf("it blames the leader for %s rounds at once (%t), or not after as many turns as any other", name, blamed)
		}
	}
}

// While the seal stalls, a leader fills its whole window. A nonce that comes then can only be in a slot after.
func TestANonceMayWaitForAWholeWindow(t *testing.T) {
	s, _ := watcher(t, func(g *ledger.Genesis) { g.Params.Window = 16 })
	s.run(16 * s.params.Round)
	s.Receive(s.now, wire.Peer{Role: wire.Processor}, &wire.Hello{Nonce: ledger.Nonce{2}})
	for range 16 {
		s.sealed(testnet.Content{})
	}
	if s.voted(proof.Complaint) {
		t.Error("it blames a leader that has had no slot for the nonce")
	}
	turns := s.turnsToComplaint(testnet.Content{})
	if most := 24; turns > most { // the member's earlier nonces may go first, each with a grace
		t.Errorf("it blames a leader after %d slots, and the known miss explains only %d", turns, most)
	}
	expected.Require(t, turns == 1, "it blames a leader after %d slots", turns)
}

func TestAFloodOfNoncesCannotCrowdOutAMembers(t *testing.T) {
	fleet := newFleet(2, 4)
	s := committeeLeader(t, fleet)
	for id := range uint16(1000) {
		s.Receive(s.now, wire.Peer{Role: wire.Processor, ID: id}, &wire.Hello{Nonce: ledger.Nonce{1, byte(id), byte(id >> 8)}})
	}
	watched := ledger.Nonce{2}
	s.hear(s.others(s.committee())[0], &wire.Hello{Nonce: watched, Forwarded: true})
	s.proposed(s.nextSlot())
	if sent := sentOf[*wire.Proposal](s); len(sent) == 0 || !slices.Contains(sent[0].Batch.Nonces, watched) {
		t.Error("the member's nonce is not in the next batch")
	}
}

// The writer's own copy is worth waiting for only if the leader has lately served that writer.
func TestAMemberRemindsAtOnceALeaderThatServesOnlyOthers(t *testing.T) {
	for others := range 4 {
		fleet := newFleet(1, 4)
		w, other := fleet.Writer(0), fleet.Writer(1)
		s := voting(t, fleet, follower(fleet, 0))
		s.sealed(testnet.Content{Bundles: []*ledger.Bundle{bulky(s.fleet, w, 0)}})
		for range others {
			s.sealed(testnet.Content{Bundles: []*ledger.Bundle{owned(s.fleet, other, 0, 1)}})
		}
		s.sent = nil
		s.submit(0, bulky(s.fleet, w, 0))
		s.run(0)
		if reminded := len(sentOf[*wire.Submit](s)) > 0; reminded != (others >= 2) {
			t.Errorf("after %d batches of another's bundles, it has reminded the leader: %t", others, reminded)
		}
	}
}

// Nobody lies. A bundle reaches only one member, and all that this one sends to the others is lost.
func TestALeaderThatAMembersCopiesMissIsNotCalledACensor(t *testing.T) {
	warnings := func(lossy bool) int {
		c := newCluster(t, testnet.Shape{Committees: 1, Size: 4})
		at := c.log.Epoch()
		member := c.members(0)[slices.IndexFunc(c.members(0), func(id ledger.ValidatorID) bool { return id != at.Leader(at.Plan, 0) && id != at.SealLeader })]
		c.drop = func(from, _ ledger.ValidatorID, _ wire.Message) bool { return lossy && from == member }
		c.submit(member, 0, c.payment())
		c.load(40)
		return c.events["censorship_suspected"]
	}
	if n := warnings(false); n > 0 {
		t.Errorf("with nothing lost, it warns %d times", n)
	}
	n := warnings(true)
	expected.Require(t, n == 0, "it warns %d times", n)
}
