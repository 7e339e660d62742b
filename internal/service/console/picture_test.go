package console

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
)

func TestTheViewHasNoPassword(t *testing.T) {
	p := newPicture(testnet.New(testnet.Shape{Committees: 1}).Roster, []string{"http://ada:se@cret@127.0.0.1:1", "ada:secret@127.0.0.1:2"})
	p.report(0, nil, 0)
	p.report(1, nil, 0)
	if v := p.view(time.Now()); len(v.Laggards) != 2 || strings.Contains(fmt.Sprint(*v), "cret") {
		t.Errorf("the view is %+v", *v)
	}
}

func TestAPortPassesOnlyFromAValidatorThatHasLeft(t *testing.T) {
	p := newPicture(testnet.New(testnet.Shape{Committees: 1}).Roster, []string{"3=http://127.0.0.1:1"})
	for _, want := range []int{3, 2} {
		if p.report(0, &node.Status{ID: 2}, 0); p.targets[0].id != want {
			t.Errorf("the port is validator %d's, and not %d's", p.targets[0].id, want)
		}
		p.roster.Validators[3].Removed = true
	}
}
