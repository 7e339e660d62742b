package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A liar adds up an endorsement before the leader can, and shows it only to voters. Those pass on no more prepares.
func TestAVoterShowsTheEndorsementToALeaderThatStillAsksForIt(t *testing.T) {
	s, block := voter(t, testnet.Content{})
	leader, draft := s.draft(block)
	s.hear(leader, draft)
	others := slices.DeleteFunc(s.others(proof.Fleet), func(id ledger.ValidatorID) bool { return id == leader })
	endorsement := s.signed(block.Header.Statement(proof.Prepare, 0), s.others(proof.Fleet)...)
	s.hear(others[0], &wire.Certified{Certificate: *endorsement})
	s.run(s.timing().Grace)
	s.sent = nil
	s.hear(leader, &wire.Relay{Inner: draft})
	s.run(0)
	if !slices.ContainsFunc(s.sent, func(e wire.Envelope) bool {
		c, ok := e.Message.(*wire.Certified)
		return ok && e.To == wire.ToValidator(leader) && c.Statement == endorsement.Statement
	}) {
		t.Error("the leader gets neither votes nor their sum")
	}
}
