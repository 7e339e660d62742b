package shares

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// BenchmarkCoding960 times all that one of 960 keepers does for a volume of transfers: alone, as one of the panel, and as one of the rest.
// A neighbour gives it all the vouchers at once. Their signatures differ in each turn, so no cache knows them.
func BenchmarkCoding960(b *testing.B) {
	f := newFleet(b, 32, 30)
	for range 12 {
		f.Seal(f.traffic.Transfers(60, 1300)...)
	}
	m, truth := f.members[0], new(Volume)
	if err := f.code.Prepare(); err != nil {
		b.Fatal(err)
	}
	for _, role := range []string{"alone", "panel", "rest"} {
		b.Run(role, func(b *testing.B) {
			if f.leastVouched = 0; role == "alone" {
				f.leastVouched = 1 << 30
			}
			for b.Loop() {
				b.StopTimer()
				spare, bench := m.spare, m.bench
				clear(m.volumes)
				m.start(m.Retention)
				m.data, m.bench, m.fleet = spare[:0], bench, canon.Sum("any", []byte(f.now.String()))
				b.StartTimer()
				for m.encoding == nil {
					m.pack(f.now)
				}
				t := m.encoding.tally
				m.begin(m.encoding, role != "rest")
				for ; m.encoding != nil; f.now = f.now.Add(ledger.DefaultRound) {
					m.encode(f.now)
				}
				if t != nil {
					b.StopTimer()
					m.hearsay = []hearsay{{Tally: f.vouchedByAll(t, truth.Hashes)}}
					b.StartTimer()
				}
				for m.checkVouchers(f.now) {
				}
				if !m.grow(f.now) {
					b.Fatal("it has no volume")
				}
				truth = m.last
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(truth.Position), "ns/transfer")
		})
	}
}

func (f *fleet) vouchedByAll(t *tally, hashes []canon.Hash) wire.Tally {
	all := wire.Tally{Lot: t.lot, Digest: wire.DigestOf(hashes), Hashes: hashes}
	for seat, id := range t.coders[:t.panel.needed] {
		all.Vouchers = append(all.Vouchers, wire.Voucher{Seat: uint16(seat), Signature: f.Network.Identities[id].Sign(wire.Vouched(t.lot, all.Digest))})
	}
	return all
}
