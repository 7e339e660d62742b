package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// openBehind opens a client that has more blocks to learn than its feed can hold. They come once begin is closed.
func openBehind(t *testing.T, begin <-chan struct{}, feed func(*client.News) error) *client.Client {
	r := newRecording(t)
	for range 200 {
		r.Seal()
	}
	for id := range 4 {
		r.serve(t, id, func(from uint64, send func(wire.Message)) {
			send(r.routes())
			<-begin
			r.updates(from, send)
		})
	}
	c, err := client.Open(client.Options{Genesis: r.Network.Genesis, Key: r.Network.Processors[0], Landmark: r.Network.Trust().Anchor(), Feed: feed})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func awaitError(t *testing.T, ended <-chan error) error {
	t.Helper()
	select {
	case err := <-ended:
		return err
	case <-time.After(time.Minute):
		t.Fatal("a call has not returned")
		return nil
	}
}

// The application's feed is stuck, say because its database is down.
func TestCallsEndWithTheirContextWhileTheFeedIsStuck(t *testing.T) {
	t.Parallel()
	begin := make(chan struct{})
	c := openBehind(t, begin, func(*client.News) error { <-t.Context().Done(); return nil })
	ctx, cancel := context.WithCancel(t.Context())
	calls := []func(context.Context) error{
		func(ctx context.Context) error { _, err := c.Rotate(ctx, ledger.KeyOf(1), keys.Generate()); return err },
		func(ctx context.Context) error { _, _, err := c.Balance(ctx, testnet.Account("0:1")); return err },
		c.Acquire,
	}
	ended := make(chan error, 20*len(calls)) // more than can wait for the client
	for i := range cap(ended) {
		go func() { ended <- calls[i%len(calls)](ctx) }()
	}
	time.Sleep(200 * time.Millisecond) // for the client to take them
	close(begin)
	e2e.Eventually(t, "the feed to be full", func() bool { return c.Progress().Height > 130 })
	cancel()
	for range cap(ended) {
		if err := awaitError(t, ended); !errors.Is(err, context.Canceled) && !errors.Is(err, client.ErrFeedStuck) {
			t.Fatalf("a call gave %v", err)
		}
	}
}

// A payee has been away, and accepts a hold as soon as its feed tells of it.
func TestAFeedThatWaitsForTheClientGetsAnError(t *testing.T) {
	t.Parallel()
	begin, ended := make(chan struct{}), make(chan error, 1)
	var c *client.Client
	c = openBehind(t, begin, func(n *client.News) error {
		if n.Cursor.Height == 1 {
			_, err := c.Accept(context.Background(), ledger.KeyOf(1), 1)
			ended <- err
		}
		return nil
	})
	close(begin)
	if err := awaitError(t, ended); !errors.Is(err, client.ErrFeedStuck) {
		t.Errorf("Accept gave %v", err)
	}
	e2e.Eventually(t, "the client to go on, with the entry still submitted", func() bool {
		p := c.Progress()
		return p.Height >= 200 && p.Pending == 1
	})
}
