//go:build long

package gateway_test

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client/keyfile"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// loseAll starts processor 0's only gateway again with an empty folder, and a key that an amendment has given it.
func (b *banks) loseAll(t *testing.T, changes ...string) {
	g := &b.Gateways[0]
	b.Wipe(&g.Process)
	g.Command = append(g.Command, "--key-file", b.replaceKey(t, 0, changes...))
	b.Restart(&g.Process)
	awaitPath(t, b.payer, "/readyz")
}

func TestTheRetryOfAMemoOutlivesALostKeyAtAProcessorThatSendsNoMessage(t *testing.T) {
	t.Parallel()
	b, memo := startBanks(t, "--epoch=3s"), withMemo(transfer(1, "0:3", "1:3", 1), "March")
	paid := pay(t, b.payer, memo)[0].Position
	b.loseAll(t)
	e2e.Eventually(t, "the first answer", func() bool {
		var answer api.Results
		err := b.payer.Post(t.Context(), "/v1/transfers?wait=1s", api.Transfers{Transfers: []api.Transfer{memo}}, &answer)
		return err == nil && answer.Results[0].Posted() && answer.Results[0].Position == paid
	})
}

// The tagger never comes back, so the TxId can be used again, and its second use is rejected.
func TestALaterRejectionOfAForgottenTxIdIsNotThatOfItsPayment(t *testing.T) {
	t.Parallel()
	b, uetr := startBanks(t, "--epoch=3s"), uuid.NewString()
	position := b.begin(t, b.payer, pacs008(credit(1, tag("TxId", "A")+tag("UETR", uetr), "1", "")))
	resolve(t, b.payee, answerTo(position, position, "accept"))
	b.Kill(&b.Authority.Process)
	b.Gateways[0].Command = append(b.Gateways[0].Command, "--forget-lost-identifiers")
	b.loseAll(t)
	second := pacs008(credit(2, tag("TxId", "A")+tag("UETR", uuid.NewString()), "5000000", ""))
	want(t, "another payment under its TxId", b.send(t, b.payer, second).statuses(), "RJCT AM04")
	want(t, "an inquiry by both identifiers", b.send(t, b.payer, pacs028(t, tag("OrgnlTxId", "A")+tag("OrgnlUETR", uetr))).statuses(), "PDNG NARR")
	want(t, "one by the UETR", b.send(t, b.payer, pacs028(t, tag("OrgnlUETR", uetr))).statuses(), "ACSC")
}

func TestATxIdWhoseTaggerIsLostForGoodIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--epoch=3s")
	position := b.begin(t, b.payer, pacs008(credit(1, tag("TxId", "A"), "1", "")))
	resolve(t, b.payee, answerTo(position, position, "accept"))
	b.Kill(&b.Authority.Process)
	b.Gateways[0].Command = append(b.Gateways[0].Command, "--forget-lost-identifiers")
	b.loseAll(t)
	second, status := pacs008(credit(2, tag("TxId", "A"), "2", "")), ""
	e2e.Eventually(t, "a status, or a hold", func() bool {
		report, _ := b.exchange(t, b.payer, messages+"?wait=1s", []byte(second))
		status = report.statuses()
		return status != "PDNG" || report.position() != 0
	})
	expected.Require(t, status == "RJCT AM05" || status == "PDNG NARR", "another payment under that TxId is logged, and has the status %s", status)
}

