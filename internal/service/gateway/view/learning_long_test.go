//go:build long

package view_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/deputy"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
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

// whileLearning gives a test processor 0's view, whose own client never finishes, and a function with which processor 1 pays.
func whileLearning(t *testing.T, test func(t *testing.T, v *view.View, pay func(ledger.Entry) uint64)) {
	t.Parallel()
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=10", func(t *testing.T, f *memfleet.Fleet) {
		index, other := slowIndex{writer.NewMemoryIndex(1), make(chan struct{})}, f.Client(1, client.Options{})
		defer close(index.released)
		pay := func(e ledger.Entry) uint64 {
			e.Key = client.NewKey()
			results, err := other.Commit(t.Context(), e)
			if err != nil {
				t.Fatal(err)
			}
			return results[0].Position
		}
		pay(testnet.Transfer(0, "1:1", "0:1", 1))
		v := &view.View{Genesis: f.Genesis, Client: f.Client(0, client.Options{Index: index})}
		open := func() (*client.Client, error) { return f.Client(0, client.Options{Horizon: deputy.Horizon}), nil }
		v.Writers = deputy.Start(v.Client, open, slog.New(slog.DiscardHandler))
		defer v.Writers.Stop()
		test(t, v, pay)
	})
}

func TestNoReadIsOfAPositionBeforeOneThatADeputyHasGiven(t *testing.T) {
	whileLearning(t, func(t *testing.T, v *view.View, pay func(ledger.Entry) uint64) {
		random := rand.New(rand.NewPCG(1, 0))
		for step := range 20 {
			given, err := pay(testnet.Transfer(0, "1:1", "0:1", 1)), error(nil)
			if before := given; random.IntN(2) == 0 {
				if given, err = v.Writers.Present(t.Context()); given < before {
					t.Errorf("the present is %d, after position %d", given, before)
				}
			} else {
				own := testnet.Transfer(0, "0:1", "1:1", 1)
				own.Key = client.NewKey()
				var results []client.Result
				if results, err = v.Writers.BeginCommit(t.Context(), time.Time{}, []ledger.Entry{own})(); err == nil {
					given = results[0].Position
				}
			}
			if least := v.Least(call.Floor{}); err != nil || least < given {
				t.Fatalf("step %d gives position %d, and a read may be of %d: %v", step, given, least, err)
			}
		}
	})
}

func TestAHoldIsFoundWhileItsGatewayLearns(t *testing.T) {
	whileLearning(t, func(t *testing.T, v *view.View, pay func(ledger.Entry) uint64) {
		hold := func(to string) uint64 {
			e := testnet.Transfer(0, "1:1", to, 5)
			e.HoldUntil = time.Now().Add(time.Hour).UnixNano()
			return pay(e)
		}
		old := hold("0:1")
		time.Sleep(3 * deputy.Horizon)
		for position, payable := range map[uint64]bool{
			old: true, hold("0:2"): true, hold("1:2"): false, pay(testnet.Transfer(0, "1:1", "0:1", 5)): false, 1 << 20: false,
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			if e, found, err := v.PayableHold(ctx, position); err != nil || found != payable || found && e.Amount != 5 {
				t.Errorf("position %d gives %+v, %v, %v", position, e, found, err)
			}
			cancel()
		}
	})
}
