package node

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAValidatorThatIsNotCurrentGivesAnAuditorItsLogButNotTheEnd(t *testing.T) {
	f := start(t, Options{})
	f.pay(2, 1)
	auditor, height, position := f.connect(f.Auditor), f.sealer.State.Height(), f.sealer.State.Books().Position
	if got := ask[*wire.Blocks](auditor, &wire.GetBlocks{From: 1, Count: wire.MaxBlocks}); uint64(len(got.Blocks)) != height {
		t.Errorf("got %d blocks of %d", len(got.Blocks), height)
	}
	if got := ask[*wire.Blocks](auditor, &wire.GetBlocks{From: 1}); got.Height != height {
		t.Errorf("it holds %d blocks, and says %d", height, got.Height)
	}
	ask[*wire.Receipt](auditor, &wire.GetReceipt{Position: position})
	for _, beyond := range []wire.Message{&wire.GetBlocks{From: height + 1, Count: 1}, &wire.GetReceipt{Position: position + 1}} {
		if got := ask[*wire.Refusal](auditor, beyond); got.Reason != wire.Lagging {
			t.Errorf("got %#v", got)
		}
	}
	if got := ask[*wire.Routes](auditor, &wire.Follow{From: 1}); got.Height != math.MaxUint64 {
		t.Errorf("it says that the log ends at height %d", got.Height)
	}
	f.current.Store(true)
	eventually(t, "it gives its height", func() bool { return ask[*wire.Routes](auditor, &wire.Follow{From: 1}).Height == height })
}

func TestARestartedValidatorShowsItsLastBlocks(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	last := s.Seal(s.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 5))).Header
	shown := newFeed(s.State, proof.TrustGenesis(s.State.Roster())).after(0, maxBlocksShown)
	if n := len(shown); n == 0 || shown[n-1].Height != last.Height || shown[n-1].Position != last.Position {
		t.Errorf("at height %d it shows %+v", last.Height, shown)
	}
}

func TestTheStatusHasTheTimeAtWhichItWasAskedFor(t *testing.T) {
	f := start(t, Options{})
	var status Status
	eventually(t, "it has a status", func() bool {
		asked := time.Now()
		_, body := f.get("/status", nil)
		return json.Unmarshal([]byte(body), &status) == nil && !status.Time.Before(asked)
	})
}
