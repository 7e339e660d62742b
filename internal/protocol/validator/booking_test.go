package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// committeeLeader returns the leader of a committee that the seal's leader does not sit in.
func committeeLeader(t *testing.T, fleet *testnet.Sealer) *trial {
	at := fleet.State.Epoch()
	c := slices.IndexFunc(at.Plan.Committees, func(c proof.Committee) bool { return !slices.Contains(c.Members, at.SealLeader) })
	s := voting(t, fleet, at.Plan.Committees[c].Leader(0))
	s.sealed(idle(fleet, s.params.Cycle())) // its first batch only says that it is alive
	s.sent = nil
	return s
}

func (s *trial) nextSlot() uint64 { return s.params.NextSlot(s.committee(), s.round()) }

func (s *trial) due(round uint64) time.Time { return s.state.Epoch().Due(s.params, round) }

// book returns the validator's answer to a bundle for a round, or nil.
func (s *trial) book(round uint64, b *ledger.Bundle) *wire.Booking {
	s.run(0)
	before := len(sentOf[*wire.Booking](s))
	s.submit(round, b)
	s.run(0)
	if answers := sentOf[*wire.Booking](s); len(answers) > before {
		return answers[before]
	}
	return nil
}

// proposed runs until a round is due, and returns the bundles that the validator has proposed for it.
func (s *trial) proposed(round uint64) []*ledger.Bundle {
	s.run(max(s.due(round).Sub(s.now), 0))
	for _, m := range sentOf[*wire.Proposal](s) {
		if m.Sequence == round && int(m.Committee) == s.committee() {
			return m.Batch.Bundles
		}
	}
	return nil
}

func TestABookedBundleIsProposedInItsSlotAndNoOther(t *testing.T) {
	fleet := newFleet(4, 4, inWavesOf(2))
	w := fleet.Writer(0)
	s := committeeLeader(t, fleet)
	first := s.nextSlot()
	round, b := first+s.params.Cycle(), owned(fleet, w, s.committee(), 1)
	for range 2 {
		if answer := s.book(round, b); !answer.Booked || answer.Slack != s.due(round).Sub(s.now) || answer.Number != b.ID.Number {
			t.Fatalf("the answer is %+v", answer)
		}
	}
	if len(s.proposed(first)) > 0 || len(sentOf[*wire.Pass](s)) != 1 || !slices.Equal(s.proposed(round), []*ledger.Bundle{b}) {
		t.Fatal("it has not passed the first slot, or not proposed the bundle once for its own")
	}
	s.run(time.Millisecond)
	if answer := s.book(round, owned(fleet, w, s.committee(), 1)); answer.Booked || answer.Slack != -time.Millisecond {
		t.Errorf("the answer to a late bundle is %+v", answer)
	}
	s.sealed(testnet.Content{Rounds: round - s.round(), Fenced: []int{s.committee()}})
	if len(s.proposed(s.nextSlot())) > 0 || s.Status().PooledBytes > 0 {
		t.Error("it keeps a bundle that its writer will book elsewhere")
	}
}

