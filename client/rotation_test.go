package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestRotations(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	open := func(t *testing.T, p ledger.ProcessorID, key keys.Signer) *client.Client {
		c, err := client.Open(client.Options{Genesis: n.Genesis, Processor: p, Key: key})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		return c
	}
	rotate := func(t *testing.T, c *client.Client, key uint64, next keys.Signer, want client.Status) client.Result {
		t.Helper()
		result, err := c.Rotate(t.Context(), ledger.KeyOf(key), next)
		if err != nil || result.Status != want || result.Outcome != ledger.Posted {
			t.Fatalf("the rotation gave %+v, %v; want %v", result, err, want)
		}
		return result
	}

	// Whoever has read a client's memory holds its generation's key as well as the long-term one.
	t.Run("end the generation before they return", func(t *testing.T) {
		c := open(t, 0, keyOf(t, n, 0))
		if err := c.Acquire(t.Context()); err != nil {
			t.Fatal(err)
		}
		before := c.Progress().Generation
		rotate(t, c, 1, keys.Generate(), client.Committed)
		if c.Progress().Generation == before {
			t.Errorf("the log still takes bundles of generation %d, which the old key granted", before)
		}
	})

	// Commit would answer while the old key's generation still signs.
	t.Run("are refused by Commit", func(t *testing.T) {
		old := keyOf(t, n, 1)
		c := open(t, 1, old)
		entry, err := ledger.Rotation(c.Roster().Network, 1, ledger.KeyOf(9), old, keys.Generate())
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if results, err := c.Commit(ctx, entry); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "call Rotate") {
			t.Fatalf("it gave %+v, %v", results, err)
		}
	})

	// A caller that is told Conflict will take the next key for unused. Here it is the only one that the log accepts.
	t.Run("are repeated with their first result", func(t *testing.T) {
		c, next := open(t, 1, keyOf(t, n, 1)), keys.Generate()
		own := ledger.Account{Processor: 1}
		if _, err := c.Transfer(t.Context(), ledger.KeyOf(1), own, ledger.Account{Index: 1}, 1); err != nil {
			t.Fatal(err)
		}
		rotate(t, c, 1, keys.Generate(), client.Conflict)
		first := rotate(t, c, 2, next, client.Committed)
		if rotate(t, c, 2, next, client.Committed) != first {
			t.Error("the same client got another result")
		}
		rotate(t, c, 2, keys.Generate(), client.Conflict)
		c.Close()

		c = open(t, 1, next)
		if rotate(t, c, 2, next, client.Committed) != first {
			t.Error("a client that has only the next key got another result")
		}
		rotate(t, c, 3, keys.Generate(), client.Committed)
		if rotate(t, c, 2, next, client.Committed) != first {
			t.Error("after a later rotation, the result is another")
		}
	})
}
