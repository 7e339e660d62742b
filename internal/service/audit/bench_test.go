package audit

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// BenchmarkAudit audits an exported log of the full network at peak: 32 committees of 30 with real
// signatures, 150 million accounts, and blocks of 40,000 transfers in 250 bundles, with one checkpoint.
// The time covers all of Run, from the proofs of possession to the last check of keys and sums.
func BenchmarkAudit(b *testing.B) {
	const blocks, bundles, each = 250, 250, 160
	s := testnet.New(testnet.Shape{
		Committees: 32, Size: 30, Operators: 60, Regions: 4, Processors: 60, Accounts: 2_500_000,
		EpochRounds: 120, BLS: true, Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 },
	}).Sealer()
	raw := filepath.Join(b.TempDir(), "raw")
	out, err := openExports(Files{Raw: raw}, "", extents{})
	for traffic := s.Traffic(1); err == nil && s.State.Height() <= blocks+1; s.Seal(traffic.Transfers(bundles, each)...) {
		err, s.Blocks = out.block(s.Blocks[0], 0), nil
	}
	if err != nil || out.close() != nil {
		b.Fatal(err)
	}
	genesis := s.Network.Genesis
	runtime.GC()
	for b.Loop() {
		file, err := OpenFile(raw)
		if err != nil {
			b.Fatal(err)
		}
		if r := run(b, Options{Genesis: genesis, Sources: []Source{file}}); r.Posted != blocks*bundles*each || file.Close() != nil {
			b.Fatalf("got %+v", r)
		}
	}
	b.ReportMetric(float64(b.N)*blocks*bundles*each/b.Elapsed().Seconds(), "transfers/s")
}

// BenchmarkKeyLog finds the one repeat among 100 million keys. It writes 2.6 GB.
func BenchmarkKeyLog(b *testing.B) {
	const count = 100_000_000
	for b.Loop() {
		k, err := openKeyLog(b.TempDir(), nil, newKeySalt())
		if err != nil {
			b.Fatal(err)
		}
		for position := range uint64(count + 1) {
			k.add(0, ledger.KeyOf(position%count), position)
		}
		if got := repeatsIn(b, k); len(got) != 1 || got[0] != count {
			b.Fatal("missed the repeat")
		}
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.Sys>>20), "peak-MiB")
	b.ReportMetric(float64(b.N)*count/b.Elapsed().Seconds(), "keys/s")
}
