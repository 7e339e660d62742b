package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const routedUETR = "3f0c9a52-7d1e-4b6a-9c44-0e5b8d27a1f3" // in the guide's messages

func fileWith(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, []byte(text), 0o600))
	return file
}

func pacs028(t *testing.T, names string) string {
	return sample(t, "pacs.028", tag("OrgnlEndToEndId", "Order 52"), "", tag("OrgnlTxId", "TX-4"), names)
}

func (b *banks) testRouting(t *testing.T) {
	payment := func(uetr string, changes ...string) string {
		return sample(t, "pacs.008.routed", append(changes, routedUETR, uetr, "TX-4", uetr[:30], "40.00", "1")...)
	}
	// These declare no account but by their directory.
	gatewayWith := func(processor int, rows string) *api.Caller {
		g := b.Gateways[processor]
		g.Command = slices.DeleteFunc(slices.Clone(g.Command), func(word string) bool { return strings.HasPrefix(word, "--settlement-account") })
		c := callerOf(b.another(t, &g, "--standby", "--directory", fileWith(t, "bic,account\n"+rows)))
		awaitPath(t, c, "/readyz")
		return c
	}
	moved, emptied, payee := gatewayWith(0, "HARBNL2A,0:391\nQUAYIE2D,1:391\n"), gatewayWith(0, "HARBNL2A,2:1\n"), gatewayWith(1, "QUAYIE2D,1:90\n")
	uetr, before := uuid.NewString(), read[api.Balance](t, b.payee, "/v1/accounts/1:90").Balance
	for _, change := range [][]string{{"QUAYIE2D", "NONEIE2D"}, {"HARBNL2A", "NONENL2A"}, {"IE29", "IE28"}} {
		want(t, change[1], b.send(t, b.payer, payment(uuid.NewString(), change...)).statuses(), "RJCT AC01")
	}
	want(t, "another bank's customer", b.send(t, b.meddler, payment(uetr)).statuses(), "RJCT AG01")
	position := b.begin(t, b.payer, payment(uetr))
	want(t, "the accounts", b.receive(t, payee, position-1, uetr).all("IBAN|Id"), "NL91ABNA0417164300 0:90 1:90 IE29AIBK93115212345678")
	want(t, "the acceptance", b.send(t, payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
	for _, c := range []*api.Caller{moved, emptied} {
		want(t, "a copy under another directory", b.send(t, c, payment(uetr)).all("TxSts|ClrSysRef"), fmt.Sprint("ACSC ", position))
	}
	stale := uuid.NewString()
	position = b.begin(t, moved, payment(stale))
	want(t, "a payment by a stale directory", b.send(t, b.payee, pacs002(stale, "ACSP", "")).statuses(), "RJCT AC01")
	want(t, "what it moved", b.balances(t, 391), "0 0")
	want(t, "what the bank got", read[api.Balance](t, b.payee, "/v1/accounts/1:90?min_position=%d", position).Balance-before, 1000)

	file := fileWith(t, sample(t, "pain.001", "SUPPLIERS", "ROUTED", "0:85", "0:392", "1:85", "1:392", "<CdtrAcct><Id><Othr><Id>1:86</Id></Othr>",
		"<CdtrAgt><FinInstnId><BICFI>QUAYIE2D</BICFI></FinInstnId></CdtrAgt><CdtrAcct><Id><IBAN>IE29AIBK93115212345678</IBAN>"))
	wait := b.Go("pay", file, "--wait=2m")
	held := b.receive(t, b.payee, position, "Invoice 32")
	want(t, "the accounts of a routed row", held.all("IBAN|Id"), "0:392 1:90 IE29AIBK93115212345678")
	b.send(t, b.payee, pacs002(held.all("UETR"), "RJCT", "<StsRsnInf><Rsn><Prtry>=1+1</Prtry></Rsn></StsRsnInf>"))
	want(t, "the exit code", wait().Code, 1)
	results, err := os.ReadFile(file + ".results.csv")
	must(t, err)
	want(t, "the row that a bank refused", strings.Split(string(results), "\n")[2], fmt.Sprintf(`2,,0:392,,30000,rejected,%d,Prtry__1_1,"Invoice 32"`, held.position()))
}

func (b *banks) testInquiries(t *testing.T) {
	uetr, unknown := uuid.NewString(), "PDNG AG09"
	ask := func(c *api.Caller, names string) string { return b.send(t, c, pacs028(t, names)).statuses() }
	want(t, "before the payment", ask(b.payer, tag("OrgnlUETR", uetr)), unknown)
	position := b.begin(t, b.payer, pacs008(credit(300, tag("TxId", "T-300")+tag("UETR", uetr), "1", "")))
	byPosition := tag("ClrSysRef", position)
	want(t, "while it is held", ask(b.payer, tag("OrgnlUETR", uetr)), "PDNG")
	b.send(t, b.payee, pacs002(uetr, "ACSP", ""))
	for _, names := range []string{tag("OrgnlUETR", uetr), tag("OrgnlTxId", "T-300"), byPosition} {
		want(t, names, ask(b.payer, names), "ACSC")
		want(t, names+" from a stranger", ask(b.meddler, names), unknown)
		want(t, names+" and another reference", ask(b.payer, tag("OrgnlEndToEndId", "other")+names), unknown)
	}
	want(t, "the payee, by position", ask(b.payee, byPosition+tag("OrgnlUETR", uetr)), "ACSC")
	want(t, "the payee, as if it had passed it on", ask(b.payee, tag("OrgnlUETR", uetr)), unknown)
	want(t, "another UETR", ask(b.payer, byPosition+tag("OrgnlUETR", uuid.NewString())), unknown)

	b.send(t, b.payer, pacs008(credit(300, tag("TxId", "U-300"), "1000", "")))
	want(t, "one without cover", ask(b.payer, tag("OrgnlTxId", "U-300")), "RJCT AM04")
	uetr = uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(300, tag("UETR", uetr), "1", "")))
	b.send(t, b.payee, pacs002(uetr, "RJCT", "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>"))
	want(t, "one that was refused", ask(b.payer, tag("OrgnlUETR", uetr)), "RJCT AC04")
	for names, path := range map[string]string{byPosition + "<SplmtryData/>": "TxInf/SplmtryData", tag("OrgnlEndToEndId", "E-300"): "TxInf[1]"} {
		refused(t, b.payer, "POST", messages, strings.NewReader(pacs028(t, names)), api.InvalidMessage, "/Document/FIToFIPmtStsReq/"+path)
	}
	want(t, "the balances", b.balances(t, 300), "-1000 1000")
}

