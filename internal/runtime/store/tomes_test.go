package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// longChain is coded profiles, in volumes that all have the same shards.
type longChain struct {
	*testnet.Network
	books   *ledger.Books
	code    shares.Code
	volumes []*shares.Volume
	shards  [][]byte
}

func chainOf(shape testnet.Shape, volumes, shardBytes int) *longChain {
	c := &longChain{Network: testnet.New(shape)}
	c.books = c.Sealer().State.Books()
	c.code, _ = shares.CodeOf(c.Genesis)
	var pages []*wire.Page
	for size := 0; size < c.code.Needed*shardBytes; size += len(canon.Encode(pages[0])) {
		pages = append(pages, &wire.Page{Profiles: slices.Repeat([][]byte{bytes.Repeat([]byte{byte(1 + len(pages))}, 200)}, min(ledger.ProfilePage, 1+shardBytes/200))})
	}
	places := make([]int, c.code.Shards)
	for i := range places {
		places[i] = i
	}
	model, held, err := c.code.CodePages(0, 1, pages, places)
	if err != nil {
		panic(err)
	}
	c.shards = make([][]byte, c.code.Shards)
	for _, share := range held {
		c.shards[share.Index] = share.Data
	}
	for number := range uint64(volumes) {
		v := *model
		if v.Number, v.Last, v.Runs = number, number+1, []shares.Run{{First: number + 1}}; number > 0 {
			v.Previous = c.volumes[number-1].Hash()
		}
		c.volumes = append(c.volumes, &v)
	}
	return c
}

// share returns that of a validator. The networks have one region, so its place is its ID.
func (c *longChain) share(number uint64, id int) shares.Share {
	index := c.code.Deal(number, id+1)[id]
	return shares.Share{Index: uint16(index), Data: c.shards[index]}
}

// fill gives each volume a file of its own, as 537f0ad does.
func (c *longChain) fill(t testing.TB, path string, o Options) {
	store, err := Open(path, o)
	must(t, err)
	for _, v := range c.volumes {
		must(t, store.ProfileShelf().PutVolume(v, c.share(v.Number, 0)))
	}
	must(t, store.Close())
}

// keeping is a keeper on a real store. It has time of its own, and peers that answer at once.
type keeping struct {
	*longChain
	*shares.Keeper
	Shelf
	store  *Store
	now    time.Time
	silent bool // the peers
	read   []uint64
}

func (c *longChain) keep(t testing.TB, path string, o Options, id ledger.ValidatorID) *keeping {
	store, err := Open(path, o)
	must(t, err)
	t.Cleanup(func() { _ = store.Close() })
	k := &keeping{longChain: c, Shelf: store.ProfileShelf(), store: store, now: testnet.Start}
	config := shares.Config{Self: id, Identity: c.Identities[id], Timing: validator.DefaultTiming(0), Bindery: k.Shelf}
	disk := shares.ProfileDisk{Shelf: k, Pages: uint64(len(c.volumes)), Whole: func(uint64) (*wire.Page, error) { return nil, catchup.ErrGone }}
	k.Keeper = shares.New(k.now, config, disk, shares.View{Height: 1, Time: k.now.UnixNano(), Books: c.books, Current: true})
	return k
}

func (k *keeping) Share(v *shares.Volume) (shares.Share, error) {
	k.read = append(k.read, v.Number)
	return k.Shelf.Share(v)
}

// describing is a peer's shelf.
type describing struct{ *keeping }

func (d describing) Volume(number uint64) (*shares.Volume, error) { return d.volumes[number], nil }

func (k *keeping) step() {
	k.Work(k.now)
	effects := k.Step(k.now)
	for _, e := range effects.Send {
		if m := e.Message.(*wire.GetShard); !k.silent {
			data := k.code.Serve(shares.ProfileDisk{Shelf: describing{k}}, &wire.GetShard{Volume: m.Volume, Index: max(m.Index, wire.Descriptors)}).Data
			if int(m.Index) < len(k.shards) {
				data = k.shards[m.Index]
			}
			k.Receive(k.now, ledger.ValidatorID(e.To.ID), &wire.Shard{Request: m.Request, Data: data})
			effects.Step = k.now
		}
	}
	k.now = slices.MaxFunc([]time.Time{k.now, slices.MinFunc([]time.Time{effects.Step, effects.Work}, time.Time.Compare)}, time.Time.Compare)
}