func TestIdentifiersOutliveAKeyThatIsLostWithEveryFolder(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--epoch=3s")
	first := map[string]string{} // the report of each message
	var used []string
	report := func(message string) string { return b.send(t, b.payer, message).all("TxSts|Cd|ClrSysRef") }
	send := func(message, status string) {
		want(t, "a new message", b.send(t, b.payer, message).statuses(), status)
		first[message] = report(message)
	}
	accepted := func(ids string) string {
		payment := pacs008(credit(1, ids, "1", ""))
		position := b.begin(t, b.payer, payment)
		resolve(t, b.payee, answerTo(position, position, "accept"))
		return payment
	}
	payAll := func() {
		alone, beside := fmt.Sprint("A", len(used)), fmt.Sprint("B", len(used))
		send(accepted(tag("TxId", alone)), "ACSC")
		send(accepted(tag("TxId", beside)+tag("UETR", uuid.NewString())), "ACSC")
		send(sample(t, "pain.001", "SUPPLIERS", alone, "0:85", fmt.Sprint("0:1", len(used))), "ACSC ACSC")
		send(sample(t, "camt.056", tag("OrgnlUETR", routedUETR), tag("OrgnlTxId", beside), "CXL-1", alone), "ACTC")
		used = append(used, alone, beside)
	}
	resendAll := func(when string) {
		for message, was := range first {
			want(t, "a copy "+when, report(message), was)
		}
		for _, id := range used {
			want(t, "another payment under a TxId "+when, b.send(t, b.payer, pacs008(credit(2, tag("TxId", id), "2", ""))).statuses(), "RJCT AM05")
			want(t, "an inquiry "+when, b.send(t, b.payer, pacs028(t, tag("OrgnlTxId", id))).statuses(), "ACSC")
		}
	}
	payAll()
	memo := withMemo(transfer(1, "0:3", "1:3", 1), "March")
	paid := pay(t, b.payer, memo)[0].Position
	b.Run("rotate-key", "--wait=2m").Must(t)
	payAll()
	lost, err := keyfile.Load(b.Dir.ProcessorKey(0))
	must(t, err)
	b.Run("rotate-key", "--wait=2m").Must(t) // so the last key has deposited nothing
	b.Run("rotate-key", "--wait=2m", "--processor=65535").Must(t)

	b.Kill(&b.Authority.Process)
	b.loseAll(t)
	fresh := pacs008(credit(4, tag("TxId", "F"), "1", ""))
	for _, message := range []string{fresh, pacs008(credit(2, tag("TxId", used[0]), "2", "")), sample(t, "pain.001", "SUPPLIERS", used[0])} {
		refused(t, b.payer, "POST", messages, strings.NewReader(message), api.Unavailable, "")
	}
	untagged := accepted(tag("UETR", uuid.NewString()))
	send(untagged, "ACSC") // a UETR needs no tagger

	b.Wipe(&b.Authority.Process)
	b.Restart(&b.Authority.Process)
	send(accepted(tag("TxId", "F")), "ACSC")
	resendAll("after the loss")
	release := read[api.Statement](t, b.payer, "/v1/accounts/0:0/statement").Lines[0]
	want(t, "the release", fmt.Sprint(release.From, " ", release.Change, " ", release.Reference[:11]), "65535:0 0 taggers for")
	want(t, "the retry of a transfer with a memo", pay(t, b.payer, memo)[0].Position, paid)

	payAll()
	b.loseAll(t, "--suspend=0")
	b.enact(t, 1, "--reinstate=0")
	b.send(t, b.payer, pacs008(credit(2, tag("TxId", "F"), "2", ""))) // it is sent until it is taken
	resendAll("after a second loss")

	b.Kill(&b.Authority.Process)
	short := b.another(t, &b.Gateways[0], "--standby", "--horizon=5s", "--keep-undated", "--save-records=1000", "--save-every=500ms")
	b.payer = callerOf(short)
	awaitPath(t, b.payer, "/readyz")
	outgrow(t, b.payer, 0, read[api.Health](t, b.payer, "/v1/status").Position)
	b.End(syscall.SIGTERM, &short.Process)
	must(t, os.RemoveAll(filepath.Join(short.DataDir, "taggers")))
	b.Restart(&short.Process)
	awaitPath(t, b.payer, "/readyz")
	want(t, "a copy with only a UETR, before any other has brought the taggers back", report(untagged), first[untagged])
	resendAll("once the release is beyond the horizon")
	want(t, "what was paid", b.balances(t, 1)+" "+b.balances(t, 2), "-8000 8000 0 0")

	file := filepath.Join(t.TempDir(), "entries.csv")
	b.Run("audit", "--until", fmt.Sprint(read[api.Health](t, b.payer, "/v1/status").Position), "--entries", file).Must(t)
	export, err := os.ReadFile(file)
	must(t, err)
	want(t, "the guesses that an auditor confirms", confirmed(string(export), nil, []string{"pacs.008/TxId/" + used[0], "pacs.008/TxId/F"}), 0)
	former, err := keys.MemoKeysOf(lost)
	must(t, err)
	for _, key := range former {
		secret := key.Tagger().Secret
		shown := strings.Contains(string(export), hex.EncodeToString(secret[:])) ||
			strings.Contains(string(export), base64.StdEncoding.EncodeToString(secret[:30]))
		want(t, "whether the log shows a tagger", shown, false)
	}
}

