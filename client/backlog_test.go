package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A slow machine only makes the backlog older, so it cannot fail this.
func TestABacklogThatIsLateGrowsNoFurther(t *testing.T) {
	t.Parallel()
	n := testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) {
		for i := range g.Validators {
			g.Validators[i].Address = "127.0.0.1:1" // nobody listens
		}
	}})
	c, err := client.Open(client.Options{Genesis: n.Genesis, Key: n.Processors[0], Landmark: n.Trust().Anchor(), MaxPending: 1 << 19})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var key uint64
	draw := func(count int) []ledger.Entry {
		entries := make([]ledger.Entry, count)
		for i := range entries {
			key++
			entries[i] = testnet.Transfer(key, "0:1", "1:1", 5)
		}
		return entries
	}
	submit := func(count int) error { return c.Submit(draw(count), func(int, client.Result) {}) }
	if err := submit(1); err != nil {
		t.Fatal(err)
	}
	time.Sleep(2100 * time.Millisecond)
	if err := submit(1 << 16); err != nil {
		t.Fatalf("behind one late entry: %v", err)
	}
	if err := submit(1); !errors.Is(err, client.ErrOverloaded) {
		t.Errorf("behind a large backlog that is late: %v", err)
	}

	// Another user is refused only for a backlog of its own.
	other, cancel := context.WithTimeout(client.WithBacklog(t.Context(), new(client.Backlog)), 0)
	defer cancel()
	if _, err := c.Commit(other, draw(1<<16)...); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("behind another's backlog: %v", err)
	}
	if _, err := c.Commit(other, draw(1)...); !errors.Is(err, client.ErrOverloaded) {
		t.Errorf("behind its own: %v", err)
	}
}
