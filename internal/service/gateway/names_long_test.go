//go:build long

package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// confirmed counts the right guesses that an auditor's export confirms, for one who may also have some memo keys.
func confirmed(export string, secrets []*keys.MemoPrivate, guesses []string) (count int) {
	for _, guess := range guesses {
		plain := iso20022.KeyLike(ledger.Key{}, canon.Sum("message-key", []byte(guess)))
		count += strings.Count(export, plain.String())
		for _, secret := range secrets {
			count += strings.Count(export, iso20022.KeyLike(plain, secret.Tag(plain[:])).String())
		}
	}
	return count
}

// Processor 1 pays its own accounts under protocol 3, after the switch, after a rotation, and after an amendment of its key.
func TestALoggedKeyConfirmsNoGuessOfATxId(t *testing.T) {
	t.Parallel()
	n := startOldBanks(t, ledger.Protocol3, "--accounts=100").network
	b, bank := &banks{network: n}, callerOf(&n.Gateways[1])
	var (
		guesses [][]string
		files   [][]*keys.MemoPrivate
		first   = map[string]string{} // the report of each message
		last    uint64
	)
	report := func(c *api.Caller, message string) string { return b.send(t, c, message).all("TxSts|Cd|ClrSysRef") }
	payAll := func(c *api.Caller) {
		round := fmt.Sprint(len(guesses))
		own := func(ids, dinars string) string {
			return strings.NewReplacer(">0:1<", ">1:2<", ">E-1<", ">E-"+round+"<").Replace(credit(1, ids, dinars, ""))
		}
		unnamed := pacs008(own("", "1"))
		sent := []string{unnamed, pacs008(own(tag("TxId", "A"+round), "1")), pacs008(own(tag("TxId", "B"+round)+tag("UETR", uuid.NewString()), "1"))}
		for _, payment := range sent {
			last = b.begin(t, c, payment)
			answer := message("pacs.002.001.10", "FIToFIPmtStsRpt", tag("TxInfAndSts", tag("TxSts", "ACSP")+tag("ClrSysRef", last)))
			want(t, "an answer", b.send(t, c, answer).statuses(), "ACSC")
		}
		sent = append(sent, pacs004("R"+round, tag("OrgnlClrSysRef", last), "0.1"), pacs008(own(tag("TxId", "C"+round), "500")),
			pacs008(own(tag("TxId", "A"+round)+tag("UETR", uuid.NewString()), "1")), pacs008(own(tag("TxId", "B"+round), "1")))
		var statuses []string
		for _, message := range sent {
			got := b.send(t, c, message)
			first[message], statuses, last = got.all("TxSts|Cd|ClrSysRef"), append(statuses, got.statuses()), max(last, got.position())
		}
		want(t, "round "+round, strings.Join(statuses, " "), "ACSC ACSC ACSC ACSC RJCT AM04 RJCT AM05 RJCT AM05")
		files, guesses = append(files, n.memoKeysInFile(t)), append(guesses, []string{
			"pacs.008/MsgId/" + document(unnamed).all("MsgId") + "/1", "pacs.004/RtrId/R" + round,
			"pacs.008/TxId/A" + round, "pacs.008/TxId/B" + round, "pacs.008/TxId/C" + round,
		})
	}
	resendAll := func(c *api.Caller, when string) {
		for message, was := range first {
			want(t, "a copy "+when, report(c, message), was)
		}
	}
	payAll(bank)
	n.modernise(t)
	payAll(bank)
	resendAll(bank, "after the switch")
	n.Run("rotate-key", "--processor=1", "--wait=2m").Must(t)
	payAll(bank)
	resendAll(bank, "after a rotation")
	n.Wipe(&n.Gateways[1].Process)
	n.Restart(&n.Gateways[1].Process)
	awaitPath(t, bank, "/readyz")
	resendAll(bank, "after the loss of a disk")

	n.Kill(&n.Authority.Process) // so no tagger comes back
	key := n.replaceKey(t, 1)
	lost := callerOf(n.another(t, &n.Gateways[1], "--standby", "--key-file", key, "--forget-lost-identifiers"))
	kept := callerOf(n.another(t, &n.Gateways[1], "--standby", "--key-file", key, "--former-key-file", n.Dir.ProcessorKey(1)))
	awaitPath(t, lost, "/readyz")
	awaitPath(t, kept, "/readyz")
	for message, was := range first {
		got := b.send(t, lost, message)
		if got.statuses() != was { // a TxId of protocol 3 is known again without any key
			want(t, "the reason for a copy without the former key", got.all("Cd"), "NARR")
		}
		want(t, "whether a paid one is rejected", got.all("TxSts") == "RJCT" && strings.Contains(was, "ACSC"), false)
	}
	payAll(lost)
	resendAll(kept, "with the former key")
	want(t, "what was paid", read[api.Balance](t, kept, "/v1/accounts/1:1?min_position=%d", last).Balance, opening+4*2900)

	file := filepath.Join(t.TempDir(), "entries.csv")
	n.Run("audit", "--until", fmt.Sprint(last), "--entries", file).Must(t)
	export, err := os.ReadFile(file)
	must(t, err)
	want(t, "the guesses that protocol 3 confirms", confirmed(string(export), nil, guesses[0]), 5)
	want(t, "those that an auditor confirms since", confirmed(string(export), nil, slices.Concat(guesses[1:]...)), 0)
	want(t, "those that a key file confirms in its time", confirmed(string(export), files[1], guesses[1]), 5)
	want(t, "those that it confirms after its rotation", confirmed(string(export), files[1], slices.Concat(guesses[2:]...)), 0)
}

func TestAMessageOfAStallIsAnsweredInTimeAndQueued(t *testing.T) {
	t.Parallel()
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=100", "--currency=TND:3", "--time-limit=90s")}
	b := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
	settled, position := b.settle(t, 1, "2")
	open, fresh := uuid.NewString(), uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(2, tag("UETR", open), "1", "")))
	resume := n.halt()
	e2e.Eventually(t, "the gateway to fall behind", func() bool { return !read[api.Health](t, b.payee, "/v1/status").Current })
	for message, c := range map[string]*api.Caller{
		pacs008(credit(3, tag("UETR", fresh), "1", "")): b.payer,
		pacs002(open, "ACSP", ""):                       b.payee,
		pacs004("R-1", tag("OrgnlUETR", settled), "1"):  b.payee,
	} {
		quickest := time.Hour
		for range 3 {
			began := time.Now()
			report, _ := b.exchange(t, c, messages+"?wait=100ms", []byte(message))
			quickest = min(quickest, time.Since(began))
			want(t, "the status in a stall", report.statuses(), "PDNG")
		}
		if quickest > time.Second {
			t.Errorf("a wait of 100 ms took %v", quickest)
		}
	}
	want(t, "a copy of a paid one", b.send(t, b.payer, pacs008(credit(1, tag("UETR", settled), "2", ""))).statuses(), "ACSC")
	resume()
	b.receive(t, b.payee, position, fresh)
	b.receive(t, b.payer, position, "R-1")
	e2e.Eventually(t, "the acceptance", func() bool { return b.balances(t, 2) == "-1000 1000" })
	want(t, "the balances after the return", b.balances(t, 1), "-1000 1000")
}
