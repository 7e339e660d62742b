package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// One read is held up, as on a crowded machine, for long enough to earn the longest rest.
func TestReceiptsGiveWayOnlyWhileTheFleetIsSlow(t *testing.T) {
	t.Parallel()
	var crowded atomic.Bool
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && crowded.Swap(false) {
			time.Sleep(2 * time.Second)
		}
		return nil
	}))
	f := startEdited(t, Options{Store: store.Options{FS: testdisk.Of(fs)}}, 0, nil, func(g *ledger.Genesis) {
		g.Params.Window, g.Params.EpochRounds = 48, 1000
	})
	f.current.Store(true)
	w := f.Writer(0, 1)
	f.commit(testnet.Content{Bundles: []*ledger.Bundle{w.Swap}})
	var heavy testnet.Content
	for size, key := 0, uint64(1); size < 2*heavyStint; size += heavy.Bundles[len(heavy.Bundles)-1].Size() {
		entries := make([]ledger.Entry, ledger.MaxEntries)
		for i := range entries {
			entries[i], key = testnet.Transfer(key, "0:1", "1:1", 1), key+1
		}
		heavy.Bundles = append(heavy.Bundles, w.Bundle(entries...))
	}
	f.commit(heavy)
	for range 2 * recentBlocks {
		f.sealer.Start = f.sealer.Start.Add(10 * time.Second)
		f.commit(testnet.Content{})
	}
	processor, auditor, question := f.connect(f.Processors[0]), f.connect(f.Auditor), &wire.GetReceipt{Position: 2}
	eventually(t, "the block is on the disk", func() bool {
		_, served := ask[wire.Message](auditor, question).(*wire.Receipt)
		return served
	})

	eventually(t, "a slow read begins a rest", func() bool { // unless the store read something else first
		crowded.Store(true)
		ask[*wire.Receipt](processor, question)
		processor.Send(question, 0)
		select {
		case <-processor.inbox:
			return false
		case <-time.After(time.Second):
			return true
		}
	})
	ask[*wire.Receipt](auditor, question)
	ask[*wire.Updates](f.connect(f.Processors[0]), &wire.GetUpdates{From: 3, Count: 2})

	for f.sealer.State.Epoch().Flight < uint8(epoch.MostFlight(f.Genesis.Params)) {
		f.commit(testnet.Content{})
	}
	recovered := time.Now()
	if next[*wire.Receipt](processor); time.Since(recovered) > maxRespite/2 {
		t.Error("the rest went on after the fleet had caught up")
	}
}
