//go:build long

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

// flood is what a hostile processor sends. Its money all goes to processor 0.
type flood struct {
	name string
	// rate is entries a second. Zero means as fast as they are answered.
	rate int
	// edit turns a transfer into the flood's entry. It is nil for the flood that the library cannot send.
	edit func(*ledger.Entry)
}

func floods() []flood {
	soon := func(from, spread time.Duration) int64 { return time.Now().Add(from + rand.N(spread)).UnixNano() }
	return []flood{
		{"transfers", 0, func(*ledger.Entry) {}},
		{"transfers-at-100000", 100_000, func(*ledger.Entry) {}},
		{"bundles-of-one", 0, nil},
		// Deadlines that fall between two headers make validators undo the work that they have done ahead.
		{"a-trickle-of-deadlines", 2000, func(e *ledger.Entry) { e.Deadline = soon(0, 200*time.Millisecond) }},
		{"transfers-and-a-trickle", 0, func(e *ledger.Entry) {
			if rand.IntN(100) == 0 {
				e.Deadline = soon(0, time.Second)
			}
		}},
		{"deadlines-and-references", 0, func(e *ledger.Entry) {
			e.Deadline, e.Reference = soon(0, 2*time.Second), strings.Repeat("x", ledger.MaxReference)
		}},
		{"holds-that-lapse", 0, func(e *ledger.Entry) { e.HoldUntil = soon(0, 1500*time.Millisecond) }},
		{"new-accounts", 0, func(e *ledger.Entry) {
			*e = ledger.Entry{Kind: ledger.Open, Key: e.Key, Body: make([]byte, ledger.MaxProfile)}
		}},
	}
}

// BenchmarkHostileNeighbour measures what one processor's flood does to the wait of four others, on real processes
// with one thread each. The honest load is open loop, and runs without the flood, with it, and without it again.
//
//	go test -tags long ./test/e2e -run '^$' -bench HostileNeighbour -benchtime 1x -timeout 30m
func BenchmarkHostileNeighbour(b *testing.B) {
	b.Setenv("TIDEWATER_THREADS", "1")
	for _, f := range floods() {
		b.Run(f.name, func(b *testing.B) {
			n := Start(b, "--committees=4", "--committee-size=4", "--gateways=0", "--round=50ms", "--processors=5", "--accounts=10000000")
			var honest []*neighbour
			for p := range ledger.ProcessorID(honestProcessors) {
				honest = append(honest, newNeighbour(b, n, p))
			}
			worstP99(b, honest, *neighbourTime/4) // warms the validators up
			before := worstP99(b, honest, *neighbourTime)

			ctx, stop := context.WithCancel(b.Context())
			logged := make(chan uint64)
			go func() { logged <- f.run(ctx, b, n) }()
			time.Sleep(time.Second) // lets the flood build up
			during := worstP99(b, honest, *neighbourTime)
			stop()
			hostileRate := float64(<-logged) / (time.Second + *neighbourTime).Seconds()

			quiet := (before + worstP99(b, honest, *neighbourTime)) / 2
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(quiet.Seconds()*1000, "quiet-p99-ms")
			b.ReportMetric(during.Seconds()*1000, "flooded-p99-ms")
			b.ReportMetric(float64(during)/float64(quiet), "x-quiet")
			b.ReportMetric(hostileRate, "hostile-entries/s")
		})
	}
}

// neighbour is one processor's client. It follows its payments, as a gateway does.
type neighbour struct {
	*client.Client
	processor ledger.ProcessorID
	sent      uint64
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

// run floods until the context ends, and waits for the rest to drain. It returns how many entries were logged by that end.
func (f flood) run(ctx context.Context, b *testing.B, n *Network) uint64 {
	if f.edit == nil {
		return splinterFlood(ctx, b, n)
	}
	const chunk, backlog = 50, 200_000
	c := newNeighbour(b, n, hostileProcessor)
	var answered atomic.Uint64
	for began := time.Now(); ctx.Err() == nil; {
		if c.sent-answered.Load() >= backlog || f.rate > 0 && float64(c.sent) > float64(f.rate)*time.Since(began).Seconds() {
			time.Sleep(time.Millisecond)
			continue
		}
		entries := c.transfers(chunk, 1)
		for i := range entries {
			f.edit(&entries[i])
		}
		if c.Submit(entries, func(int, client.Result) { answered.Add(1) }) == nil {
			c.sent += chunk
		}
	}
	logged := answered.Load()
	for answered.Load() < c.sent {
		time.Sleep(10 * time.Millisecond)
	}
	return logged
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
