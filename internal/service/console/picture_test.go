package console

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
)

func TestAPortPassesOnlyFromAValidatorThatHasLeft(t *testing.T) {
	p := newPicture(testnet.New(testnet.Shape{Committees: 1}).Roster, []string{"3=http://127.0.0.1:1"})
	for _, want := range []int{3, 2} {
		if p.report(0, &node.Status{ID: 2}, 0); p.targets[0].id != want {
			t.Errorf("the port is validator %d's, and not %d's", p.targets[0].id, want)
		}
		p.roster.Validators[3].Removed = true
	}
}
