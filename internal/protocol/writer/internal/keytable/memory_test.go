package keytable

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestMemoryIndexFindsExactlyWhatWasPut(t *testing.T) {
	const count = 300_000
	keyOf := func(n uint64) (key ledger.Key) { // patterns in either half
		binary.BigEndian.PutUint64(key[8*(n%2):], n<<(n%3*16))
		return key
	}
	index, want := NewMemoryIndex(0), map[ledger.Key]uint64{}
	for n := range uint64(count) {
		if key := keyOf(n); want[key] == 0 {
			want[key] = n + 1
			if err := index.Put([]env.Record{{Key: key, Position: n + 1}}, env.Cursor{}); err != nil {
				t.Fatal(err)
			}
		}
	}
	for n := range uint64(2 * count) {
		if record, found, _ := index.Get(keyOf(n)); record.Position != want[keyOf(n)] || found != (record.Position > 0) {
			t.Fatalf("key %v gave %+v", keyOf(n), record)
		}
	}
}

// builtinIndex is what MemoryIndex has to beat.
type builtinIndex struct {
	env.Index
	records map[ledger.Key]env.Record
}

func (x builtinIndex) Get(key ledger.Key) (env.Record, bool, error) {
	record, found := x.records[key]
	return record, found, nil
}

func (x builtinIndex) Put(records []env.Record, _ env.Cursor) error {
	for _, record := range records {
		x.records[record.Key] = record
	}
	return nil
}

// BenchmarkIndex looks new keys up and then puts them, a round's worth at a time. Run it with -benchtime 30000000x.
func BenchmarkIndex(b *testing.B) {
	run := func(b *testing.B, index env.Index) {
		var longest time.Duration
		records := make([]env.Record, 30_000)
		for done := 0; done < b.N; done += len(records) {
			began := time.Now()
			for i := range records {
				binary.BigEndian.PutUint64(records[i].Key[:], rand.Uint64())
				_, _, _ = index.Get(records[i].Key)
			}
			_ = index.Put(records, env.Cursor{})
			longest = max(longest, time.Since(began))
		}
		b.StopTimer()
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(stats.HeapAlloc)/float64(b.N), "bytes/key")
		b.ReportMetric(longest.Seconds()*1000, "longest-ms")
		runtime.KeepAlive(index)
	}
	b.Run("pages", func(b *testing.B) { run(b, NewMemoryIndex(rand.Uint64())) })
	b.Run("map", func(b *testing.B) { run(b, builtinIndex{records: map[ledger.Key]env.Record{}}) })
}
