package diskindex

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/harm"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const perBlock = 1000

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string) *Index {
	t.Helper()
	x, err := Open(dir, Options{Network: canon.Hash{1}})
	must(t, err)
	return x
}

func recordOf(n uint64) writer.Record {
	r := writer.Record{Position: n, Opened: uint32(n), Outcome: ledger.Outcome(n % 5), Committee: 3, Contents: writer.Contents{18: byte(n)}}
	binary.BigEndian.PutUint64(r.Key[:], n*0x9e3779b97f4a7c15)
	return r
}

// grow puts blocks of perBlock records each.
func grow(t testing.TB, x *Index, blocks int) {
	t.Helper()
	for range blocks {
		at := x.Cursor()
		var records []writer.Record
		for i := range uint64(perBlock) {
			records = append(records, recordOf(at.Height*perBlock+i))
		}
		at.Height++
		must(t, x.Put(records, at))
	}
}

// check fails the test unless the index has exactly the records up to its cursor, or returns an error.
func check(t *testing.T, x *Index) error {
	t.Helper()
	count := x.Cursor().Height * perBlock
	var every3rd []ledger.Entry
	for n := uint64(0); n < count+perBlock; n += 3 {
		every3rd = append(every3rd, ledger.Entry{Key: recordOf(n).Key})
	}
	x.Prefetch(every3rd)
	for n := range count + perBlock {
		got, found, err := x.Get(recordOf(n).Key)
		if err != nil {
			return err
		}
		if found != (n < count) || found && got != recordOf(n) {
			t.Fatalf("record %d of %d: found %v, %+v", n, count, found, got)
		}
	}
	return nil
}

func TestRecordsAreFoundAtOnceAndAfterARestart(t *testing.T) {
	dir := t.TempDir()
	for life := range uint64(3) {
		x := open(t, dir)
		if x.Cursor().Height != 8*life {
			t.Fatalf("it resumes at %d", x.Cursor().Height)
		}
		for i := range 8 {
			if i%3 == 0 {
				x.savedAt = time.Time{} // lookups then meet records on their way to disk
			}
			grow(t, x, 1)
			if i%3 == 2 {
				x.awaitSave()
			}
			must(t, check(t, x))
		}
		must(t, x.Close())
	}
}

func TestPrefetchedAbsenceDoesNotOutliveASave(t *testing.T) {
	x := open(t, t.TempDir())
	defer x.Close()
	grow(t, x, 1)
	x.beginSave()
	x.awaitSave()
	must(t, check(t, x)) // which prefetches keys of the next block
	grow(t, x, 100)
	x.beginSave()
	x.awaitSave()
	if _, found, err := x.Get(recordOf(perBlock + 2).Key); !found || x.recent.Len()+x.saving.Len() > 0 {
		t.Errorf("found %v, %v", found, err)
	}
}

func TestCrashLosesWholeBlocksFromTheEnd(t *testing.T) {
	dir, crashed := t.TempDir(), t.TempDir()
	x := open(t, dir)
	grow(t, x, 5)
	must(t, x.Close())
	x = open(t, dir)
	defer x.Close()
	grow(t, x, 5)
	must(t, os.CopyFS(crashed, os.DirFS(dir)))

	after := open(t, crashed)
	defer after.Close()
	if must(t, check(t, after)); after.Cursor().Height < 5 {
		t.Errorf("it resumes at %d", after.Cursor().Height)
	}
}

func TestAnothersIndexIsIgnored(t *testing.T) {
	for _, other := range []Options{{Network: canon.Hash{2}}, {Network: canon.Hash{1}, Processor: 1}} {
		dir := t.TempDir()
		x, err := Open(dir, other)
		must(t, err)
		grow(t, x, 1)
		must(t, x.Close())
		if x = open(t, dir); x.Cursor().Height != 0 {
			t.Errorf("it kept the index of %+v", other)
		}
		must(t, check(t, x))
		must(t, x.Close())
	}
}

func TestIndexInUseIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	x := open(t, dir)
	grow(t, x, 1)
	if _, err := Open(dir, Options{Network: canon.Hash{2}}); err == nil {
		t.Fatal("it was opened twice")
	}
	must(t, check(t, x))
	must(t, x.Close())
}

// Whatever is done to one file, the index is right up to its cursor, or says that it is damaged.
func TestDamageNeverGivesAWrongAnswer(t *testing.T) {
	intact := t.TempDir()
	for range 3 {
		x := open(t, intact)
		grow(t, x, 2)
		must(t, x.Close())
	}
	damages := []func(path string, data []byte) error{
		func(path string, _ []byte) error { return os.Remove(path) },
		func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)/2], 0o600) },
	}
	for _, percent := range []int{1, 30, 60, 90, 96, 99} {
		damages = append(damages, func(path string, data []byte) error {
			if len(data) > 0 {
				data[len(data)*percent/100] ^= 0x10
			}
			return os.WriteFile(path, data, 0o600)
		})
	}
	files, err := os.ReadDir(intact)
	must(t, err)
	for _, file := range slices.DeleteFunc(files, os.DirEntry.IsDir) {
		for _, damage := range damages {
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(intact)))
			path := filepath.Join(dir, file.Name())
			data, err := os.ReadFile(path)
			must(t, err)
			must(t, damage(path, data))

			x := open(t, dir)
			if check(t, x) != nil {
				must(t, x.Reset())
				grow(t, x, 1)
				must(t, check(t, x))
			}
			_ = x.Close() // it may report damage that no lookup met
		}
	}
}