func (k *keeping) until(t testing.TB, what string, done func() bool) {
	t.Helper()
	for end := k.now.Add(time.Hour); !done(); k.step() {
		if k.now.After(end) {
			t.Fatalf("it waits in vain for %s, with %+v", what, k.Status())
		}
	}
}

func (k *keeping) pass(length time.Duration) {
	for end := k.now.Add(length); k.now.Before(end); {
		k.step()
	}
}

func (k *keeping) complete() bool   { return k.Status().Unchecked == 0 }
func (k *keeping) incomplete() bool { return !k.complete() }

func (k *keeping) bound() bool {
	for tome := range uint64(len(k.volumes)-1) / shares.Tome {
		if !k.Checked(tome, int(k.Self)) {
			return false
		}
	}
	return true
}

// checkShelf fails unless a shelf has so many volumes, each with a validator's share.
func (c *longChain) checkShelf(t testing.TB, shelf Shelf, id, count int) {
	t.Helper()
	for number, want := range c.volumes[:count] {
		v, err := shelf.Volume(uint64(number))
		must(t, err)
		share, err := shelf.Share(v)
		if must(t, err); v.Hash() != want.Hash() || !bytes.Equal(canon.Encode(&share), canon.Encode(new(c.share(v.Number, id)))) {
			t.Fatalf("volume %d differs", number)
		}
	}
	if shelf.Volumes() != uint64(count) {
		t.Fatalf("it has %d volumes", shelf.Volumes())
	}
}

const (
	looseVolumes = 8
	firstTome    = dir + "/coded-profiles/0000000000.tome"
)

func sixteenUnder(protocol ledger.Protocol) testnet.Shape {
	return testnet.Shape{Committees: 4, Size: 4, Regions: 1, Protocol: protocol}
}

var twoTomes = sync.OnceValue(func() *longChain { return chainOf(sixteenUnder(ledger.LatestProtocol), 2*shares.Tome+looseVolumes, 64) })

var boundOnce struct {
	sync.Once
	*vfs.MemFS
}

// boundDisk returns a copy of a disk on which those have been bound.
func boundDisk(t *testing.T) *vfs.MemFS {
	t.Parallel()
	boundOnce.Do(func() {
		fs := vfs.NewCrashableMem()
		twoTomes().fill(t, dir, options(fs))
		k := twoTomes().keep(t, dir, options(fs), 0)
		k.until(t, "the binding", k.bound)
		must(t, k.SetScrubbed(0))
		boundOnce.MemFS = fs.CrashClone(vfs.CrashCloneCfg{})
	})
	return killed(boundOnce.MemFS)
}

func TestVolumesAreBoundIntoFewFilesAndAStartReadsOnlyTheRest(t *testing.T) {
	fs := boundDisk(t)
	k := twoTomes().keep(t, dir, options(fs), 0)
	if k.until(t, "the start", k.complete); len(k.read) != looseVolumes {
		t.Errorf("the start read %d shares", len(k.read))
	}
	if files := list(t, fs, "coded-profiles", "coded-profiles/0000000"); len(files) > looseVolumes+6 {
		t.Errorf("it has the files %v", files)
	}
	k.checkShelf(t, k, 0, len(k.volumes))
}

func TestNothingIsBoundWhileTheFolderMayGoBackToAnEarlierProgram(t *testing.T) {
	t.Parallel()
	c, fs := chainOf(sixteenUnder(ledger.Protocol5), shares.Tome+1, 64), vfs.NewMem()
	c.fill(t, dir, options(fs))
	k := c.keep(t, dir, options(fs), 0)
	if k.pass(3 * time.Minute); !k.complete() || len(list(t, fs, "coded-profiles/0000000")) != len(c.volumes) {
		t.Errorf("it has %+v, and the files %v", k.Status(), list(t, fs, "coded-profiles"))
	}
}

func TestNoRestartHidesRotInATome(t *testing.T) {
	t.Run("a descriptor", func(t *testing.T) { rotInATome(t, func(r row) uint64 { return r.from + valueHeaderBytes }) })
	t.Run("a share", func(t *testing.T) { rotInATome(t, func(r row) uint64 { return r.to - 1 }) })
}

