package ledger_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/cores"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestSeveralCoresExecuteAsOneDoes(t *testing.T) {
	n, random := testnet.New(testnet.Shape{Protocol: ledger.LatestProtocol, Accounts: 3}), rand.New(rand.NewPCG(1, 3))
	one, several, writers := ledger.NewState(n.Roster, n.Scheme), ledger.NewState(n.Roster, n.Scheme), map[ledger.ProcessorID]*testnet.Writer{}
	steps := 0
	counted := func(n int, do func(int)) {
		steps++
		cores.Each(n, do)
	}
	var bundles []*ledger.Bundle
	for _, p := range processors {
		writers[p] = n.Writer(p, 1)
		bundles = append(bundles, writers[p].Swap)
	}
	for now, number := int64(1), uint64(1); now <= 4; now, bundles = now+1, nil {
		for open := one.Holds(); len(bundles) < 40; number++ {
			p, payload := processors[random.IntN(len(processors))], []byte(nil)
			for range 1 + random.IntN(ledger.MaxEntries) {
				if e := mixedEntry(random, p, now, open); len(payload) < ledger.MaxPayload-1000 {
					payload = e.Append(payload)
				}
			}
			bundle, err := writers[p].Signer.Sign(number, payload)
			if err != nil {
				t.Fatal(err)
			}
			if bundles = append(bundles, bundle); random.IntN(8) == 0 {
				bundles = append(bundles, bundle) // which is skipped
			}
		}

		several.Begin(now)
		bare := &ledger.Bundle{Label: bundles[len(bundles)-1].Label}
		if _, _, err := several.ApplyAll(append(bundles[:38:38], bare), counted); !errors.Is(err, ledger.ErrNoPayload) {
			t.Fatalf("a bundle without its payload gave %v", err)
		}
		if !reflect.DeepEqual(applyAll(one, now, bundles, nil), applyAll(several, now, bundles, counted)) {
			t.Fatalf("block %d comes out otherwise on several cores", now)
		}
	}
	if steps < 2*4*5 {
		t.Errorf("the pipeline took only %d steps", steps)
	}
}

func applyAll(s *ledger.State, now int64, bundles []*ledger.Bundle, cores ledger.Cores) []any {
	s.Begin(now)
	results, traces, err := s.ApplyAll(bundles, cores)
	if err != nil {
		panic(err)
	}
	books, lapsed := s.Finish()
	s.Commit()
	return []any{results, traces, books.Books, lapsed, s.Balances}
}
