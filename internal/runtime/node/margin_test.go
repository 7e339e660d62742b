package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAValidatorThatGetsNoBlocksDoesNotKnowTheMargin(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 1}).Sealer()
	synctest.Test(t, func(t *testing.T) {
		var p presence
		p.note(s.Commit(testnet.Content{Down: []ledger.ValidatorID{}}).Block, s.State.Roster())
		for _, wanted := range []bool{true, false} {
			time.Sleep(6 * time.Second)
			if _, margin, known := p.absent(); known != wanted || known && margin != 1 {
				t.Errorf("the margin is %d, and known is %v", margin, known)
			}
		}
	})
}
