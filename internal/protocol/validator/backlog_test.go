package validator

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// backlogged returns a member that holds its committee's next two batches, of which the first has the bundles that are returned.
// The leader may repeat those in the second.
func backlogged(t *testing.T, repeated bool) (*trial, []*ledger.Bundle) {
	fleet := newFleet(2, 4)
	w := fleet.Writer(0)
	s := voting(t, fleet, follower(fleet, 0))
	bundles := []*ledger.Bundle{owned(fleet, w, 0, 100), owned(fleet, w, 0, 100)}
	first, second := s.batch(0, bundles...), s.batch(0)
	if second.Round++; repeated {
		second.Bundles = bundles
	}
	s.run(s.due(second.Round).Sub(s.now))
	s.hear(s.proposal(first, 0))
	s.hear(s.proposal(second, 0))
	if s.run(0); s.slots.Get(second.Round, 0).Proposed == nil {
		t.Fatal("it does not hold the second batch")
	}
	return s, bundles
}

// credit returns that of a processor which has sent nothing.
func (s *trial) credit() uint32 {
	s.Receive(s.now, wire.Peer{Role: wire.Processor, ID: 1}, &wire.Submit{})
	s.run(0)
	credits := sentOf[*wire.Credit](s)
	return credits[len(credits)-1].Bytes
}

func TestABundleThatALeaderRepeatsCountsOnceUntilItIsLogged(t *testing.T) {
	// credits returns those before and after the seal of the first batch's round.
	credits := func(repeated, logged bool) (before, after uint32) {
		s, bundles := backlogged(t, repeated)
		content := testnet.Content{Rounds: 1, Fenced: []int{0}}
		if logged {
			content = testnet.Content{Rounds: 1, Bundles: bundles}
		}
		before = s.credit()
		s.sealed(content)
		return before, s.credit()
	}
	once, afterOnce := credits(false, true)
	twice, afterTwice := credits(true, true)
	if once != twice {
		t.Errorf("a repeat changes the credit from %d to %d", once, twice)
	}
	if afterOnce != afterTwice {
		t.Errorf("a repeat of what is logged changes the credit from %d to %d", afterOnce, afterTwice)
	}
	_, gone := credits(false, false)
	if _, waiting := credits(true, false); waiting >= gone {
		t.Errorf("after a fence, the credit is %d if the bundles wait in the next batch, and %d if they do not", waiting, gone)
	}
}
