// Package memfleet runs whole validators, gateways, clients and audits in the test's own process, in simulated time. They have
// their real keys, TLS and folders, and reach one another through package memnet. Work takes no time, so a slow machine
// changes no wait. Goroutines still run in any order, and so no two runs are the same.
package memfleet

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/memnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Each host uses the same ports.
const (
	meshPort = 7000 + iota
	httpPort
)

// Fleet is a network whose validators are running.
type Fleet struct {
	Dir        devnet.Dir
	Genesis    *ledger.Genesis
	Validators []*Validator
	// HTTP reaches gateways and status ports.
	HTTP *http.Client

	t    *testing.T
	net  memnet.Net
	host *memnet.Host // the test's own
	logs string

	enacted *ledger.Roster // see Enact
	enactor *client.Client
}

// Test runs a test under testing/synctest, with a network of the shape that flags of `tidewater dev` give. It starts no gateway.
// If the test fails, the programs' logs are kept.
func Test(t *testing.T, flags string, test func(*testing.T, *Fleet)) {
	var shape devnet.Shape
	if _, err := kong.Must(&shape).Parse(strings.Fields(flags)); err != nil {
		t.Fatal(err)
	}
	today := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // since files are dated by the real clock
		f := &Fleet{t: t, Dir: devnet.Dir(t.TempDir())}
		f.host, f.logs = f.net.NewHost(), filepath.Join(string(f.Dir), "logs")
		f.HTTP = &http.Client{Transport: &http.Transport{DialContext: f.host.Dial}}
		t.Cleanup(f.end)
		f.found(shape)
		test(t, f)
	})
}

func (f *Fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *Fleet) found(shape devnet.Shape) {
	f.must(devnet.FoundSimulated(f.Dir, shape, func() (address, status string) {
		v := f.newValidator(ledger.ValidatorID(len(f.Validators)))
		f.Validators = append(f.Validators, v)
		return v.Address(meshPort), v.Address(httpPort)
	}))
	var err error
	f.Genesis, err = f.Dir.ReadGenesis()
	f.must(err)
	for _, v := range f.Validators {
		v.Start()
	}
}

// end comes after every program has been stopped.
func (f *Fleet) end() {
	f.host.Break()
	time.Sleep(time.Minute) // for goroutines that only sleep, since the clock stops when the test returns
	if f.t.Failed() {
		kept, err := os.MkdirTemp("", "tidewater-failed-")
		if err == nil {
			err = os.CopyFS(kept, os.DirFS(f.logs))
		}
		f.t.Logf("logs are kept in %s (error: %v)", kept, err)
	}
}

func (f *Fleet) log(name ...any) string { return filepath.Join(f.logs, fmt.Sprint(name...)+".log") }

func (f *Fleet) logger(path string) *slog.Logger {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	f.must(err)
	f.t.Cleanup(func() { file.Close() })
	return slog.New(slog.NewTextHandler(file, nil))
}

// Client opens one for a processor, until the test ends.
func (f *Fleet) Client(p ledger.ProcessorID, options client.Options) *client.Client {
	key, err := config.LoadKey(f.Dir.ProcessorKey(p), config.Processor)
	f.must(err)
	options.Genesis, options.Processor, options.Key, options.Dial = f.Genesis, p, key.Private(), f.net.NewHost().Dial
	c, err := client.Open(options)
	f.must(err)
	f.t.Cleanup(func() { f.must(c.Close()) })
	return c
}

// Audit replays the whole log, and fails the test unless that is sound.
func (f *Fleet) Audit(options audit.Options) *audit.Report {
	f.t.Helper()
	key, err := config.LoadKey(f.Dir.AuditorKey(), config.Auditor)
	f.must(err)
	network := audit.DialThrough(f.net.NewHost().Dial, f.Genesis, key.Private(), nil)
	defer network.Close()
	options.Genesis, options.Trust, options.Sources = f.Genesis, proof.TrustGenesis(ledger.NewRoster(f.Genesis)), network.Sources()
	report, err := network.Audit(f.t.Context(), options)
	f.must(err)
	return report
}
