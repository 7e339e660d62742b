//go:build long

package client_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestTheFeedShowsAFalseReturnAsAPayment(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--gateways", "0")
	liar, payee, e := newProcessor(t, n, 0), newProcessor(t, n, 1), testnet.Transfer(1, "0:1", "1:1", 1)
	e.Returns = 1
	liar.commit(liar.open(client.Options{}), e)
	shown := make(chan uint64, 1)
	payee.open(client.Options{Feed: func(news *client.News) error {
		news.Each(func(l *ledger.Logged) { shown <- l.Returns })
		return nil
	}})
	select {
	case returns := <-shown:
		expected.Require(t, returns == 0, "it returns position %d", returns)
	case <-payee.ctx.Done():
		t.Fatal("the transfer did not come")
	}
}
