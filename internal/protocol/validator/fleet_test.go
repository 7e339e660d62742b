package validator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests run clusters, in simulated time.

// steady has no change of epoch in a test's time.
var steady = testnet.Shape{Committees: 4, Size: 4, EpochRounds: 3000}

// flawless loads the cluster, and fails the test unless each round is sealed before the next is due, with its bundle,
// and without any timeout or detour.
func (c *cluster) flawless(rounds int) {
	c.t.Helper()
	clear(c.events)
	if missed, longest := c.load(rounds); missed > 0 || longest >= c.params.Round || len(c.events) > 0 {
		c.t.Errorf("%d bundles missed their rounds, and a round took %v; the events are %v", missed, longest, c.events)
	}
}

func TestEachRoundIsSealedWithoutAnyTimer(t *testing.T) {
	for _, shape := range []testnet.Shape{{Committees: 1}, {Committees: 3}, {Committees: 8}, {Committees: 2, Size: 7, Reserves: 3}} {
		shape.EpochRounds = steady.EpochRounds
		newCluster(t, shape).flawless(30)
	}
}

func TestAChangeOfEpochCostsNoRound(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 4, Size: 7, EpochRounds: 20})
	c.flawless(120)
	order := c.network.Sealer().State.Epoch().Plan.Succession
	for _, block := range c.blocks {
		if h := block.Header; h.Proposer != order[0] {
			t.Fatalf("validator %d leads the seal in epoch %d, and the order is %v", h.Proposer, h.Epoch, order)
		}
	}
}

// The old epoch's last seal is held up. A new validator's votes could not be checked before it.
func TestAnEpochBeginsBeforeTheLastIsSealedUnlessTheRosterChanges(t *testing.T) {
	for _, amended := range []bool{false, true} {
		c := newCluster(t, testnet.Shape{Committees: 2, Size: 7, EpochRounds: 60})
		if amended {
			party, _ := c.network.Party("joiner")
			c.commit(
				c.writer.Bundle(c.network.Approve(c.log.Roster(), ledger.KeyOf(0), &ledger.Amendment{Processors: []ledger.Party{party}})),
			)
		}
		last := c.log.Epoch().Plan.LastRound
		c.load(int(last - 2 - c.nextRound()))
		certified := false
		c.drop = func(_, _ ledger.ValidatorID, m wire.Message) bool {
			certificate, isCertificate := m.(*wire.Certified)
			certified = certified || isCertificate && certificate.Committee != proof.Fleet && certificate.Term == 1
			draft, isDraft := m.(*wire.Draft)
			return isDraft && draft.Header.Round >= last
		}
		b := c.payment()
		c.book(last+1, b)
		c.run(c.log.Epoch().Due(c.params, last+1).Add(c.params.Round / 2).Sub(c.now))
		if c.log.Epoch().Plan.Epoch != 0 || certified == amended {
			t.Fatalf("in epoch %d, the next has a certificate: %t (amended: %t)", c.log.Epoch().Plan.Epoch, certified, amended)
		}
		c.drop = nil
		c.until("the next epoch has a seal", func() bool { return c.log.Epoch().Round > last })
		if !amended && c.loggedIn(b) != last+1 {
			t.Error("the work that was done early is lost")
		}
		c.commit(b)
	}
}

// withholds has two of a committee's four prepare its batches, and then vote for no header that has one.
func (c *cluster) withholds(committee int) {
	liars := except(c.members(committee), c.log.Epoch().Plan.Committees[committee].Leader(0))[:2]
	c.drop = func(_, to ledger.ValidatorID, m wire.Message) bool {
		draft, isDraft := m.(*wire.Draft)
		return isDraft && draft.Header.Endorsers.Has(committee) && slices.Contains(liars, to)
	}
}

