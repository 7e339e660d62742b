package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// asked waits for a request for blocks, and returns whom it is for.
func (s *trial) asked() (ledger.ValidatorID, *wire.GetBlocks) {
	s.t.Helper()
	s.sent = nil
	s.until("it asks for blocks", func() bool { return len(sentOf[*wire.GetBlocks](s)) > 0 })
	request := sentOf[*wire.GetBlocks](s)[0]
	e := s.sent[slices.IndexFunc(s.sent, func(e wire.Envelope) bool { return e.Message == wire.Message(request) })]
	return ledger.ValidatorID(e.To.ID), request
}

func TestAFetchedBlockNeedsItsSealAndItsEndorsement(t *testing.T) {
	for name, spoil := range map[string]func(s *trial, b *proof.Block){
		"a forged seal":        func(_ *trial, b *proof.Block) { forged(&b.Seal) },
		"no endorsement":       func(_ *trial, b *proof.Block) { b.Endorsement = nil },
		"a forged endorsement": func(s *trial, b *proof.Block) { b.Endorsement = forged(s.signed(b.Endorsement.Statement)) },
		"too few of one committee": func(s *trial, b *proof.Block) {
			b.Endorsement = s.signed(b.Endorsement.Statement, except(s.state.Roster().Fleet, s.members(2)[:2]...)...)
		},
		"another batch": func(_ *trial, b *proof.Block) {
			b.Slots = slices.Clone(b.Slots)
			b.Slots[0].Batch = &ledger.Batch{}
		},
	} {
		fleet := newFleet(3, 4)
		s := voting(t, fleet, follower(fleet, 0))
		block := fleet.Seal()
		spoilt := *block
		spoil(s, &spoilt)
		for _, answer := range []*proof.Block{&spoilt, block} {
			peer, request := s.asked()
			s.hear(peer, &wire.Blocks{Request: request.Request, Height: block.Header.Height, Blocks: []*proof.Block{answer}})
			s.run(0)
			if taken := s.state.Height() == block.Header.Height; taken != (answer == block) || len(s.shunned()) != 1 {
				t.Errorf("after a block with %s, it took one: %t, and shuns %v", name, taken, s.shunned())
			}
		}
	}
}

func TestOnlyAVerifiedHeadSendsAValidatorToACheckpoint(t *testing.T) {
	for _, forge := range []bool{false, true} {
		fleet := newFleet(2, 4, inEpochsOf(4))
		s := restarted(t, fleet, 0)
		for range 40 {
			fleet.Commit(testnet.Content{})
		}
		head := *fleet.State.Head()
		if forge {
			forged(&head.Seal)
		}
		s.hear(1, &wire.Status{Head: &head})
		effects, _ := s.Step(s.now)
		if (effects.Ahead == nil) != forge || (s.Status().KnownHeight == 1) != forge {
			t.Errorf("it would restore: %t, and knows of height %d (forged: %t)", effects.Ahead != nil, s.Status().KnownHeight, forge)
		}
	}
}

func TestEverySealOfAnAnswerIsChecked(t *testing.T) {
	const length = 40
	for _, spoilt := range []int{0, 1, 15, 16, 17, length - 1, -1} {
		fleet := newFleet(3, 4)
		s := voting(t, fleet, follower(fleet, 0))
		before := s.state.Height()
		var answer []*proof.Block
		for i := range length {
			block := *fleet.Seal()
			if i == spoilt {
				forged(&block.Seal)
			}
			answer = append(answer, &block)
		}
		peer, request := s.asked()
		s.checks.calls = 0
		s.hear(peer, &wire.Blocks{Request: request.Request, Height: fleet.State.Height(), Blocks: answer})
		s.run(0)
		taken := int(s.state.Height() - before)
		if spoilt >= 0 && (taken > spoilt || !slices.Equal(s.shunned(), []ledger.ValidatorID{peer})) {
			t.Errorf("with seal %d forged, it took %d blocks, and shuns %v", spoilt, taken, s.shunned())
		}
		if spoilt < 0 && (taken != length || s.checks.calls > length/8) {
			t.Errorf("it took %d true blocks, with %d checks of signatures", taken, s.checks.calls)
		}
	}
}

func TestARequestForBlocksIsRepeatedWhenItsConnectionBreaks(t *testing.T) {
	fleet := newFleet(1, 4)
	s := voting(t, fleet, follower(fleet, 0))
	peer, _ := s.asked()
	for range 40 {
		s.syncer.SuspectLag(peer)
		broke := s.now
		s.Link(s.now, peer, false)
		s.Link(s.now, peer, true)
		if peer, _ = s.asked(); peer == s.config.Self || s.now.Sub(broke) > 16*s.timing().Fetch {
			t.Fatalf("it asked validator %d after %v, and is validator %d", peer, s.now.Sub(broke), s.config.Self)
		}
	}
}

// One answer spans an amendment. The blocks after it count only under the new roster, though the old keys can seal others.
func TestSealsThatAreCheckedTogetherEndWithTheirRoster(t *testing.T) {
	for _, forge := range []bool{false, true} {
		fleet := newFleet(1, 7, inEpochsOf(24))
		n, self := fleet.Network, follower(fleet, 0)
		s := voting(t, fleet, self)
		before := s.state.Height()
		var amendment ledger.Amendment
		for i, id := range []ledger.ValidatorID{7, 8, (self + 1) % 7} {
			described, _, _ := n.Validator(7 + i)
			amendment.Validators = append(amendment.Validators, ledger.Change{ID: id, Validator: described})
		}
		fleet.Seal(fleet.Writer(0).Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &amendment)))
		for len(fleet.State.Roster().Amendments) == 0 {
			fleet.Seal()
		}
		want := fleet.State.Height()
		for range 8 {
			block := fleet.Seal()
			if !forge {
				want++
				continue
			}
			block.Header.Roster = n.Roster.Hash
			block.Seal = *s.signed(block.Header.Statement(proof.Commit, 0))
			block.Endorsement = s.signed(block.Header.Statement(proof.Prepare, 0))
			if err := block.Sealed.Verify(n.Scheme, n.Roster); err != nil {
				t.Fatal(err)
			}
		}
		peer, request := s.asked()
		s.hear(peer, &wire.Blocks{Request: request.Request, Height: fleet.State.Height(), Blocks: fleet.Blocks[before:]})
		if s.run(0); s.state.Height() != want || (len(s.shunned()) > 0) != forge {
			t.Errorf("it is at height %d, not %d, and shuns %v (forged: %t)", s.state.Height(), want, s.shunned(), forge)
		}
	}
}
