package diskindex

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var millions = flag.Uint64("millions", 3, "how many million keys BenchmarkAges goes up to; each takes up to 140 MB of disk")

// keyForms give the nth key of a processor that makes 50,000 a second.
var keyForms = map[string]func(n uint64) ledger.Key{
	"dated":  func(n uint64) ledger.Key { return ledger.DatedKey(time.UnixMilli(1e12+int64(n/50)), randomKey(n)) },
	"number": ledger.KeyOf,
	"random": randomKey,
}

func randomKey(n uint64) (key ledger.Key) {
	binary.BigEndian.PutUint64(key[:], (n+1)*0x9e3779b97f4a7c15&^0xf000|0x4000)
	binary.BigEndian.PutUint64(key[8:], n|1<<63)
	return key
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAges grows an index, and prints what it costs in CPU time at 3, 30 and 300 million keys, or as far as -millions goes.
func BenchmarkAges(b *testing.B) {
	for _, name := range []string{"dated", "random"} {
		b.Run(name, func(b *testing.B) {
			dir, keyOf, n := b.TempDir(), keyForms[name], uint64(0)
			x := open(b, dir)
			for size := uint64(3e6); n < *millions*1e6; size = min(10*size, *millions*1e6) {
				began, added := cpuTime(), time.Duration(size-n)
				for ; n < size; n += perBlock {
					putNew(b, x, keyOf, n)
				}
				x.awaitSave()
				x.beginSave()
				settle(x)
				adding, began := (cpuTime()-began)/added, cpuTime()
				const lookUps = 500_000
				for range lookUps {
					if _, found, err := x.Get(keyOf(rand.Uint64N(n))); !found {
						b.Fatal("a key is missing: ", err)
					}
				}
				lookUp := (cpuTime() - began) / lookUps
				must(b, x.Close())
				opened := time.Now()
				x = open(b, dir)
				fmt.Printf("%d million %s keys in %d tables: a new key %v, a look-up %v, a start %v\n",
					n/1e6, name, len(x.tables), adding, lookUp, time.Since(opened))
			}
			must(b, x.Close())
		})
	}
}

// putNew checks and puts a block of keys, as a client does.
func putNew(t testing.TB, x *Index, keyOf func(uint64) ledger.Key, first uint64) {
	for i := range newRecords {
		newEntries[i].Key = keyOf(first + uint64(i))
		newRecords[i] = writer.Record{Key: newEntries[i].Key, Position: first + uint64(i)}
	}
	x.Prefetch(newEntries[:])
	for i := range newRecords {
		if _, found, err := x.Get(newRecords[i].Key); found || err != nil {
			t.Fatalf("a new key: found %v, %v", found, err)
		}
	}
	at := x.Cursor()
	at.Height++
	must(t, x.Put(newRecords[:], at))
}

var (
	newRecords [perBlock]writer.Record
	newEntries [perBlock]ledger.Entry
)

// settle waits until no job is under way or due.
func settle(x *Index) {
	for x.beginMerge(); len(x.jobs) > 0; x.beginMerge() {
		<-x.jobs[0].done
		x.collect()
	}
}
