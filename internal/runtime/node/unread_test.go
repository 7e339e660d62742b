package node

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
)

func TestABlockThatCannotBeReadIsNotCalledGone(t *testing.T) {
	var failing atomic.Bool
	f := start(t, Options{Store: store.Options{FS: testdisk.Of(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".journal") {
			return syscall.EIO
		}
		return nil
	})))}})
	f.current.Store(true)
	f.pay(2*recentBlocks, 3)
	processor := f.connect(f.Processors[1])
	ask[*wire.Receipt](processor, &wire.GetReceipt{Request: 1, Position: 2})
	failing.Store(true)
	for _, request := range []wire.Message{
		&wire.GetReceipt{Position: 2}, &wire.GetReceipt{Position: 2}, &wire.GetUpdates{Processor: 1, From: 1, Count: 2},
	} {
		if got := ask[*wire.Refusal](processor, request); got.Reason != wire.Busy {
			t.Errorf("%#v was refused with %#v", request, got)
		}
	}
}
