package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
)

func TestSharesAreDurableOncePut(t *testing.T) {
	s := told()
	fs := s.written(t)
	store, numbers := s.start(t, fs), []uint64{volumesInFolder, 0, volumesInFolder - 1}
	defer store.Close()
	for _, number := range numbers {
		must(t, store.PutVolume(&shares.Volume{Number: number, Runs: make([]shares.Run, 1)}, shares.Share{Index: uint16(number), Data: []byte("shard")}))
	}
	must(t, store.SetSafe(7))
	after := s.start(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	defer after.Close()
	if after.Volumes() != volumesInFolder+1 || after.Safe() != 7 {
		t.Errorf("it has %d volumes, safe up to %d", after.Volumes(), after.Safe())
	}
	for _, number := range numbers {
		if share, err := after.Share(number); err != nil || share.Index != uint16(number) || string(share.Data) != "shard" {
			t.Errorf("volume %d has %+v: %v", number, share, err)
		}
	}
	if _, err := after.Volume(1); err == nil || after.Err() != nil {
		t.Errorf("a missing volume gives %v, and the store %v", err, after.Err())
	}
}

func TestDroppingSparesEarlierBlocksAndTheCheckpoints(t *testing.T) {
	s := told()
	store := s.start(t, s.written(t))
	defer store.Close()
	must(t, store.Drop(catchup.Span{First: 2, Last: s.height()}))
	if holes := store.Holes(); len(holes) != 1 || holes[0].First < 2 || holes[0].Last >= store.Checkpoints()[0].First {
		t.Errorf("blocks %v are gone, and the checkpoints are %v", holes, store.Checkpoints())
	}
}
