//go:build long

package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The tests of this file show known issues, in simulated time.

func TestAGatewayThatStartsOnACopyThatHasDiedRejectsNoPaymentForIt(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		half := fileWith(t, "bic,account\nHARBNL2A,0:90\n")
		time.Sleep(10 * time.Second)
		payer := n.ready(t, 0, gateway.Config{DirectoryFile: half}).Caller
		status := new(banks).send(t, payer, pacs008(routedCredit(tag("UETR", uuid.NewString())))).statuses()
		if status != "RJCT AC01" && status != "PDNG NARR" {
			t.Errorf("it gets %s", status)
		}
		expected.Require(t, status == "PDNG NARR", "a payment to a bank in the missing half gets %s", status)
	})
}

func TestAGatewayThatIsRestartedInAStallGivesAPeriodThatItHasWhole(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		g := n.ready(t, 0, gateway.Config{})
		paid := pay(t, g.Caller, transfer(1, "0:1", "1:1", 1))[0]
		path := "/v1/accounts/0:1/statement?wait=20s&before=" + paid.Time.Add(1).UTC().Format(time.RFC3339Nano)
		time.Sleep(5 * time.Second)
		defer n.halt()()
		time.Sleep(15 * time.Second)
		want(t, "the lines before the restart", len(read[api.Statement](t, g.Caller, "%s", path).Lines), 1)
		g.Stop()
		g.Start()
		awaitPath(t, g.Caller, "/healthz")
		answer, text := send(t, g.Caller, "GET", path, nil)
		if answer.StatusCode != http.StatusOK && answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("it gets %s", text)
		}
		expected.Require(t, answer.StatusCode == http.StatusOK, "the statement gets %s", answer.Status)
	})
}

func TestNoCopyThatWasGivenToSubmitIsPaidAfterAnOrderHasFreedItsRejectedKey(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		key, err := config.LoadKey(n.Dir.ProcessorKey(0))
		must(t, err)
		var cut, paid atomic.Bool
		main, err := client.Open(client.Options{Genesis: n.Genesis, Key: key.Private(), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if cut.Load() {
				return nil, net.ErrClosed
			}
			return n.HTTP.Transport.(*http.Transport).DialContext(ctx, network, address)
		}})
		must(t, err)
		defer main.Close()
		must(t, main.Acquire(t.Context()))
		cut.Store(true)
		var backups []string
		for _, v := range n.Validators {
			backups = append(backups, v.BackUp())
		}
		for _, v := range n.Validators {
			v.Start()
		}
		must(t, main.Submit([]ledger.Entry{testnet.Transfer(1, "0:1", "1:1", 1)}, func(_ int, r client.Result) { paid.Store(r.Status == client.Committed) }))
		standby := n.ready(t, 0, gateway.Config{Standby: true})
		pay(t, standby.Caller, transfer(2, "0:1", "1:2", opening))
		want(t, "the standby's answer", pay(t, standby.Caller, transfer(1, "0:1", "1:1", 1))[0].Outcome, ledger.InsufficientFunds.String())
		standby.Stop()
		for i, v := range n.Validators {
			v.Restore(backups[i])
		}
		n.RestartLog()
		cut.Store(false)
		time.Sleep(30 * time.Second)
		expected.Require(t, !paid.Load(), "whether the copy is logged: %t", paid.Load())
	})
}

// isTaken sends transfers without waiting for them, and reports whether they are taken.
func isTaken(t *testing.T, c *api.Caller, body []byte) bool {
	answer, text := send(t, c, "POST", "/v1/transfers?wait=0s", bytes.NewReader(body))
	if answer.StatusCode != http.StatusOK && answer.StatusCode != http.StatusTooManyRequests {
		t.Fatalf("they get %s", text)
	}
	return answer.StatusCode == http.StatusOK
}

// With heights of 1.75 s a transfer waits for four of them, so that much of the load is unanswered at any time.
func TestAGatewayHasRoomForItsLoadUnderSlowSeals(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const load, each = 7 * 100_000, 2000
		c, taken := n.plain(t, 0), 0
		pay(t, c, transfer(1, "0:1", "1:1", 1))
		for _, v := range n.Validators {
			v.Hold()
		}
		for first := 2; first < load; first += each {
			body := []byte(`{"transfers":[`)
			for key := range each {
				body = fmt.Appendf(body, `{"key":"%d","from":"0:1","to":"1:1","amount":"1"},`, first+key)
			}
			if isTaken(t, c, append(body[:len(body)-1], "]}"...)) {
				taken += each
			}
		}
		if taken < load*93/100 {
			t.Errorf("it takes only %d", taken)
		}
		expected.Require(t, taken >= load*95/100, "it takes %d of %d", taken, load)
	})
}

