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