func TestACommitteeThatWithholdsCostsASecondTryAndIsBenched(t *testing.T) {
	c := newCluster(t, steady)
	guilty, leader := c.apart(), c.log.Epoch().SealLeader
	c.withholds(guilty)
	for c.events["second_try"]+c.events["seal_view"] == 0 {
		c.commit(c.payment())
	}
	retried := c.blocks[slices.IndexFunc(c.blocks, func(b *proof.Block) bool { return b.Seal.View > 0 })]
	blamed := slices.ContainsFunc(
		retried.Slots,
		func(f proof.Filled) bool { return int(f.Committee) == guilty && f.State == proof.Withheld },
	)
	if retried.Seal.View != 1 || retried.Header.Proposer != leader || retried.Header.Endorsers.Has(guilty) || !blamed ||
		!c.log.Epoch().Benched(c.log.Params(), guilty) {
		t.Fatalf("view %d sealed %+v", retried.Seal.View, retried.Closings())
	}
	if retried.Header.Endorsers == 0 {
		t.Errorf("the other committees' batches were thrown away: %+v", retried.Closings())
	}
	missed, _ := c.load(400)
	leaders := slices.CompactFunc(
		slices.Clone(c.blocks),
		func(a, b *proof.Block) bool { return a.Header.Proposer == b.Header.Proposer },
	)
	// The first few tries come close together, and may cost one leader its place.
	if tries := c.events["second_try"]; tries > 8 || missed > 2*tries || len(leaders) > 2 {
		t.Errorf("there were %d second tries, %d bundles missed their rounds, and %d have led", tries, missed, len(leaders))
	}
}

// Liars that let a first try pass, and then spoil the second, cost one leader its place. The next asks nothing of them.
func TestASecondTryThatIsSpoiltIsFollowedByOneWithoutBatches(t *testing.T) {
	c := newCluster(t, steady)
	c.withholds(c.apart())
	withheld := c.drop
	c.drop = func(from, to ledger.ValidatorID, m wire.Message) bool {
		vote, isVote := m.(*wire.Vote)
		return isVote && vote.Committee == proof.Fleet && vote.View%2 == 1 && vote.Endorsers != 0 || withheld(from, to, m)
	}
	withholding := func(b *proof.Block) bool {
		return slices.ContainsFunc(b.Slots, func(f proof.Filled) bool { return f.State == proof.Withheld })
	}
	for range 40 {
		if !slices.ContainsFunc(c.blocks, withholding) {
			c.commit(c.payment())
		}
	}
	at := slices.IndexFunc(c.blocks, withholding)
	if at < 0 {
		t.Fatal("nobody was benched")
	}
	if block := c.blocks[at]; block.Seal.View != 3 || block.Header.Endorsers != 0 {
		t.Errorf("view %d sealed %+v", block.Seal.View, block.Closings())
	}
}

func TestACommitteeThatSwallowsSecondDraftsIsBenched(t *testing.T) {
	c := newCluster(t, steady)
	guilty := c.apart()
	c.withholds(guilty)
	withheld, benched := c.drop, false
	c.drop = func(from, to ledger.ValidatorID, m wire.Message) bool {
		draft, isDraft := m.(*wire.Draft)
		return isDraft && draft.View%2 == 1 && draft.Header.Endorsers != 0 || withheld(from, to, m)
	}
	for i := 0; i < 40 && !benched; i++ {
		c.commit(c.payment())
		benched = c.log.Epoch().Benched(c.params, guilty)
	}
	if !benched {
		t.Error("nobody was benched in 40 payments")
	}
}

// With no stand-in it cannot be benched, and its members replace leader after leader. The log must go on all the same.
func TestTheOnlyCommitteeOfALaneWithholds(t *testing.T) {
	shape := steady
	shape.Edit = inWavesOf(4)
	c := newCluster(t, shape)
	c.withholds(c.apart())
	if _, longest := c.load(40); longest > 4*c.timing.Seal {
		t.Errorf("a round took %v", longest)
	}
	c.drop = nil
	c.run(time.Duration(c.params.Window) * c.params.Round)
	if missed, _ := c.load(20); missed > 0 {
		t.Errorf("afterwards, %d bundles missed their rounds", missed)
	}
}

