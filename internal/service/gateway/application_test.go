package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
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