func rotInATome(t *testing.T, at func(row) uint64) {
	fs := boundDisk(t)
	data := readFile(t, fs, firstTome)
	var r row
	must(t, decodeValues(firstTome, bytes.NewReader(data), 500*rowBytes, 501*rowBytes, &r))
	data[at(r)]++
	file, err := options(fs).FS.Edit(firstTome) // in place and synced, so that the rest of it outlasts the loss of power
	must(t, err)
	must(t, errors.Join(errorOf(file.WriteAt(data, 0)), file.SyncData(), file.Close()))
	k := twoTomes().keep(t, dir, options(fs), 0)
	k.silent = true
	k.until(t, "the start", k.complete)
	k.until(t, "the scrub", k.incomplete)

	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	k = twoTomes().keep(t, dir, options(fs), 0)
	for k.silent = true; k.now.Sub(testnet.Start) < 3*time.Minute; k.step() {
		if k.complete() {
			t.Fatal("it is complete with a rotten share")
		}
	}
	k.silent = false
	k.until(t, "the repair", func() bool { return k.complete() && k.bound() })
	if k.checkShelf(t, k, 0, len(k.volumes)); len(list(t, fs, "coded-profiles/0000000")) != looseVolumes {
		t.Error("the repaired share has not been bound")
	}
}

