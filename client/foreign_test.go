package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestOneAnswerShowsAllThatIsForeignInABlock(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--gateways", "0")
	payer, payee := newProcessor(t, n, 0), newProcessor(t, n, 1)
	chain := []ledger.Entry{testnet.Transfer(1, "0:1", "0:2", 1), testnet.Transfer(2, "0:1", "1:1", 1), testnet.Transfer(3, "0:1", "0:2", 1)}
	chain[0].Linked, chain[1].Linked = true, true // so they share a block
	results, c := payer.commit(payer.open(client.Options{}), chain...), payee.open(client.Options{})
	if _, err := c.EntryAt(payee.ctx, results[0].Position); !errors.Is(err, client.ErrForeignEntry) {
		t.Fatalf("the first got %v", err)
	}
	atOnce, cancel := context.WithCancel(payee.ctx)
	cancel()
	if _, err := c.EntryAt(atOnce, results[2].Position); !errors.Is(err, client.ErrForeignEntry) {
		t.Errorf("without asking again, the last got %v", err)
	}
	if l, err := c.EntryAt(payee.ctx, results[1].Position); l.Key != chain[1].Key {
		t.Errorf("its own payment between them got %+v and %v", l, err)
	}
}
