package history

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestTotalsAndReferencesMatchTheEventsAcrossRestarts(t *testing.T) {
	f, dir := newFixture(40, 1), t.TempDir()
	options := f.options(0)
	for life := range 4 {
		options.Pace.Records = 500 + 100*life
		if life == 2 {
			must(t, os.RemoveAll(filepath.Join(dir, indexFolder)))
		}
		s, err := Open(dir, options)
		must(t, err)
		for range 15 {
			f.seal(40, 200)
		}
		f.feed(t, s)
		events, end, err := s.Events(0, math.MaxInt)
		must(t, err)
		for range 100 {
			after := f.random.Uint64N(end)
			last, want := after+f.random.Uint64N(end>>f.random.IntN(8)), map[Flow]ledger.Money{}
			for _, e := range events {
				if e.Kind == ledger.Accept {
					e.Kind, e.From, e.To, e.Amount = ledger.Transfer, e.Hold.From, e.Hold.To, e.Hold.Amount
				}
				if after < e.Position && e.Position <= last && e.Kind == ledger.Transfer && e.Outcome == ledger.Posted && e.From.Processor != e.To.Processor {
					flow := Flow{1, e.To.Processor == 0}
					want[flow] = want[flow].Plus(ledger.MoneyOf(e.Amount))
				}
			}
			if got, err := s.Totals(t.Context(), after, last, []ledger.ProcessorID{0, 1, ledger.Authority}); err != nil || !maps.Equal(got, want) {
				t.Fatalf("positions %d to %d have %v, and not %v: %v", after+1, last, got, want, err)
			}
		}
		var found []Event
		for page := (Statement{More: true}); page.More; {
			page, err = s.WithReference("held", page.Through, 30)
			must(t, err)
			for _, line := range page.Lines {
				found = append(found, line.Event)
			}
		}
		if want := slices.DeleteFunc(events, func(e Event) bool { return e.Reference != "held" }); !reflect.DeepEqual(found, want) {
			t.Errorf("%d payments were found by their reference, of %d", len(found), len(want))
		}
		must(t, s.Close())
	}
}

func TestTotalsGoBeyond64Bits(t *testing.T) {
	s := newFixture(40, 1).open(t, t.TempDir())
	defer s.Close()
	placed := proof.Placed{Bundle: &ledger.Bundle{}, Result: ledger.Result{First: 1}}
	for key := range uint64(10) {
		e := testnet.Transfer(key, "0:1", "1:1", math.MaxInt64)
		placed.Bundle.Payload = e.Append(placed.Bundle.Payload)
	}
	news := &client.News{Update: &proof.Update{Slots: []proof.SlotUpdate{{Bundles: []proof.Placed{placed}}}}}
	news.Cursor.Height, news.Cursor.Position = 1, 10
	must(t, s.Append(news))
	if got, err := s.Totals(t.Context(), 0, 10, []ledger.ProcessorID{1}); err != nil || got[Flow{Counterparty: 1}].String() != "92233720368547758070" {
		t.Errorf("the totals are %v: %v", got, err)
	}
}