func TestAStartIsNotCompleteWithoutATomeOrItsEnd(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, vfs.FS){
		"deleted": func(t *testing.T, fs vfs.FS) { must(t, fs.Remove(firstTome)) },
		"cut": func(t *testing.T, fs vfs.FS) {
			data := readFile(t, fs, firstTome)
			writeFile(t, fs, firstTome, data[:len(data)*3/4])
		},
		"another": func(t *testing.T, fs vfs.FS) {
			writeFile(t, fs, firstTome, readFile(t, fs, strings.Replace(firstTome, "0000.", "1024.", 1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := boundDisk(t)
			harm(t, fs)
			k := twoTomes().keep(t, dir, options(fs), 0)
			k.until(t, "the repair", k.complete)
			k.checkShelf(t, k, 0, len(k.volumes))
		})
	}
}

func TestATomeOfAnotherPlaceIsNotTakenForChecked(t *testing.T) {
	k := twoTomes().keep(t, dir, options(boundDisk(t)), 1)
	k.until(t, "the repair", k.complete)
	k.checkShelf(t, k, 1, len(k.volumes))
	k.until(t, "the binding", k.bound)
	k.checkShelf(t, k, 1, len(k.volumes))
}

func TestTheScrubGoesOnWhereItWasAfterARestart(t *testing.T) {
	fs := boundDisk(t)
	for _, tome := range []uint64{1, 0, 1} {
		k := twoTomes().keep(t, dir, options(fs), 0)
		k.until(t, "a share in a tome", func() bool { return len(k.read) > 0 && k.read[len(k.read)-1] < 2*shares.Tome })
		if got := k.read[len(k.read)-1] / shares.Tome; got != tome {
			t.Fatalf("it began with tome %d, not %d", got, tome)
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
	}
}

func TestOneTableOfATomeIsEnough(t *testing.T) {
	fs := boundDisk(t)
	whole := readFile(t, fs, firstTome)
	for table := range 2 {
		data := bytes.Clone(whole)
		clear(data[table*tableBytes:][:tableBytes])
		writeFile(t, fs, firstTome, data)
		k := twoTomes().keep(t, dir, options(killed(fs)), 0)
		k.checkShelf(t, k, 0, len(k.volumes))
	}
}

func TestATomeThatCannotBeReadIsNotGone(t *testing.T) {
	faulty, passed := badSectors(boundDisk(t), errorfs.OpFileReadAt, firstTome)
	k := twoTomes().keep(t, dir, options(faulty), 0)
	if err := errorOf(k.Volume(5)); !errors.Is(err, syscall.EIO) || errors.Is(err, catchup.ErrGone) {
		t.Errorf("it gives %v", err)
	}
	k.silent = true
	if k.pass(time.Minute); k.complete() || k.SetAside(k.volumes[5]) == nil {
		t.Errorf("it has %+v, or has unbound what it could not read", k.Status())
	}
	passed.Store(true)
	k.until(t, "the scrub", k.complete)
	k.checkShelf(t, k, 0, len(k.volumes))
}

func TestATomeOfALaterVersionStopsTheStore(t *testing.T) {
	fs := boundDisk(t)
	data := readFile(t, fs, firstTome)
	copy(data, appendValue(nil, rawBytes(append([]byte{tomeVersion + 1}, data[valueHeaderBytes+1:rowBytes]...))))
	writeFile(t, fs, firstTome, data)
	k := twoTomes().keep(t, dir, options(fs), 0)
	if err := errorOf(k.Volume(0)); format.Refusal(err) == nil || format.Refusal(k.store.Err()) == nil {
		t.Errorf("it gives %v, and the store %v", err, k.store.Err())
	}
}

func TestVolumesAreSetAsideOutOfATome(t *testing.T) {
	fs := boundDisk(t)
	k, kept := twoTomes().keep(t, dir, options(fs), 0), 2*shares.Tome-3
	for _, v := range slices.Backward(k.volumes[kept:]) {
		must(t, k.SetAside(v))
	}
	k.checkShelf(t, k, 0, kept)
	k.checkShelf(t, k.keep(t, dir, options(fs.CrashClone(vfs.CrashCloneCfg{})), 0), 0, kept)
}

// Power is lost before each write of a binding, but for most of its thousand deletions. Or that write fails, and the process is started again.
func TestNoCrashOrFailureOfABindingLosesAShare(t *testing.T) {
	t.Parallel()
	c, stored, random := chainOf(sixteenUnder(ledger.LatestProtocol), shares.Tome+1, 64), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	c.fill(t, dir, options(stored))
	for failAt, reached := 1, true; reached; failAt++ {
		fs, writes, removals := killed(stored), 0, 0
		var left []*vfs.MemFS
		k := c.keep(t, dir, options(onWrites(fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove {
				removals++
			}
			if !strings.Contains(op.Path, "coded-profiles") || op.Kind == errorfs.OpRemove && removals%400 != 1 {
				return nil
			} else if writes++; writes != failAt {
				return nil
			}
			left = []*vfs.MemFS{clone(fs, 0, random), clone(fs, 50, random)}
			return syscall.EIO
		})), 0)
		var err error
		for _, v := range c.volumes[:shares.Tome] {
			err = errors.Join(err, k.Bind(v, c.share(v.Number, 0), 0))
		}
		if reached = left != nil; reached == (err == nil) || !reached && failAt < 10 {
			t.Fatalf("with a failure of write %d of %d, it gives %.200v", failAt, writes, err)
		}
		for _, fs := range append(left, killed(fs)) {
			c.checkShelf(t, c.keep(t, dir, options(fs), 0), 0, len(c.volumes))
		}
	}
}

func TestAVolumeThatIsPutDuringABindingIsNotLost(t *testing.T) {
	k := twoTomes().keep(t, dir, options(boundDisk(t)), 0)
	var err error
	for _, v := range k.volumes[:shares.Tome] {
		if err = errors.Join(err, k.Bind(v, k.share(v.Number, 0), 0)); v.Number == 7 {
			must(t, k.PutVolume(v, shares.Share{Data: []byte("newer")}))
		}
	}
	if share, _ := k.Share(k.volumes[7]); err == nil || k.Checked(0, 0) || string(share.Data) != "newer" {
		t.Errorf("it has %q", share.Data)
	}
}

var startVolumes = flag.Int("volumes", 1743, "in BenchmarkStartOnShares, of 270 KB each; so many hold 150 million profiles")

// BenchmarkStartOnShares times one of 960 keepers on the real disk, until it is complete. Its waits for its pace are added, and not slept.
func BenchmarkStartOnShares(b *testing.B) {
	c := chainOf(testnet.Shape{Committees: 32, Size: 30, Regions: 1, Protocol: ledger.LatestProtocol}, *startVolumes, 256<<10)
	path := b.TempDir()
	c.fill(b, path, Options{})
	for _, stage := range []string{"loose", "bound"} {
		began := time.Now()
		k := c.keep(b, path, Options{}, 0)
		k.until(b, "the start", k.complete)
		report := func(what string) {
			fmt.Printf("%s, %s: %v of work, %v at its pace, %d shares read\n", stage, what, time.Since(began), k.now.Sub(testnet.Start), len(k.read))
		}
		report("complete")
		k.until(b, "the binding", k.bound)
		report("bound")
		must(b, k.store.Close())
	}
}
