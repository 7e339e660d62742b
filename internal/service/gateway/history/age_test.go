package history

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

var millions = flag.Uint64("millions", 3, "how many million events BenchmarkAges goes up to; each takes up to 60 MB of disk")

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func cpuOfEach(times int, do func()) time.Duration {
	began := cpuTime()
	for range times {
		do()
	}
	return (cpuTime() - began) / time.Duration(times)
}

const (
	agedAccounts = 2_500_000
	agedBlock    = 2000
)

// payIn appends a block of another processor's payments. One of them is to one of the first ten accounts.
func (f *fixture) payIn(t testing.TB, s *Store) {
	at := s.Cursor()
	placed := proof.Placed{Bundle: &ledger.Bundle{Payload: make([]byte, 0, 40*agedBlock)}, Result: ledger.Result{First: at.Position + 1}}
	placed.Bundle.ID.Processor = 1
	for i := range agedBlock {
		e := ledger.Entry{Key: ledger.KeyOf(f.random.Uint64()), Amount: 1 + f.random.Int64N(10_000)}
		e.From, e.To.Index = ledger.Account{Processor: 1, Index: f.random.Uint32N(agedAccounts)}, f.random.Uint32N(agedAccounts)
		if i == 0 {
			e.To.Index %= 10
		}
		placed.Bundle.Payload = e.Append(placed.Bundle.Payload)
	}
	at.Height, at.Position = at.Height+1, at.Position+agedBlock
	must(t, s.Append(&client.News{Update: &proof.Update{Slots: []proof.SlotUpdate{{Bundles: []proof.Placed{placed}}}}, Cursor: at}))
}

// BenchmarkAges grows a history, and prints what it costs in CPU time at 3, 30 and 300 million events, or as far as -millions goes.
func BenchmarkAges(b *testing.B) {
	f, dir := newFixture(agedAccounts, 1), b.TempDir()
	s := f.open(b, dir)
	for size := uint64(3e6); s.Cursor().Position < *millions*1e6; size = min(10*size, *millions*1e6) {
		added := size - s.Cursor().Position
		event := cpuOfEach(1, func() {
			for range added / agedBlock {
				f.payIn(b, s)
			}
			must(b, s.Close()) // so that all are indexed
		}) / time.Duration(added)
		start := cpuOfEach(1, func() { s = f.open(b, dir) })
		for idle := false; !idle; idle = cpuOfEach(1, func() { time.Sleep(time.Second) }) < 10*time.Millisecond {
			f.payIn(b, s) // so that merges end
		}
		hold := cpuOfEach(2000, func() {
			if found, err := s.FirstHold(ledger.KeyOf(f.random.Uint64()), 0); found != 0 || err != nil {
				b.Fatal(found, err)
			}
		})
		lines := 0
		page := func(account uint32, after uint64) {
			page, err := s.Statement(account, after, 100)
			must(b, err)
			lines += len(page.Lines)
		}
		quiet := cpuOfEach(500, func() { page(f.random.Uint32N(agedAccounts), 0) })
		quietLines := lines / 500
		full := cpuOfEach(500, func() { page(f.random.Uint32N(10), f.random.Uint64N(size-2_999_999)) })
		fmt.Printf("%d million events: a new one %v, a new UETR %v, a page of 100 lines %v, a quiet account's %d lines %v, a start %v\n",
			size/1e6, event, hold, full, quietLines, quiet, start)
	}
	must(b, s.Close())
}
