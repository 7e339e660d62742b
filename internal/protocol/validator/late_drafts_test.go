package validator

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Each draft has this validator's own time, and is on its way when a cut begins. A wrong clock would make both equally old.
func TestDraftsThatCutsHeldUpAreNotBlamedOnTheClock(t *testing.T) {
	s, block := voter(t, testnet.Content{})
	s.run(s.timing().Skew)
	for _, cut := range []time.Duration{3 * time.Second, 7 * time.Second} {
		drafted := s.now.UnixNano()
		leader, draft := s.draft(s.rewritten(block, func(h *proof.Header, _ proof.Closings) { h.Time = drafted }))
		s.run(cut)
		s.hear(leader, draft)
		if s.run(0); s.preparedHeader() {
			t.Fatalf("it has prepared a header that is %v old", cut)
		}
		s.enterSealView(s.nextTurn(), nil)
	}
	expected.Require(t, s.count("clock_skew") == 0, "it has logged clock_skew %d times", s.count("clock_skew"))
}