// The limit is that of TestUnansweredWorkOfAnyKindTakesHalfOfAGatewaysMemory. A gateway that is short of CPU keeps bodies as these uploads make it.
func TestBodiesThatAwaitParsingCountAmongAGatewaysUnansweredWork(t *testing.T) {
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=1000", func(t *testing.T, f *memfleet.Fleet) {
		n, random := simulated{f}, rand.New(rand.NewPCG(0, 0))
		second, err := tokens.Add(n.Dir.GatewayGrants(0), "second", tokens.Pay)
		must(t, err)
		c := n.plain(t, 0)
		for _, v := range n.Validators {
			v.Hold()
		}
		before := liveMiB()
		for full := false; !full; {
			_, body := floods["references"](random)
			full = !isTaken(t, c, body)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var sending sync.WaitGroup
		for i := range 48 {
			rest, end := io.Pipe()
			context.AfterFunc(ctx, func() { end.Close() })
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL+"/v1/transfers", io.MultiReader(strings.NewReader(strings.Repeat(" ", 8<<10)), rest))
			must(t, err)
			request.ContentLength = 2 << 20
			request.Header.Set("Authorization", "Bearer "+[]string{c.Token, second}[i%2])
			sending.Go(func() {
				if answer, err := c.HTTP.Do(request); err == nil {
					answer.Body.Close()
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		taken := liveMiB() - before
		cancel()
		if sending.Wait(); taken > 190+96 {
			t.Errorf("they take %d MiB", taken)
		}
		expected.Require(t, taken <= 190, "they take %d MiB", taken)
	})
}

// The authority's client is cut off while it has an entry of each kind, and its callers stop waiting.
func TestOnlyWhatStopsMoneyOutlivesItsCallerAndAnOrder(t *testing.T) {
	t.Run("after it has written", func(t *testing.T) { abandonBeforeAnOrder(t, false) })
	t.Run("from its start", func(t *testing.T) { abandonBeforeAnOrder(t, true) })
}

func abandonBeforeAnOrder(t *testing.T, cutAtStart bool) {
	simulate(t, "", func(t *testing.T, n simulated) {
		key, err := config.LoadKey(n.Dir.ProcessorKey(ledger.Authority))
		must(t, err)
		var cut atomic.Bool
		cut.Store(cutAtStart)
		main, err := client.Open(client.Options{Genesis: n.Genesis, Processor: ledger.Authority, Key: key.Private(), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if cut.Load() {
				return nil, net.ErrClosed
			}
			return n.HTTP.Transport.(*http.Transport).DialContext(ctx, network, address)
		}})
		must(t, err)
		defer main.Close()
		if !cutAtStart {
			must(t, main.Acquire(t.Context()))
		}
		cut.Store(true)
		time.Sleep(3 * time.Second)
		for _, v := range n.Validators {
			v.Stop()
		}
		own, other := ledger.Account{Processor: ledger.Authority}, testnet.Account("0:1")
		entries := []ledger.Entry{
			{Kind: ledger.Issue, From: own, To: other, Amount: 1}, {Kind: ledger.Redeem, From: own, To: own, Amount: 1},
			{Kind: ledger.Accept, Resolves: 1}, {Kind: ledger.Refuse, Resolves: 1}, {Kind: ledger.Permit, From: other, To: own, Amount: 1},
			{Kind: ledger.Lift, To: other}, {Kind: ledger.Unfreeze, From: own}, {Kind: ledger.Embargo, To: other}, {Kind: ledger.Freeze, From: own},
			{Kind: ledger.Attest, From: own},
		}
		for i := range entries {
			entries[i].Key = ledger.KeyOf(uint64(1 + i))
			results, _ := main.CommitBy(t.Context(), time.Now(), entries[i])
			want(t, "its status at first", results[0].Status, client.Pending)
		}
		mixed := []ledger.Entry{{Kind: ledger.Lift, Key: ledger.KeyOf(20), To: testnet.Account("0:2")}, {Kind: ledger.Embargo, Key: ledger.KeyOf(21), To: testnet.Account("0:3")}}
		_, _ = main.CommitBy(t.Context(), time.Now(), mixed...)
		n.RestartLog()
		cut.Store(false)
		time.Sleep(30 * time.Second)
		for _, e := range append(entries, mixed[1]) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			result, err := main.Lookup(ctx, e.Key)
			if cancel(); !errors.Is(err, client.ErrNotFound) {
				must(t, err)
			}
			want(t, "whether the log has the "+e.Kind.String(), result.Status == client.Committed, e.Kind == ledger.Embargo || e.Kind == ledger.Freeze || e.Kind == ledger.Attest)
		}
	})
}

// The main gateway has followed a block that an order gives up, and is still cut off.
func TestAFirstCallAfterAnOrderPrefersAGatewayThatIsCurrent(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		main := n.ready(t, 0, gateway.Config{})
		var backups []string
		for _, v := range n.Validators {
			backups = append(backups, v.BackUp())
			v.Start()
			time.Sleep(3 * time.Second)
		}
		lost := pay(t, main.Caller, transfer(1, "0:1", "1:1", 1))[0]
		main.Unreach(n.Validators...)
		for i, v := range n.Validators {
			v.Stop()
			v.Restore(backups[i])
		}
		n.RestartLog()
		standby := n.ready(t, 0, gateway.Config{Standby: true}).Caller
		both := &api.Caller{URL: main.Caller.URL, Standbys: []string{standby.URL}, Token: standby.Token, HTTP: standby.HTTP}
		again := pay(t, both, transfer(1, "0:1", "1:1", 1))[0]
		expected.Require(t, again.Position != lost.Position, "it is posted at the lost position %d", again.Position)
	})
}
