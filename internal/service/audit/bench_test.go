package audit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/garbage"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var (
	benchBlocks = flag.Uint64("blocks", 250, "the blocks in BenchmarkAudit's log, of 1.5 MB each")
	benchFolder = flag.String("logs", "", "a folder in which BenchmarkAudit keeps its logs for later runs")
)

const benchBundles, benchEach = 250, 160

// BenchmarkAudit audits an exported log of the full network at peak: 32 committees of 30 with real
// signatures, 150 million accounts, and blocks of 40,000 transfers in 250 bundles, with a checkpoint nearly always under way.
// The time covers all of Run, from the proofs of possession to the last check of keys and sums.
func BenchmarkAudit(b *testing.B) {
	for _, protocol := range []ledger.Protocol{ledger.Protocol3, ledger.LatestProtocol} {
		b.Run(fmt.Sprint("protocol", int(protocol)), func(b *testing.B) {
			n := testnet.New(testnet.Shape{
				Protocol: protocol, Committees: 32, Size: 30, Operators: 60, Regions: 4, Processors: 60, Accounts: 2_500_000,
				EpochRounds: 120, BLS: true, Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 },
			})
			raw := filepath.Join(cmp.Or(*benchFolder, b.TempDir()), fmt.Sprintf("%d-%d.raw", protocol, *benchBlocks))
			if _, err := os.Stat(raw); err != nil {
				writeBenchLog(b, n.Sealer(), raw)
			}
			transfers := *benchBlocks * benchBundles * benchEach
			debug.FreeOSMemory()
			go garbage.Limit(b.Context(), 0) // as the command does
			for b.Loop() {
				file, err := OpenFile(raw)
				if err != nil {
					b.Fatal(err)
				}
				if r := run(b, Options{Genesis: n.Genesis, Trust: n.Trust(), Sources: []Source{file}}); r.Posted != transfers || file.Close() != nil {
					b.Fatalf("got %+v", r)
				}
			}
			b.ReportMetric(float64(b.N)*float64(transfers)/b.Elapsed().Seconds(), "transfers/s")
		})
	}
}

func writeBenchLog(b *testing.B, s *testnet.Sealer, raw string) {
	var records [2][]byte
	traffic := s.Traffic(1)
	for range *benchBlocks {
		s.Seal(traffic.Transfers(benchBundles, benchEach)...)
		for _, block := range s.Blocks {
			for i, part := range []canon.Func{block.CodeCanonical, block.CodeVotes} {
				data := canon.Encode(part)
				records[i] = append(binary.BigEndian.AppendUint32(records[i], uint32(len(data))), data...)
			}
		}
		s.Blocks = nil
	}
	if err := errors.Join(os.WriteFile(SealsOf(raw), records[1], 0o600), os.WriteFile(raw, records[0], 0o600)); err != nil {
		b.Fatal(err)
	}
}

// BenchmarkKeyLog checks keys as a follower does at 50,000 entries a second, and reports the processor's time for each key
// as the log grows to 192 million. It needs 6 GB of disk.
func BenchmarkKeyLog(b *testing.B) {
	for _, form := range []string{"dated", "random"} {
		b.Run(form, func(b *testing.B) {
			k, uses, position := newKeyLog(b, b.TempDir(), nil), make([]use, 1_500_000), uint64(0)
			var first use
			for _, until := range []uint64{3e6, 12e6, 48e6, 192e6} {
				began, from := processorTime(b), position
				for position < until {
					for i := range uses {
						position++
						if uses[i] = (use{rand.Uint64(), rand.Uint64(), position, ledger.ProcessorID(i % 60)}); form == "dated" {
							uses[i].high = (position/50+uses[i].high%500)<<16 | uses[i].high>>48
						}
					}
					if first = cmp.Or(first, uses[0]); repeatsAfter(b, k, uses...) != nil {
						b.Fatal("a false repeat")
					}
				}
				b.ReportMetric(float64(processorTime(b)-began)/float64(position-from), fmt.Sprintf("ns/key-to-%03dM", until/1e6))
			}
			if first.position = position + 1; len(repeatsAfter(b, k, first)) != 1 {
				b.Fatal("missed the repeat")
			}
		})
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
