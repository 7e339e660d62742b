package client_test

import (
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
	c, err := client.Open(client.Options{Genesis: n.Genesis, Key: n.Processors[0], MaxPending: 1 << 19})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var key uint64
	submit := func(count int) error {
		entries := make([]ledger.Entry, count)
		for i := range entries {
			key++
			entries[i] = testnet.Transfer(key, "0:1", "1:1", 5)
		}
		return c.Submit(entries, func(int, client.Result) {})
	}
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
}
