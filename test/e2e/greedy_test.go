//go:build long

package e2e_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// BenchmarkGreedyProcessor measures how much one key can slow the other processors with requests alone. It asks every
// validator, each of which has one thread, for all that is dear, on all its connections, and reads every answer.
func BenchmarkGreedyProcessor(b *testing.B) {
	b.Setenv("TIDEWATER_THREADS", "1")
	n := e2e.Start(b, "--committees", "1", "--committee-size", "4", "--gateways", "0")
	p99 := func() float64 {
		var result struct {
			P99 float64 `json:"p99_ms"`
		}
		n.Run("bench", "--rate", "200000", "--duration", "10s", "--burst", "1", "--json").Must(b).JSON(b, &result)
		return result.P99
	}
	roster := ledger.NewRoster(n.Genesis)
	key, err := config.LoadKey(n.Dir.ProcessorKey(ledger.Authority))
	if err != nil {
		b.Fatal(err)
	}
	always := func(m wire.Message) func() wire.Message { return func() wire.Message { return m } }
	requests := []func() wire.Message{
		forgeries(b, roster),
		always(&wire.GetUpdates{Processor: ledger.Authority, From: 50, Count: wire.MaxBlocks}),
		always(&wire.GetReceipt{Position: 1_000_000}),
		always(&wire.Follow{From: 50, Credits: true}),
	}
	calm := p99()

	ctx, stop := context.WithCancel(b.Context())
	var floods sync.WaitGroup
	defer floods.Wait()
	defer stop()
	for connection := range 16 {
		pool := mesh.NewPool(mesh.PoolOptions{Roster: roster, Key: key.Private(), Receive: func(ledger.ValidatorID, wire.Message) {}})
		floods.Go(func() {
			defer pool.Close()
			for ctx.Err() == nil {
				pool.Send(requests[connection%len(requests)](), roster.Fleet...)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	flooded := p99()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(calm, "calm-p99-ms")
	b.ReportMetric(flooded, "flooded-p99-ms")
	b.ReportMetric(flooded/calm, "ratio")
}