func (b *banks) testRecalls(t *testing.T) {
	uetr, position := b.settle(t, 310, "100")
	submit(t, b.payer, "/v1/freezes", `{"freezes": [{"key": "3100", "account": "0:310", "frozen": true}]}`)
	recall, refusal := sample(t, "camt.056", routedUETR, uetr), sample(t, "camt.029", routedUETR, uetr)
	hasty := strings.Replace(refusal, "CXS-1", "CXS-H", 1)
	want(t, "an answer before the recall", b.send(t, b.payee, hasty).statuses(), "RJCT AG09")
	for _, c := range []*api.Caller{b.payee, b.meddler} {
		byPosition := strings.Replace(recall, tag("OrgnlUETR", uetr), tag("OrgnlClrSysRef", position), 1)
		want(t, "a recall by another than the payer", b.send(t, c, byPosition).statuses(), "RJCT AG09")
	}
	want(t, "a faulty recall", b.send(t, b.payer, strings.NewReplacer("CXL-1", "CXL-F", "</TxInf>", "<SplmtryData/></TxInf>").Replace(recall)).statuses(), "RJCT FF01")
	sent := b.send(t, b.payer, recall)
	want(t, "a copy of the recall", b.send(t, b.payer, recall).all("TxSts|ClrSysRef"), fmt.Sprint("ACTC ", sent.position()))
	want(t, "another under its name", b.send(t, b.payer, strings.Replace(recall, "DUPL", "FRAD", 1)).statuses(), "RJCT AM05")
	want(t, "what the payee reads", b.receive(t, b.payee, position, "CXL-1").all("BICFI|OrgnlUETR|OrgnlIntrBkSttlmAmt|Cd"),
		"HARBNL2AXXX QUAYIE2DXXX "+uetr+" 100.000 DUPL")

	refused(t, b.payee, "POST", messages, strings.NewReader(strings.ReplaceAll(refusal, "RJCR", "CNCL")), api.InvalidMessage, "/Document/RsltnOfInvstgtn/Sts/Conf")
	wait := sample(t, "camt.029", "CXS-1", "CXS-0", "RJCR", "PDCR", tag("OrgnlUETR", routedUETR),
		tag("OrgnlGrpInf", tag("OrgnlMsgId", fmt.Sprint("TIDEWATER-", sent.position()))+tag("OrgnlMsgNmId", "camt.056.001.08")))
	wait = regexp.MustCompile("<Assgn[re]>.*").ReplaceAllString(wait, "")
	want(t, "an answer that names the recall, and no banks", b.send(t, b.payee, wait).statuses(), "ACTC")
	want(t, "what the payer reads of that", b.receive(t, b.payer, position, "CXS-0").all("Conf|OrgnlUETR"), "PDCR "+uetr)
	want(t, "a delayed copy of the one before the recall", b.send(t, b.payee, hasty).statuses(), "RJCT AG09")
	want(t, "the refusal", b.send(t, b.payee, refusal).statuses(), "ACTC")
	want(t, "what the payer reads", b.receive(t, b.payer, position, "CXS-1").all("Conf|OrgnlUETR|TxCxlSts|Cd"), "RJCR "+uetr+" RJCR CUST")
	want(t, "the balances", b.balances(t, 310), "-100000 100000")
	want(t, "a return of the recall itself", b.send(t, b.payee, pacs004("Q-310", tag("OrgnlClrSysRef", sent.position()), "1")).statuses(), "RJCT AG09")
	want(t, "a return after all", b.send(t, b.payee, pacs004("R-310", tag("OrgnlUETR", uetr), "100")).statuses(), "ACSC")
	want(t, "the balances", b.balances(t, 310), "0 0")
	statement, _ := b.exchange(t, b.payee, "/v1/iso20022/statements/1:310", nil)
	want(t, "the statement", statement.all("Cd"), "OPBD CLBD BOOK transfer BOOK return")

	uetr = uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(311, tag("UETR", uetr), "1", "")))
	recall = sample(t, "camt.056", routedUETR, uetr, "CXL-1", "CXL-2")
	want(t, "the recall of a hold", b.send(t, b.payer, recall).statuses(), "ACTC")
	b.send(t, b.payee, pacs002(uetr, "RJCT", ""))
	want(t, "its copy, after the refusal", b.send(t, b.payer, recall).statuses(), "ACTC")
	want(t, "a new one", b.send(t, b.payer, strings.Replace(recall, "CXL-2", "CXL-3", 1)).statuses(), "RJCT AM09")
}