// Nobody but the leader learns that the header is endorsed, and then it dies with most of a committee.
func TestAHeaderIsSealedOrDroppedWholeWhenItsEndorsersDie(t *testing.T) {
	for _, locked := range []bool{false, true} {
		c := newCluster(t, steady)
		b, leader := c.payment(), c.log.Epoch().SealLeader
		round := c.nextRound()
		for slices.Contains(c.members(c.params.CommitteeAt(round, c.params.LaneOf(b.ID, 0))), leader) {
			round++
		}
		committee, endorsed := c.book(round, b), false
		c.drop = func(_, _ ledger.ValidatorID, m wire.Message) bool {
			certificate, isCertificate := m.(*wire.Certified)
			endorses := isCertificate && certificate.Endorsers.Has(committee)
			endorsed = endorsed || endorses
			return endorses && !locked
		}
		c.until("the header is endorsed", func() bool { return endorsed })
		c.nodes[leader].dead = true
		c.run(2 * hop)
		for _, id := range c.members(committee)[:3] {
			c.nodes[id].dead = true
		}
		c.until("its round is sealed", func() bool { return c.log.Epoch().Round >= round })
		if (c.loggedIn(b) == round) != locked {
			t.Errorf("the bundle is logged in round %d of %d (locked: %t)", c.loggedIn(b), round, locked)
		}
		c.commit(b)
	}
}

// They die silently, so no connection says that they are gone.
func TestDeadSuccessorsArePassedOverTogether(t *testing.T) {
	for _, shape := range []testnet.Shape{{Committees: 1, Size: 37}, {Committees: 6, Size: 7}} {
		shape.EpochRounds = steady.EpochRounds
		outage := func(dead uint32) time.Duration {
			c := newCluster(t, shape)
			c.load(3)
			at, height := c.log.Epoch(), c.log.Height()
			for n := range dead {
				c.nodes[at.SealLeaderAfter(n)].dead = true
			}
			took := c.until("a successor is found", func() bool { return c.events["seal_view"] > 0 })
			c.until("a header is sealed", func() bool { return c.log.Height() > height })
			if h := c.head(); h.Header.Proposer != at.SealLeaderAfter(dead) || h.Seal.View != dead*proof.SealViews {
				t.Errorf("with %d dead, view %d was sealed", dead, h.Seal.View)
			}
			return took
		}
		skip := DefaultTiming(newFleet(1, 4).State.Params().Round).Skip
		if one, twelve := outage(1), outage(12); twelve > one+3*skip {
			t.Errorf("%+v: a dead leader costs %v, and %v with eleven successors", shape, one, twelve)
		}
	}
}

func TestADeadLeaderOfACommitteeIsReplaced(t *testing.T) {
	c := newCluster(t, steady)
	committee := c.apart()
	c.nodes[c.log.Epoch().Plan.Committees[committee].Leader(0)].dead = true
	if _, longest := c.load(20); longest > 2*c.timing.Seal {
		t.Errorf("meanwhile, a round took %v", longest)
	}
	if missed, _ := c.load(20); missed > 0 || c.log.Epoch().Views[committee] != 1 || c.events["seal_view"] > 0 {
		t.Errorf(
			"then %d bundles missed their rounds, in view %d; the events are %v",
			missed,
			c.log.Epoch().Views[committee],
			c.events,
		)
	}
}

func TestACensorIsReplacedAndItsVictimIsLogged(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 1, Size: 7, EpochRounds: 3000})
	censor, b := c.log.Epoch().Plan.Committees[0].Leader(0), c.payment()
	c.drop = func(_, to ledger.ValidatorID, m wire.Message) bool {
		return to == censor && len(wire.Bundles(m)) > 0 && wire.Name(m) == "Submit"
	}
	for _, id := range except(c.members(0), censor) {
		c.submit(id, 0, b)
	}
	took := c.until("the bundle is logged", func() bool { return c.loggedIn(b) > 0 })
	if c.log.Epoch().Views[0] != 1 || took > 4*c.timing.Heartbeat {
		t.Errorf("it took %v, in view %d", took, c.log.Epoch().Views[0])
	}
}

func TestWorkGoesOnFromThePresentAfterAStall(t *testing.T) {
	for _, epoch := range []uint64{steady.EpochRounds, 20} {
		shape := steady
		shape.EpochRounds = epoch
		c := newCluster(t, shape)
		c.drop = func(_, _ ledger.ValidatorID, _ wire.Message) bool { return true }
		c.run(time.Minute)
		c.drop = nil
		height := c.log.Height()
		c.until("the log reaches the present", func() bool { return c.log.Epoch().Round+c.params.Window/2 >= c.nextRound() })
		c.run(2 * c.timing.Seal)
		headers := c.log.Height() - height
		if missed, longest := c.load(20); headers > 8 || missed > 0 || longest >= c.params.Round {
			t.Errorf("it took %d headers; then %d bundles missed their rounds, and a round took %v", headers, missed, longest)
		}
	}
}

