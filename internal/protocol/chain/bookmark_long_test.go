//go:build long

package chain_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A start executes all that follows the last bookmark.
func TestOpenHoldsDoNotPutOffABookmark(t *testing.T) {
	const holds, most = 70_000, 1_100_000
	s := testnet.New(testnet.Shape{OpeningBalance: 1 << 40}).Sealer()
	w, transfer := s.Writer(0), testnet.Transfer(1, "0:1", "1:1", 1)
	hold := transfer
	hold.HoldUntil = testnet.Start.Add(24 * time.Hour).UnixNano()
	for range holds / 1000 {
		s.Seal(w.Bundle(slices.Repeat([]ledger.Entry{hold}, 1000)...))
	}
	if open := len(s.State.OpenHolds()); open != holds {
		t.Fatalf("%d holds are open", open)
	}
	var last, longest uint64
	for position := uint64(0); position < 2*most; s.Blocks = nil {
		done := s.Commit(testnet.Content{Bundles: []*ledger.Bundle{w.Bundle(slices.Repeat([]ledger.Entry{transfer}, 2000)...)}})
		position = done.Books.Position
		if longest = max(longest, position-last); done.Bookmark != nil {
			last = position
		}
	}
	if longest > 2*most-50_000 {
		t.Errorf("%d entries without one are more than are known to pass", longest)
	}
	expected.Require(t, longest <= most, "with %d open holds, %d entries passed without a bookmark", holds, longest)
}

// BenchmarkAStartWithManyHolds times what a bookmark of four million holds costs, and what the entries after one cost a start.
func BenchmarkAStartWithManyHolds(b *testing.B) {
	const processors, holds, later, inABundle = 8, 4_000_000, 2_000_000, 1000
	n := testnet.New(testnet.Shape{Processors: processors, Accounts: 1 << 20, EpochRounds: 1 << 12, Edit: func(g *ledger.Genesis) {
		g.Params.BatchBytes, g.Quota.OpenHolds, g.Quota.BatchWork = 4*ledger.MaxBatchBytes, ledger.MaxFoundedHolds, 2*ledger.MaxBatchBytes
	}})
	s, random := n.Sealer(), rand.New(rand.NewPCG(1, 1))
	var writers []*testnet.Writer
	for p := range ledger.ProcessorID(processors) {
		writers = append(writers, s.Writer(p))
	}
	seal := func(entries int, hold bool) {
		for ; entries > 0; entries -= 4 * processors * inABundle {
			var bundles []*ledger.Bundle
			for i := range 4 * processors {
				w, list := writers[i%processors], make([]ledger.Entry, inABundle)
				for k := range list {
					list[k] = ledger.Entry{From: ledger.Account{Processor: w.Processor, Index: random.Uint32N(1 << 20)}, Amount: 1}
					if list[k].To = (ledger.Account{Processor: ledger.ProcessorID(random.IntN(processors)), Index: random.Uint32N(1 << 20)}); hold {
						list[k].HoldUntil = testnet.Start.Add(24 * time.Hour).UnixNano()
					}
				}
				bundles = append(bundles, w.Bundle(list...))
			}
			s.Seal(bundles...)
		}
	}
	seal(holds, true)
	held := len(s.Blocks)
	seal(later, false)
	for b.Loop() {
		state := chain.New(n.Roster, n.Scheme)
		var began time.Time
		for i, block := range s.Blocks {
			if i == 0 || i == held {
				if i > 0 {
					b.ReportMetric(float64(time.Since(began))/holds, "ns/hold")
				}
				began = time.Now()
			}
			if _, err := state.Replay(block); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(time.Since(began))/later, "ns/transfer")
		began = time.Now()
		snapshot := state.Snapshot()
		b.ReportMetric(time.Since(began).Seconds()*1e3, "ms/stop")
		began = time.Now()
		size := len(canon.Encode(snapshot))
		b.ReportMetric(time.Since(began).Seconds()*1e3, "ms/encoding")
		b.ReportMetric(float64(size>>20), "MiB/bookmark")
	}
}
