package store

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
)

// full is a disk that has no room until a file is deleted.
type full struct {
	disk.FS
	freed *atomic.Bool
}

func (d full) Space(string) (free, total uint64, err error) {
	if d.freed.Load() {
		free = 1 << 20
	}
	return free, 1 << 21, nil
}

func TestAShorterKeepFreesAFullDisk(t *testing.T) {
	s, c := told(), someVolumes()
	coded := s.written(t)
	store := s.start(t, coded)
	for _, model := range c.volumes[:s.height()-1] { // each of one block
		v, h := *model, &s.blocks[model.Last].Header
		if v.Time, v.Position = h.Time, h.Position; v.Number > 0 {
			below, err := store.Volume(v.Number - 1)
			must(t, err)
			v.Previous = below.Hash()
		}
		must(t, store.PutVolume(&v, shares.Share{Data: c.shards[0]}))
	}
	const safe = 12
	must(t, errors.Join(store.SetSafe(safe), store.Close()))
	for name, c := range map[string]struct {
		keep  time.Duration
		fate  func(*Store) // of the folder, before it is loaded
		frees bool
	}{
		"the default": {0, nil, false}, "an hour": {time.Hour, nil, false}, "a millisecond": {time.Millisecond, nil, true},
		"a backup":                    {time.Millisecond, (*Store).Distrust, false},
		"a stamp that cannot be read": {time.Millisecond, func(s *Store) { s.Postpone(func() bool { return true }) }, false},
		"a recent restart order":      {time.Millisecond, func(s *Store) { s.order.value.Store(1) }, false},
	} {
		keep, frees := c.keep, c.frees
		freed := new(atomic.Bool)
		o := options(onWrites(killed(coded), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove {
				freed.Store(true)
			} else if !freed.Load() && slices.Contains([]errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt}, op.Kind) {
				return syscall.ENOSPC
			}
			return nil
		}))
		o.FS, o.KeepsWhole = full{o.FS, freed}, keep
		store, err := Open(dir, o)
		if must(t, err); c.fate != nil {
			c.fate(store)
		}
		state, _, err := store.Load(s.network.Roster, s.network.Scheme)
		if holes := store.Holes(); frees && (err != nil || state.Height() != s.height() || len(holes) != 1 || holes[0].Last > safe) || !frees && len(holes) > 0 {
			t.Errorf("with %s it has the holes %v: %v", name, holes, err)
		}
		_ = store.Close()
	}
}

func TestOldClaimsCountOnlyAboveTheLastRestartOrder(t *testing.T) {
	store, err := Open(dir, options(created(t)))
	must(t, err)
	defer store.Close()
	n := testnet.New(testnet.Shape{})
	log := n.Sealer()
	for range 5 {
		log.Seal()
	}
	roster := n.Order(n.Roster, &log.State.Head().Header).Roster
	store.order.value.Store(orderMark(roster.Incarnation()))
	if first, known := store.sinceDisaster(roster.Amendments); !known || first != log.State.Height()+1 {
		t.Errorf("after an order at height %d, they count from %d: %t", log.State.Height(), first, known)
	}
	if _, known := store.sinceDisaster(nil); known {
		t.Error("they count by a checkpoint from before the order")
	}
}

func TestASmallDiskHasSeveralSegments(t *testing.T) {
	store, err := Open(dir, Options{FS: tight{options(created(t)).FS, 64 << 20}})
	if must(t, errors.Join(err, store.Close())); store.segmentBytes > 8<<20 {
		t.Errorf("they have %d bytes", store.segmentBytes)
	}
}
