package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// BenchmarkVote times what a vote waits for on the real disk: a batch of 40 KB and the vote, appended and
// synced. It does so alone, and while profiles are written as fast as the disk takes them.
func BenchmarkVote(b *testing.B) {
	sealer := testnet.New(testnet.Shape{Committees: 1}).Sealer()
	slot := sealer.Seal(sealer.Traffic(1).Transfers(8, 220)...).Slots[0]
	records := []wal.Record{&wal.Batch{Digest: slot.Digest, Batch: slot.Batch}, new(wal.Accepted)}
	for _, name := range []string{"alone", "backfill"} {
		b.Run(name, func(b *testing.B) {
			store, err := Open(b.TempDir(), Options{})
			must(b, err)
			var pages atomic.Uint32
			var backfill sync.WaitGroup
			if name == "backfill" {
				backfill.Go(func() { fill(store, &pages) })
			}
			var waits []time.Duration
			for b.Loop() {
				time.Sleep(10 * time.Millisecond)
				began := time.Now()
				must(b, errors.Join(store.Append(records...), store.Sync()))
				waits = append(waits, time.Since(began))
			}
			slices.Sort(waits)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
			b.ReportMetric(float64(pages.Load())*pageBytes/1e6/b.Elapsed().Seconds(), "backfill-MB/s")
			must(b, store.Close())
			backfill.Wait()
		})
	}
}

func fill(store *Store, pages *atomic.Uint32) {
	profiles := slices.Repeat([][]byte{bytes.Repeat([]byte{1}, ledger.MaxProfile)}, ledger.ProfilePage)
	hashed, _ := wire.Decode(wire.Append(nil, &wire.Page{Profiles: profiles}))
	for store.Err() == nil {
		if store.Backlog() > 8*pageBytes {
			time.Sleep(time.Millisecond)
			continue
		}
		page := *hashed.(*wire.Page)
		page.ID.Number = pages.Add(1)
		_ = store.Keep(catchup.Keep{Pages: []*wire.Page{&page}}) // the loop ends on an error
	}
}
