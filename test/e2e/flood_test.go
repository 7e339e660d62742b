//go:build long

package e2e_test

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// One of four validators is hostile, so every transfer needs validator 0, which everyone with a key, and
// a stranger, floods.
func TestFloodsNeitherStarveNorSwellAValidator(t *testing.T) {
	t.Setenv("TIDEWATER_THREADS", "2")
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--gateways", "0")
	n.Kill(&n.Validators[3].Process)
	roster := ledger.NewRoster(n.Genesis)
	var floods sync.WaitGroup
	defer floods.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	flood := func(keyFile string, connections int, next func() wire.Message) {
		key, err := config.LoadKey(keyFile)
		if err != nil {
			t.Fatal(err)
		}
		for range connections {
			pool := mesh.NewPool(mesh.PoolOptions{Roster: roster, Key: key.Private(), Receive: func(ledger.ValidatorID, wire.Message) {}})
			floods.Go(func() {
				defer pool.Close()
				for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
					pool.Send(next(), 0)
				}
			})
		}
	}
	flood(n.Dir.ValidatorKey(3), 1, forgeries(t, roster))
	flood(n.Dir.ProcessorKey(ledger.Authority), 14, forgeries(t, roster))
	flood(n.Dir.ProcessorKey(ledger.Authority), 2, func() wire.Message { return &wire.Follow{From: 1, Credits: true} })
	flood(n.Dir.AuditorKey(), 4, func() wire.Message { return &wire.GetBlocks{From: 1, Count: wire.MaxBlocks} })
	flood(n.Dir.AuditorKey(), 12, forgeries(t, roster))
	floods.Go(func() {
		stranger := tls.Dialer{NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}}
		stranger.Config = &tls.Config{InsecureSkipVerify: true}
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if c, err := stranger.DialContext(ctx, "tcp", roster.Validators[0].Address); err == nil {
				_ = c.Close()
			}
		}
	})

	var result struct {
		P50 float64 `json:"p50_ms"`
		P99 float64 `json:"p99_ms"`
	}
	n.Run("bench", "--rate", "2000", "--duration", "12s", "--drain", "20s", "--json").Must(t).JSON(t, &result)
	process, err := procfs.NewProc(n.Validators[0].PID)
	if err != nil {
		t.Fatal(err)
	}
	status, err := process.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("p50 %.0f ms, p99 %.0f ms, peak memory %d MiB", result.P50, result.P99, status.VmHWM>>20)
	if status.VmHWM > 512<<20 {
		t.Error("the validator swelled")
	}
}

// forgeries makes Submits full of bundles whose signatures take the full arithmetic to refuse. No two are
// alike, so remembering answers does not help.
func forgeries(t testing.TB, roster *ledger.Roster) func() wire.Message {
	signer, _ := testnet.NewGeneration(roster.Network, 0, 1<<40, keys.Generate(), keys.Generate())
	entry := testnet.Transfer(1, "0:1", "0:2", 1)
	model, err := signer.Sign(1, entry.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	return func() wire.Message {
		m := new(wire.Submit)
		for range wire.MaxSubmitted {
			forged := *model
			forged.ID.Number = 2 + rand.Uint64N(1<<60)
			m.Bundles = append(m.Bundles, &forged)
		}
		return m
	}
}
