package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These validators do not prove the block that was asked for, so a fetch is followed by the caller's own question.
const questionsEach = 2

func falseReturn(sender ledger.ProcessorID, payment uint64) *ledger.Logged {
	return &ledger.Logged{Processor: sender, Position: 2 * falseReturns, Entry: ledger.Entry{Returns: payment}}
}

func TestASendersFalseReturnsHaveOnlySoManyBlocksRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, asked := clientWithOldBlocks(t, ErrForeignEntry)
		var entries []*ledger.Logged
		for payment := range uint64(falseReturns) {
			entries = append(entries, falseReturn(1, 1+payment))
		}
		screen := func(l *ledger.Logged, next []*ledger.Logged) (checked bool) {
			is, err := c.ScreenReturn(t.Context(), l, slices.Values(next))
			if is || err != nil && !errors.Is(err, ErrUnchecked) {
				t.Fatal(is, err)
			}
			return err == nil
		}
		began := time.Now()
		for i, l := range entries {
			screen(l, entries[i+1:])
		}
		trips := int(time.Since(began) / eachRoundTrip)
		time.Sleep(5 * time.Second) // for what is being read ahead
		before := <-asked
		if before > fetchesAtOnce+falseAllowance || trips > 2*falseAllowance {
			t.Errorf("%d false returns cost %d questions, and %d round trips", falseReturns, before, trips)
		}
		last := entries[len(entries)-1]
		if !screen(falseReturn(2, 900), entries) || <-asked > before+questionsEach {
			t.Error("another sender's was not checked, or had the first one's read with it")
		}
		if screen(last, nil) {
			t.Error("the allowance is not spent")
		}
		if time.Sleep(falseEvery); !screen(last, nil) {
			t.Error("the allowance does not come back")
		}
	})
}

func TestEachSendersReturnsAreJudgedInItsOwnLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, asked := clientWithOldBlocks(t, ErrForeignEntry)
		for payment := range uint64(100) {
			if c.PrepareReturn(t.Context(), falseReturn(1, 500+payment), 0) {
				t.Fatal("it has a verdict without asking")
			}
		}
		if !c.PrepareReturn(t.Context(), falseReturn(2, 900), time.Second) {
			t.Error("the other sender has no verdict")
		}
		if time.Sleep(time.Second); <-asked > 2*questionsEach {
			t.Errorf("two senders cost %d questions", <-asked)
		}
	})
}

// Each stream, webhook and statement of a gateway meets the same entry, and all wait for one reading.
func TestAFalseReturnIsChargedOnceHoweverManyReadIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := clientWithOldBlocks(t, ErrForeignEntry)
		var readers sync.WaitGroup
		for range 2 * falseAllowance {
			readers.Go(func() {
				if is, err := c.ScreenReturn(t.Context(), falseReturn(1, 500), nil); is || err != nil {
					t.Error(is, err)
				}
			})
		}
		readers.Wait()
		if owed := c.senders.owed(1); owed == 0 || owed > falseEvery {
			t.Errorf("one false return has cost %v of the allowance", owed)
		}
		if _, err := c.ScreenReturn(t.Context(), falseReturn(1, 900), nil); err != nil {
			t.Error("after one false return:", err)
		}
	})
}

// wholeHistory has a payment at each position. A look-up takes as long as one in a gateway's files was measured to.
type wholeHistory struct{ History }

func (wholeHistory) Floor() uint64 { return 0 }

func (wholeHistory) Position() uint64 { return 1 << 40 }

func (wholeHistory) Event(position uint64) (ledger.Logged, bool, error) {
	time.Sleep(19 * time.Microsecond)
	return ledger.Logged{Position: position, Outcome: ledger.Posted, Entry: testnet.Transfer(position, "0:1", "1:1", 1)}, true, nil
}

// twoCores is a wholeHistory on a machine that can look up only two positions at a time.
type twoCores struct {
	wholeHistory
	busy chan struct{}
}

func (h twoCores) Event(position uint64) (ledger.Logged, bool, error) {
	h.busy <- struct{}{}
	defer func() { <-h.busy }()
	return h.wholeHistory.Event(position)
}

// A stream has one order, so it falls ever further behind if a sender's entries take longer to screen than to send.
func TestFalseReturnsOfRecentPaymentsAreScreenedAsFastAsTheyCome(t *testing.T) {
	const perSecond, lasting = 150_000, 100 * time.Millisecond // under a third of the usual quota of protocol 6
	if took := timeToScreen(t, perSecond, lasting, func() History { return wholeHistory{} }); took > lasting {
		t.Errorf("the false returns of %v took %v of simulated time", lasting, took)
	}
}

func TestTwoCoresScreenAWholeQuotaOfFalseReturns(t *testing.T) {
	if took, rate := screenAQuota(t, ledger.LatestProtocol); took > floodLasts {
		t.Errorf("the false returns of %v, at %d a second, took %v of simulated time", floodLasts, rate, took)
	}
}