func TestWhatALeaderDoesNotBook(t *testing.T) {
	fleet := newFleet(4, 4, inWavesOf(2))
	w := fleet.Writer(0)
	spent := []*ledger.Bundle{owned(fleet, w, 0, 1), owned(fleet, w, 1, 1)}
	fleet.Seal(spent...)
	s := committeeLeader(t, fleet)
	own, slot, cycle := s.committee(), s.nextSlot(), s.params.Cycle()
	unsigned := owned(fleet, w, own, 1)
	unsigned.Signature[0]++
	_, key := fleet.Network.Party("a stranger")
	_, unknown := testnet.NewGeneration(fleet.Network.Roster.Network, 9, 1, key, key)
	for name, c := range map[string]struct {
		round  uint64
		bundle *ledger.Bundle
	}{
		"another committee's round":  {slot + 1, owned(fleet, w, own, 1)},
		"a sealed round":             {slot - cycle, owned(fleet, w, own, 1)},
		"a round far ahead":          {slot + 4*s.params.Window*cycle, owned(fleet, w, own, 1)},
		"the last round of all":      {1<<64 - 1, owned(fleet, w, own, 1)},
		"another lane's bucket":      {slot, owned(fleet, w, own+1, 1)},
		"a bundle that is logged":    {slot, spent[s.params.Lane(own)]},
		"a false signature":          {slot, unsigned},
		"a writer without its grant": {slot, owned(fleet, fleet.Network.WriterWith(0, 2, key), own, 1)},
		"an unknown processor":       {slot, unknown},
	} {
		if answer := s.book(c.round, c.bundle); answer == nil || answer.Booked || s.Status().PooledBytes > 0 {
			t.Errorf("for %s, the answer is %+v", name, answer)
		}
	}
	good := &wire.Submit{Round: slot, Bundles: []*ledger.Bundle{owned(fleet, w, own, 1)}}
	for _, from := range []wire.Peer{{Role: wire.Processor, ID: 1}, {Role: wire.Auditor}, wire.ToValidator(s.others(own)[0])} {
		if s.Receive(s.now, from, good); s.Status().PooledBytes > 0 {
			t.Errorf("%v has spent another's quota", from)
		}
	}
	s = voting(t, fleet, follower(fleet, own))
	if answer := s.book(s.nextSlot(), good.Bundles[0]); answer.Booked || answer.Slack != 0 {
		t.Errorf("a member that does not lead answers %+v", answer)
	}
}

// fitting returns as many of a writer's longest bundles as its quota admits to one batch, and one more.
func fitting(fleet *testnet.Sealer, w *testnet.Writer, committee int) (bundles []*ledger.Bundle, over *ledger.Bundle) {
	for work := 0; ; bundles = append(bundles, over) {
		over = bulky(fleet, w, committee)
		if work += over.Work(); work > int(fleet.State.Books().Quota(w.Processor).BatchWork) {
			return bundles, over
		}
	}
}

func withQuotaOf(bundles uint32) func(*ledger.Genesis) {
	return func(g *ledger.Genesis) { g.Quota.BatchWork = bundles * ledger.MaxBundleWork }
}

func TestALeaderKeepsEachProcessorToItsQuota(t *testing.T) {
	fleet := newFleet(2, 4, withBatchesOf(4*leastRoom), withQuotaOf(1))
	greedy, quiet := fleet.Writer(0), fleet.Writer(1)
	s := committeeLeader(t, fleet)
	slot, modest := s.nextSlot(), owned(fleet, quiet, s.committee(), 1)
	bundles, over := fitting(fleet, greedy, s.committee())
	s.submit(slot, bundles...)
	if s.book(slot, over).Booked || !s.book(slot+1, over).Booked || !s.book(slot, modest).Booked {
		t.Error("the quota is not one for each processor and slot")
	}
	s.submit(0, bulky(fleet, greedy, s.committee())) // an overdue bundle is no way round it
	if got := s.proposed(slot); len(got) != len(bundles)+1 || !slices.Contains(got, modest) {
		t.Errorf("it proposed %d bundles, where %d fit", len(got), len(bundles)+1)
	}
}

func TestReturnsFillAQuotaFromProtocol7On(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		begin := func() (*testnet.Sealer, func(committee int) []*ledger.Bundle) {
			fleet := newFleet(2, 4, withQuotaOf(1), func(g *ledger.Genesis) { g.Protocol = protocol })
			w, entry := fleet.Writer(0), testnet.Transfer(1, "0:1", "1:1", 1)
			entry.Returns = 1
			return fleet, func(committee int) (two []*ledger.Bundle) {
				for range 2 {
					w.Next = owned(fleet, w, committee, 1).ID.Number
					two = append(two, w.Bundle(slices.Repeat([]ledger.Entry{entry}, ledger.MaxChain/2+1)...))
				}
				return two
			}
		}
		fleet, returns := begin()
		s := committeeLeader(t, fleet)
		slot, two := s.nextSlot(), returns(s.committee())
		first, second := s.book(slot, two[0]).Booked, s.book(slot, two[1]).Booked
		s.submit(0, two[1])
		if fit := protocol < ledger.Protocol7; !first || second != fit || (len(s.proposed(slot)) == 2) != fit {
			t.Errorf("a leader books the first: %t, and the second: %t", first, second)
		}
		fleet, returns = begin()
		s = voting(t, fleet, follower(fleet, 0))
		s.hear(s.proposal(s.batch(0, returns(0)...), 0))
		if s.run(0); s.voted(proof.Prepare) != (protocol < ledger.Protocol7) {
			t.Errorf("a member votes for both: %t", s.voted(proof.Prepare))
		}
	})
}

