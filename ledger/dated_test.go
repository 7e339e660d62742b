package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func paymentDated(date time.Time) ledger.Entry {
	e := payment
	e.Key = ledger.DatedKey(date, ledger.Key{})
	return e
}

func TestATipBoundsTheKeysThatWereLoggedBeforeTheirDates(t *testing.T) {
	b, now := newBank(t), time.Unix(1_800_000_000, 0)
	rejected := paymentDated(now.Add(time.Hour))
	rejected.Amount = 1 << 60
	edge, hour, far := now.Add(ledger.KeyLead), now.Add(time.Hour).UnixNano(), now.AddDate(20, 0, 0)
	for i, step := range []struct {
		entry ledger.Entry
		want  ledger.Ahead
	}{
		{payment, ledger.Ahead{}},
		{paymentDated(edge.Add(-time.Millisecond)), ledger.Ahead{}},
		{paymentDated(edge), ledger.Ahead{Near: edge.UnixNano()}},
		{rejected, ledger.Ahead{Near: hour}},
		{paymentDated(now.Add(time.Minute)), ledger.Ahead{Near: hour}},
		{paymentDated(now.AddDate(30, 0, 0)), ledger.Ahead{Near: hour, Far: now.AddDate(30, 0, 0).UnixNano()}},
		{paymentDated(far), ledger.Ahead{Near: hour, Far: far.UnixNano()}},
		{paymentDated(now.AddDate(5000, 0, 0)), ledger.Ahead{Near: hour, Far: far.UnixNano()}},
	} {
		executeAt(t, b.State, now.UnixNano(), false, b.w.Bundle(step.entry))
		b.Commit()
		var decoded ledger.Tip
		tip := b.Sealed.Of(0).Tip
		if err := canon.Decode(canon.Encode(&tip), &decoded); err != nil || decoded != tip || tip.Ahead != step.want {
			t.Errorf("step %d: the tip is %+v, and decodes as %+v, %v", i, tip, decoded, err)
		}
	}
}

// Validators execute ahead of the seal, at a time that they guess.
func TestADraftDoesNotMoveToATimeAtWhichItsKeysAreNotAhead(t *testing.T) {
	b, now := newBank(t), time.Unix(1_800_000_000, 0)
	b.Begin(now.UnixNano())
	if _, err := b.Apply(b.w.Bundle(paymentDated(now.Add(ledger.KeyLead)))); err != nil || b.Retime(now.UnixNano()+1) {
		t.Errorf("it moved; the error was %v", err)
	}
}

func TestATipHasOneEncoding(t *testing.T) {
	plain := canon.Encode(&ledger.Tip{})
	if canon.Decode(slices.Concat([]byte{0x80}, plain[1:8], make([]byte, 16), plain[8:]), new(ledger.Tip)) == nil {
		t.Error("a tip that announces dates and has none was decoded")
	}
}
