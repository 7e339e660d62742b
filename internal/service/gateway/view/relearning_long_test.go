//go:build long

package view

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// watchedContext tells when its user first waits.
type watchedContext struct {
	context.Context
	waits func()
}

func (c watchedContext) Done() <-chan struct{} {
	c.waits()
	return c.Context.Done()
}

// The statement waits for a position. Before the history has that, the client goes back to genesis, and is kept there.
func TestAStatementCallsNoAccountUnopenedWhileItsGatewayLearnsAgain(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	n := e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=10")
	key, err := config.LoadKey(n.Dir.ProcessorKey(0))
	must(err)
	g := new(View)
	g.History, err = history.Open(t.TempDir(), history.Options{Genesis: n.Genesis, Logger: slog.New(slog.DiscardHandler)})
	must(err)
	defer g.History.Close()

	ctx, cancel := context.WithCancel(t.Context())
	var awaited atomic.Uint64
	var withheld atomic.Pointer[client.News]
	awaited.Store(math.MaxUint64)
	frozen := make(chan struct{})
	g.Client, err = client.Open(client.Options{Genesis: n.Genesis, Key: key.Private(), Feed: func(news *client.News) error {
		if withheld.Load() != nil {
			return nil
		}
		if news.Cursor.Position < awaited.Load() {
			return g.History.Append(news)
		}
		withheld.Store(news)
		select {
		case <-frozen:
		case <-ctx.Done():
		}
		return &client.Rewind{}
	}})
	must(err)
	defer g.Client.Close()
	defer cancel()
	e2e.Eventually(t, "the present", func() bool {
		_, known := g.Client.LogTime()
		return known && !g.IsLearning() && g.History.Cursor().Time > 0
	})

	const transfers = 100
	awaited.Store(g.Client.Progress().Position + transfers)
	query := &StatementQuery{Account: "0:1", PeriodQuery: PeriodQuery{Before: "2001-01-01", Floor: call.Floor{MinPosition: int64(awaited.Load())}}}
	waiting, answered := make(chan struct{}), make(chan error, 1)
	go func() {
		_, err := g.PeriodOf(watchedContext{ctx, sync.OnceFunc(func() { close(waiting) })}, query)
		answered <- err
	}()
	select {
	case <-waiting:
	case err := <-answered:
		t.Fatalf("the statement did not wait, and got %v", err)
	}
	for i := range uint64(transfers) {
		must(g.Client.Submit([]ledger.Entry{testnet.Transfer(1+i, "0:1", "0:2", 1)}, func(int, client.Result) {}))
	}
	e2e.Eventually(t, "the position", func() bool { return withheld.Load() != nil })
	for i := range n.Validators {
		n.Kill(&n.Validators[i].Process)
	}
	close(frozen)
	e2e.Eventually(t, "the client to learn again", func() bool { return g.Client.Progress().State == client.Learning })
	must(g.History.Append(withheld.Load()))

	var problem *api.Problem
	if err := <-answered; !errors.As(err, &problem) || problem.Code != api.Learning {
		t.Errorf("the statement got %v", err)
	}
}

// A gateway that is shut out or cut off between a seal and its block has a history that never reaches its client.
func TestAPeriodThatTheHistoryHasWholeWaitsForNoLaterBlock(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=10")
	key, err := config.LoadKey(n.Dir.ProcessorKey(0))
	if err != nil {
		t.Fatal(err)
	}
	g := new(View)
	if g.History, err = history.Open(t.TempDir(), history.Options{Genesis: n.Genesis, Logger: slog.New(slog.DiscardHandler)}); err != nil {
		t.Fatal(err)
	}
	defer g.History.Close()
	late, err := history.Open(t.TempDir(), history.Options{Genesis: n.Genesis, Horizon: time.Hour, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer late.Close()
	var cut atomic.Bool
	g.Client, err = client.Open(client.Options{Genesis: n.Genesis, Key: key.Private(), Feed: func(news *client.News) (err error) {
		if cut.Load() {
			return nil
		}
		if skipping := *news; news.Cursor.Height > 1 {
			if news.Cursor.Height == 2 {
				skipping.Start = new(g.History.Cursor())
			}
			err = late.Append(&skipping)
		}
		return errors.Join(err, g.History.Append(news))
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Client.Close()
	e2e.Eventually(t, "the present", func() bool {
		_, known := g.Client.LogTime()
		return known && !g.IsLearning() && g.History.Cursor().Height > 1
	})
	cut.Store(true)
	if _, err := g.Client.Commit(t.Context(), testnet.Transfer(1, "0:1", "0:2", 1)); err != nil {
		t.Fatal(err)
	}
	e2e.Eventually(t, "the client to be ahead", func() bool { return g.Client.Progress().Position > g.History.Position() })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	given := g.Client.Progress()
	placed, err := g.Place(ctx, Period{Before: g.History.Cursor().Time}, call.Floor{})
	if err != nil {
		t.Fatalf("the period got %v", err)
	}
	if placed.LogPosition < given.Position || placed.LogTime < given.Time || placed.Last > g.History.Position() {
		t.Errorf("after position %d, a period that ends at %d is answered as of %d", given.Position, placed.Last, placed.LogPosition)
	}
	period, err := g.Place(t.Context(), Period{Account: ledger.Account{Index: 1}, Before: g.History.Cursor().Time}, call.Floor{})
	if _, without := g.Page(t.Context(), period, 10); err != nil || without != nil {
		t.Fatal(err, without)
	}
	withAHorizon := func(h *history.Store) error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		period.After = h.Floor()
		_, err := (&View{Client: g.Client, History: h, Horizon: time.Hour}).Page(ctx, period, 10)
		return err
	}
	if err := withAHorizon(g.History); err != nil {
		t.Errorf("with a horizon, the statement gets %v", err)
	}
	t.Run("with a horizon and skipped blocks", func(t *testing.T) {
		err := withAHorizon(late)
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
		expected.Require(t, err == nil, "the statement gets %v", err)
	})
}
