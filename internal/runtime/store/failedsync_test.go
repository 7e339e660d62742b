package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
)

const storyVolumes = 3

func volumeOf(number uint64) (*shares.Volume, shares.Share) {
	return &shares.Volume{Number: number, Runs: make([]shares.Run, 1)}, shares.Share{Index: uint16(number), Data: fmt.Append(nil, "shard ", number)}
}

func putVolumes(store *Store) (err error) {
	for number := range uint64(storyVolumes) {
		err = errors.Join(err, store.PutVolume(volumeOf(number)), store.ProfileShelf().PutVolume(volumeOf(number)))
	}
	return errors.Join(err, store.SetSafe(storyVolumes))
}

// holdings describes all that a store gives. It fails if any of that is wrong.
func (s *story) holdings(t *testing.T, store started) string {
	t.Helper()
	holes, pages := s.checkTruth(t, store)
	text := fmt.Sprintf("state %d, blocks %d with %d holes, %d pages missing, safe %d, live %s, shares",
		store.state.Height(), store.Height(), holes, pages, store.Safe(), describe(store.live))
	for _, shelf := range []shares.Shelf{store, store.ProfileShelf()} {
		for number := range shelf.Volumes() {
			v, want := volumeOf(number)
			if share, err := shelf.Share(v); err == nil && errorOf(shelf.Volume(number)) == nil && bytes.Equal(share.Data, want.Data) {
				text += fmt.Sprint(" ", number)
			}
		}
	}
	for _, span := range store.Checkpoints() {
		_, err := store.restore(s.network.Roster, s.network.Scheme, span)
		text += fmt.Sprintf(", checkpoint %v: %v", span, err)
	}
	return text
}

// runOn starts a store, uses it and stops it.
func (s *story) runOn(o Options, use func(*Store) error) error {
	store, err := Open(dir, o)
	if err != nil {
		return err
	}
	if _, _, err = store.Load(s.network.Roster, s.network.Scheme); err == nil {
		err = use(store)
	}
	return errors.Join(err, store.Close())
}

func TestASampleOfFailedSyncs(t *testing.T) { told().failSyncs(t, 5) }

// Each sync of each kind of file fails in turn, and the validator is started again. What it then holds must outlast a reboot.
func (s *story) failSyncs(t *testing.T, every int64) {
	t.Parallel()
	for _, kind := range []string{"log", "pinned log", "checkpoints", "profiles", "volumes", "coded-profiles", dir} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			folder, pinned := strings.CutPrefix(kind, "pinned ")
			step := int64(1)
			if slices.Contains([]string{"log", dir}, folder) {
				step = every
			}
			for failAt := int64(1); ; failAt += step {
				fs, syncs := created(t), new(atomic.Int64)
				cache := &testdisk.Cache{FS: testdisk.Of(fs), Pinned: pinned, Fails: func(path string) bool {
					return strings.Contains(path, folder) && syncs.Add(1) == failAt
				}}
				o, p := options(fs), new(progress)
				o.FS = cache
				if s.runOn(o, func(store *Store) error { return errors.Join(s.play(store, p), putVolumes(store)) }) == nil {
					if failAt == 1 || syncs.Load() >= failAt {
						t.Errorf("sync %d of %d failed, and the store did not say so", failAt, syncs.Load())
					}
					return
				}
				restarted := s.startWith(t, o)
				s.checkWhole(t, restarted, p.synced, p.appended)
				had := s.holdings(t, restarted)
				must(t, errors.Join(restarted.Close(), cache.Reboot()))
				rebooted := s.start(t, fs)
				if has := s.holdings(t, rebooted); has != had || rebooted.warnings.Load() > 0 {
					t.Fatalf("sync %d failed; it then had\n%s\nand after a reboot\n%s\n%v", failAt, had, has, rebooted.warnings.last.Load())
				}
				must(t, rebooted.Close())
			}
		})
	}
}
