//go:build long

package chain_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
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
	if longest > most {
		t.Errorf("with %d open holds, %d entries passed without a bookmark", holds, longest)
	}
}

// BenchmarkAStartWithManyHolds times what each entry costs a start, by execution and by its recorded changes. Four million holds are
// placed, then as many are accepted in a drawn order while others take their places, and then come plain transfers.
func BenchmarkAStartWithManyHolds(b *testing.B) {
	const processors, each, inABundle = 8, 4_000_000, 1000
	n := testnet.New(testnet.Shape{Processors: processors, Accounts: 1 << 20, EpochRounds: 1 << 12, Edit: func(g *ledger.Genesis) {
		g.Params.BatchBytes, g.Quota.OpenHolds, g.Quota.BatchWork = 4*ledger.MaxBatchBytes, ledger.MaxFoundedHolds, 2*ledger.MaxBatchBytes
	}})
	s, random := n.Sealer(), rand.New(rand.NewPCG(1, 1))
	var writers []*testnet.Writer
	for p := range ledger.ProcessorID(processors) {
		writers = append(writers, s.Writer(p))
	}
	var bookmark *chain.Bookmark
	seal := func(entry func(p ledger.ProcessorID, k int) ledger.Entry) int {
		for entries := each; entries > 0; entries -= 4 * processors * inABundle {
			var bundles []*ledger.Bundle
			for i := range 4 * processors {
				w, list := writers[i%processors], make([]ledger.Entry, inABundle)
				for k := range list {
					list[k] = entry(w.Processor, k)
				}
				bundles = append(bundles, w.Bundle(list...))
			}
			bookmark = cmp.Or(s.Commit(testnet.Content{Bundles: bundles}).Bookmark, bookmark)
		}
		return len(s.Blocks)
	}
	transfer := func(p ledger.ProcessorID, _ int) ledger.Entry {
		to := ledger.Account{Processor: ledger.ProcessorID(random.IntN(processors)), Index: random.Uint32N(1 << 20)}
		return ledger.Entry{From: ledger.Account{Processor: p, Index: random.Uint32N(1 << 20)}, To: to, Amount: 1}
	}
	hold := func(p ledger.ProcessorID, _ int) ledger.Entry {
		e := transfer(p, 0)
		e.HoldUntil = testnet.Start.Add(24 * time.Hour).UnixNano()
		return e
	}
	ends, open := []int{0, seal(hold)}, s.State.OpenHolds()
	random.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
	var payable [processors][]uint64
	for _, h := range open {
		payable[h.To.Processor] = append(payable[h.To.Processor], h.Position)
	}
	ends = append(ends, seal(func(p ledger.ProcessorID, k int) (e ledger.Entry) {
		if k%2 == 0 {
			return hold(p, k)
		}
		e, payable[p] = ledger.Entry{Kind: ledger.Accept, Resolves: payable[p][0]}, payable[p][1:]
		return e
	}), seal(transfer))
	for last := bookmark; bookmark == last; {
		seal(transfer)
	}
	timeEach := func(way string, add func(*proof.Block) error) {
		for i, kind := range []string{"hold", "turnover", "transfer"} {
			began := time.Now()
			for _, block := range s.Blocks[ends[i]:ends[i+1]] {
				must(b, add(block))
			}
			b.ReportMetric(float64(time.Since(began))/each, "ns/"+way+"-"+kind)
		}
	}
	for b.Loop() {
		state := chain.New(n.Roster, n.Scheme)
		timeEach("executed", func(block *proof.Block) error { _, err := state.Replay(block); return err })
		began := time.Now()
		state.Snapshot()
		b.ReportMetric(time.Since(began).Seconds()*1e3, "ms/stop")
		began = time.Now()
		data, saved := canon.Encode(bookmark), new(chain.Bookmark)
		b.ReportMetric(time.Since(began).Seconds()*1e3, "ms/encoding")
		b.ReportMetric(float64(len(data))/(1<<20), "MiB/bookmark")
		began = time.Now()
		must(b, canon.Decode(data, saved))
		recovery, err := chain.Recover(n.Roster, n.Scheme, saved, nil, func([][]int64) {})
		must(b, err)
		timeEach("added", recovery.AddBlock)
		for _, block := range s.Blocks[ends[3]:saved.Height()] {
			must(b, recovery.AddBlock(block))
		}
		_, err = recovery.State()
		must(b, err)
		b.ReportMetric(time.Since(began).Seconds(), "s/recovery")
	}
}
