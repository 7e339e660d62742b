//go:build long

package client_test

import (
	"maps"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestTheFeedShowsAFalseReturnAsAPayment(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--gateways", "0")
	payer, liar := newProcessor(t, n, 0), newProcessor(t, n, 1)
	payment := payer.commit(payer.open(client.Options{}), testnet.Transfer(1, "0:1", "1:1", 100))[0].Position
	lying, want, last := liar.open(client.Options{}), map[uint64]uint64{payment: 0}, payment
	back := func(from string, amount int64, names, shown uint64, holdUntil int64) uint64 {
		e := testnet.Transfer(uint64(len(want)), from, "0:1", amount)
		e.Returns, e.HoldUntil = names, holdUntil
		last = liar.commit(lying, e)[0].Position
		want[last] = shown
		return last
	}
	back("1:2", 1, payment, 0, 0)
	back("1:1", 101, payment, 0, 0)
	first := back("1:1", 60, payment, payment, 0)
	back("1:1", 60, payment, 0, 0)
	back("1:1", 1, payment, 0, time.Now().Add(time.Hour).UnixNano())
	back("1:1", 40, payment, payment, 0)
	back("1:1", 1, first, 0, 0)
	back("1:1", 1, 1, 0, 0)

	for _, options := range []client.Options{{}, client.KeepingNoNews(client.Options{})} {
		shown, done := map[uint64]uint64{}, make(chan struct{})
		options.Feed = func(news *client.News) error {
			news.Each(func(l *ledger.Logged) {
				if l.Kind == ledger.Transfer {
					shown[l.Position] = l.Returns
				}
				if l.Position == last {
					close(done)
				}
			})
			return nil
		}
		payer.open(options)
		select {
		case <-done:
		case <-payer.ctx.Done():
			t.Fatal("the transfers did not come")
		}
		if !maps.Equal(shown, want) {
			t.Errorf("by position, the feed shows the returns %v, and not %v", shown, want)
		}
	}
}
