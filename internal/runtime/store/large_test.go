package store

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/proof"
)

// largeBlocks returns two whose batches are written before the flush.
func largeBlocks(t *testing.T) (first, second *proof.Block) {
	sealer := testnet.New(testnet.Shape{}).Sealer()
	traffic := sealer.Traffic(1)
	first, second = sealer.Seal(traffic.Transfers(8, 2000)...), sealer.Seal(traffic.Transfers(8, 2000)...)
	if first.Slots[0].Batch.Size() <= maxPending {
		t.Fatal("the blocks are too small")
	}
	return first, second
}

func TestALargeBatchIsCarriedIntoTheNextSegment(t *testing.T) {
	first, second := largeBlocks(t)
	fs := created(t)
	store, err := Open(dir, options(fs))
	must(t, err)
	batch := &wal.Batch{Digest: second.Slots[0].Digest, Batch: second.Slots[0].Batch}
	must(t, store.Append(batch))
	old := newestSegment(t, fs)
	must(t, errors.Join(store.Append(&wal.Sealed{Block: first}), store.Sync()))
	fs = clone(fs, 0, nil)
	must(t, store.Close())

	store, err = Open(dir, options(fs))
	must(t, err)
	defer store.Close()
	got, err := store.Block(first.Header.Height)
	must(t, err)
	if live := store.Live(); newestSegment(t, fs) == old || !bytes.Equal(canon.Encode(got), canon.Encode(first)) ||
		live.Floor == nil || len(live.Records) != 1 || !bytes.Equal(canon.Encode(live.Records[0]), canon.Encode(batch)) {
		t.Errorf("no segment was begun, or the block differs, or the batch is lost: %d records are live", len(live.Records))
	}
}

func TestAWriteThatFailsBeforeTheFlushIsReported(t *testing.T) {
	block, _ := largeBlocks(t)
	var armed atomic.Bool
	store, err := Open(dir, options(onWrites(created(t), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, walSeries) && armed.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	must(t, err)
	defer store.Close()
	must(t, store.Append(&wal.Floor{}))
	armed.Store(true)
	if err := store.Append(&wal.Sealed{Block: block}); !errors.Is(err, errorfs.ErrInjected) || store.Sync() == nil {
		t.Errorf("Append says %v, and Sync %v", err, store.Sync())
	}
}
