//go:build long

package messages

import (
	"context"
	"log/slog"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The payee's client has a credit that its history lacks, as on a slow disk. It cannot catch up within the caller's wait.
func TestAnInquiryDoesNotCallAPaymentMissingThatTheHistoryHasYetToGet(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=10", "--gateways=0")
	store, err := history.Open(t.TempDir(), history.Options{Genesis: n.Genesis, Processor: 1, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var stuck atomic.Bool
	open := func(p ledger.ProcessorID, feed func(*client.News) error) *client.Client {
		key, err := config.LoadKey(n.Dir.ProcessorKey(p))
		if err != nil {
			t.Fatal(err)
		}
		c, err := client.Open(client.Options{Genesis: n.Genesis, Processor: p, Key: key.Private(), Feed: feed})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	payer, payee := open(0, nil), open(1, func(news *client.News) error {
		if stuck.Load() {
			return nil
		}
		return store.Append(news)
	})
	defer payer.Close()
	defer payee.Close()
	s := &Service{View: &view.View{Genesis: n.Genesis, Processor: 1, Client: payee, History: store}}
	isMissing := func(position uint64) bool {
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		x := &exchange{
			Service: s, statuses: make([]iso20022.Status, 1), openUntil: make([]uint64, 1),
			transactions: []iso20022.Transaction{{Original: iso20022.Original{Positions: []uint64{position}}}},
			caughtUp:     func() error { return context.DeadlineExceeded },
		}
		if err := x.inquire(brief); err != nil {
			t.Fatal(err)
		}
		return reflect.DeepEqual(x.statuses[0], iso20022.NotLogged())
	}
	e2e.Eventually(t, "a payment that was never made to be missing", func() bool { return !s.IsLearning() && isMissing(1<<40) })

	stuck.Store(true)
	paid, err := payer.Commit(t.Context(), testnet.Transfer(1, "0:1", "1:2", 1))
	if err != nil {
		t.Fatal(err)
	}
	e2e.Eventually(t, "the payee's client to have it", func() bool { return payee.Progress().Position >= paid[0].Position })
	if isMissing(paid[0].Position) {
		t.Error("a payment that the gateway has counted is said not to be in the log")
	}
}
