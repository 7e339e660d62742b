package client_test

import (
	"log"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// startNetwork runs real validators, for eight processors that have 100 accounts of 1000 each.
func startNetwork(t testing.TB) *e2e.Network {
	return e2e.Start(t, "--committees", "2", "--committee-size", "4", "--epoch", "3s",
		"--processors", "8", "--accounts", "800", "--opening-balance", "1000", "--gateways", "0")
}

func keyOf(t testing.TB, n *e2e.Network, p ledger.ProcessorID) *keys.Private {
	key, err := config.LoadKey(n.Dir.ProcessorKey(p), config.Processor)
	if err != nil {
		t.Fatal(err)
	}
	return key.Private()
}

// examples stands in for the test that the harness wants, since an example has none.
var examples = new(exampleHost)

var sharedNetwork = sync.OnceValue(func() *e2e.Network { return startNetwork(examples) })

func TestMain(m *testing.M) {
	networkFolder = func() string { return string(sharedNetwork().Dir) }
	m.Run()
	for _, cleanup := range slices.Backward(examples.cleanups) {
		cleanup()
	}
}

type exampleHost struct {
	testing.TB
	cleanups []func()
}

func (h *exampleHost) Cleanup(f func())                { h.cleanups = append(h.cleanups, f) }
func (*exampleHost) Helper()                           {}
func (*exampleHost) Failed() bool                      { return false }
func (*exampleHost) Fatal(args ...any)                 { log.Panic(args...) }
func (*exampleHost) Fatalf(format string, args ...any) { log.Panicf(format, args...) }

func (h *exampleHost) TempDir() string {
	dir, err := os.MkdirTemp("", "tidewater-example")
	if err != nil {
		h.Fatal(err)
	}
	h.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}
