package chain_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
)

// BenchmarkSorter gives what sorting its changes adds to a transfer. Each block is executed first, which empties the caches.
func BenchmarkSorter(b *testing.B) {
	const bundles, each = 125, 160
	s := testnet.New(fullSize).Sealer()
	traffic := s.Traffic(1)
	var sorter chain.Sorter
	for b.Loop() {
		b.StopTimer()
		committed := s.Commit(testnet.Content{Bundles: traffic.Transfers(bundles, each)})
		s.Blocks = nil
		b.StartTimer()
		if sorter.Add(&committed); sorter.Bytes() > 7<<20 {
			sorter.Take()
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*bundles*each), "ns/transfer")
}