// The first message comes after the amendment, so the old key's tagger is deposited under the new key, which no release covers.
func TestATaggerThatIsDepositedAfterItsKeyIsReplacedStopsNoGateway(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--epoch=3s")
	g := &b.Gateways[0]
	key := b.replaceKey(t, 0)
	b.Kill(&g.Process)
	first := callerOf(b.another(t, g, "--key-file", key, "--former-key-file", b.Dir.ProcessorKey(0)))
	awaitPath(t, first, "/readyz")
	file := sample(t, "pain.001")
	want(t, "the first message", b.send(t, first, file).statuses(), "ACSC ACSC")

	second := callerOf(b.another(t, g, "--key-file", key, "--standby"))
	awaitPath(t, second, "/readyz")
	want(t, "its copy at a gateway with only the new key", b.send(t, second, file).statuses(), "ACSC ACSC")
}

// underSign returns a payment under the key of the sign for a key file's tagger.
func (b *banks) underSign(t *testing.T, keyFile string) api.Transfer {
	memoKey := func(file string) []byte {
		key, err := keyfile.Load(file)
		must(t, err)
		all, err := keys.MemoKeysOf(key)
		must(t, err)
		return new(all[0].Public())[:]
	}
	payment := transfer(0, "0:3", "1:3", 1)
	payment.Key = iso20022.KeyLike(ledger.Key{}, canon.Sum("tagger-sign", memoKey(keyFile), memoKey(b.Dir.ProcessorKey(ledger.Authority))))
	return payment
}

// A caller can foresee only the key of a deposit's sign. Processor 0's first key then names a message, and its second none.
func TestATakenKeyNeitherBlocksADepositNorPassesForOne(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--epoch=3s")
	takeSign := func(keyFile string) api.Status { return pay(t, b.payer, b.underSign(t, keyFile))[0].Status }
	file := sample(t, "pain.001")
	want(t, "the first taken key", takeSign(b.Dir.ProcessorKey(0)), api.Committed)
	want(t, "the first message", b.send(t, b.payer, file).statuses(), "ACSC ACSC")
	b.loseAll(t)
	keyFile := func() string { return b.Gateways[0].Command[len(b.Gateways[0].Command)-1] }
	want(t, "the second taken key", takeSign(keyFile()), api.Committed)
	b.loseAll(t)
	want(t, "a copy after both losses", b.send(t, b.payer, file).statuses(), "ACSC ACSC")
	want(t, "a new message", b.send(t, b.payer, sample(t, "pain.001", "SUPPLIERS", "NEW", "0:85", "0:10")).statuses(), "ACSC ACSC")
	want(t, "a payment under the key of a logged sign", takeSign(keyFile()), api.Conflict)
}

