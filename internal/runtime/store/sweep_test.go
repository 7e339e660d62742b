package store

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// outage fails one call of the file layer, and then those that its spread picks, until it is healed.
type outage struct {
	sync.Mutex
	countdown int
	spread    func(first, later errorfs.Op) bool
	first     *errorfs.Op
	healed    bool
}

func (o *outage) inject(op errorfs.Op) error {
	o.Lock()
	defer o.Unlock()
	if o.countdown--; o.healed {
		return nil
	}
	if o.countdown == 0 {
		o.first = &op
	} else if o.first == nil || !o.spread(*o.first, op) {
		return nil
	}
	return syscall.EIO
}

func (o *outage) heal() {
	o.Lock()
	defer o.Unlock()
	o.healed = true
}

func (o *outage) pending() bool {
	o.Lock()
	defer o.Unlock()
	return o.first == nil
}

func isRead(op errorfs.Op) bool { return op.Kind.ReadOrWrite() == errorfs.OpIsRead }

var spreads = map[string]func(first, later errorfs.Op) bool{
	"one call": func(_, _ errorfs.Op) bool { return false },
	"one file": func(first, later errorfs.Op) bool { return later.Path == first.Path },
	"the reads of one folder's files": func(first, later errorfs.Op) bool {
		return isRead(later) && later.Kind != errorfs.OpList && strings.HasPrefix(later.Path, vfs.Default.PathDir(first.Path)+"/")
	},
}

func owned(fs vfs.FS) Options {
	o := options(fs)
	o.Owner = new(ledger.ValidatorID)
	return o
}

func TestASampleOfFailedCalls(t *testing.T) { told().failCalls(t, 61) }

// A fault begins at each call of the file layer in turn, whatever its kind, during a start, the scrub, a patrol of checkpoints and the repair
// of a share. Then it passes. That start may stop, but the next must find all that was stored.
func (s *story) failCalls(t *testing.T, every int) {
	t.Parallel()
	stored := s.prunedDisk(t) // so that no replay makes up for a loss
	must(t, s.runOn(owned(stored), putVolumes))
	before := s.startWith(t, owned(killed(stored)))
	had := s.holdings(t, before)
	must(t, before.Close())
	for name, spread := range spreads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for call, reached := 1, true; reached && !t.Failed(); call += every {
				synctest.Test(t, func(t *testing.T) {
					fs, fault := killed(stored), &outage{countdown: call, spread: spread}
					err := s.runOn(owned(errorfs.Wrap(fs, errorfs.InjectorFunc(fault.inject))), func(store *Store) error {
						elapse(scrubRetry / 2)
						if fault.pending() {
							elapse(checkpointPause + scrubRetry)
						}
						for _, shelf := range []shares.Shelf{store, store.ProfileShelf()} {
							v, share := volumeOf(1)
							_, _ = shelf.Share(v)
							_ = shelf.PutVolume(v, share) // a failure stops the store
						}
						fault.heal()
						elapse(2 * scrubRetry)
						return nil
					})
					if reached = fault.first != nil; !errors.Is(err, syscall.EIO) {
						must(t, err)
					}
					after := s.startWith(t, owned(fs))
					defer after.Close()
					if has := s.holdings(t, after); has != had {
						t.Errorf("call %d failed: %s; it had\n%s\nand has\n%s", call, fmt.Sprint(fault.first), had, has)
					}
				})
			}
		})
	}
}
