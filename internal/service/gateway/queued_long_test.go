//go:build long

package gateway_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func startBanks(t *testing.T, flags ...string) *banks {
	usual := []string{"--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000", "--currency=TND:3", "--time-limit=90s"}
	n := network{e2e.Start(t, append(usual, flags...)...)}
	b := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
	awaitPath(t, b.payer, "/readyz")
	awaitPath(t, b.payee, "/readyz")
	return b
}

// queueAt stalls the log, and leaves some messages in a gateway's queue.
func (b *banks) queueAt(t *testing.T, c *api.Caller, queued ...string) (resume func()) {
	resume = b.halt()
	e2e.Eventually(t, "the gateway to be behind", func() bool { return c.Get(t.Context(), "/readyz", new(any)) != nil })
	for _, message := range queued {
		report, _ := b.exchange(t, c, messages+"?wait=0s", []byte(message))
		want(t, string(report), strings.Trim(report.statuses(), "PDNG "), "")
	}
	return resume
}

func TestARecallThatWaitsAtOneGatewayIsNotLoggedAfterAnotherHasRejectedIt(t *testing.T) {
	t.Parallel()
	b, uetr := startBanks(t), uuid.NewString()
	first := b.another(t, &b.Gateways[0], "--standby")
	awaitPath(t, callerOf(first), "/readyz")
	b.begin(t, callerOf(first), pacs008(credit(1, tag("UETR", uetr), "1", "")))
	recall := sample(t, "camt.056", routedUETR, uetr)
	// The first gateway finds the recall sound, and cannot become the writer before it is paused.
	deposed := pay(t, b.payer, transfer(1, "0:2", "0:3", 1))[0].Position
	read[api.Balance](t, callerOf(first), "/v1/accounts/0:2?min_position=%d", deposed)
	resume := b.halt()
	b.exchange(t, callerOf(first), messages+"?wait=0s", []byte(recall))
	b.Pause(&first.Process)
	resume()
	e2e.Eventually(t, "the refusal", func() bool { return b.send(t, b.payee, pacs002(uetr, "RJCT", "")).statuses() == "RJCT MS03" })
	want(t, "the recall at another gateway", b.send(t, b.payer, recall).statuses(), "RJCT AM09")
	b.Continue(&first.Process)
	want(t, "at the first", b.send(t, callerOf(first), recall).statuses(), "RJCT AM09")
}

// The gateway has room for only a few of them at once.
func TestEveryQueuedMessageIsSubmitted(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	small := callerOf(b.another(t, &b.Gateways[0], "--max-pending=40"))
	awaitPath(t, small, "/readyz")
	files := make([]string, 30)
	for i := range files {
		files[i] = sample(t, "pain.001", "SUPPLIERS", fmt.Sprint("Q", i), "42.50", "0.003", "12.50", "0.001", "30.00", "0.002")
	}
	b.queueAt(t, small, files...)()
	e2e.Eventually(t, "all to be paid", func() bool {
		return read[api.Balance](t, b.payee, "/v1/accounts/1:85").Balance == opening+int64(len(files))
	})
}

