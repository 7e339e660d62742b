//go:build long

package e2e_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// On a crowded machine a validator has one thread, so all that it does for anyone is taken from its loop.
// One of four validators is hostile, so every transfer needs validator 0, which is under siege.
func TestOneThreadOutlastsASiege(t *testing.T) {
	const patience = 1000 // ms, for the median wait: several times the usual one
	for name, attack := range map[string]func(*siege){
		"nothing":    func(*siege) {},
		"forgeries":  (*siege).forge,
		"bulk":       (*siege).stuff,
		"history":    (*siege).copyTheLog,
		"handshakes": (*siege).knock,
		"silence":    (*siege).ringAndRun,
		"status":     (*siege).scrape,
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("TIDEWATER_THREADS", "1")
			n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--gateways", "0")
			n.Kill(&n.Validators[3].Process)
			n.Run("bench", "--rate", "50000", "--duration", "4s", "--drain", "20s").Must(t) // a log worth copying
			ctx, stop := context.WithCancel(t.Context())
			s := &siege{t: t, ctx: ctx, network: n, roster: ledger.NewRoster(n.Genesis)}
			defer s.Wait()
			defer stop()
			attack(s)

			var result struct {
				P50 float64 `json:"p50_ms"`
				P99 float64 `json:"p99_ms"`
			}
			n.Run("bench", "--rate", "2000", "--duration", "8s", "--drain", "20s", "--json").Must(t).JSON(t, &result)
			if t.Logf("p50 %.0f ms, p99 %.0f ms", result.P50, result.P99); result.P50 > patience {
				t.Error("the validator was starved")
			}
		})
	}
}

type siege struct {
	sync.WaitGroup
	t       *testing.T
	ctx     context.Context
	network *e2e.Network
	roster  *ledger.Roster
}

func (s *siege) flood(keyFile string, connections int, next func() wire.Message) {
	key, err := config.LoadKey(keyFile)
	if err != nil {
		s.t.Fatal(err)
	}
	for range connections {
		pool := mesh.NewPool(mesh.PoolOptions{Roster: s.roster, Key: key.Private(), Receive: func(ledger.ValidatorID, wire.Message) {}})
		s.Go(func() {
			defer pool.Close()
			for ; s.ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				pool.Send(next(), 0)
			}
		})
	}
}

func (s *siege) forge() {
	s.flood(s.network.Dir.ValidatorKey(3), 1, forgeries(s.t, s.roster))
	s.flood(s.network.Dir.ProcessorKey(ledger.Authority), 16, forgeries(s.t, s.roster))
	s.flood(s.network.Dir.AuditorKey(), 16, forgeries(s.t, s.roster))
}

// stuff sends large bundles, which are cheap to refuse but must be decrypted and read first.
func (s *siege) stuff() {
	signer, _ := testnet.NewGeneration(s.roster.Network, 0, 1<<40, keys.Generate(), keys.Generate())
	entry := testnet.Transfer(1, "0:1", "0:2", 1)
	bundle, err := signer.Sign(1, bytes.Repeat(entry.Append(nil), 512))
	if err != nil {
		s.t.Fatal(err)
	}
	m := &wire.Submit{Bundles: slices.Repeat([]*ledger.Bundle{bundle}, wire.MaxSubmitted)}
	s.flood(s.network.Dir.ValidatorKey(3), 1, func() wire.Message { return m })
	s.flood(s.network.Dir.ProcessorKey(ledger.Authority), 16, func() wire.Message { return m })
}

func (s *siege) copyTheLog() {
	blocks := func() wire.Message { return &wire.GetBlocks{From: 1, Count: wire.MaxBlocks} }
	s.flood(s.network.Dir.ValidatorKey(3), 1, blocks)
	s.flood(s.network.Dir.AuditorKey(), 16, blocks)
	s.flood(s.network.Dir.ProcessorKey(ledger.Authority), 16, func() wire.Message { return &wire.Follow{From: 10, Credits: true} })
}

// knock has strangers at many addresses replay hellos, which costs them no arithmetic at all.
func (s *siege) knock() {
	hellos := [][]byte{s.hello(tls.X25519MLKEM768), s.hello(tls.CurveP521)}
	for host := range 250 {
		stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+host))}}
		s.Go(func() {
			for ; s.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if c, err := stranger.DialContext(s.ctx, "tcp", s.roster.Validators[0].Address); err == nil {
					c.Write(hellos[host%len(hellos)])
					c.SetDeadline(time.Now().Add(time.Second))
					c.Read(make([]byte, 1))
					c.(*net.TCPConn).SetLinger(0) // or the machine would run out of ports
					c.Close()
				}
			}
		})
	}
}

// ringAndRun has strangers connect as fast as they can, and say nothing.
func (s *siege) ringAndRun() {
	for host := range 8 {
		stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 2, byte(1+host))}}
		s.Go(func() {
			for s.ctx.Err() == nil {
				if c, err := stranger.DialContext(s.ctx, "tcp", s.roster.Validators[0].Address); err == nil {
					c.(*net.TCPConn).SetLinger(0)
					c.Close()
				}
			}
		})
	}
}

// scrape asks the status port for a dear page and a cheap one, many times ahead of their answers.
func (s *siege) scrape() {
	port, err := url.Parse(s.network.Validators[0].StatusURL)
	if err != nil {
		s.t.Fatal(err)
	}
	for i := range 100 {
		c, err := net.Dial("tcp", port.Host)
		if err != nil {
			s.t.Fatal(err)
		}
		context.AfterFunc(s.ctx, func() { c.Close() })
		requests := bytes.Repeat(fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", []string{"/metrics", "/healthz"}[i%2]), 100)
		s.Go(func() { io.Copy(io.Discard, c) })
		s.Go(func() {
			for err := error(nil); err == nil; {
				_, err = c.Write(requests)
			}
		})
	}
}

// hello returns the first bytes of a handshake with this network.
func (s *siege) hello(curve tls.CurveID) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{
		InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{curve},
		NextProtos: []string{fmt.Sprintf("tidewater/%d/%x", wire.Spoken().Latest, s.roster.Network[:])},
	}).Handshake()
	hello := make([]byte, 16<<10)
	n, err := io.ReadAtLeast(far, hello, 1)
	if err != nil {
		s.t.Fatal(err)
	}
	return hello[:n]
}
