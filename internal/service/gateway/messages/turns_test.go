package messages

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// paymentsFrom is a log that has a payment from each of these, from position 1. Those of processor 0 go to another.
type paymentsFrom []ledger.ProcessorID

func (log *paymentsFrom) events(after uint64, visit func(*history.Event) bool) (through uint64, err error) {
	for through = after; through < uint64(len(*log)); through++ {
		e := history.Event{Position: through + 1, Processor: (*log)[through]}
		if e.Amount = 1; e.Processor == 0 {
			e.To.Processor = 1
		}
		if !visit(&e) {
			return e.Position, nil
		}
	}
	return through, nil
}

// take returns the positions of the next page, of which it puts back all but some. The cursor goes through its text at every step.
func (log *paymentsFrom) take(t rapid.TB, c *cursor, most, kept int) (positions []uint64) {
	for len(positions) == 0 && (len(c.queues) > 0 || c.through < uint64(len(*log))) {
		page, err := inbox{0, log.events}.inTurn(c, most)
		kept := min(kept, len(page))
		c.putBack(page[kept:], true)
		again, valid := parseCursor(c.String())
		if *c = again; err != nil || !valid || len(page) > most {
			t.Fatalf("the cursor is %v, the page has %d, and the error is %v", c, len(page), err)
		}
		for _, e := range page[:kept] {
			positions = append(positions, e.Position)
		}
	}
	return positions
}

func TestEachMessageComesOnceAndInItsPayersOrder(t *testing.T) {
	t.Run("singly", func(t *testing.T) { checkDeliveries(t, 0, 1) })
	t.Run("in pages and shares", func(t *testing.T) { checkDeliveries(t, 3, 1, 7, 1000) })
}

func checkDeliveries(t *testing.T, mostShares uint64, limits ...int) {
	rapid.Check(t, func(t *rapid.T) {
		var log paymentsFrom
		shares, most := rapid.Uint64Range(0, mostShares).Draw(t, "shares"), rapid.SampledFrom(limits).Draw(t, "limit")
		cursors, kept := make([]cursor, max(shares, 1)), rapid.IntRange(1, most).Draw(t, "kept")
		for i := range shares {
			cursors[i].share = share{i, shares}
		}
		type line struct {
			payer   ledger.ProcessorID
			fetcher int
		}
		got, want := map[line][]uint64{}, map[line][]uint64{}
		take := func() (some bool) {
			for i := range cursors {
				for _, position := range log.take(t, &cursors[i], most, kept) {
					l := line{log[position-1], i}
					got[l], some = append(got[l], position), true
				}
			}
			return some
		}
		for range rapid.IntRange(1, 10).Draw(t, "bursts") {
			first, payers := rapid.IntRange(0, 3).Draw(t, "first"), rapid.SampledFrom([]int{1, 3, 2 * maxQueues}).Draw(t, "payers")
			for i := range rapid.IntRange(0, 300).Draw(t, "payments") {
				payer := ledger.ProcessorID(first + i%payers)
				if log = append(log, payer); payer != 0 {
					l := line{payer, len(log) / stripe % len(cursors)}
					want[l] = append(want[l], uint64(len(log)))
				}
			}
			for range rapid.IntRange(0, 20).Draw(t, "fetched") {
				take()
			}
		}
		for more := true; more; {
			more = take()
		}
		if !maps.EqualFunc(got, want, slices.Equal) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestAPaymentOvertakesAnotherPayersFlood(t *testing.T) {
	log, c := append(slices.Repeat(paymentsFrom{2}, 800_000), 1), cursor{}
	for before := 0; log.take(t, &c, 1, 1)[0] != uint64(len(log)); before++ {
		if before > len(log)/searchBudget+1 {
			t.Fatalf("%d others came first", before)
		}
	}
}

// A payee may take a second over each page, and an instant payment has only so many.
func TestAPayersLargeFileCostsAnotherAtMostAPage(t *testing.T) {
	synctest.Test(t, testALargeFile)
}

func testALargeFile(t *testing.T) {
	const file, limit = 2_000_000, 1000
	log, c, pages := append(slices.Repeat(paymentsFrom{2}, file), 1), cursor{}, 0
	for ; ; pages++ {
		page := log.take(t, &c, limit, limit)
		if len(page) == 0 {
			t.Fatal("the other payer's message never came")
		} else if slices.Contains(page, file+1) {
			break
		}
	}
	if pages > 1 {
		t.Errorf("%d pages of a file of %d came before another payer's message", pages, file)
	}
}

// A payer that already has a queue must get past the file too, and so must one behind the payee's own payments.
func TestAMessageIsInOneOfTheNextTwoPagesWhateverOthersHaveSent(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			var log paymentsFrom
			random, c := rand.New(rand.NewPCG(seed, 0)), cursor{}
			for range 3 {
				var awaited []uint64
				for range 1 + random.IntN(3) {
					log = append(log, slices.Repeat(paymentsFrom{ledger.ProcessorID(2 * random.IntN(3))}, random.IntN(1_000_000))...)
					log = append(log, 1)
					awaited = append(awaited, uint64(len(log)))
				}
				given := append(log.take(t, &c, 100, 100), log.take(t, &c, 100, 100)...)
				if slices.ContainsFunc(awaited, func(position uint64) bool { return !slices.Contains(given, position) }) {
					t.Fatalf("seed %d: two pages have not all of %v", seed, awaited)
				}
			}
		})
	}
}

