package chain_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// BenchmarkTransfer gives what one transfer costs a validator, between random accounts out of 150 million,
// for bundles of several lengths. It leaves out votes, sockets and disks.
func BenchmarkTransfer(b *testing.B) {
	s := testnet.New(testnet.Shape{Committees: 32, Size: 30, Operators: 60, Processors: 60, Accounts: 2_500_000, EpochRounds: 1 << 16}).Sealer()
	state, traffic := chain.New(s.Network.Roster, s.Network.Scheme), s.Traffic(1)
	if _, err := state.Replay(s.Blocks[0]); err != nil {
		b.Fatal(err)
	}
	for _, each := range []int{1, 16, 160, 2000} {
		b.Run(fmt.Sprint(each, "-in-a-bundle"), func(b *testing.B) {
			bundles := min(2000, 40_000/each)
			var spent [3]float64
			var bytes int
			for b.Loop() {
				b.StopTimer()
				data := canon.Encode(s.Seal(traffic.Transfers(bundles, each)...))
				s.Blocks, bytes = nil, bytes+len(data)
				b.StartTimer()
				for i, step := range steps(state, data) {
					began := b.Elapsed()
					if err := step(); err != nil {
						b.Fatal(err)
					}
					spent[i] += float64(b.Elapsed() - began)
				}
			}
			transfers := float64(b.N * bundles * each)
			for i, name := range []string{"decode", "signatures", "execute"} {
				b.ReportMetric(spent[i]/transfers, name+"-ns/transfer")
			}
			b.ReportMetric(float64(bytes)/transfers, "bytes/transfer")
		})
	}
}

func steps(state *chain.State, data []byte) []func() error {
	var block proof.Block
	return []func() error{
		func() error { return canon.Decode(data, &block) },
		func() error {
			for i := range block.Slots { // batch by batch, as they arrive
				ledger.CheckSignatures(state.Roster().Network, block.Slots[i].Bundles())
			}
			return nil
		},
		func() error {
			_, err := state.Replay(&block)
			return err
		},
	}
}
