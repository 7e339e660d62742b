package store

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAPeersTomeUnderItsOwnMarkIsNotTakenForChecked(t *testing.T) {
	own := boundDisk(t)
	peers := killed(own)
	k := twoTomes().keep(t, dir, options(peers), 1)
	for _, v := range k.volumes[:shares.Tome] {
		must(t, k.Bind(v, k.share(v.Number, 1), 1))
	}
	writeFile(t, own, firstTome, readFile(t, peers, firstTome))
	k = twoTomes().keep(t, dir, options(own), 0)
	k.until(t, "the repair", k.complete)
	k.checkShelf(t, k, 0, len(k.volumes))
}

func TestATomeThatLacksItsLastByteIsNotTakenForChecked(t *testing.T) {
	fs := boundDisk(t)
	data := readFile(t, fs, firstTome)
	writeFile(t, fs, firstTome, data[:len(data)-1])
	k := twoTomes().keep(t, dir, options(fs), 0)
	k.until(t, "the repair", k.complete)
	k.checkShelf(t, k, 0, len(k.volumes))
}

func TestDoubtedTomesAreReadWholeAtTheNextStart(t *testing.T) {
	fs := boundDisk(t)
	must(t, twoTomes().keep(t, dir, options(fs), 0).store.DoubtTomes())
	k := twoTomes().keep(t, dir, options(fs.CrashClone(vfs.CrashCloneCfg{})), 0)
	k.until(t, "the start", k.complete)
	if slices.Sort(k.read); len(slices.Compact(k.read)) != len(k.volumes) {
		t.Error("it is complete before it has read every share")
	}
}

// The scrub may take weeks to come to that share, and until then every try would write most of a tome.
func TestAShareThatABindingFindsRottenIsClaimedNoLonger(t *testing.T) {
	t.Parallel()
	c, fs := chainOf(sixteenUnder(ledger.LatestProtocol), 2*shares.Tome+1, 64), vfs.NewMem()
	c.fill(t, dir, options(fs))
	k := c.keep(t, dir, options(fs), 0)
	k.until(t, "the start", k.complete)
	const rotten = 2*shares.Tome - 300
	writeFile(t, fs, dir+"/coded-profiles/0000000/0000001748", appendValue(nil, c.volumes[rotten]))
	k.read, k.silent = nil, true
	k.until(t, "the binding", func() bool { return slices.Contains(k.read, rotten) })
	if k.read[len(k.read)-2] != rotten-1 {
		t.Fatal("the scrub came to it first")
	} else if k.complete() {
		t.Error("it is complete with a share that it knows to be rotten")
	}
	k.silent = false
	k.until(t, "the repair", func() bool { return k.complete() && k.bound() })
	k.checkShelf(t, k, 0, len(k.volumes))
}

// tight is a disk on which only a tome's draft takes room.
type tight struct {
	disk.FS
	room int64
}

const tomeDraftPath = dir + "/coded-profiles/" + draftName

func (d tight) free() int64 {
	if info, err := d.Stat(tomeDraftPath); err == nil {
		return max(0, d.room-info.Size())
	}
	return d.room
}

func (d tight) Space(string) (free, total uint64, err error) {
	return uint64(d.free()), uint64(d.room), nil
}

// A full disk would stop the validator. A tome's first volume, of a quiet hour, says nothing about the others.
func TestABindingLeavesRoomForTheWriteAheadLog(t *testing.T) {
	t.Parallel()
	const shareBytes = 8 << 10
	const tome = shares.Tome * shareBytes
	for room, fits := range map[int64]bool{tome * 3 / 2: false, tome * 7 / 4: true, tome * 5 / 2: true} {
		mem := vfs.NewMem()
		o := options(mem)
		d := tight{o.FS, room}
		o.FS = d
		k := twoTomes().keep(t, dir, o, 0)
		must(t, k.PutVolume(k.volumes[0], shares.Share{}))
		writeFile(t, mem, tomeDraftPath, make([]byte, room)) // of a process that was killed
		err := k.Bind(k.volumes[0], shares.Share{}, 0)
		for _, v := range k.volumes[1:shares.Tome] {
			if err == nil {
				err = k.Bind(v, shares.Share{Data: make([]byte, shareBytes)}, 0)
			}
			if d.free() < room/2 && (room != tome*7/4 || d.free() < tome/2) { // where it only just fits, half a tome
				t.Fatalf("at volume %d, it has left %d of %d bytes", v.Number, d.free(), room)
			}
		}
		if _, left := d.Stat(tomeDraftPath); fits != (err == nil) || !errors.Is(left, fs.ErrNotExist) || k.store.Err() != nil {
			t.Errorf("with room for %d bytes, it gives %v, and its draft %v", room, err, left)
		}
	}
}