// Each first message is sound, and waits at a gateway that is paused. Another gateway rejects a copy of its last transaction.
func TestNoWaitingCopyTakesEffectAfterARejection(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	first := b.another(t, &b.Gateways[0], "--standby", "--directory", fileWith(t, "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n"))
	other := callerOf(b.another(t, &b.Gateways[0], "--standby", "--directory", fileWith(t, "bic,account\nHARBNL2A,0:91\nQUAYIE2D,1:90\n")))
	awaitPath(t, callerOf(first), "/readyz")
	awaitPath(t, other, "/readyz")

	local := sample(t, "pain.001", "1:86", "1:85")
	local = regexp.MustCompile("<Dt>.*</Dt>").ReplaceAllString(local, tag("DtTm", "2026-03-02T09:00:00"))
	zoned := regexp.MustCompile("<CreDtTm>[^<]*").ReplaceAllString(local, "<CreDtTm>2026-03-02T09:00:00+01:00")

	routed := sample(t, "pacs.008.routed", "</SttlmMtd>", "</SttlmMtd>"+account("SttlmAcct", "0:90"), "40.00", "1")
	resolve(t, b.payee, answerTo(1, b.begin(t, callerOf(first), routed), "accept"))
	one := regexp.MustCompile("(?s)<CdtTrfTxInf>.*</CdtTrfTxInf>").FindString(routed)
	two := strings.NewReplacer(one, one+strings.NewReplacer(routedUETR, uuid.NewString(), "TX-4", "TX-5").Replace(one), "<NbOfTxs>1", "<NbOfTxs>2").Replace(routed)
	two = regexp.MustCompile("<TtlIntrBkSttlmAmt.*</TtlIntrBkSttlmAmt>").ReplaceAllString(two, "")

	resume := b.queueAt(t, callerOf(first), zoned)
	b.exchange(t, callerOf(first), messages+"?wait=0s", []byte(two))
	b.Pause(&first.Process)
	resume()
	for message, statuses := range map[string]string{local: "RJCT DT01 RJCT DT01", two: "ACSC RJCT FF01"} {
		e2e.Eventually(t, statuses, func() bool { return b.send(t, other, message).statuses() == statuses })
	}
	b.Continue(&first.Process)
	report, _ := b.exchange(t, callerOf(first), messages+"?wait=20s", []byte(two))
	want(t, "the very same message at the first gateway", report.statuses(), "ACSC RJCT FF01")
	last := pay(t, callerOf(first), transfer(1, "0:2", "0:3", 1))[0].Position
	want(t, "the balance", read[api.Balance](t, b.payee, "/v1/accounts/1:85?min_position=%d", last).Balance, opening)
	want(t, "the file under a header that has a zone", b.send(t, callerOf(first), zoned).statuses(), "RJCT DT01 RJCT DT01")

	uetr := uuid.NewString()
	recall := sample(t, "camt.056", routedUETR, uetr)
	want(t, "a recall before its payment", b.send(t, other, recall).statuses(), "RJCT AG09")
	b.begin(t, other, pacs008(credit(1, tag("UETR", uetr), "1", "")))
	want(t, "its copy after that", b.send(t, callerOf(first), recall).statuses(), "RJCT AG09")
}

func TestATransferThatWaitsInAStallEndsWithItsToken(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	token := e2e.Run(t, "token", "add", "stolen", "--scopes", "pay", "--token-file", b.Dir.GatewayGrants(0)).Must(t).Stdout
	thief, waiting := &api.Caller{URL: b.payer.URL, Token: strings.TrimSpace(token)}, withMemo(transfer(1, "0:1", "1:1", 5), "m")
	resume := b.queueAt(t, b.payer)
	post := func() error {
		return thief.Post(t.Context(), "/v1/transfers?wait=0s", api.Transfers{Transfers: []api.Transfer{waiting}}, new(api.Results))
	}
	must(t, post())
	e2e.Run(t, "token", "revoke", "stolen", "--token-file", b.Dir.GatewayGrants(0)).Must(t)
	e2e.Eventually(t, "the revocation", func() bool { return post() != nil })
	resume()
	pay(t, b.payer, withMemo(transfer(2, "0:2", "1:2", 1), "m"))
	want(t, "another transfer under its key", pay(t, b.payer, transfer(1, "0:2", "1:2", 1))[0].Status, api.Committed)
}

func TestOfTwoRejectionsThatRaceBothSendersAreToldTheFirst(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	listing := callerOf(b.another(t, &b.Gateways[0], "--directory", fileWith(t, "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n")))
	awaitPath(t, listing, "/readyz")
	read[api.Balance](t, b.payer, "/v1/accounts/0:2?min_position=%d", pay(t, listing, transfer(1, "0:2", "0:3", 1))[0].Position)
	payment, resume := sample(t, "pacs.008.routed"), b.halt()
	told := make(chan string, 1)
	go func() { told <- b.send(t, b.payer, payment).statuses() }()
	time.Sleep(time.Second) // if it is not waiting by then, this only shows less
	b.Pause(&b.Gateways[0].Process)
	resume()
	faulty := strings.Replace(payment, "<ChrgBr>", tag("AccptncDtTm", "2026-03-02T09:00:00")+"<ChrgBr>", 1)
	e2e.Eventually(t, "the rejection", func() bool { return b.send(t, listing, faulty).statuses() == "RJCT DT01" })
	b.Continue(&b.Gateways[0].Process)
	if first := <-told; first != "PDNG" {
		report, _ := b.exchange(t, listing, messages+"?wait=20s", []byte(payment))
		want(t, "a copy at the gateway that lists its banks", report.statuses(), first)
	}
}
