//go:build long

package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// measured is a disk of some size, which notes the most that its files have taken.
type measured struct {
	disk.FS
	t          *testing.T
	mem        vfs.FS
	size, peak *uint64
}

func (d measured) used() (used uint64) {
	for _, path := range allFiles(d.t, d.mem, "coded-profiles") {
		info, err := d.mem.Stat(path)
		must(d.t, err)
		used += uint64(info.Size())
	}
	*d.peak = max(*d.peak, used)
	return used
}

func (d measured) Space(string) (free, total uint64, err error) {
	return *d.size - min(d.used(), *d.size), *d.size, nil
}

// The guide asks for room for two tomes. Live blocks and files that are rounded up take some of that. With far less, the repair must stop, and not the validator.
func TestAValidatorThatIsMovedStaysWithinItsDisk(t *testing.T) {
	c := chainOf(sixteenUnder(ledger.LatestProtocol), 3*shares.Tome+1, 4<<10)
	bound := vfs.NewCrashableMem()
	c.fill(t, dir, options(bound))
	k := c.keep(t, dir, options(bound), 0)
	k.until(t, "the binding", k.bound)
	for tenths, fits := range map[uint64]bool{18: true, 5: false} {
		mem := killed(bound)
		o := options(mem)
		d := measured{o.FS, t, mem, new(uint64), new(uint64)}
		*d.size, o.FS = d.used()+d.used()/3*tenths/10, d
		k := c.keep(t, dir, o, 1)
		if fits {
			k.until(t, "the new shares", func() bool { return k.complete() && k.bound() })
			k.checkShelf(t, k, 1, len(c.volumes))
		} else {
			k.pass(time.Minute)
		}
		if d.used(); *d.peak >= *d.size || k.complete() != fits {
			t.Errorf("with room for %d tenths of a tome, it took %d bytes of %d, and that it is complete is %t", tenths, *d.peak, *d.size, k.complete())
		}
	}
}
