package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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
		if share, err := after.Share(&shares.Volume{Number: number, Runs: make([]shares.Run, 1)}); err != nil || share.Index != uint16(number) || string(share.Data) != "shard" {
			t.Errorf("volume %d has %+v: %v", number, share, err)
		}
	}
	if _, err := after.Volume(1); err == nil || after.Err() != nil {
		t.Errorf("a missing volume gives %v, and the store %v", err, after.Err())
	}
}

func TestExtraShardsAreDurableOncePutAndGoOldestFirst(t *testing.T) {
	s := told()
	fs := s.written(t)
	store, numbers := s.start(t, fs), []uint64{volumesInFolder, volumesInFolder - 2}
	defer store.Close()
	for _, number := range numbers {
		must(t, store.PutExtras(number, []shares.Share{{Index: 1}, {Index: uint16(number), Data: []byte("shard")}}))
	}
	must(t, store.SetWidened(7))
	after := s.start(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	defer after.Close()
	for _, number := range numbers {
		if extras, err := after.Extras(number); err != nil || len(extras) != 2 || extras[1].Index != uint16(number) || string(extras[1].Data) != "shard" {
			t.Errorf("volume %d has %+v: %v", number, extras, err)
		}
	}
	for number := numbers[1]; number <= numbers[0]; number++ {
		if oldest, some := after.OldestExtras(); oldest != number || !some {
			t.Fatalf("the oldest are of volume %d, not %d", oldest, number)
		}
		must(t, after.DeleteExtras(number))
	}
	if _, some := after.OldestExtras(); some || after.Widened() != 7 || after.Volumes() != store.Volumes() {
		t.Errorf("it has extra shards: %v; it has %d volumes, and is widened up to %d", some, after.Volumes(), after.Widened())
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

func TestAFolderOfVolumesThatCannotBeListedStopsTheStart(t *testing.T) {
	s, fs := told(), created(t)
	must(t, s.runOn(options(fs), putVolumes))
	faulty, _ := badSectors(fs, errorfs.OpList, "volumes/0000000")
	if err := s.runOn(options(faulty), (*Store).Flush); !errors.Is(err, syscall.EIO) {
		t.Errorf("the start gave %v", err)
	}
}

func TestOnlyAnAbsentOrDamagedVolumeIsGone(t *testing.T) {
	s, fs := told(), created(t)
	const path = dir + "/volumes/0000000/0000000001"
	faulty, passed := badSectors(fs, errorfs.OpFileReadAt, path)
	store := s.start(t, faulty)
	defer store.Close()
	must(t, putVolumes(store.Store))
	v, want := volumeOf(1)
	if err := errors.Join(errorOf(store.Volume(1)), errorOf(store.Share(v))); err == nil || errors.Is(err, catchup.ErrGone) {
		t.Errorf("a failed read gives %v", err)
	}
	passed.Store(true)
	data := readFile(t, fs, path)
	data[3]++ // the descriptor's length
	writeFile(t, fs, path, data)
	if share, err := store.Share(v); !errors.Is(errorOf(store.Volume(1)), catchup.ErrGone) || string(share.Data) != string(want.Data) {
		t.Errorf("behind a rotten descriptor it finds %q: %v", share.Data, err)
	}
	last, _ := volumeOf(storyVolumes - 1)
	must(t, store.SetAside(last))
	after := s.start(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	defer after.Close()
	if files := list(t, fs, "volumes/0000000"); len(files) != storyVolumes || store.Volumes() != last.Number || after.Volumes() != last.Number {
		t.Errorf("with the last set aside it has %d volumes, then %d, in %v", store.Volumes(), after.Volumes(), files)
	}
}
