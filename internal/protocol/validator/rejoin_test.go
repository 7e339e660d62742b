package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Complaints and reports are not saved as prepares and commits are. After a blackout, a liar that
// could pass them off as forgotten votes would keep the fleet from ever resuming.
func TestOnlyForgottenVotesShowAWriteAheadLogToBeOld(t *testing.T) {
	for phase, old := range map[proof.Phase]bool{proof.Prepare: true, proof.Commit: true, proof.Complaint: false, proof.Report: false} {
		s := restarted(t, newFleet(1, 4), 0)
		shown := s.signed(proof.Statement{Instance: s.instance(proof.Fleet), Phase: phase, View: 2, Sequence: 2})
		s.hear(1, &wire.Status{Nonce: s.config.Nonce, Head: s.state.Head(), Prepared: shown})
		s.hear(2, &wire.Status{Nonce: s.config.Nonce, Head: s.state.Head()})
		if s.run(2 * s.timing().Resume); s.Status().Current == old {
			t.Errorf("after a certificate of phase %d, it resumed: %t", phase, s.Status().Current)
		}
	}
}

func wiped(t *testing.T, fleet *testnet.Sealer, self ledger.ValidatorID) *trial {
	s := restarted(t, fleet, self)
	s.disk.Floor = nil
	s.start()
	return s
}

func TestAWipedValidatorRejoinsOnlyOnItsOwnNonce(t *testing.T) {
	for _, inHeader := range []bool{false, true} {
		fleet := newFleet(2, 4)
		s := wiped(t, fleet, follower(fleet, 0))
		for _, id := range s.others(proof.Fleet) {
			s.hear(id, &wire.Status{Nonce: s.config.Nonce, Head: s.state.Head()})
		}
		s.run(2 * s.timing().Resume)
		earlier := s.config.Nonce
		earlier[0]--
		for _, nonce := range []ledger.Nonce{{9}, earlier, s.config.Nonce} {
			if s.Status().Current {
				t.Fatalf("it rejoined before nonce %x was sealed (in a header: %t)", nonce, inHeader)
			}
			if !inHeader {
				s.sealed(testnet.Content{Nonces: []ledger.Nonce{nonce}})
				continue
			}
			block := s.rewritten(
				fleet.Execute(idle(fleet, 1)),
				func(h *proof.Header, _ proof.Closings) { h.Hailed = h.Hailed.With(nonce) },
			)
			s.hear(s.draft(block))
			s.seal(&block.Header)
		}
		if !s.Status().Current {
			t.Errorf("it has not rejoined (in a header: %t)", inHeader)
		}
	}
}

// In an earlier life it may have prepared or committed any slot in the window, even one of the next epoch.
func TestARejoinedValidatorEndorsesNothingUntilItsWindowIsSealed(t *testing.T) {
	for _, epoch := range []uint64{3000, 6} {
		for _, ownSlot := range []bool{false, true} {
			fleet := newFleet(2, 7, inEpochsOf(epoch))
			order := fleet.State.Epoch().Plan.Succession
			s := wiped(t, fleet, order[len(order)-1])
			free := s.round() + s.params.Window
			s.sealed(testnet.Content{Nonces: []ledger.Nonce{s.config.Nonce}})
			for s.round() <= free {
				content := testnet.Content{Passed: []int{s.committee()}}
				if ownSlot {
					content.Passed = nil
				}
				block, allowed := fleet.Execute(content), s.round() >= free
				s.run(s.params.Round)
				s.sent = nil
				s.offer(block)
				s.hear(s.draft(block))
				s.run(0)
				if s.preparedHeader() != (allowed || !ownSlot) ||
					!allowed && len(s.disk.Promises(s.instance(s.committee())).Accepted) > 0 {
					t.Fatalf("in round %d of %d it voted on the header: %t (own slot: %t)", s.round()+1, free, s.preparedHeader(), ownSlot)
				}
				s.seal(&block.Header)
			}
		}
	}
}

// Liars ask first, and change their nonces while each header is being sealed, so that none is ever settled.
func TestLiarsCannotKeepTheirPlacesAmongRejoiners(t *testing.T) {
	fleet := newFleet(8, 30)
	s := voting(t, fleet, fleet.State.Epoch().SealLeader)
	others := s.others(proof.Fleet)
	lie := func(turn byte) {
		for i, liar := range others[1:][:ledger.Faults(len(others))] {
			s.hear(liar, &wire.RejoinRequest{Nonce: ledger.Nonce{byte(i), turn, 7}})
		}
	}
	honest := ledger.Nonce{3: 1}
	lie(0)
	for turn := range byte(3) {
		s.hear(others[0], &wire.RejoinRequest{Nonce: honest})
		h := &s.ownDraft().Header
		if h.Hailed.Has(honest) {
			return
		}
		lie(turn + 1)
		s.seal(h)
	}
	t.Error("the honest nonce is in none of three headers")
}

