//go:build long

package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

func within(t *testing.T, limit time.Duration, what string, do func()) {
	t.Helper()
	began := time.Now()
	if do(); time.Since(began) > limit {
		t.Errorf("%s took %v", what, time.Since(began))
	}
	t.Log(what, "took", time.Since(began).Round(10*time.Millisecond))
}

func payOne(t *testing.T, c *api.Caller, key uint64) (answer api.Results) {
	t.Helper()
	must(t, c.Post(t.Context(), "/v1/transfers", api.Transfers{Transfers: []api.Transfer{transfer(key, "0:1", "1:1", 1)}}, &answer))
	return answer
}

// writerAndStandby returns processor 0's gateways, and a caller of both.
func (n simulated) writerAndStandby(t *testing.T) (writer, standby *memfleet.Gateway, both *api.Caller) {
	writer, standby = n.ready(t, 0, gateway.Config{}), n.ready(t, 0, gateway.Config{Standby: true})
	pay(t, writer.Caller, transfer(1, "0:1", "1:1", 1))
	return writer, standby, &api.Caller{URL: writer.Caller.URL, Standbys: []string{standby.Caller.URL}, Token: writer.Caller.Token, HTTP: n.HTTP}
}

// faults keep a gateway from working, and leave it able to say so.
var faults = map[string]func(*memfleet.Gateway) (mend func()){
	"cut off":        func(g *memfleet.Gateway) func() { return g.HoldDialled() },
	"a stalled disk": func(g *memfleet.Gateway) func() { return g.StallDisk() },
}

func TestAGatewaySaysWithinTwoSecondsWhatItCannotDo(t *testing.T) {
	t.Parallel()
	for name, begin := range faults {
		t.Run(name, func(t *testing.T) {
			simulate(t, "", func(t *testing.T, n simulated) {
				g := n.ready(t, 0, gateway.Config{})
				before := pay(t, g.Caller, transfer(1, "0:1", "1:1", 1))[0].Position
				mend := begin(g)
				within(t, 2*time.Second, "a transfer", func() {
					_, text := send(t, g.Caller, "POST", "/v1/transfers?wait=1m", strings.NewReader(`{"transfers":[{"key":"2","from":"0:1","to":"1:1","amount":"1"}]}`))
					if string(text) != `{"results":[{"key":"2","status":"pending"}],"behind":true}`+"\n" {
						t.Errorf("a transfer got %s", text)
					}
					refused(t, g.Caller, "GET", "/readyz", nil, api.Unavailable, "")
				})
				within(t, 2*time.Second, "a look-up", func() { refused(t, g.Caller, "GET", "/v1/transfers/3?wait=1m", nil, api.Unavailable, "") })
				want(t, "the position that it shows", read[api.Health](t, g.Caller, "/v1/status").Position, before)
				time.AfterFunc(5*time.Second, mend)
				want(t, "a caller that waits is paid", pay(t, g.Caller, transfer(2, "0:1", "1:1", 1))[0].Posted(), true)
				within(t, 2*time.Second, "its recovery", func() { awaitPath(t, g.Caller, "/readyz") })
			})
		})
	}
}

// Its /readyz fails anyway, so what counts is how soon a caller that waits is sent on. An undated key waits for all of the log.
func TestAGatewayThatIsLearningSaysWithinTwoSecondsWhatItCannotDo(t *testing.T) {
	t.Parallel()
	for name, begin := range faults {
		t.Run(name, func(t *testing.T) {
			simulate(t, "", func(t *testing.T, n simulated) {
				pay(t, n.plain(t, 0), transfer(1, "0:1", "1:1", 1))
				g := n.Gateway(0, gateway.Config{})
				mend := begin(g)
				awaitPath(t, g.Caller, "/healthz")
				asked := time.Now()
				_, text := send(t, g.Caller, "POST", "/v1/transfers?wait=30s", strings.NewReader(`{"transfers":[{"key":"2","from":"0:1","to":"1:1","amount":"1"}]}`))
				expected.Require(t, time.Since(asked) <= 2*time.Second, "a transfer got %s after %v", strings.TrimSpace(string(text)), time.Since(asked))
				if time.Since(asked) > 8*time.Second {
					t.Error("that is worse than the known miss")
				}
				refused(t, g.Caller, "GET", "/readyz", nil, api.Learning, "")
				mend()
				want(t, "it is paid afterwards", pay(t, g.Caller, transfer(2, "0:1", "1:1", 1))[0].Posted(), true)
			})
		})
	}
}

func (n simulated) expectCutToShow(t *testing.T, g *memfleet.Gateway) {
	t.Helper()
	time.Sleep(2 * time.Second)
	refused(t, g.Caller, "GET", "/readyz", nil, api.Unavailable, "")
}

