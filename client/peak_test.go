package client_test

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The preset is for 84,000 instant payments a second from one processor. If receipts take 0.7 s, so many are always unanswered.
func TestAClientTakesItsPeakOfInstantPaymentsAcrossRegions(t *testing.T) {
	const unanswered, atOnce = 84_000 * 7 / 10, 1200
	n := testnet.New(testnet.Shape{Committees: 1, BLS: true, Edit: func(g *ledger.Genesis) {
		g.Founded, g.Params.BatchBytes = time.Now().UnixNano(), founding.Instant.BatchBytes(g.Params)
		g.Quota = founding.Instant.Quota(g.Params)
		for i := range g.Validators {
			silent, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { silent.Close() })
			g.Validators[i].Address = silent.Addr().String()
		}
	}})
	accepted := func(memoBytes int) (count int) {
		c, err := client.Open(client.Options{Genesis: n.Genesis, Key: n.Processors[0], Landmark: n.Trust().Anchor()})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		memo := ledger.Memo(strings.Repeat("m", memoBytes))
		for ; count < unanswered; count += atOnce {
			entries := make([]ledger.Entry, atOnce)
			for i := range entries {
				entries[i] = testnet.Transfer(uint64(1+count+i), "0:1", "1:1", 1)
				entries[i].Memo = memo
			}
			if err := c.Submit(entries, func(int, client.Result) {}); errors.Is(err, client.ErrOverloaded) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
		}
		return count
	}
	if count := accepted(1); count < unanswered {
		t.Fatalf("only %d are accepted even with the shortest memos", count)
	}
	if count := accepted(350); count < unanswered {
		t.Errorf("%d of %d are accepted", count, unanswered)
	}
}
