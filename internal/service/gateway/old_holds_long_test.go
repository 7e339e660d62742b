//go:build long

package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// distance puts a relay at each validator's address, which delays what it sends. Validators reach each other directly.
func (n network) distance(t *testing.T) (delay *atomic.Int64) {
	delay = new(atomic.Int64)
	moved, err := devnet.ClaimPorts(n.Dir, len(n.Validators))
	must(t, err)
	var peers []string
	for i, address := range moved {
		peers = append(peers, fmt.Sprint(i, "=", address))
	}
	for i := range n.Validators {
		v := &n.Validators[i].Process
		v.Command = slices.Concat(v.Command, []string{"--set", "listen=" + moved[i], "--set", "peers=" + strings.Join(peers, ",")})
		n.Kill(v)
		listener, err := net.Listen("tcp", n.Genesis.Validators[i].Address)
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
				go relay(c, moved[i], delay)
			}
		}()
		n.Restart(v)
	}
	return delay
}

func relay(caller net.Conn, address string, delay *atomic.Int64) {
	defer caller.Close()
	validator, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	type piece struct {
		due  time.Time
		data []byte
	}
	pieces := make(chan piece, 4096)
	go func() {
		defer validator.Close()
		_, _ = io.Copy(validator, caller)
	}()
	go func() {
		defer close(pieces)
		buffer := make([]byte, 64<<10)
		for size, err := validator.Read(buffer); err == nil; size, err = validator.Read(buffer) {
			pieces <- piece{time.Now().Add(time.Duration(delay.Load())), bytes.Clone(buffer[:size])}
		}
	}()
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		_, _ = caller.Write(p.data) // the copy ends with the connection
	}
}

