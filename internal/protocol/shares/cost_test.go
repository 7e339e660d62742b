package shares

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func BenchmarkCoding960(b *testing.B) {
	f := newFleet(b, 32, 30)
	for range 12 {
		f.Seal(f.traffic.Transfers(60, 1300)...)
	}
	for _, m := range f.members[1:] {
		m.down = true
	}
	m := f.members[0]
	b.Log(m.code.Prepare())
	for b.Loop() {
		clear(m.volumes)
		spare := m.spare
		m.start(m.Retention)
		m.data = spare[:0]
		for len(m.volumes) == 0 {
			f.now = f.now.Add(ledger.DefaultRound)
			m.Work(f.now)
		}
	}
	v := m.volumes[0]
	b.Log(v.Size, v.Position, time.Duration(0))
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(v.Position), "ns/transfer")
}
