package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// There is no blackout: the fleet seals throughout. The validator starts from a backup, and for two seconds it hears
// only 40 liars of 960. It then replays seals that hold its own forgotten votes.
func TestFortyLiarsCannotMakeAnOldDiskVoteTwice(t *testing.T) {
	fleet := newFleet(32, 30, inWavesOf(4))
	self := except(fleet.Network.Roster.Fleet, fleet.State.Epoch().SealLeader)[0] // every seal has the first seats' votes
	s := voting(t, fleet, self)
	backup := s.disk
	backup.Records = slices.Clone(backup.Records)
	for range 5 {
		s.sealed(idle(fleet, 1))
	}
	first := s.emptyHeader(s.round(), s.now.Add(s.timing().Skew)).Header
	s.hear(s.drafted(first, nil))
	if s.run(0); !s.preparedHeader() {
		t.Fatal("it has not voted in its first life")
	}

	s.disk = backup
	s.start()
	for _, liar := range s.others(proof.Fleet)[:40] {
		s.hear(liar, &wire.Status{Nonce: s.config.Nonce, Head: s.state.Head()})
	}
	s.run(s.timing().Resume + time.Millisecond)
	for _, block := range fleet.Blocks[backup.Height:] {
		s.replay(block)
	}
	second := s.emptyHeader(s.round(), s.now).Header
	s.hear(s.drafted(second, nil))
	s.run(0)
	if vote := s.vote(proof.Fleet, proof.Prepare); vote != nil && vote.Digest != first.Hash() {
		t.Errorf("it has prepared %.6s and %.6s in view %d of height %d, after %d seals that showed its disk to be old",
			first.Hash(), vote.Digest, vote.View, vote.Term, len(fleet.Blocks)-int(backup.Height))
	}
}

// A peer drops what is over the sender's allowance, votes included. The new leader is honest, and so is this validator.
func TestADeadDraftIsNotFetchedFromTheNextLeader(t *testing.T) {
	fleet := newFleet(4, 4)
	s := voting(t, fleet, follower(fleet, 0))
	s.run(time.Duration(s.params.Window) * s.params.Round)
	h := s.emptyHeader(s.round()+s.params.Window, s.now).Header
	var closings proof.Closings
	for round := s.round() + 1; round <= h.Round; round++ {
		for c := range s.params.Committees {
			closings = append(closings, proof.Closing{Round: round, Committee: c, State: proof.Ordered, Digest: canon.Hash{1, byte(round), byte(c)}})
		}
	}
	s.hear(s.drafted(h, closings))
	s.run(s.timing().Seal)
	s.enterSealView(2, nil)
	s.run(0)
	s.sent = nil
	s.run(10 * time.Second)
	asked := slices.DeleteFunc(s.sent, func(e wire.Envelope) bool {
		_, wants := e.Message.(*wire.Want)
		return !wants || e.To != wire.ToValidator(s.sealLeader())
	})
	expected.Require(t, len(asked) == 0, "in 10 s it has asked the next leader %d times for the %d batches of a draft that is dead",
		len(asked), len(closings))
}

// The source passes on no true batch at all. One empty offer for a far view, in each turn, wipes its record.
func TestASourceThatPassesOnNothingGetsARival(t *testing.T) {
	for name, excuses := range map[string]bool{"in silence": false, "with empty offers": true} {
		fleet := newFleet(2, 7)
		s := voting(t, fleet, follower(fleet, 0))
		source := s.members(1)[s.seat()]
		s.hear(source, &wire.Presence{Current: true})
		farView := uint32(slices.Index(s.plan().Committees[1].Succession, source) + 7)
		for range 20 {
			block := fleet.Execute(testnet.Content{Passed: []int{0}, Nonces: []ledger.Nonce{{1}}})
			s.run(max(time.Unix(0, block.Header.Time).Sub(s.now), 0))
			if excuses {
				s.hear(s.proposal(s.batch(1), farView))
			}
			s.hear(s.draft(block))
			s.run(2 * s.timing().Fetch)
			s.hear(s.others(0)[0], &wire.Found{Batch: block.Slots[0].Batch})
			s.run(0)
			s.seal(&block.Header)
			s.hear(source, &wire.Presence{Current: true})
		}
		t.Run(name, func(t *testing.T) {
			changes := len(except(s.subscribedAt(1), source))
			expected.Require(t, changes > 0, "it has fetched %d batches in a row, and has %d other sources", s.count("batch_fetched"), changes)
		})
	}
}
