package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/e2e"
	"github.com/tidewater-ledger/tidewater/internal/config"
	"github.com/tidewater-ledger/tidewater/internal/devnet"
	"github.com/tidewater-ledger/tidewater/internal/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// application plays processor 0's own systems. It pays, reads and follows events through whichever
// gateways are current, and holds them all to their first answers.
type application struct {
	t        testing.TB
	gateways atomic.Pointer[[]*api.Caller]
	stop     func()

	mu      sync.Mutex
	batches [][]api.Transfer
	answers map[ledger.Key]api.Result
	highest uint64 // of the positions that any answer has named
	events  []api.Event
}

func runApplication(t testing.TB, g *devnet.Gateway) *application {
	a := &application{t: t, answers: map[ledger.Key]api.Result{}}
	a.use(g)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	a.stop = func() { cancel(); running.Wait() }
	t.Cleanup(a.stop)
	for _, step := range append(slices.Repeat([]func(context.Context){a.pay}, 8), a.read, a.follow) {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(50 * time.Millisecond)) {
				step(ctx)
			}
		})
	}
	return a
}

func (a *application) use(gateways ...*devnet.Gateway) {
	var callers []*api.Caller
	for _, g := range gateways {
		callers = append(callers, callerOf(g))
	}
	a.gateways.Store(&callers)
}

// pay makes a batch whose outcomes depend on its place in the log, and sends it to every gateway at once.
func (a *application) pay(ctx context.Context) {
	batch := make([]api.Transfer, 50)
	for i := range batch {
		batch[i] = api.Transfer{Key: ledger.Key(uuid.New()), Amount: 1 + rand.Int64N(opening)}
		batch[i].From.Index, batch[i].To.Index = rand.Uint32N(100), 100+rand.Uint32N(100)
		if i%50 == 0 {
			batch[i].To.Processor = 1
		} else if i%2 == 0 {
			batch[i].From, batch[i].To = batch[i].To, batch[i].From
		}
	}
	a.mu.Lock()
	a.batches = append(a.batches, batch)
	a.mu.Unlock()
	for settled := new(atomic.Bool); !settled.Load() && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		var sending sync.WaitGroup
		for _, c := range *a.gateways.Load() {
			sending.Go(func() {
				results, err := c.Transfer(ctx, batch...)
				if p := (*api.Problem)(nil); errors.As(err, &p) && !p.Passing() {
					a.t.Errorf("a transfer was refused: %v", p)
				} else if err == nil && a.record(results) {
					settled.Store(true)
				}
			})
		}
		sending.Wait()
	}
}

// record reports whether all the results are final.
func (a *application) record(results []api.Result) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range results {
		if first, known := a.answers[r.Key]; r.Status == api.Conflict || known && r.Status == api.Committed && r != first {
			a.t.Errorf("got %+v after %+v", r, first)
		} else if r.Status == api.Committed {
			a.answers[r.Key], a.highest = r, max(a.highest, r.Position)
		}
	}
	return !slices.ContainsFunc(results, func(r api.Result) bool { return r.Status != api.Committed })
}

func (a *application) progress() (answers int, highest uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.answers), a.highest
}

// read checks that no read goes back. It gives min_position only where a caller must: when the position
// may have come from another gateway that runs.
func (a *application) read(ctx context.Context) {
	gateways, path := a.gateways.Load(), "/v1/accounts/0:1"
	_, floor := a.progress()
	if len(*gateways) > 1 {
		path += fmt.Sprint("?min_position=", floor)
	}
	var b api.Balance
	if (*gateways)[0].Get(ctx, path, &b) != nil || a.gateways.Load() != gateways {
		return
	}
	if b.Position < floor {
		a.t.Errorf("%s went back from position %d to %d", path, floor, b.Position)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.highest = max(a.highest, b.Position)
}

func (a *application) lastEvent() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.events) == 0 {
		return 0
	}
	return a.events[len(a.events)-1].Position
}

func (a *application) follow(ctx context.Context) {
	_ = (*a.gateways.Load())[0].Events(ctx, a.lastEvent(), func(e api.Event) bool { // a broken stream is resumed
		a.mu.Lock()
		defer a.mu.Unlock()
		a.events = append(a.events, e)
		return true
	})
}

// work waits until more has been answered than could have been in flight.
func (a *application) work(what string) {
	a.t.Helper()
	before, _ := a.progress()
	e2e.Eventually(a.t, "transfers "+what, func() bool {
		answers, _ := a.progress()
		return answers >= before+2000
	})
}

// retryAll sends everything so far again, in requests of other shapes.
func (a *application) retryAll(g *devnet.Gateway) {
	a.t.Helper()
	a.mu.Lock()
	all := slices.Concat(a.batches...)
	a.mu.Unlock()
	for part := range slices.Chunk(all, 9999) {
		if !a.record(pay(a.t, callerOf(g), part...)) {
			a.t.Fatal("a retry stayed pending")
		}
	}
}

// matches checks all answers, and the stream of events, against an audit.
func (a *application) matches(n network, g *devnet.Gateway) {
	t := a.t
	a.stop()
	a.retryAll(g)
	var posted []api.Event
	logged := n.audit(t, a.highest)
	for _, e := range logged {
		if r := a.answers[e.Key]; r.Position != e.Position || r.Outcome != e.Outcome.String() {
			t.Fatalf("the log has %+v, but the answer was %+v", e, r)
		} else if r.Posted() {
			posted = append(posted, e)
		}
	}
	if len(logged) != len(a.answers) || len(posted) == 0 || len(posted) == len(logged) {
		t.Fatalf("%d answers for %d logged transfers, of which %d posted", len(a.answers), len(logged), len(posted))
	}
	if last := posted[len(posted)-1].Position; a.lastEvent() < last {
		must(t, callerOf(g).Events(t.Context(), a.lastEvent(), func(e api.Event) bool {
			a.events = append(a.events, e)
			return e.Position < last
		}))
	}
	if !slices.Equal(a.events, posted) {
		t.Errorf("the stream gave %d events, which differ from the log's %d", len(a.events), len(posted))
	}
	lines := read[api.Statement](t, callerOf(g), "/v1/accounts/0:1/statement?limit=1000").Lines
	if balance := read[api.Balance](t, callerOf(g), "/v1/accounts/0:1"); lines[len(lines)-1].Balance != balance.Balance {
		t.Errorf("the statement ends with %+v, but the validators say %+v", lines[len(lines)-1], balance)
	}
	t.Logf("%d transfers, of which %d posted, match the audit", len(logged), len(posted))
}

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