// Each case needs a thousand receipts, which would take ten minutes one after another. Side by side they take 19 s, which is still
// longer than a stream may be behind, and than each request waits. Every case has its own gateway, which has read nothing yet.
// The validators stay with the older release, which gives a payee of protocol 3 those receipts. This one gives it whole blocks at once.
func TestAGatewayGetsThroughManyEntriesFromBeforeItsHorizon(t *testing.T) {
	t.Parallel()
	const horizon, runs = 3 * time.Second, 1000
	n := startProtocol3(t)
	whole := callerOf(&n.Gateways[1])
	batch := make([]api.Transfer, runs*ledger.RunLength)
	for i := range batch {
		batch[i] = transfer(uint64(i), "0:1", "1:1", 1)
		if batch[i].Reference = fmt.Sprint("order ", i); i%8 == 0 {
			batch[i].HoldUntil = time.Now().Add(time.Hour)
		} else if i%8 == 7 {
			batch[i].Amount = 2 * opening // a run has rejections too
		}
	}
	var ends []api.Resolution
	var returns []api.Transfer
	var last api.Result
	for i, r := range pay(t, callerOf(&n.Gateways[0]), batch...) {
		if i%8 == 0 {
			ends = append(ends, api.Resolution{Hold: r.Position, Action: api.Accept})
		} else if i%ledger.RunLength == 1 {
			returns = append(returns, transfer(0, "1:1", "0:1", 1))
			returns[len(returns)-1].Returns = r.Position
		}
		if r.Position > last.Position {
			last = r
		}
	}
	n.switchTo(t, ledger.Protocol5)
	for i := range n.Gateways {
		g := &n.Gateways[i]
		n.End(syscall.SIGTERM, &g.Process)
		g.Command[0] = e2e.Binary(t)
		n.Restart(&g.Process)
		awaitPath(t, callerOf(g), "/readyz")
	}
	delay := n.distance(t)
	for i := range ends {
		ends[i].Key = keyDated(time.Now())
	}
	e2e.Eventually(t, "the payments to be out of reach", func() bool {
		return read[api.Health](t, whole, "/v1/status").Time.Sub(last.Time) > horizon+ledger.KeyLead+3*time.Second
	})
	var short [4]*api.Caller
	for i := range short {
		short[i] = callerOf(n.another(t, &n.Gateways[1], "--standby", "--horizon="+horizon.String()))
		awaitPath(t, short[i], "/readyz")
		want(t, "the payments are forgotten", read[api.Health](t, short[i], "/v1/status").HorizonPosition >= last.Position, true)
	}
	var after, end uint64 = 1 << 62, 0
	for _, r := range submit(t, whole, "/v1/resolutions", api.Resolutions{Resolutions: ends}) {
		after, end = min(after, r.Position-1), max(end, r.Position)
	}
	for _, c := range short {
		read[api.Statement](t, c, "/v1/accounts/1:2/statement?after=%d&min_position=%d", after, end)
	}
	delay.Store(int64(600 * time.Millisecond))

	events := func(t *testing.T, c *api.Caller) (all []api.Event) {
		ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
		defer cancel()
		must(t, c.Events(ctx, after, func(e api.Event) bool { all = append(all, e); return e.Position < end }))
		return all
	}
	lines := func(t *testing.T, c *api.Caller) (all []api.Line) {
		page := api.Statement{NextAfter: after}
		e2e.Eventually(t, "the last page", func() bool {
			page = read[api.Statement](t, c, "/v1/accounts/1:1/statement?wait=3s&limit=1000&after=%d", page.NextAfter)
			all = append(all, page.Lines...)
			return !page.More
		})
		return all
	}
	bookings := func(t *testing.T, c *api.Caller) (all []string) {
		path := fmt.Sprint("/v1/iso20022/statements/1:1?limit=1000&after=", after)
		e2e.Eventually(t, "the last page", func() bool {
			response, text := send(t, c, "GET", path+"&wait=3s", nil)
			if response.StatusCode != http.StatusOK {
				return false
			}
			all = append(all, regexp.MustCompile(`(?s)<Ntry>.*?</Ntry>`).FindAllString(string(text), -1)...)
			path = api.NextPage(path, response.Header)
			return path == ""
		})
		return all
	}
	t.Run("stream", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(short[0].URL, "/v1/events?after=", after), nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+short[0].Token)
		stream, err := http.DefaultClient.Do(request)
		must(t, err)
		defer stream.Body.Close()
		if text, err := io.ReadAll(stream.Body); err != nil || !bytes.Contains(text, []byte("behind the log")) {
			t.Fatalf("a stream that fell behind ended with %q and %v", text[max(0, len(text)-300):], err)
		}
		same(t, len(ends), events(t, short[0]), events(t, whole))
	})
	t.Run("statement", func(t *testing.T) { same(t, len(ends), lines(t, short[1]), lines(t, whole)) })
	t.Run("camt.053", func(t *testing.T) { same(t, len(ends), bookings(t, short[2]), bookings(t, whole)) })
	t.Run("returns", func(t *testing.T) {
		returns[runs-1].Amount++ // only a check that gets to the end finds this
		var refusal *api.Problem
		var answer api.Results
		e2e.Eventually(t, "all payments to be read", func() bool {
			for i := range returns {
				returns[i].Key = keyDated(time.Now().Add(ledger.KeyLead / 2))
			}
			err := short[3].Post(t.Context(), "/v1/transfers?wait=8s", api.Transfers{Transfers: returns}, &answer)
			return errors.As(err, &refusal) && !refusal.Passing()
		})
		want(t, "the refusal", fmt.Sprint(refusal.Code, " ", refusal.Field), fmt.Sprint(api.NotReturnable, " transfers[", runs-1, "].returns"))
		want(t, "an earlier answer was no refusal", len(answer.Results), runs)
	})
}

func same[T comparable](t *testing.T, count int, got, control []T) {
	t.Helper()
	if len(control) != count || !slices.Equal(got, control) {
		t.Errorf("its %d differ from the %d of a gateway without a horizon, and there should be %d", len(got), len(control), count)
	}
}
