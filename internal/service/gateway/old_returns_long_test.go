//go:build long

package gateway_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestTheReturnOfAnOldPaymentGoesByItsOwnKey(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const horizon = 10 * time.Second
		whole, g := n.plain(t, 1), n.ready(t, 1, gateway.Config{Standby: true, Horizon: horizon})
		short := g.Caller
		paid := pay(t, n.plain(t, 0), transfer(1, "0:1", "1:1", 100))[0]
		most := transfer(2, "1:1", "0:1", 95)
		most.Returns = paid.Position
		earlier := pay(t, whole, most)[0]
		e2e.Eventually(t, "the payment to pass the horizon", func() bool {
			return read[api.Health](t, short, "/v1/status").Time.Sub(paid.Time) > horizon
		})
		giveBack := func() api.Transfer {
			back := transfer(0, "1:1", "0:1", 1)
			back.Key, back.Returns = keyDated(time.Now()), paid.Position
			return back
		}

		// The gateway sleeps through the first answer, and wakes to find both the retry and the blocks that it has missed.
		for range 3 {
			back := giveBack()
			wake := g.Hold()
			for range 3 {
				other := transfer(0, "1:2", "0:2", 1)
				other.Key = keyDated(time.Now())
				pay(t, whole, other)
			}
			first := pay(t, whole, back)[0]
			time.AfterFunc(100*time.Millisecond, wake)
			if again := pay(t, short, back)[0]; !first.Posted() || again != first {
				t.Errorf("the return got %+v, and its retry %+v", first, again)
			}
		}

		// This gateway has never seen the block of the earlier return, which is older than all that it reads at its start.
		e2e.Eventually(t, "the earlier return to be out of reach", func() bool {
			return read[api.Health](t, short, "/v1/status").Time.Sub(earlier.Time) > horizon*5/2
		})
		late := n.standby(t, 1, horizon)
		refuse := func(c *api.Caller, amount int64) {
			t.Helper()
			back := giveBack()
			back.Amount = amount
			body, err := json.Marshal(api.Transfers{Transfers: []api.Transfer{back}})
			must(t, err)
			refused(t, c, "POST", "/v1/transfers?wait=2m", bytes.NewReader(body), api.NotReturnable, "transfers[0].returns")
		}
		refuse(late, 3)
		for _, c := range []*api.Caller{late, short} {
			if r := pay(t, c, giveBack())[0]; !r.Posted() {
				t.Errorf("a new return got %+v", r)
			}
		}
		for _, c := range []*api.Caller{late, short, whole} {
			refuse(c, 1)
		}

		old := giveBack()
		old.Key = keyDated(time.Now().Add(-time.Hour))
		if r := pay(t, short, old)[0]; r.Status != api.Forgotten {
			t.Errorf("a return with an old key got %+v", r)
		}
	})
}

// The gateway must ask validators what the return's payment was, and none of them answers.
func TestARetryIsNotRefusedBecauseItsPaymentCannotBeRead(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const horizon = 3 * time.Second
		whole := n.plain(t, 1)
		paid := pay(t, n.plain(t, 0), transfer(1, "0:1", "1:1", 100))[0]
		e2e.Eventually(t, "the payment to be out of reach", func() bool {
			return read[api.Health](t, whole, "/v1/status").Time.Sub(paid.Time) > horizon+ledger.KeyLead+3*time.Second
		})
		short := n.standby(t, 1, horizon)

		dated := time.Now().Add(ledger.KeyLead / 2) // so that the keys stay within the horizon for longer
		request := []api.Transfer{transfer(0, "1:2", "0:2", 1), transfer(0, "1:1", "0:1", 60), transfer(0, "1:1", "0:1", 60)}
		for i := range request {
			request[i].Key = keyDated(dated)
		}
		request[1].Returns, request[2].Returns = paid.Position, paid.Position
		first := pay(t, whole, request[:2]...)
		read[api.Balance](t, short, "/v1/accounts/1:1?min_position=%d", max(first[0].Position, first[1].Position))
		n.stopValidators()
		e2e.Eventually(t, "the first answers", func() bool {
			var again api.Results
			must(t, short.Post(t.Context(), "/v1/transfers?wait=2s", api.Transfers{Transfers: request}, &again))
			if status := again.Results[2].Status; status != api.Pending && status != api.Forgotten {
				t.Fatalf("the return that nobody has taken got %+v", again.Results[2])
			}
			return slices.Equal(again.Results[:2], first)
		})
	})
}

