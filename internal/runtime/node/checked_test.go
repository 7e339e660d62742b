package node

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
)

// trusting is a replica that has not noticed any hole.
type trusting struct {
	Core
	height uint64
}

func (c trusting) Step(time.Time) (e catchup.Effects, _ time.Time) {
	e.Send = []wire.Envelope{{Message: &wire.Holdings{Archived: c.height}}}
	return e, time.Time{}
}

func (trusting) Status() catchup.Status { return catchup.Status{Complete: true} }

func TestClaimsWaitForTheStoreAndForTheNextSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const height, sweep = 20, time.Second
		network, dir := testnet.New(testnet.Shape{}), t.TempDir()
		disk, err := store.Open(dir, store.Options{})
		must(t, err)
		defer disk.Close()
		core := &checked{Core: trusting{height: height}, disk: disk, sweep: sweep}
		claims := func(when string, archived uint64, complete bool) {
			t.Helper()
			effects, _ := core.Step(time.Now())
			if got := effects.Send[0].Message.(*wire.Holdings).Archived; got != archived || core.Status().Complete != complete {
				t.Fatalf("%s it claims %d blocks; complete: %v", when, got, core.Status().Complete)
			}
		}
		claims("before any scrub", 0, false)

		_, _, err = disk.Load(network.Roster, network.Scheme)
		must(t, err)
		sealer := network.Sealer()
		for len(sealer.Blocks) < height {
			sealer.Seal()
		}
		for _, b := range sealer.Blocks {
			must(t, disk.Append(&wal.Sealed{Block: b}))
		}
		must(t, disk.Flush())
		claims("with blocks that it wrote itself", height, true)

		segments, _ := filepath.Glob(filepath.Join(dir, "log", "*.journal"))
		for _, path := range segments {
			must(t, os.Truncate(path, 0))
		}
		if _, err := disk.Block(5); err == nil {
			t.Fatal("a block was read from an empty file")
		}
		claims("after a reader met damage", 4, false)
		time.Sleep(2 * sweep)
		if core.Status().Complete {
			t.Fatal("it is complete although the replica has had no step in which to see the hole")
		}
		claims("once the replica has had its say", 4, true)
	})
}