// Its members may have the seal that ends the old protocol before it does.
func TestALeaderCountsReturnsOnceTheSwitchIsLogged(t *testing.T) {
	fleet := newFleet(2, 4, withQuotaOf(1), func(g *ledger.Genesis) { g.Protocol = ledger.Protocol6 })
	w, entry := fleet.Writer(0), testnet.Transfer(1, "0:1", "1:1", 1)
	entry.Returns = 1
	fleet.Seal(w.Bundle(fleet.Network.Approve(fleet.State.Books().Pending, ledger.KeyOf(7), &ledger.Amendment{Protocol: ledger.Protocol7})))
	s := committeeLeader(t, fleet)
	var booked []bool
	for range 2 {
		w.Next = owned(fleet, w, s.committee(), 1).ID.Number
		booked = append(booked, s.book(s.nextSlot(), w.Bundle(slices.Repeat([]ledger.Entry{entry}, ledger.MaxChain/2+1)...)).Booked)
	}
	if protocol := fleet.State.Roster().Protocol; protocol != ledger.Protocol6 || !booked[0] || booked[1] {
		t.Errorf("under protocol %d it books %v", protocol, booked)
	}
}

func TestMembersRefuseABatchThatBreaksTheRules(t *testing.T) {
	for name, c := range map[string]struct {
		add   func(fleet *testnet.Sealer, over *ledger.Bundle) *ledger.Bundle
		votes bool
	}{
		"another processor's bundle": {func(fleet *testnet.Sealer, _ *ledger.Bundle) *ledger.Bundle {
			return owned(fleet, fleet.Network.Writer(1, 1), 0, 1)
		}, true},
		"a bundle over the quota": {add: func(_ *testnet.Sealer, over *ledger.Bundle) *ledger.Bundle { return over }},
		"another lane's bundle": {add: func(fleet *testnet.Sealer, _ *ledger.Bundle) *ledger.Bundle {
			return owned(fleet, fleet.Network.Writer(1, 1), 1, 1)
		}},
		"an unknown processor's": {add: func(fleet *testnet.Sealer, _ *ledger.Bundle) *ledger.Bundle {
			return owned(fleet, fleet.Network.WriterWith(9, 1, keys.FromSeed([32]byte{})), 0, 1)
		}},
	} {
		fleet := newFleet(2, 4, withBatchesOf(4*leastRoom), withQuotaOf(1))
		w := fleet.Writer(0)
		s := voting(t, fleet, follower(fleet, 0))
		bundles, over := fitting(fleet, w, 0)
		s.hear(s.proposal(s.batch(0, append(bundles, c.add(fleet, over))...), 0))
		if s.run(0); s.voted(proof.Prepare) != c.votes || (len(sentOf[*wire.Proposal](s)) > 0) != c.votes {
			t.Errorf("with %s, it voted: %t, and passed the batch to %d", name, s.voted(proof.Prepare), len(sentOf[*wire.Proposal](s)))
		}
	}
}

// Processors take turns, so a batch that is full has something of each.
func TestAFullBatchLeavesNoProcessorOut(t *testing.T) {
	fleet := newFleet(2, 4, withBatchesOf(leastRoom))
	greedy, quiet := fleet.Writer(0), fleet.Writer(1)
	s := committeeLeader(t, fleet)
	for range 20 {
		s.submit(s.nextSlot(), bulky(fleet, greedy, s.committee()))
	}
	last := bulky(fleet, quiet, s.committee())
	s.submit(s.nextSlot(), last)
	batch := ledger.Batch{Bundles: s.proposed(s.nextSlot())}
	if !slices.Contains(batch.Bundles, last) || batch.Size() > leastRoom || batch.Size()+last.Size() <= leastRoom {
		t.Errorf("the batch has %d bytes, and the quiet processor's bundle: %t", batch.Size(), slices.Contains(batch.Bundles, last))
	}
}

