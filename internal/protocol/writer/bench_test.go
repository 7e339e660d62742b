package writer

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// BenchmarkRound carries 150,000 transfers a second. It reports how long the Step that yields a round's
// answers takes, signatures included: that is the Writer's part of the wait once a seal has come.
func BenchmarkRound(b *testing.B) {
	// These rounds are long and have few slots, so the usual quota for one batch would not carry the load.
	roomy := func(g *ledger.Genesis) { g.Quota.BatchWork = 1 << 20 }
	w := newWorld(b, testnet.Shape{Committees: 4, Size: 30, EpochRounds: 10_000, OpeningBalance: 1 << 40, BLS: true, Edit: roomy})
	u := w.start()
	u.reach(Writing)
	entries := payments(0, int(150_000*tick/time.Second))
	for b.Loop() {
		for range round / tick {
			for i := range entries {
				binary.BigEndian.PutUint64(entries[i].Key[:], rand.Uint64())
				entries[i].From.Index, entries[i].To.Index = rand.Uint32N(100), rand.Uint32N(100)
			}
			u.submit(entries...)
			w.tick()
		}
		u.sent = nil
	}
	b.ReportMetric(u.answering.Seconds()*1000/float64(b.N), "answering-ms")
}