func TestAPageComesInTimeHoweverFarACursorIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endless := func(after uint64, visit func(*history.Event) bool) (uint64, error) {
			e := history.Event{Position: after + 1, Processor: 2, Entry: ledger.Entry{Amount: 1}}
			for ; visit(&e); e.Position++ {
				if e.Position%1000 == 0 {
					time.Sleep(time.Millisecond)
				}
			}
			return e.Position, nil
		}
		began := time.Now()
		if page, err := (inbox{0, endless}).inTurn(new(cursor), 10); len(page) != 10 || err != nil || time.Since(began) > 2*searchLasts {
			t.Errorf("%d messages came after %v: %v", len(page), time.Since(began), err)
		}
	})
}

func TestPayersGetEqualPartsOfAPage(t *testing.T) {
	log := slices.Concat(slices.Repeat(paymentsFrom{2}, 100), slices.Repeat(paymentsFrom{1}, 100))
	if got, want := log.take(t, new(cursor), 4, 4), []uint64{1, 2, 101, 102}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestManyPayersShareASearch(t *testing.T) {
	var log paymentsFrom
	for i := range 30_000 {
		log = append(log, ledger.ProcessorID(1+i%2*(i/2%60))) // one has over half
	}
	read, delivered := 0, 0
	counted := func(after uint64, visit func(*history.Event) bool) (uint64, error) {
		return log.events(after, func(e *history.Event) bool { read++; return visit(e) })
	}
	for c, pages := new(cursor), 0; delivered < len(log); pages++ {
		page, err := inbox{0, counted}.inTurn(c, 1000)
		if delivered += len(page); err != nil || pages > 40 || read > 6*len(log) {
			t.Fatalf("%d pages have %d messages, after %d events were read: %v", pages, delivered, read, err)
		}
	}
}

func TestARecallIsInTheShareOfItsPayment(t *testing.T) {
	recall := history.Event{Position: 2 * stripe, Entry: ledger.Entry{Memo: "why", Reference: iso20022.Case{Payment: stripe}.Reference()}}
	if (share{0, 2}).has(&recall) || !(share{1, 2}).has(&recall) {
		t.Error("it is in that of its own position")
	}
}

func TestADamagedCursorIsRefused(t *testing.T) {
	for _, text := range []string{"x", "-1", "9-", "9-1", "9-1.10", "9-1.2-1.3", "9-1.2x", "9-70000.2", "9_", "9_0of4", "9_5of4", "9_1of65", "9_1of4x", "9_1of4-1.2"} {
		if c, valid := parseCursor(text); valid {
			t.Errorf("%q reads as %v", text, &c)
		}
	}
}