func TestTwoCoresScreenAWholeQuotaOfFalseReturnsUnderProtocol6(t *testing.T) {
	took, rate := screenAQuota(t, ledger.Protocol6)
	expected.Require(t, took <= floodLasts, "the false returns of %v, at %d a second, took %v of simulated time", floodLasts, rate, took)
}

const floodLasts = 20 * time.Millisecond

// screenAQuota returns how long two cores take over a flood at the highest rate that a protocol's usual quota admits.
func screenAQuota(t *testing.T, protocol ledger.Protocol) (took time.Duration, most int) {
	params, entry := ledger.DefaultParams(32, 30, ledger.DefaultRound, time.Minute), testnet.Transfer(1, "0:1", "1:1", 1)
	entry.Returns = 1
	w, work := testnet.New(testnet.Shape{}).Writer(0, 1), int(ledger.DefaultQuota(params).BatchWork)*int(params.Wave)*int(time.Second/params.Round)
	for count := 1; count <= ledger.MaxEntries; count *= 2 {
		most = max(most, count*work/w.Bundle(slices.Repeat([]ledger.Entry{entry}, count)...).WorkUnder(protocol))
	}
	return timeToScreen(t, time.Duration(most), floodLasts, func() History { return twoCores{busy: make(chan struct{}, 2)} }), most
}

func timeToScreen(t *testing.T, perSecond, lasting time.Duration, history func() History) (took time.Duration) {
	entries := make([]*ledger.Logged, perSecond*lasting/time.Second)
	for i := range entries {
		entries[i] = &ledger.Logged{Processor: 2, Position: uint64(len(entries) + 1 + i), Outcome: ledger.Posted, Entry: testnet.Transfer(1, "2:1", "0:1", 1)}
		entries[i].Returns = uint64(1 + i)
	}
	synctest.Test(t, func(t *testing.T) {
		c, began := idleClient(t), time.Now()
		c.options.History = history()
		for i, l := range entries {
			if is, err := c.ScreenReturn(t.Context(), l, slices.Values(entries[i+1:])); is || err != nil && !errors.Is(err, ErrUnchecked) {
				t.Fatal(is, err)
			}
		}
		took = time.Since(began)
	})
	return took
}

// listedHistory has its entries from position 1 on. Every so many look-ups fail.
type listedHistory struct {
	entries          []ledger.Logged
	lookUps, failing atomic.Int64
}

func (h *listedHistory) Floor() uint64 { return 0 }

func (h *listedHistory) Position() uint64 { return uint64(len(h.entries)) }

func (h *listedHistory) Event(position uint64) (ledger.Logged, bool, error) {
	if h.lookUps.Add(1)%h.failing.Load() == 0 {
		return ledger.Logged{}, false, ErrUnavailable
	}
	return h.entries[position-1], true, nil
}

func (h *listedHistory) ReturnsOf(payment, after uint64) ([]ledger.Logged, uint64, error) {
	return slices.DeleteFunc(slices.Clone(h.entries[after:]), func(l ledger.Logged) bool { return l.Returns != payment }), h.Position(), nil
}

func TestReturnsThatAreJudgedSideBySideGetTheVerdictsOfTheLogsOrder(t *testing.T) {
	for seed := range uint64(6) {
		random, h := rand.New(rand.NewPCG(seed, 0)), new(listedHistory)
		h.failing.Store(int64(50 << (2 * seed)))
		left, want := map[uint64]int64{}, map[uint64]bool{}
		for position := range uint64(2500) {
			l := ledger.Logged{Position: position + 1, Outcome: ledger.Posted, Entry: testnet.Transfer(1, "0:1", "2:1", 1+random.Int64N(5))}
			if position == 0 || random.IntN(4) == 0 {
				left[l.Position] = l.Amount
			} else {
				l.Processor, l.From, l.To, l.Returns = 2, l.To, ledger.Account{Index: 1 + random.Uint32N(5)/4}, 1+random.Uint64N(position)
				if want[l.Position] = l.To.Index == 1 && l.Amount <= left[l.Returns]; want[l.Position] {
					left[l.Returns] -= l.Amount
				}
			}
			if h.entries = append(h.entries, l); want[l.Position] && Refutes(&h.entries[l.Returns-1], &l) {
				t.Fatalf("seed %d: the true return at %d is refuted", seed, l.Position)
			}
		}
		c := idleClient(t)
		c.options.History = h
		for i := 0; i < len(h.entries); {
			next := func(yield func(*ledger.Logged) bool) {
				for k := i + 1; k < len(h.entries) && yield(&h.entries[k]); {
					k++
				}
			}
			if is, err := c.ScreenReturn(t.Context(), &h.entries[i], next); err == nil {
				if i++; is != want[uint64(i)] {
					t.Fatalf("seed %d: position %d is a return: %t", seed, i, is)
				}
			}
		}
	}
}