// testFalseRecalls has a processor's own software log notices on payments of others.
func (b *banks) testFalseRecalls(t *testing.T) {
	paid := pay(t, b.payer, transfer(3200, "0:320", "1:320", 5))[0].Position
	key, err := config.LoadKey(b.Dir.ProcessorKey(2))
	must(t, err)
	liar, err := client.Open(client.Options{Genesis: b.Genesis, Processor: 2, Key: key.Private()})
	must(t, err)
	defer liar.Close()
	for _, reference := range []string{fmt.Sprint("recall of ", paid), fmt.Sprint("recall of ", paid, " refused"), "recall of 99999999", "hello"} {
		results, err := liar.Commit(t.Context(), ledger.Entry{
			Key: client.NewKey(), From: testnet.Account("2:320"), To: testnet.Account("1:320"), Reference: reference, Memo: "m",
		})
		must(t, err)
		want(t, reference, results[0].Outcome, ledger.Posted)
	}
	next := pay(t, b.payer, transfer(3201, "0:320", "1:320", 5))[0].Position
	want(t, "the next message", b.receive(t, b.payee, paid, "Document").position(), next)
}

func (b *banks) testInitiation(t *testing.T) {
	changes := []string{"0:85", "0:330", "1:85", "1:330", "1:86", "1:330"}
	bad := b.Run("pay", fileWith(t, sample(t, "pain.001", append(changes, `"EUR">30.00`, `"USD">30.00`)...)))
	want(t, bad.Stderr, strings.Contains(bad.Stderr, "transaction 2: CdtTrfTxInf/Amt/InstdAmt: this ledger settles in TND"), true)
	want(t, "the balances after a bad file", b.balances(t, 330), "0 0")
	text := sample(t, "pain.001", changes...)
	b.Run("pay", fileWith(t, text), "--batch=1", "--wait=2m").Must(t)
	want(t, "the same, whole", b.send(t, b.payer, text).statuses(), "ACSC ACSC")
	want(t, "the balances", b.balances(t, 330), "-42500 42500")
	want(t, "what the payee reads", b.receive(t, b.payee, 0, "Invoice 31").all("Nm|Ustrd|RjctTm"), "Ada&#39;s Workshop Ada Ben Oak boards")
}
