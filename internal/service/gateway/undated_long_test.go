//go:build long

package gateway_test

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// outgrow pays with dated keys until a gateway has forgotten the events up to a position, and the first of those keys.
func outgrow(t *testing.T, c *api.Caller, p ledger.ProcessorID, position uint64) {
	var first api.Transfer
	e2e.Eventually(t, "the gateway to forget", func() bool {
		batch := make([]api.Transfer, 200)
		for i := range batch {
			from, to := ledger.Account{Processor: p, Index: uint32(100 + i)}, ledger.Account{Processor: p, Index: 99}
			batch[i] = api.Transfer{Key: keyDated(time.Now()), From: from, To: to, Amount: 1}
		}
		if pay(t, c, batch...)[0].Posted() && first.Amount == 0 {
			first = batch[0]
		}
		return first.Amount != 0 && pay(t, c, first)[0].Status == api.Forgotten &&
			read[api.Health](t, c, "/v1/status").HorizonPosition > position
	})
}

func TestMessagesAndUndatedKeysOutlastAHorizonThatKeepsThem(t *testing.T) {
	simulate(t, "--processors=3 --accounts=1500 --epoch=1m --currency=TND:3 --time-limit=90s", outlastAHorizon)
}

func outlastAHorizon(t *testing.T, n simulated) {
	keeping := gateway.Config{Horizon: 5 * time.Second, KeepUndated: true, Pace: diskindex.Pace{Records: 1000, Interval: 500 * time.Millisecond}}
	n.plain(t, 0)
	n.plain(t, 1)
	payer, payee := n.ready(t, 0, keeping), n.ready(t, 1, keeping)
	b := &banks{payer: payer.Caller, payee: payee.Caller, meddler: n.plain(t, 2)}
	plain := pay(t, b.payer, transfer(7, "0:2", "1:2", 5))[0]
	uetr := uuid.NewString()
	payment, acceptance := pacs008(credit(1, tag("TxId", "T1")+tag("UETR", uetr), "10", "")), pacs002(uetr, "ACSP", "")
	position := b.begin(t, b.payer, payment)
	b.receive(t, b.payee, position-1, uetr)
	want(t, "the acceptance", b.send(t, b.payee, acceptance).statuses(), "ACSC")
	giveBack := func(id, dinars string) document {
		return b.send(t, b.payee, pacs004(id, tag("OrgnlUETR", uetr), dinars))
	}
	halved := pay(t, b.payer, transfer(8, "0:3", "1:3", 2000))[0].Position
	giveBackHalf := func(id string) document {
		return b.send(t, b.payee, pacs004(id, tag("OrgnlClrSysRef", strconv.FormatUint(halved, 10)), "1"))
	}
	want(t, "a return of half", giveBackHalf("H1").statuses(), "ACSC")
	returned := giveBack("R1", "3").position()

	checkRetries := func() {
		want(t, "the plain transfer again", pay(t, b.payer, transfer(7, "0:2", "1:2", 5))[0].Position, plain.Position)
		for c, message := range map[*api.Caller]string{b.payer: payment, b.payee: acceptance} {
			report := b.send(t, c, message)
			want(t, "an old message's status", report.statuses(), "ACSC")
			want(t, "its position", report.position(), position)
		}
		want(t, "the first return again", giveBack("R1", "3").position(), returned)
		for _, ids := range []string{tag("TxId", "T1"), tag("TxId", "T2") + tag("UETR", uetr)} {
			want(t, "another payment with "+ids, b.send(t, b.payer, pacs008(credit(1, ids, "1", ""))).all("TxSts"), "RJCT")
		}
	}
	outgrow(t, b.payer, 0, returned)
	outgrow(t, b.payee, 1, returned)
	checkRetries()
	want(t, "a return that looks like an old one", giveBackHalf("H2").statuses(), "ACSC")
	want(t, "a third half", giveBackHalf("H3").statuses(), "RJCT AM09")
	want(t, "a return of more than is left", giveBack("R2", "8").statuses(), "RJCT AM09")
	late := giveBack("R3", "7")
	want(t, "a return of the rest", late.statuses(), "ACSC")
	want(t, "the payment that it names", b.receive(t, b.payer, late.position()-1, "R3").all("OrgnlUETR"), uetr)
	copied := transfer(0, "2:1", "1:1", 1)
	copied.Key, copied.HoldUntil = ledger.Key(uuid.MustParse(uetr)), time.Now().Add(time.Hour)
	if got := b.receive(t, b.payee, pay(t, b.meddler, copied)[0].Position-1, "UETR").all("UETR"); got == uetr {
		t.Error("another payer has taken over an old payment's UETR")
	}

	for _, g := range []*memfleet.Gateway{payer, payee} {
		g.Wipe()
		g.Start()
		awaitPath(t, g.Caller, "/readyz")
	}
	checkRetries()
	want(t, "the payer's balance", read[api.Balance](t, b.payer, "/v1/accounts/0:1").Balance, opening)
	n.Audit(audit.Options{})
}

// In a stall a new gateway cannot finish learning, so a payment goes to its deputy, and must survive that one's leaving.
func TestAPaymentThatWaitsAtTheDeputyIsLoggedOnce(t *testing.T) {
	t.Parallel()
	n := start(t)
	resume := sync.OnceFunc(n.halt())
	g := n.another(t, &n.Gateways[0])
	awaitPath(t, callerOf(g), "/healthz")
	payment := transfer(0, "0:1", "1:1", 5)
	payment.Key, payment.Memo = keyDated(time.Now()), "invoice 12"
	var paying sync.WaitGroup
	defer paying.Wait()
	defer resume()
	paying.Go(func() {
		t.Run("paying", func(t *testing.T) {
			result := pay(t, callerOf(g), payment)[0]
			want(t, "posted", result.Posted(), true)
			want(t, "the balance", read[api.Balance](t, callerOf(g), "/v1/accounts/0:1").Balance, opening-5)
			want(t, "the retry", pay(t, callerOf(g), payment)[0].Position, result.Position)
		})
	})
	e2e.Eventually(t, "the deputy", func() bool {
		text, err := os.ReadFile(g.Log)
		return err == nil && strings.Contains(string(text), "taking fresh dated keys")
	})
}