func TestEachCutOfALinkThatFlapsShowsWithinTwoSeconds(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		g, random := n.ready(t, 0, gateway.Config{}), rand.New(rand.NewPCG(1, 0))
		for range 20 {
			mend := g.HoldDialled()
			n.expectCutToShow(t, g)
			time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))
			mend()
			time.Sleep(time.Millisecond << random.IntN(11))
		}
	})
}

// One validator is at the gateway's site, and still gives old receipts.
func TestACutShowsWhileOldReceiptsAreRead(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		earlier := n.ready(t, 0, gateway.Config{})
		var old []uint64
		for key := range uint64(100) {
			old = append(old, pay(t, earlier.Caller, transfer(1+key, "0:1", "1:1", 1))[0].Position)
		}
		g := n.ready(t, 0, gateway.Config{})
		for _, v := range n.Validators[:3] {
			v.Stop()
		}
		var reading sync.WaitGroup
		defer reading.Wait()
		for i, position := range old {
			reading.Go(func() {
				time.Sleep(time.Duration(i) * 30 * time.Millisecond)
				_ = g.Caller.Get(t.Context(), fmt.Sprintf("/v1/receipts/%d?wait=1s", position), new(any))
			})
		}
		n.expectCutToShow(t, g)
	})
}

func TestAnInstantPaymentIsGivenBackInTimeForTheStandby(t *testing.T) {
	t.Parallel()
	for name, begin := range faults {
		for _, after := range []time.Duration{0, 15 * time.Second} {
			t.Run(name+" "+after.String(), func(t *testing.T) {
				simulate(t, "--currency=TND:3", func(t *testing.T, n simulated) {
					writer, standby, _ := n.writerAndStandby(t)
					b, uetr := &banks{payer: standby.Caller, payee: n.plain(t, 1)}, uuid.NewString()
					defer begin(writer)()
					time.Sleep(after)
					message := pacs008(credit(1, tag("UETR", uetr), "1", ""))
					within(t, 2*time.Second, "the first gateway", func() {
						report, text := send(t, writer.Caller, "POST", messages, strings.NewReader(message))
						if report.StatusCode != http.StatusServiceUnavailable && (report.Header.Get("Tidewater-Behind") != "true" || document(text).statuses() != "PDNG") {
							t.Fatalf("it answered %s %v %s", report.Status, report.Header, text)
						}
					})
					b.begin(t, standby.Caller, message)
					want(t, "the payee's answer", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
					want(t, "the payer's", b.send(t, standby.Caller, message).statuses(), "ACSC")
				})
			})
		}
	}
}

func TestAWriterThatFailsCostsUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*memfleet.Gateway) func(){
		"dead":    func(g *memfleet.Gateway) func() { g.Stop(); return func() {} },
		"frozen":  func(g *memfleet.Gateway) func() { return g.Hold() },
		"cut off": faults["cut off"], "a stalled disk": faults["a stalled disk"],
	} {
		t.Run(name+", beside a standby", func(t *testing.T) {
			simulate(t, "", func(t *testing.T, n simulated) {
				writer, _, both := n.writerAndStandby(t)
				defer fail(writer)()
				within(t, 3*time.Second, "a transfer", func() { want(t, "it is paid", payOne(t, both, 2).Results[0].Posted(), true) })
			})
		})
		t.Run(name+", for one that forwards", func(t *testing.T) {
			simulate(t, "", func(t *testing.T, n simulated) {
				writer, other := n.ready(t, 0, gateway.Config{Forward: true}), n.ready(t, 0, gateway.Config{Forward: true, Standby: true})
				pay(t, writer.Caller, transfer(1, "0:1", "1:1", 1))
				defer fail(writer)()
				time.Sleep(time.Second) // until a stalled disk has met a seal
				within(t, 3*time.Second, "a transfer", func() { want(t, "it is paid", payOne(t, other.Caller, 2).Results[0].Posted(), true) })
			})
		})
	}
}

func TestAFleetThatIsSlowDeposesNobody(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(simulated) (resume func()){
		"it has lost its quorum": simulated.halt,
		"all of it is frozen": func(n simulated) func() {
			half, third, fourth := n.halt(), n.Validators[2].Hold(), n.Validators[3].Hold()
			return func() { half(); third(); fourth() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "", func(t *testing.T, n simulated) {
				writer, _, both := n.writerAndStandby(t)
				generation := read[api.Health](t, writer.Caller, "/v1/status").Generation
				time.AfterFunc(25*time.Second, slow(n))
				var answer api.Results
				must(t, both.Post(t.Context(), "/v1/transfers?wait=1m", api.Transfers{Transfers: []api.Transfer{transfer(2, "0:1", "1:1", 1)}}, &answer))
				want(t, "it is paid", answer.Results[0].Posted(), true)
				time.Sleep(5 * time.Second)
				want(t, "the generation", read[api.Health](t, writer.Caller, "/v1/status").Generation, generation)
			})
		})
	}
}