// The payment and its first return are older than all that the payer's gateway reads at its start.
func TestAGatewayWithAHorizonCountsTheReturnsThatItNeverSaw(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const horizon = 5 * time.Second
		whole, liar := n.plain(t, 0), n.Client(1, client.Options{})
		payment := pay(t, whole, transfer(1, "0:1", "1:1", 100))[0].Position
		other := pay(t, whole, transfer(2, "0:1", "1:1", 100))[0].Position
		earlier := lie(t, liar, "1:1", "0:1", 95, payment, 0)
		e2e.Eventually(t, "the earlier return to be out of reach", func() bool {
			return read[api.Health](t, whole, "/v1/status").Time.Sub(time.Unix(0, earlier.Time)) > 4*horizon
		})
		late := n.standby(t, 0, horizon)
		want(t, "whether it has skipped that", read[api.Health](t, late, "/v1/status").HorizonPosition >= earlier.Position, true)
		shownAsReturning(t, late, "0:1", lie(t, liar, "1:1", "0:1", 6, payment, 0), 0)
		shownAsReturning(t, late, "0:1", lie(t, liar, "1:1", "0:1", 5, payment, 0), payment)
		shownAsReturning(t, late, "0:1", lie(t, liar, "1:1", "0:1", 1, earlier.Position, 0), 0)

		// While no validator can be asked for its payment, a true return is not shown at all.
		unchecked := lie(t, liar, "1:1", "0:1", 5, other, 0)
		e2e.Eventually(t, "the gateway to have it", func() bool { return read[api.Health](t, late, "/v1/status").Position >= unchecked.Position })
		n.stopValidators()
		refused(t, late, "GET", fmt.Sprintf("/v1/accounts/0:1/statement?wait=8s&after=%d", unchecked.Position-1), nil, api.Unavailable, "")
	})
}

func TestARecallWaitsWhileItsPaymentCannotBeRead(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const horizon = 5 * time.Second
		whole, e := n.plain(t, 0), transfer(1, "0:1", "1:1", 100)
		paid := pay(t, whole, e)[0]
		e2e.Eventually(t, "the payment to be out of reach", func() bool {
			return read[api.Health](t, whole, "/v1/status").Time.Sub(paid.Time) > 4*horizon
		})
		short := n.ready(t, 1, gateway.Config{Standby: true, Horizon: horizon, KeepUndated: true, Pace: diskindex.Pace{Records: 1000}}).Caller
		payer := n.Client(0, client.Options{})
		e2e.Eventually(t, "it to forget that", func() bool { // it forgets only what it has saved
			later := slices.Repeat([]ledger.Entry{{From: e.From, To: e.To, Amount: 1}}, 100)
			for i := range later {
				later[i].Key = client.NewKey()
			}
			_, err := payer.Commit(t.Context(), later...)
			must(t, err)
			return read[api.Health](t, short, "/v1/status").HorizonPosition >= paid.Position
		})
		recall := ledger.Entry{Key: client.NewKey(), From: e.From, To: e.To, Reference: fmt.Sprint("recall of ", paid.Position), Memo: "m"}
		sent, err := payer.Commit(t.Context(), recall)
		must(t, err)
		read[api.Balance](t, short, "/v1/accounts/1:1?min_position=%d", sent[0].Position)
		n.stopValidators()
		err = short.Get(t.Context(), fmt.Sprintf("%s?wait=2m&after=%d", messages, sent[0].Position-1), new(any))
		want(t, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), client.ErrUnavailable.Error()), true)
	})
}

func TestLoggedKeysThatAreDatedAheadKeepTheirAnswersAtAHorizon(t *testing.T) {
	t.Parallel()
	n := start(t)
	whole := callerOf(&n.Gateways[1])
	rotate := func(c *api.Caller, key ledger.Key) (r api.Result) {
		must(t, c.Post(t.Context(), "/v1/rotations?wait=2m", map[string]any{"key": key}, &r))
		return r
	}
	rotated := rotate(whole, keyDated(time.Now().Add(time.Hour)))
	short := callerOf(n.another(t, &n.Gateways[1], "--standby", "--horizon=1h"))
	awaitPath(t, short, "/readyz")
	back := transfer(0, "1:1", "0:1", 30)
	back.Key, back.Returns = keyDated(time.Now().Add(time.Hour)), pay(t, callerOf(&n.Gateways[0]), transfer(1, "0:1", "1:1", 100))[0].Position
	first := pay(t, whole, back)[0]
	want(t, "the return's retry", pay(t, short, back)[0], first)
	want(t, "the rotation's", rotate(short, rotated.Key).Position, rotated.Position)

	fresh := back
	fresh.Key = keyDated(time.Now().Add(time.Hour))
	body, err := json.Marshal(api.Transfers{Transfers: []api.Transfer{back, fresh}})
	must(t, err)
	refused(t, short, "POST", "/v1/transfers?wait=2m", bytes.NewReader(body), api.FutureKey, "transfers[1].key")
}
