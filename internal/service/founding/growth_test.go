package founding

import (
	"fmt"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Thirteen validators tolerate four liars, who are a quorum of six. Only a log of protocol 5 knows when that is safe.
func TestAFleetOutgrowsItsFoundersOnlyUnderProtocol5(t *testing.T) {
	folders, descriptors := founders(t)
	genesis := must(Assemble(charter, descriptors))
	genesis.Protocol = ledger.Protocol4
	roster, generate := ledger.NewRoster(genesis), generator(genesis.Hash())
	enact := func(changes Changes) {
		proposal := must(Propose(roster, changes))
		review, approved := must(proposal.Review(genesis)), proposal.Amendment
		for _, f := range folders {
			key := must(config.LoadLongTermKey(f.KeyFile(Operator, ""), config.Operator))
			approved.Approvals = append(approved.Approvals, must(review.Approve(key)).Approval)
		}
		roster = must(roster.Amend(keys.BLS, &approved))
	}
	var joiners []Member
	for i := range 7 {
		joiners = append(joiners, generate(folders[i%3], Validator, fmt.Sprint("new", i), fmt.Sprint("new:", 1+i)))
	}
	enact(Changes{Add: joiners[:3]})
	enact(Changes{Add: joiners[3:6]})
	_, err := Propose(roster, Changes{Add: joiners[6:]})
	wantError(t, err, "switch to that first")

	enact(Changes{Protocol: ledger.Protocol5})
	if enact(Changes{Add: joiners[6:]}); len(roster.Outgrown()) != 1 {
		t.Error("thirteen have not outgrown the six founders")
	}
}
