package history

import (
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// Balances are saved and loaded a page at a time, and change meanwhile.
func TestACopyOfTheBalancesTakesNoMemoryOfItsOwn(t *testing.T) {
	const accounts = 4 << 20
	f, dir := newFixture(100, 1), t.TempDir()
	options := f.options(0)
	options.Pace = logcache.Pace{Records: 1, Interval: time.Hour}
	allocated := func(work func()) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		work()
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	s, err := Open(dir, options)
	must(t, err)
	for account := range uint32(accounts) {
		s.balances.add(account, int64(account))
	}
	s.sinceCopy = accounts
	f.seal(100, 10)
	saving := allocated(func() {
		for _, block := range f.sealer.Blocks {
			must(t, s.Append(newsOf(block)))
		}
		for account := uint32(pageAccounts); account < accounts; account += 1000 { // which the copy must not have
			s.balances.add(account, 1)
			s.balances.add(account, 1)
		}
		must(t, s.Close())
	})
	loading := allocated(func() { s, err = Open(dir, options) })
	must(t, err)
	defer func() { must(t, s.Close()) }()
	if saving > 2*accounts || loading > 10*accounts {
		t.Errorf("for each account, saving took %d bytes and loading %d", saving/accounts, loading/accounts)
	}
	for account := uint32(pageAccounts); account < accounts; account++ {
		if balance := s.balances.get(account); balance != int64(account) {
			t.Fatalf("account %d was saved with %d", account, balance)
		}
	}
}
