package node

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/spare"
)

func TestNoVoterAndNoClientWaitsForTheBudget(t *testing.T) {
	var s historyServer
	s.start(&node{budget: spare.Unmeasured(), feed: &feed{head: &head{height: 1000}}})
	peer := wire.ToValidator(1)
	for name, c := range map[string]struct{ got, want *spare.Job }{
		"a client":            {s.jobOf(wire.Peer{Role: wire.Processor}, &wire.GetChunk{}), nil},
		"a voter's lost seal": {s.jobOf(peer, &wire.GetBlocks{From: 999}), nil},
		"a replay":            {s.jobOf(peer, &wire.GetBlocks{From: 900}), s.replaying},
		"a restoration":       {s.jobOf(peer, &wire.GetPackedChunk{}), s.replaying},
		"a repair":            {s.jobOf(peer, &wire.GetShard{}), s.repairing},
	} {
		if c.got != c.want {
			t.Errorf("%s is served by the wrong job", name)
		}
	}
}