func TestALeaderSignsOneBatchForEachSlotAcrossARestart(t *testing.T) {
	fleet := newFleet(2, 4, func(g *ledger.Genesis) { g.Params.Window = 40 })
	w := fleet.Writer(0)
	s := committeeLeader(t, fleet)
	round, began := s.nextSlot(), s.now
	s.submit(round, owned(fleet, w, s.committee(), 1))
	if len(s.proposed(round)) != 1 {
		t.Fatal("it has proposed nothing")
	}
	s.now = began.Add(-s.timing().Resume) // its clock is set back too, so the slot is still to come
	s.resume()
	s.submit(round, owned(fleet, w, s.committee(), 1))
	if len(s.proposed(round)) > 0 {
		t.Error("it has proposed another")
	}
}

// The processor fills its quota at the leader alone, with bundles whose bucket is about to move on. Members that lack
// those would take the leader for a censor.
func TestBundlesOfAnotherLaneKeepOutNoneThatIsOwed(t *testing.T) {
	fleet := newFleet(2, 4, inEpochsOf(100))
	w := fleet.Writer(0)
	s := committeeLeader(t, fleet)
	for s.round() < s.plan().LastRound-1 {
		s.sealed(idle(fleet, 1))
	}
	s.run(s.due(s.plan().LastRound).Sub(s.now))
	for range 3 {
		s.submit(0, bulky(fleet, w, s.committee()))
	}
	s.sealed(idle(fleet, 1))
	if s.leader() != s.config.Self {
		t.Fatal("it no longer leads")
	}
	b := bulky(fleet, w, s.committee())
	s.submit(0, b)
	if !slices.Contains(s.proposed(s.nextSlot()+s.params.Cycle()), b) && !slices.Contains(s.proposed(s.nextSlot()), b) {
		t.Error("it has left out the bundle that its members watch")
	}
}

// Making room for one more overdue bundle must cost little more than looking through the watch. Each time is the least of a
// hundred, so that a busy machine does not count.
func TestAFullWatchDoesNotMakeEachBundleCostly(t *testing.T) {
	fleet := newFleet(1, 4, func(g *ledger.Genesis) { g.Quota.BatchWork = 2 * ledger.MaxBatchBytes })
	s, w := voting(t, fleet, follower(fleet, 0)), fleet.Writer(0)
	least := func(bundles int) time.Duration {
		took := time.Hour
		for range bundles {
			b := owned(fleet, w, 0, 1)
			began := time.Now()
			s.submit(0, b)
			took = min(took, time.Since(began))
		}
		return took
	}
	least(1000)
	half := least(100)
	least(1100)
	if full := least(100); full > 50*half {
		t.Errorf("a bundle takes %v with a full watch, and %v with one that is half full", full, half)
	}
}

// Every booking is answered with a credit. A leader whose answers cost more as it fell behind would never recover.
func TestACreditCostsTheSameHoweverManyBundlesWait(t *testing.T) {
	cost := func(bundles int) (credit uint32, allocations float64) {
		fleet := newFleet(4, 4, inWavesOf(2))
		w, s := fleet.Writer(0), committeeLeader(t, fleet)
		round := s.nextSlot()
		for range bundles {
			s.book(round, owned(fleet, w, s.committee(), 1))
		}
		if proposed := len(s.proposed(round)); proposed != bundles {
			t.Fatalf("it has proposed %d bundles of %d", proposed, bundles)
		}
		ask := func() { s.Receive(s.now, wire.Peer{Role: wire.Processor, ID: 1}, &wire.Submit{}) }
		allocations = testing.AllocsPerRun(100, ask)
		s.run(0)
		credits := sentOf[*wire.Credit](s)
		return credits[len(credits)-1].Bytes, allocations
	}
	more, few := cost(1)
	less, many := cost(40)
	if many > few || less >= more {
		t.Errorf("beside one bundle, a credit of %d takes %v allocations; beside forty, one of %d takes %v", more, few, less, many)
	}
}
