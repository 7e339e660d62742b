//go:build long

package ledger

import (
	"math/rand/v2"
	"runtime"
	"testing"
)

// The worst case: the network's room stays full while holds come and go, no two share a group of positions or an account, and
// every processor asks for the holds from and to its accounts. docs/operate/sizing.md counts on the result.
func TestAFullTableOfHoldsFitsItsBudget(t *testing.T) {
	const processors, budget = 60, 300 << 20
	heap := func() uint64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return m.HeapAlloc
	}
	random := rand.New(rand.NewPCG(1, 1))
	account := func() Account { return Account{ProcessorID(random.IntN(processors)), random.Uint32N(2_500_000)} }
	before, most, table := heap(), uint64(0), newHoldTable()
	for i := uint64(1); i <= 3*MaxHoldsInAll; i++ {
		if i > MaxHoldsInAll {
			table.end(table.find((i-MaxHoldsInAll)*holdGroup), i*holdGroup-1)
		}
		table.add(&Hold{i * holdGroup, account(), account(), 1, 1})
		if i%(1<<17) == 0 {
			for p := range ProcessorID(processors) {
				table.heldBy(Account{Processor: p})
				table.awaitedBy(Account{Processor: p})
			}
			most = max(most, heap()-before)
		}
		if i%10_000 == 0 {
			table.compact(i*holdGroup, MaxHoldsInAll)
		}
	}
	if t.Logf("it took %d MiB", most>>20); most > budget {
		t.Error("that is over the budget")
	}
}