// Too few peers may all be behind, and an answer to an earlier start may be of any age.
func TestAValidatorResumesOnlyOnAQuorumsFreshWord(t *testing.T) {
	s := restarted(t, newFleet(1, 7), 0)
	tell := func(nonce ledger.Nonce, peers []ledger.ValidatorID) bool {
		for _, id := range peers {
			s.hear(id, &wire.Status{Nonce: nonce, Head: s.state.Head()})
		}
		s.run(2 * s.timing().Resume)
		return s.Status().Voting
	}
	peers := s.others(proof.Fleet)
	if tell(ledger.Nonce{9}, peers) || tell(s.config.Nonce, peers[:3]) || tell(s.config.Nonce, peers[:3]) {
		t.Error("it resumed too soon")
	}
	if !tell(s.config.Nonce, peers[3:4]) {
		t.Error("it has not resumed")
	}
}

func TestASealShowsAWriteAheadLogToBeOld(t *testing.T) {
	for _, self := range []ledger.ValidatorID{0, 3} { // the fleet's seals have the votes of its first three
		s := restarted(t, newFleet(1, 4), self)
		s.sealed(testnet.Content{})
		s.start()
		for _, id := range s.others(proof.Fleet) {
			s.hear(id, &wire.Status{Nonce: s.config.Nonce, Head: s.state.Head()})
		}
		if s.run(2 * s.timing().Resume); s.Status().Voting != (self == 3) {
			t.Errorf("validator %d resumed: %t", self, s.Status().Voting)
		}
	}
}

// All the liars and as many honest laggards may be at the height of a backup, while the fleet goes on without them.
func TestALargeFleetNeedsAQuorumOfWitnessesToo(t *testing.T) {
	s := restarted(t, newFleet(32, 30, inWavesOf(4)), 500)
	needed, asked := proof.FleetOf(s.state.Roster()).Quorum()-1, map[ledger.ValidatorID]bool{}
	// A third of the fleet is dead, and one of the rest is slow.
	alive := slices.DeleteFunc(s.others(proof.Fleet), func(id ledger.ValidatorID) bool { return id%3 == 0 })
	if len(alive) != needed {
		t.Fatalf("%d are alive, and it needs %d", len(alive), needed)
	}
	for range 100 {
		s.sent = nil
		s.run(s.timing().Resume / 20)
		for _, e := range s.sent {
			if hello, ok := e.Message.(*wire.Hello); ok && hello.Poll {
				id := ledger.ValidatorID(e.To.ID)
				if asked[id] = true; slices.Contains(alive[1:], id) {
					s.hear(id, &wire.Status{Nonce: hello.Nonce, Head: s.state.Head()})
				}
			}
		}
	}
	if s.Status().Current || !asked[alive[0]] {
		t.Fatalf("with one witness too few, it resumed: %t; it has asked %d peers", s.Status().Current, len(asked))
	}
	s.hear(alive[0], &wire.Status{Nonce: s.config.Nonce, Head: s.state.Head()})
	if s.run(time.Millisecond); !s.Status().Voting {
		t.Error("it has not resumed")
	}
}

// After a blackout a quorum is at the backup's height, and a seal that holds a forgotten vote comes to light only later.
func TestAResumedValidatorStopsVotingWhenItFindsAVoteThatItHasForgotten(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		fleet := newFleet(1, 4)
		s := restarted(t, fleet, except(fleet.Network.Roster.Fleet, fleet.State.Epoch().SealLeader)[0])
		for _, id := range s.others(proof.Fleet) {
			s.hear(id, &wire.Status{Nonce: s.config.Nonce, Head: s.state.Head()})
		}
		if s.run(2 * s.timing().Resume); !s.Status().Voting {
			t.Fatal("it has not resumed")
		}
		if forgotten {
			s.replay(fleet.Commit(idle(fleet, 1)).Block)
		} else {
			h := s.emptyHeader(s.round(), s.now).Header
			s.hear(s.drafted(h, nil))
			for _, phase := range []proof.Phase{proof.Prepare, proof.Commit} {
				s.run(0)
				s.hear(s.sealLeader(), &wire.Certified{Certificate: *s.signed(h.Statement(phase, 0))})
			}
			s.run(0)
		}
		if status := s.Status(); status.Height != 2 || status.Voting == forgotten || (s.disk.Floor == nil) != forgotten {
			t.Errorf("forgotten: %t; it votes: %t, and trusts its write-ahead log: %t", forgotten, status.Voting, s.disk.Floor != nil)
		}
	}
}
