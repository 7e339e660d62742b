//go:build long

package gateway_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestFailoverUnderLoad(t *testing.T) {
	t.Parallel()
	n := start(t)
	primary := &n.Gateways[0]
	a := runApplication(t, primary)
	a.work("at first")

	old := filepath.Join(t.TempDir(), "old")
	n.Kill(&primary.Process)
	must(t, os.CopyFS(old, os.DirFS(primary.DataDir)))
	n.Restart(&primary.Process)
	a.work("after a crash")
	a.retryAll(primary)

	n.Wipe(&primary.Process)
	n.Restart(&primary.Process)
	a.work("with an empty disk")
	a.retryAll(primary)

	n.Wipe(&primary.Process)
	must(t, os.CopyFS(primary.DataDir, os.DirFS(old)))
	n.Restart(&primary.Process)
	a.work("with an old disk")
	a.retryAll(primary)

	generation := read[api.Health](t, callerOf(primary), "/v1/status").Generation
	standby := n.another(t, primary, "--standby")
	awaitPath(t, callerOf(standby), "/readyz")
	a.work("beside a standby")
	if h := read[api.Health](t, callerOf(standby), "/v1/status"); h.State != "standby" || h.Generation != generation {
		t.Errorf("an idle standby disturbed generation %d: %+v", generation, h)
	}
	a.use(standby, primary)
	n.Kill(&primary.Process)
	a.work("through the standby")
	a.retryAll(standby)

	n.Restart(&primary.Process)
	awaitPath(t, callerOf(primary), "/readyz")
	a.work("through two at once")

	n.Pause(&standby.Process) // it wakes up deposed, with requests in hand
	a.use(primary, primary)
	a.retryAll(primary)
	n.Continue(&standby.Process)
	a.work("after a pause")
	a.matches(n, standby)
}

func TestAGatewayThatIsStoppedSendsItsCallersToTheStandby(t *testing.T) {
	t.Parallel()
	n := start(t)
	g := &n.Gateways[0]
	pay(t, callerOf(g), transfer(1, "0:1", "1:1", 1))
	n.Pause(&n.Validators[0].Process, &n.Validators[1].Process)
	var answer api.Results
	ended := make(chan error)
	go func() {
		ended <- callerOf(g).Post(t.Context(), "/v1/transfers?wait=2m", api.Transfers{Transfers: []api.Transfer{transfer(2, "0:1", "1:1", 1)}}, &answer)
	}()
	e2e.Eventually(t, "the transfer to wait", func() bool { return read[api.Health](t, callerOf(g), "/v1/status").Pending > 0 })
	n.End(syscall.SIGTERM, &g.Process)
	if err := <-ended; err != nil || answer.Results[0].Status != api.Pending || !answer.Behind {
		t.Errorf("it got %+v and %v", answer, err)
	}
}

// TestLaggingValidators leaves each validator behind in turn, by pause or by a lost disk, and brings it
// back just as the gateway starts with no memory of what it has answered.
func TestLaggingValidators(t *testing.T) {
	t.Parallel()
	n := start(t)
	g := &n.Gateways[0]
	a := runApplication(t, g)
	for i := range n.Validators {
		v := &n.Validators[i]
		if i%2 == 0 {
			n.Pause(&v.Process)
		} else {
			n.Wipe(&v.Process)
		}
		a.work(fmt.Sprint("without validator ", i))
		_, floor := a.progress()
		n.Wipe(&g.Process)
		if i%2 == 0 {
			n.Continue(&v.Process)
		} else {
			n.Restart(&v.Process)
		}
		n.Restart(&g.Process)
		awaitPath(t, callerOf(g), "/healthz")
		if b := read[api.Balance](t, callerOf(g), "/v1/accounts/0:1"); b.Position < floor {
			t.Errorf("the first read went back from position %d to %d", floor, b.Position)
		}
		e2e.Eventually(t, "the validator to vote again", func() bool {
			status := n.Status(v.ID)
			return status != nil && status.Voting && status.Position >= floor
		})
	}
	a.matches(n, g)
}

