package iso20022

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// BenchmarkPayee is all that a payee's gateway reads and writes for one payment.
func BenchmarkPayee(b *testing.B) {
	sent, answer := read(b, sample(b, "sepa.008"), now)[0], []byte(sample(b, "pacs.002"))
	p, memo := Payment{UETR: scheme.StandIn(7)}, sent.Details.Encode()
	p.Entry, p.Position, p.Time = sent.Entry, 7, now.UnixNano()
	for b.Loop() {
		p.Details, _ = DecodeDetails(memo)
		if _, err := scheme.CreditTransfer(&p); err != nil {
			b.Fatal(err)
		}
		m, _ := scheme.Read(answer, now)
		p.Details, _ = DecodeDetails(memo)
		m.Report([]Status{StatusOf(7, ledger.Posted, p.Time, Details{})}, now)
	}
}

func BenchmarkInitiation(b *testing.B) {
	for text := sample(b, "pain.001"); b.Loop(); {
		for _, t := range read(b, text, now) {
			t.Details.Encode()
		}
	}
}