// A flipped bit in a filter could hide a key, and must be found once, not by every lookup.
func TestADamagedFilterIsFoundAtOnce(t *testing.T) {
	dir := t.TempDir()
	x := open(t, dir)
	grow(t, x, 20)
	must(t, x.Close())
	paths, err := filepath.Glob(filepath.Join(dir, "*.part"))
	must(t, err)
	data, err := os.ReadFile(paths[0])
	must(t, err)
	data[len(data)-4*4096] ^= 1
	must(t, os.WriteFile(paths[0], data, 0o600))
	x = open(t, dir)
	defer x.Close()
	if x.Cursor().Height != 0 {
		t.Fatal("the table was kept")
	}
}

func TestAfterDamageNothingIsAnsweredAndOlderTablesAreKept(t *testing.T) {
	dir := t.TempDir()
	for _, blocks := range []int{4, 2} {
		x := open(t, dir)
		grow(t, x, blocks)
		must(t, x.Close())
	}
	x := open(t, dir)
	defer x.Close()
	paths, err := filepath.Glob(filepath.Join(dir, "*.part"))
	must(t, err)
	must(t, os.Truncate(paths[1], 0))
	if check(t, x) == nil {
		t.Fatal("the damage went unnoticed")
	}
	if _, _, err := x.Get(ledger.KeyOf(1 << 60)); err == nil || x.Put(nil, writer.Cursor{}) == nil {
		t.Error("the index carried on")
	}
	must(t, x.Reset())
	if x.Cursor().Height != 4 {
		t.Errorf("it went back to height %d", x.Cursor().Height)
	}
	must(t, check(t, x))
}

func TestTablesAreMergedAndAnyMixtureOfThemIsRightUpToItsCursor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var backups []string
	for life := range 4 {
		dir := t.TempDir()
		if life%2 == 1 {
			must(t, harm.Copy(random, dir, backups[random.IntN(len(backups))], 1, 0))
		}
		x := open(t, dir)
		for range 12 {
			grow(t, x, 1)
			x.beginSave()
			x.beginMerge()
			backups = append(backups, t.TempDir())
			must(t, harm.Copy(random, backups[len(backups)-1], dir, 1, 0))
			for _, j := range x.jobs {
				<-j.done
			}
		}
		must(t, check(t, x))
		must(t, x.Close())
		if len(x.tables) > 8 {
			t.Errorf("there are %d tables", len(x.tables))
		}
	}
	for range 60 {
		dir := t.TempDir()
		_, err := harm.Restore(random, dir, backups)
		must(t, err)
		_, err = harm.File(random, dir)
		must(t, err)
		x := open(t, dir)
		for check(t, x) != nil {
			must(t, x.Reset())
		}
		must(t, x.Close())
	}
}

func TestOldTablesAreDeletedAndTheFloorSurvivesARestart(t *testing.T) {
	const horizon, blocks = 20 * time.Second, 100
	dir, began := t.TempDir(), time.Now().Add(-blocks*time.Second)
	options := Options{Network: canon.Hash{1}, Horizon: horizon, Pace: Pace{Records: 1}}
	x, err := Open(dir, options)
	must(t, err)
	for n := range uint64(blocks) {
		at := writer.Cursor{Time: began.Add(time.Duration(n) * time.Second).UnixNano()}
		at.Height = n + 1
		must(t, x.Put([]writer.Record{recordOf(n)}, at))
		for _, j := range x.jobs {
			<-j.done
		}
		x.Forget(writer.Retention(horizon))
	}
	must(t, x.Close())
	x, err = Open(dir, options)
	must(t, err)
	floor := x.Floor().Height
	if x.Cursor().Height != blocks || floor > blocks-30 || floor < blocks-47 {
		t.Errorf("it has the keys of heights %d to %d", floor+1, x.Cursor().Height)
	}
	for n := range uint64(blocks) {
		if _, found, err := x.Get(recordOf(n).Key); found != (n >= floor) || err != nil {
			t.Errorf("the key of height %d: found %v, %v", n+1, found, err)
		}
	}
	must(t, x.Close())
	x = open(t, dir)
	defer x.Close()
	if x.Cursor().Height != 0 {
		t.Error("an index that has forgotten keys was opened without a horizon")
	}
}

// BenchmarkNewKeys looks new keys up and then puts them, a bundle's worth at a time. Run it with
// -benchtime 10000000x.
func BenchmarkNewKeys(b *testing.B) {
	x := open(b, b.TempDir())
	defer x.Close()
	var getting, longest time.Duration
	records, entries := make([]writer.Record, 2000), make([]ledger.Entry, 2000)
	for done := 0; done < b.N; done += len(records) {
		began := time.Now()
		for i := range records {
			binary.BigEndian.PutUint64(records[i].Key[:], rand.Uint64())
			entries[i].Key = records[i].Key
		}
		x.Prefetch(entries)
		for i := range records {
			if _, found, err := x.Get(records[i].Key); found || err != nil {
				b.Fatal(found, err)
			}
		}
		getting += time.Since(began)
		began = time.Now()
		at := x.Cursor()
		at.Height++
		must(b, x.Put(records, at))
		longest = max(longest, time.Since(began))
	}
	b.ReportMetric(float64(getting.Nanoseconds())/float64(b.N), "ns/get")
	b.ReportMetric(longest.Seconds()*1000, "longest-put-ms")
}