// The authority loses its first key. Processor 0 deposits its first tagger with both, and then loses a key whose signs a caller has taken.
func TestATakenSignStopsMessagesOnlyIfADepositStandsBehindIt(t *testing.T) {
	t.Parallel()
	for _, deposited := range []bool{false, true} {
		t.Run(fmt.Sprint("deposited ", deposited), func(t *testing.T) {
			t.Parallel()
			b := startBanks(t, "--epoch=3s")
			file := func(name string) string { return sample(t, "pain.001", "SUPPLIERS", name, "0:85", "0:1"+name) }
			replaceAuthority := func() {
				dir := t.TempDir()
				e2e.Run(t, "keygen", "authority", b.Genesis.Authority.Name, "--dir", dir, "--genesis", b.Dir.Genesis()).Must(t)
				b.enact(t, 1, "--rekey-processor", filepath.Join(dir, "descriptor.json"))
				b.Wipe(&b.Authority.Process)
				b.Authority.Command = append(b.Authority.Command, "--key-file", filepath.Join(dir, "authority-"+b.Genesis.Authority.Name+".key"))
				b.Restart(&b.Authority.Process)
			}
			if !deposited {
				want(t, "a message under both first keys", b.send(t, b.payer, file("0")).statuses(), "ACSC ACSC")
				replaceAuthority()
				want(t, "one after the authority's loss", b.send(t, b.payer, file("1")).statuses(), "ACSC ACSC")
				b.Run("rotate-key", "--wait=2m").Must(t)
			}
			want(t, "the taken key", pay(t, b.payer, b.underSign(t, b.Dir.ProcessorKey(0)))[0].Status, api.Committed)
			if deposited {
				want(t, "a message behind the taken key", b.send(t, b.payer, file("0")).statuses(), "ACSC ACSC")
				replaceAuthority()
			}
			b.loseAll(t)
			if deposited {
				e2e.Eventually(t, "the gateway to look for the deposit", func() bool {
					log, _ := os.ReadFile(b.Gateways[0].Log)
					return strings.Contains(string(log), "read again")
				})
				for range 30 { // about three epochs
					refused(t, b.payer, "POST", messages, strings.NewReader(file("2")), api.Unavailable, "")
					time.Sleep(300 * time.Millisecond)
				}
				_, _, err := b.payer.Exchange(t.Context(), messages, []byte(file("2")))
				expected.Require(t, err == nil, "once both keys are lost, a new message gets %v", err)
				return
			}
			for name, what := range map[string]string{"2": "a new message", "0": "a copy of the first"} {
				e2e.Eventually(t, what, func() bool {
					report, _, err := b.payer.Exchange(t.Context(), messages, []byte(file(name)))
					return err == nil && document(report).statuses() == "ACSC ACSC"
				})
			}
			want(t, "what the first has paid", b.balances(t, 10), "-42500 0")
		})
	}
}

// The lost key has no deposit, so only marks could show what it has paid.
func TestAMarkThatIsTakenAfterItsKeyIsLostBlocksNoPayment(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--epoch=3s")
	key, err := keyfile.Load(b.Dir.ProcessorKey(0))
	must(t, err)
	lost, err := keys.MemoKeysOf(key)
	must(t, err)
	takeMark := func(account int) (payment string) {
		taken := transfer(0, fmt.Sprint("0:", account), fmt.Sprint("1:", account), 1)
		visible := ledger.Entry{From: taken.From, To: taken.To, Amount: 1000, Reference: fmt.Sprint("E-", account)}
		taken.Key = iso20022.KeyLike(ledger.Key{}, canon.Sum("message-mark", new(lost[0].Public())[:], visible.Append(nil)))
		want(t, "the taken key", pay(t, b.payer, taken)[0].Status, api.Committed)
		return pacs008(credit(account, tag("TxId", account), "1", ""))
	}
	early := takeMark(1)
	b.loseAll(t)
	want(t, "a payment whose mark was taken in that key's time", b.send(t, b.payer, early).statuses(), "PDNG NARR")
	late := takeMark(2)
	b.Run("rotate-key", "--wait=2m").Must(t)
	hold := b.begin(t, b.payer, late)
	resolve(t, b.payee, answerTo(hold, hold, "accept"))
	want(t, "one whose mark was taken since", b.send(t, b.payer, late).statuses(), "ACSC")
	t.Run("taken before the loss", func(t *testing.T) {
		report, _ := b.exchange(t, b.payer, messages+"?wait=2s", []byte(early))
		expected.Require(t, report.statuses() != "PDNG NARR", "a payment that was never made gets %s", report.statuses())
	})
}

func TestASuspendedAuthorityHoldsUpNoBanksMessages(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--epoch=3s")
	file := sample(t, "pain.001")
	want(t, "the first message", b.send(t, b.payer, file).statuses(), "ACSC ACSC")
	b.loseAll(t, "--suspend=65535")
	var refusal error
	e2e.Eventually(t, "the message to be taken, or the authority to say why not", func() bool {
		log, _ := os.ReadFile(b.Authority.Log)
		_, _, refusal = b.payer.Exchange(t.Context(), messages, []byte(file))
		return refusal == nil || strings.Contains(string(log), "while the authority is suspended") && strings.Contains(refusal.Error(), "the authority is suspended")
	})
	expected.Require(t, refusal == nil, "its copy got %v", refusal)
	b.enact(t, 1, "--reinstate=65535")
	want(t, "its copy after the reinstatement", b.send(t, b.payer, file).statuses(), "ACSC ACSC")
}

