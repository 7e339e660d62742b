package history

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestStoredHistoriesKnowTheirLullAndMemoKeys(t *testing.T) {
	testdisk.EachStored(t, "../../../..", "all-files-*", func(t *testing.T, dir string) {
		genesis, err := config.LoadGenesis(dir + "/genesis.json")
		if err != nil {
			t.Fatal(err)
		}
		open := func(folder string, p ledger.ProcessorID) *Store {
			s, err := Open(dir+folder+"/history", Options{Genesis: genesis, Processor: p, Horizon: time.Second, Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = s.Close() })
			return s
		}
		if v := open("/side/quiet", ledger.Authority).next; v.lull == 0 || v.lull >= v.floor.Position {
			t.Errorf("the last event before position %d is taken to be at %d", v.floor.Position, v.lull)
		}
		if changes := open("/data/gateway-0", 0).memoMarks.Load().changes(); changes != 32 {
			t.Errorf("%d changes of memo keys have their positions", changes)
		}
	})
}
