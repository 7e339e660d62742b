package call

import (
	"fmt"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
)

func TestAClientThatCannotTellYetIsNoInternalError(t *testing.T) {
	if p := ProblemOf(fmt.Errorf("a look-up: %w", client.ErrPending)); !p.Passing() {
		t.Errorf("it gives %d %s", p.Status, p.Code)
	}
}