// The leader's clock is the log's, so the others' rounds must come round to it.
func TestClocksThatDifferALittleCostNoViewChange(t *testing.T) {
	const off = 150 * time.Millisecond
	for _, clocks := range [][]time.Duration{{0, off, -off}, {off, -off, 0}, {-off, 0, off}} {
		c := newCluster(t, steady, clocks...)
		for range 30 {
			if took := c.commit(c.payment()); took > 3*c.params.Round+2*off {
				t.Fatalf("with clocks %v, a bundle took %v; the events are %v", clocks, took, c.events)
			}
		}
		if c.events["seal_view"]+c.events["committee_view"] > 0 {
			t.Errorf("with clocks %v, the events are %v", clocks, c.events)
		}
	}
}

func TestAWrongClockCannotMoveTheLogs(t *testing.T) {
	for _, off := range []time.Duration{time.Hour, 10 * time.Second, -10 * time.Second, -time.Hour} {
		c := newCluster(t, steady)
		wrong := c.log.Epoch().SealLeader
		c.nodes[wrong].clock = off
		c.nodes[wrong].wakeAt = c.now
		c.run(3 * c.timing.Heartbeat)
		for range 10 {
			c.commit(c.payment())
		}
		for i, block := range c.blocks {
			if drift := time.Unix(0, block.Header.Time).Sub(c.sealedAt[i]); drift.Abs() > c.timing.Skew+2*c.timing.Seal {
				t.Fatalf("with a clock that is %v off, header %d is %v off", off, i+1, drift)
			}
		}
		c.run(c.params.Round / 2)
		if c.head().Header.Proposer == wrong || c.nodes[wrong].state.Height() != c.log.Height() {
			t.Errorf(
				"with a clock that is %v off, it still leads, or is at height %d of %d",
				off,
				c.nodes[wrong].state.Height(),
				c.log.Height(),
			)
		}
	}
}

// Each column of eight lies on two machines. The first to get a batch on one passes it to the others there.
func TestABatchCrossesTheNetworkOnceForEachMachine(t *testing.T) {
	shape := testnet.Shape{Committees: 8, EpochRounds: steady.EpochRounds}
	machine := func(id ledger.ValidatorID) int { return int(id) % 8 }
	shape.Edit = func(g *ledger.Genesis) {
		for id := range g.Validators {
			g.Validators[id].Address = fmt.Sprintf("machine%d:%d", machine(ledger.ValidatorID(id)), 1000+id)
		}
	}
	c := newCluster(t, shape)
	sent, crossed := map[proof.Statement]int{}, map[proof.Statement]int{}
	c.drop = func(from, to ledger.ValidatorID, m wire.Message) bool {
		if p, isProposal := m.(*wire.Proposal); isProposal {
			sent[p.Statement]++
			if machine(from) != machine(to) {
				crossed[p.Statement]++
			}
		}
		return false
	}
	c.flawless(10)
	c.run(c.params.Round / 2)
	for batch := range sent {
		if sent[batch] != len(c.nodes)-1 || crossed[batch] != 7 {
			t.Errorf("a batch was sent %d times, and %d between machines", sent[batch], crossed[batch])
		}
	}
}

// They differ by more than a slot's grace, so a committee's leader that went by its own would be fenced at every turn.
// A leader of the seal whose clock is slow looks late, and may be replaced.
func TestRoundsFollowTheClockOfTheSealsLeader(t *testing.T) {
	for _, sign := range []time.Duration{1, -1} {
		c := newCluster(t, steady)
		leader := c.nodes[c.log.Epoch().SealLeader]
		leader.clock, leader.wakeAt = sign*c.timing.Skew*2/3, c.now
		for range 2 {
			clear(c.events)
			for range 30 {
				c.commit(c.payment())
			}
		}
		if len(c.events) > 0 || sign > 0 && !leader.Status().LeadsSeal || slices.Max(c.log.Epoch().Views) > 0 {
			t.Errorf("with its clock %v off, the views are %v and the events %v", leader.clock, c.log.Epoch().Views, c.events)
		}
	}
}
