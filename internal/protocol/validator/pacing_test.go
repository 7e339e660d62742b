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

// These tests are about a fleet that does not keep up, and about leaders that would like more time.

func TestABookingBeyondTheGateIsKeptThroughAStall(t *testing.T) {
	fleet := newFleet(2, 4)
	w := fleet.Writer(0)
	s := committeeLeader(t, fleet)
	round, b := s.pace.Gate()+1, owned(fleet, w, s.committee(), 1)
	s.run(s.due(round).Sub(s.now) + time.Minute)
	if !s.book(round, b).Booked || len(s.proposed(round)) > 0 {
		t.Fatal("it has refused the bundle, or filled a slot that is not open")
	}
	s.replayed(s.emptyHeader(round-1, s.now))
	if !slices.Equal(s.proposed(round), []*ledger.Bundle{b}) {
		t.Error("the bundle is not in its slot")
	}
}

func TestWhatIsBookedIsProposedAndTheRestIsRefusedAtOnce(t *testing.T) {
	fleet := newFleet(2, 4, withBatchesOf(leastRoom))
	writers := []*testnet.Writer{fleet.Writer(0), fleet.Writer(1)}
	s := committeeLeader(t, fleet)
	for turn, round := 0, s.nextSlot(); turn < 2; turn, round = turn+1, round+s.params.Cycle() {
		var booked [2][]*ledger.Bundle
		for p, w := range writers {
			for range 20 {
				b := bulky(fleet, w, s.committee())
				if answer := s.book(round, b); answer.Booked {
					booked[p] = append(booked[p], b)
				} else if !answer.Full {
					t.Fatalf("the answer is %+v", answer)
				}
			}
		}
		if proposed := s.proposed(round); len(proposed) != len(booked[0])+len(booked[1]) || len(booked[1]) == 0 {
			t.Errorf("it has booked %d and %d bundles, and proposed %d", len(booked[0]), len(booked[1]), len(proposed))
		}
		if turn > 0 && len(booked[0]) != len(booked[1]) {
			t.Errorf("in its second turn the first to come gets %d bundles, and the other %d", len(booked[0]), len(booked[1]))
		}
	}
}

// The leader begins its view and calls its second try at once, or each at the last moment.
func TestNothingThatALeaderDoesMovesItsDeadline(t *testing.T) {
	var lasted []time.Duration
	for _, dawdles := range []bool{false, true} {
		fleet := newFleet(2, 7)
		s := voting(t, fleet, follower(fleet, 0))
		s.certify(proof.Statement{Instance: s.instance(proof.Fleet), Phase: proof.Complaint, View: 2})
		s.run(0)
		called := s.now
		for _, view := range []uint32{2, 3} {
			if dawdles {
				s.run(s.sealer.Overdue().Sub(s.now) - time.Millisecond)
			}
			s.enterSealView(view, nil)
			s.run(0)
		}
		s.until("it complains", func() bool { return s.complains() })
		if lasted = append(lasted, s.now.Sub(called)); s.now.Sub(called) > s.env.Timing.Tenure {
			t.Errorf("a leader has had %v", s.now.Sub(called))
		}
	}
	if lasted[1] > lasted[0]+time.Millisecond {
		t.Errorf("a prompt leader has %v, and one that dawdles %v", lasted[0], lasted[1])
	}
}

func TestADraftThatIsNotSealedMovesNoClock(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	s.hear(s.draft(s.emptyHeader(s.round(), s.now.Add(s.timing().Skew))))
	if s.run(0); !s.pace.Now().Equal(s.now) {
		t.Errorf("its rounds have moved by %v", s.pace.Now().Sub(s.now))
	}
}

// In another view the members could not commit that slot, and the whole fleet would need a second try.
func TestAMemberLetsAPreparedSlotBeSealedBeforeItComplains(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	s.hear(s.proposal(s.batch(0), 0))
	s.Link(s.now, s.leader(), false)
	if s.run(s.params.Round); s.voted(proof.Complaint) {
		t.Fatal("it complains under a slot that it has prepared")
	}
	if s.sealed(testnet.Content{}); !s.voted(proof.Complaint) {
		t.Error("it does not complain once that is sealed")
	}
}

// The next plan was drawn while that leader still led.
func TestALeaderThatWasJustDeposedDoesNotBeginTheNextEpoch(t *testing.T) {
	for _, deposed := range []bool{false, true} {
		fleet := newFleet(1, 7, inEpochsOf(200))
		s := voting(t, fleet, follower(fleet, 0))
		for fleet.State.Epoch().Next == nil {
			s.sealed(testnet.Content{})
		}
		if deposed {
			s.enterView(0, 1)
		}
		s.run(0)
		complains := slices.ContainsFunc(sentOf[*wire.Vote](s), func(v *wire.Vote) bool {
			return v.Phase == proof.Complaint && v.Instance == proof.Instance{Term: 1}
		})
		if complains != deposed {
			t.Errorf("it complains of the next epoch's first leader: %t (deposed: %t)", complains, deposed)
		}
	}
}

// A slow seal has the voters wait longer for the next height's slots, and that must not add to its leader's tenure.
func TestALeaderCannotLengthenItsTenureBySealingSlowly(t *testing.T) {
	fleet := newFleet(2, 7)
	w := fleet.Writer(0)
	s := voting(t, fleet, follower(fleet, 0))
	s.run(s.params.Round)
	block := s.emptyHeader(s.pace.Round(), s.now)
	s.hear(s.draft(block))
	s.run(s.env.Timing.Tenure * 7 / 20)
	s.seal(&block.Header)
	s.hear(s.proposal(s.batch(1, owned(fleet, w, 1, 1)), 0))
	s.enterSealView(1, nil)
	if s.run(0); s.sealer.Overdue().Sub(s.now) > s.env.Timing.Tenure {
		t.Errorf("with work waiting, it has %v for the height", s.sealer.Overdue().Sub(s.now))
	}
}

// Batches come in time, so only the seals themselves can show how slow the fleet is. At first none fits its first view.
func TestAFleetLearnsItsPaceFromSealsInLaterViews(t *testing.T) {
	for tenths := time.Duration(4); tenths <= 16; tenths++ {
		t.Run(fmt.Sprint("votes take ", int(tenths), " tenths of a seal"), func(t *testing.T) { learnsItsPace(t, tenths) })
	}
}

func learnsItsPace(t *testing.T, tenths time.Duration) {
	c := newCluster(t, testnet.Shape{Committees: 2, Size: 4, EpochRounds: 1000})
	c.delay = func(m wire.Message) time.Duration {
		if vote, is := m.(*wire.Vote); is && vote.Committee == proof.Fleet && (vote.Phase == proof.Prepare || vote.Phase == proof.Commit) {
			return c.timing.Seal * tenths / 10
		}
		return 0
	}
	c.run(30 * time.Second)
	settled := len(c.blocks)
	c.run(time.Minute)
	late := 0
	for i, block := range c.blocks[settled:] {
		if block.Seal.View != proof.Turn(c.blocks[settled+i-1].Seal.View) {
			late++
		}
	}
	if heights := len(c.blocks) - settled; heights == 0 || late > heights/10 {
		t.Errorf("%d of %d heights needed a change of view", late, heights)
	}
}