func TestAStuckConsumerLosesNothingAndStopsNobody(t *testing.T) {
	t.Parallel()
	n := start(t)
	payer, payee := callerOf(&n.Gateways[0]), callerOf(&n.Gateways[1])
	const rounds, each = 6, 16000 // 14 MB of events, which is more than sockets buffer
	var last uint64
	follow := func(c *api.Caller, first func()) (count int) {
		err := c.Events(t.Context(), 0, func(e api.Event) bool {
			if count++; count == 1 {
				first()
			}
			return e.Position < last
		})
		must(t, err)
		return count
	}
	pay(t, payer, transfer(0, "0:0", "1:0", 1))
	stuck := follow(payer, func() { // all of this happens while the stream is not read
		for round := range rounds {
			batch := make([]api.Transfer, each)
			for i := range batch {
				batch[i] = transfer(uint64(1+round*each+i), "0:1", "1:1", 1)
			}
			for _, r := range pay(t, payer, batch...) {
				last = max(last, r.Position)
			}
		}
		if own, other := follow(payer, func() {}), follow(payee, func() {}); own != 1+rounds*each || other != own {
			t.Errorf("other consumers got %d and %d events", own, other)
		}
	})
	if stuck != 1+rounds*each {
		t.Errorf("the stuck consumer got %d events", stuck)
	}
}

func TestRotationUnderLoadAndCrashes(t *testing.T) {
	t.Parallel()
	n := start(t)
	g, file := &n.Gateways[0], n.Dir.ProcessorKey(0)
	c, a := callerOf(g), runApplication(t, g)
	onDisk := func() *config.Key {
		key, err := config.LoadKey(file)
		must(t, err)
		return key
	}
	rotate := func(key uint64, wait string) (r api.Result) {
		must(t, c.Post(t.Context(), "/v1/rotations?wait="+wait, api.Rotation{Key: ledger.KeyOf(key)}, &r))
		return r
	}
	a.work("at first")
	var first api.Result
	n.Run("rotate-key", "--key=1", "--json").Must(t).JSON(t, &first)
	second := onDisk()
	if *first.PublicKey != second.Public() || second.Public() == n.Genesis.Processors[0].Key {
		t.Fatalf("the rotation gave %+v, and the file holds %x", first, second.Public())
	}
	n.Wipe(&g.Process)
	n.Restart(&g.Process)
	a.work("with the second key")
	if again := rotate(1, "2m"); again.Position != first.Position || *again.PublicKey != *first.PublicKey {
		t.Errorf("a retry gave %+v, not %+v", again, first)
	}

	// A crash after the log has the third key, but before the file does.
	third := rotate(2, "2m")
	n.Kill(&g.Process)
	must(t, errors.Join(os.Rename(file, file+".next-2"), second.Write(file)))
	n.Restart(&g.Process)
	a.work("after a crash late in a rotation")
	e2e.Eventually(t, "the third key's file", func() bool { return onDisk().Public() == *third.PublicKey })

	// A crash after the fourth key is saved, but before the log has it.
	fourth := config.NewKey(config.Processor)
	n.Kill(&g.Process)
	must(t, fourth.Write(file+".next-3"))
	n.Restart(&g.Process)
	e2e.Eventually(t, "the fourth key's file", func() bool { return onDisk().Public() == fourth.Public() })
	n.Restart(&g.Process)
	a.work("with the fourth key")
	a.matches(n, g)
}

// BenchmarkTakeover kills the writer under load, and times the first commit through a warm standby. The
// killed gateway comes back as the next standby.
func BenchmarkTakeover(b *testing.B) {
	n := network{e2e.Start(b, "--processors=2", "--accounts=1000")}
	writer, standby := n.another(b, &n.Gateways[0], "--standby"), n.another(b, &n.Gateways[0], "--standby")
	n.Kill(&n.Gateways[0].Process)
	a := runApplication(b, writer)
	var waits []time.Duration
	for b.Loop() {
		awaitPath(b, callerOf(standby), "/readyz")
		a.work("before the failure")
		time.Sleep(rand.N(200 * time.Millisecond)) // at any moment of a round
		killed := time.Now()
		a.use(standby, writer)
		n.Kill(&writer.Process)
		a.record(pay(b, callerOf(standby), transfer(uint64(len(waits)), "0:300", "0:301", 1)))
		waits = append(waits, time.Since(killed))
		a.use(standby, standby)
		n.Restart(&writer.Process)
		writer, standby = standby, writer
	}
	a.matches(n, writer)
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)/2].Seconds(), "median-s")
	b.ReportMetric(slices.Max(waits).Seconds(), "worst-s")
}
