//go:build long

package deputy

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// slowIndex keeps its client learning until it is released.
type slowIndex struct {
	client.Index
	released chan struct{}
}

func (x slowIndex) Put(records []writer.Record, at client.Cursor) error {
	<-x.released
	return x.Index.Put(records, at)
}

func TestOnlyFreshDatedKeysAreTakenBeforeAllAreLearntAndNoneTwice(t *testing.T) {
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
	open := func(index client.Index, horizon time.Duration) (*client.Client, error) {
		return client.Open(client.Options{Genesis: n.Genesis, Key: key.Private(), Index: index, Horizon: horizon})
	}
	const horizon = time.Hour // so that no machine is too slow
	payment := func(number uint64, age time.Duration) ledger.Entry {
		e := testnet.Transfer(number, "0:1", "1:1", 1)
		if age > 0 {
			e.Key = ledger.DatedKey(time.Now().Add(-age), e.Key)
		}
		return e
	}
	paid := []ledger.Entry{payment(1, time.Second), payment(2, 2*horizon), payment(3, 0)}
	unpaid := []ledger.Entry{payment(4, time.Second), payment(5, 2*horizon), payment(6, 0)}
	earlier, err := open(nil, 0)
	must(err)
	first, err := earlier.Commit(t.Context(), paid...)
	must(err)
	must(earlier.Close())

	index := slowIndex{writer.NewMemoryIndex(1), make(chan struct{})}
	own, err := open(index, 0)
	must(err)
	defer own.Close()
	release := sync.OnceFunc(func() { close(index.released) })
	defer release()
	c := Start(own, func() (*client.Client, error) { return open(nil, horizon) }, slog.New(slog.DiscardHandler))
	defer c.Stop()
	commit := func(wait time.Duration, entries ...ledger.Entry) []client.Result {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		results, err := c.BeginCommit(ctx, time.Time{}, entries)()
		if len(results) == 0 {
			t.Fatal(err)
		}
		return results
	}

	fresh := commit(e2e.Patience, paid[0], unpaid[0])
	if fresh[0] != first[0] || fresh[1].Status != client.Committed || c.Answered() != fresh[1].Position || !c.learning() {
		t.Fatalf("fresh keys got %+v, and reads must wait for position %d", fresh, c.Answered())
	}
	for _, e := range unpaid[1:] {
		if result := commit(time.Second, e)[0]; result.Status != client.Pending {
			t.Errorf("a key that must wait got %+v", result)
		}
	}
	release()
	e2e.Eventually(t, "the deputy to leave", func() bool { return c.Foremost() == own })
	for _, e := range unpaid {
		e2e.Eventually(t, "a key that has waited", func() bool {
			result, err := own.Lookup(t.Context(), e.Key)
			return err == nil && result.Status == client.Committed
		})
	}
	if again := commit(e2e.Patience, append(paid, unpaid[0])...); !slices.Equal(again, append(first, fresh[1])) {
		t.Errorf("retries got %+v, after %+v and %+v", again, first, fresh[1])
	}
	n.Run("audit").Must(t) // which fails on a repeated key
}
