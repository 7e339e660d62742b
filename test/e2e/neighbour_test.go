package e2e

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var (
	neighbourRate = flag.Int("honest-rate", 100_000, "transfers a second of the honest processors in BenchmarkHostileNeighbour")
	neighbourTime = flag.Duration("flood-time", 8*time.Second, "how long BenchmarkHostileNeighbour measures, with and without each flood")
)

const (
	honestProcessors  = 4
	hostileProcessor  = honestProcessors
	neighbourAccounts = 2_000_000 // of each processor
)

// flood is what a hostile processor sends, as fast as it is answered. Its money all goes to processor 0.
type flood struct {
	name  string
	chunk int // entries in one submission
	edit  func(*ledger.Entry)
}

func floods() []flood {
	soon := func(from, spread time.Duration) int64 { return time.Now().Add(from + rand.N(spread)).UnixNano() }
	stranger := keys.Generate()
	rotation := ledger.Rotation([32]byte{}, hostileProcessor, ledger.Key{}, stranger, stranger)
	return []flood{
		{"transfers", ledger.MaxEntries, func(*ledger.Entry) {}},
		{"bundles-of-one", 1, func(*ledger.Entry) {}},
		// Deadlines that fall between two headers make validators undo the work that they have done ahead.
		{"deadlines-and-references", ledger.MaxEntries, func(e *ledger.Entry) {
			e.Deadline, e.Reference = soon(0, 2*time.Second), strings.Repeat("x", ledger.MaxReference)
		}},
		{"holds-that-lapse", ledger.MaxEntries, func(e *ledger.Entry) { e.HoldUntil = soon(0, 1500*time.Millisecond) }},
		{"new-accounts", ledger.MaxEntries, func(e *ledger.Entry) {
			*e = ledger.Entry{Kind: ledger.Open, Key: e.Key, Body: make([]byte, ledger.MaxProfile)}
		}},
		{"false-rotations", ledger.MaxEntries, func(e *ledger.Entry) {
			*e = ledger.Entry{Kind: ledger.Rotate, Key: e.Key, Body: rotation.Body}
		}},
	}
}

// BenchmarkHostileNeighbour measures what one processor's flood does to the wait of four others, on real processes
// with one thread each. The honest load is open loop, and runs without the flood, with it, and without it again.
//
//	go test ./test/e2e -run '^$' -bench HostileNeighbour -benchtime 1x -timeout 30m
func BenchmarkHostileNeighbour(b *testing.B) {
	b.Setenv("TIDEWATER_THREADS", "1")
	for _, f := range floods() {
		b.Run(f.name, func(b *testing.B) {
			n := Start(b, "--committees=4", "--committee-size=4", "--gateways=0", "--round=50ms", "--processors=5", "--accounts=10000000")
			var honest []*neighbour
			for p := range ledger.ProcessorID(honestProcessors) {
				honest = append(honest, newNeighbour(b, n, p))
			}
			hostile := newNeighbour(b, n, hostileProcessor)
			worstP99(b, honest, *neighbourTime/4) // warms the validators up
			before := worstP99(b, honest, *neighbourTime)

			ctx, stop := context.WithCancel(b.Context())
			var flooding sync.WaitGroup
			flooding.Go(func() { hostile.flood(ctx, f) })
			during := worstP99(b, honest, *neighbourTime)
			logged := hostile.answered.Load()
			stop()
			flooding.Wait()
			Eventually(b, "the flood to drain", func() bool { return hostile.answered.Load() == hostile.sent })

			quiet := (before + worstP99(b, honest, *neighbourTime)) / 2
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(quiet.Seconds()*1000, "quiet-p99-ms")
			b.ReportMetric(during.Seconds()*1000, "flooded-p99-ms")
			b.ReportMetric(float64(during)/float64(quiet), "x-quiet")
			b.ReportMetric(float64(logged)/neighbourTime.Seconds(), "hostile-entries/s")
		})
	}
}

// neighbour is one processor's client. It follows its payments, as a gateway does.
type neighbour struct {
	*client.Client
	processor ledger.ProcessorID
	sent      uint64
	answered  atomic.Uint64
}

func newNeighbour(b *testing.B, n *Network, p ledger.ProcessorID) *neighbour {
	c, err := client.Open(client.Options{
		Genesis: n.Genesis, Processor: p, Key: processorKey(n, p),
		Feed: func(*client.News) error { return nil },
	})
	noError(b, err)
	b.Cleanup(func() { c.Close() })
	noError(b, c.Acquire(b.Context()))
	return &neighbour{Client: c, processor: p}
}

// transfers returns the next entries, each to one of the first payees processors.
func (c *neighbour) transfers(count, payees int) []ledger.Entry {
	entries := make([]ledger.Entry, count)
	for i := range entries {
		entries[i] = ledger.Entry{
			Key:    ledger.KeyOf(c.sent + uint64(i)),
			From:   ledger.Account{Processor: c.processor, Index: rand.Uint32N(neighbourAccounts)},
			To:     ledger.Account{Processor: ledger.ProcessorID(rand.IntN(payees)), Index: rand.Uint32N(neighbourAccounts)},
			Amount: 1,
		}
	}
	return entries
}

func (c *neighbour) flood(ctx context.Context, f flood) {
	for ctx.Err() == nil {
		if c.sent-c.answered.Load() >= uint64(min(f.chunk*ledger.BundleWindow/2, 200_000)) {
			time.Sleep(time.Millisecond)
			continue
		}
		entries := c.transfers(f.chunk, 1)
		for i := range entries {
			f.edit(&entries[i])
		}
		if c.Submit(entries, func(int, client.Result) { c.answered.Add(1) }) == nil {
			c.sent += uint64(len(entries))
		}
		for began := time.Now(); time.Since(began) < 100*time.Microsecond; { // lets each chunk become a bundle
		}
	}
}

// worstP99 runs the honest load, and returns the highest of the processors' 99th percentiles.
func worstP99(b *testing.B, honest []*neighbour, duration time.Duration) time.Duration {
	const tick = 2 * time.Millisecond
	each, percentiles := *neighbourRate/len(honest)/int(time.Second/tick), make([]time.Duration, len(honest))
	var running sync.WaitGroup
	for p, c := range honest {
		running.Go(func() {
			var answers sync.WaitGroup
			waits, began := make([]time.Duration, int(duration/tick)*each), time.Now()
			for step := range int(duration / tick) {
				due := began.Add(time.Duration(step) * tick)
				time.Sleep(time.Until(due))
				answers.Add(each)
				err := c.Submit(c.transfers(each, len(honest)), func(i int, result client.Result) {
					waits[step*each+i] = time.Since(due)
					if result.Status != client.Committed {
						b.Errorf("an honest transfer is %v", result.Status)
					}
					answers.Done()
				})
				if err != nil {
					b.Error(err)
					answers.Add(-each)
				}
				c.sent += uint64(each)
			}
			answers.Wait()
			slices.Sort(waits)
			percentiles[p] = waits[len(waits)*99/100]
		})
	}
	running.Wait()
	return slices.Max(percentiles)
}
