package node

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/runtime/polite"
)

func TestAValidatorThatReplaysGivesWayEvenIfItLeads(t *testing.T) {
	var s catchup.Status
	s.LeadsSeal = true
	leading := rankOf(&s)
	if s.FarBehind = true; leading != polite.Leading || rankOf(&s) != polite.Replaying {
		t.Errorf("a leader has the rank %d, and %d while it replays", leading, rankOf(&s))
	}
}