// A standby sends nothing before it has a generation, so the stall keeps the thief's payment there until it is withdrawn.
func TestAWithdrawnPaymentLeavesNoDepositWithoutItsSign(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	s := stealFrom(t, b.network)
	b.Kill(&b.Gateways[0].Process)
	g := b.another(t, &b.Gateways[0], "--standby")
	awaitPath(t, callerOf(g), "/readyz")
	resume := b.halt()
	thief, payment := &api.Caller{URL: g.URL, Token: s.token}, b.underSign(t, b.Dir.ProcessorKey(0))
	must(t, thief.Post(t.Context(), "/v1/transfers?wait=100ms", api.Transfers{Transfers: []api.Transfer{payment}}, new(api.Results)))
	report, _ := b.exchange(t, callerOf(g), messages+"?wait=100ms", []byte(pacs008(credit(1, tag("TxId", "A"), "1", ""))))
	want(t, "the first message", report.statuses(), "PDNG")
	want(t, "the exit code of a revocation in the stall", s.confirm(g, "200ms").Code, 1)
	resume()
	s.confirm(g, "2m").Must(t)
	want(t, "a payment under the sign's key", pay(t, callerOf(g), payment)[0].Status, api.Conflict)
}

func TestAnInquiryDoesNotTakeATxIdForFreeWhileItsTaggerIsToCome(t *testing.T) {
	t.Parallel()
	b, uetr := startBanks(t, "--epoch=3s"), uuid.NewString()
	position := b.begin(t, b.payer, pacs008(credit(1, tag("TxId", "A"), "1", "")))
	resolve(t, b.payee, answerTo(position, position, "accept"))
	want(t, "a payment with only a UETR", b.send(t, b.payer, pacs008(credit(2, tag("UETR", uetr), "5000000", ""))).statuses(), "RJCT AM04")
	both := pacs028(t, tag("OrgnlTxId", "A")+tag("OrgnlUETR", uetr))
	want(t, "an inquiry by both identifiers", b.send(t, b.payer, both).statuses(), "RJCT AM05")
	b.Kill(&b.Authority.Process)
	b.loseAll(t)
	want(t, "the same without the tagger", b.send(t, b.payer, both).statuses(), "PDNG NARR")
	want(t, "one by the UETR", b.send(t, b.payer, pacs028(t, tag("OrgnlUETR", uetr))).statuses(), "RJCT AM04")
	b.Restart(&b.Authority.Process)
	e2e.Eventually(t, "the first answer", func() bool { return b.send(t, b.payer, both).statuses() == "RJCT AM05" })
}

// Each TxId is paid without a UETR, and then used again by a payment that fails in one way or another.
func TestAPaymentWithOnlyAForgottenTxIdNeverGetsALaterRejection(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--epoch=3s")
	reuses := map[string]string{"AM04": "5000000", "AM12": "0.0000001", "MS03": "2", "AM05": "3"} // by what the first then got
	first := func(id string) string { return pacs008(credit(1, tag("TxId", id), "1", "")) }
	for id := range reuses {
		position := b.begin(t, b.payer, first(id))
		resolve(t, b.payee, answerTo(position, position, "accept"))
	}
	b.Kill(&b.Authority.Process)
	b.Gateways[0].Command = append(b.Gateways[0].Command, "--forget-lost-identifiers")
	b.loseAll(t)
	for id, amount := range reuses {
		second, status := pacs008(credit(2, tag("TxId", id), amount, "")), "RJCT "+id
		switch id {
		case "MS03":
			position := b.begin(t, b.payer, second)
			resolve(t, b.payee, answerTo(position, position, "refuse"))
		case "AM05":
			position := b.begin(t, b.payer, second)
			resolve(t, b.payee, answerTo(position, position, "accept"))
			status = "ACSC"
		}
		want(t, "another payment under "+id, b.send(t, b.payer, second).statuses(), status)
		want(t, "a copy of the first under "+id, b.send(t, b.payer, first(id)).statuses(), "PDNG NARR")
		if status != "ACSC" {
			want(t, "an inquiry by "+id, b.send(t, b.payer, pacs028(t, tag("OrgnlTxId", id))).statuses(), "PDNG NARR")
		}
	}
}
