//go:build long

package gateway_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// payUntilShutOut sends transfers, from a key on, until the gateway says that its long-term key is wrong. It must stay up
// meanwhile, and still show a payment of the time before.
func payUntilShutOut(t *testing.T, c *api.Caller, key uint64, earlier api.Result) {
	t.Helper()
	e2e.Eventually(t, "the gateway to refuse transfers", func() bool {
		var answer api.Results
		key++
		err := c.Post(t.Context(), "/v1/transfers?wait=2m", api.Transfers{Transfers: []api.Transfer{transfer(key, "0:1", "1:1", 1)}}, &answer)
		if p := (*api.Problem)(nil); errors.As(err, &p) && p.Code == api.WrongKey {
			return true
		}
		must(t, err)
		if !answer.Results[0].Posted() && (answer.Results[0].Status != api.Pending || !answer.Behind) {
			t.Fatalf("a caller would not turn to another gateway after %+v", answer)
		}
		return false
	})
	if found := read[api.Lookup](t, c, "/v1/transfers/%v", earlier.Key); found.Position != earlier.Position {
		t.Errorf("the lookup of %+v gave %+v", earlier, found)
	}
	if read[api.Health](t, c, "/v1/status").Current {
		t.Error("it says that it is current")
	}
	refused(t, c, "GET", "/v1/transfers/999999999?wait=2m", nil, api.WrongKey, "")
	refused(t, c, "GET", "/v1/events?after=999999999", nil, api.WrongKey, "")
	refused(t, c, "POST", "/v1/rotations", strings.NewReader(`{"key": "999999998"}`), api.WrongKey, "")
}

func TestAStandbyOutlivesARotation(t *testing.T) {
	t.Parallel()
	n := start(t)
	old, err := os.ReadFile(n.Dir.ProcessorKey(0))
	must(t, err)
	oldFile := filepath.Join(t.TempDir(), "old.key")
	must(t, os.WriteFile(oldFile, old, 0o600))
	first, standby := callerOf(&n.Gateways[0]), callerOf(n.another(t, &n.Gateways[0], "--standby", "--key-file", oldFile))
	earlier := pay(t, first, transfer(1, "0:1", "1:1", 1))[0]
	awaitPath(t, standby, "/v1/transfers/1")
	n.Run("rotate-key").Must(t)
	payUntilShutOut(t, standby, 100, earlier)

	standby.Standbys = []string{first.URL}
	e2e.Eventually(t, "a caller to pay through the other gateway", func() bool {
		results, err := standby.Transfer(t.Context(), transfer(2, "0:1", "1:1", 1))
		must(t, err)
		return results[0].Posted()
	})
}

func TestAGatewayOutlivesAnAmendmentOfItsKey(t *testing.T) {
	t.Parallel()
	n := start(t)
	c := callerOf(&n.Gateways[0])
	earlier := pay(t, c, transfer(1, "0:1", "1:1", 1))[0]
	n.replaceKey(t, 0)
	payUntilShutOut(t, c, 100, earlier)
}

// replaceKey has an amendment give processor 0 or 1 a new key, and returns its file.
func (n network) replaceKey(t *testing.T, processor int, changes ...string) string {
	dir, name := t.TempDir(), fmt.Sprint("processor-", processor)
	e2e.Run(t, "keygen", "processor", name, "--dir", dir, "--genesis", n.Dir.Genesis()).Must(t)
	n.enact(t, 1-processor, append(changes, "--rekey-processor", filepath.Join(dir, "descriptor.json"))...)
	return filepath.Join(dir, "processor-"+name+".key")
}

// enact logs an amendment through a processor's gateway.
func (n network) enact(t *testing.T, through int, changes ...string) {
	amend := func(args ...string) {
		e2e.Run(t, append(append([]string{"amend"}, args...), "--genesis", n.Dir.Genesis())...).Must(t)
	}
	proposal := filepath.Join(t.TempDir(), "proposal")
	amend(append([]string{"propose", "--status", n.Validators[0].StatusURL, "--out", proposal}, changes...)...)
	command := []string{"submit", "--url", n.Gateways[through].URL, "--token", n.Gateways[through].Token, "--wait", "2m", proposal}
	for operator := range int(n.Genesis.Threshold) {
		command = append(command, fmt.Sprint(proposal, "-", operator))
		amend("approve", proposal, "--key", n.Dir.OperatorKey(operator), "--out", command[len(command)-1])
	}
	amend(command...)
}

// Processor 0 has paid, been paid and returned. Its gateways then get a new key and empty folders.
func TestOlderMessagesGetTheirStatusesAfterAKeyIsReplaced(t *testing.T) {
	t.Parallel()
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=100", "--epoch=5s",
		"--currency=TND:3", "--time-limit=90s")}
	b := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
	awaitPath(t, b.payer, "/readyz")
	answered := func(payer, payee *api.Caller, uetr, payment, status string) uint64 {
		position := b.begin(t, payer, payment)
		b.send(t, payee, pacs002(uetr, status, ""))
		return position
	}
	out, refused, in := uuid.NewString(), uuid.NewString(), uuid.NewString()
	paid, unwanted := pacs008(credit(1, tag("UETR", out), "1", "")), pacs008(credit(1, tag("UETR", refused), "2", ""))
	answered(b.payer, b.payee, out, paid, "ACSP")
	answered(b.payer, b.payee, refused, unwanted, "RJCT")
	back := strings.NewReplacer(">0:", ">1:", ">1:", ">0:").Replace(credit(1, tag("TxId", "T-1")+tag("UETR", in), "8", ""))
	received := answered(b.payee, b.payer, in, pacs008(back), "ACSP")
	named := uuid.NewString()
	answered(b.payer, b.payee, named, pacs008(credit(2, tag("TxId", "T-9")+tag("UETR", named), "1", "")), "ACSP")
	cases := []struct{ what, message, first, withoutFormer string }{
		{"a payment", paid, "ACSC", "PDNG NARR"},
		{"another under its UETR", strings.Replace(paid, "Ada", "Eve", 1), "RJCT AM05", "PDNG NARR"},
		{"one that was refused", unwanted, "RJCT MS03", "RJCT NARR"},
		{"one without cover", pacs008(credit(1, tag("UETR", uuid.NewString()), "500", "")), "RJCT AM04", "RJCT NARR"},
		{"an answer that repeats the memo", pacs002(in, "ACSP", tag("OrgnlTxId", "T-1")), "ACSC", "PDNG NARR"},
		{"one that contradicts it", pacs002(in, "ACSP", tag("OrgnlTxId", "T-2")), "PDNG AG09", "PDNG NARR"},
		{"an inquiry by TxId", pacs028(t, tag("OrgnlTxId", "T-9")), "ACSC", "PDNG NARR"},
		{"one with the UETR too", pacs028(t, tag("OrgnlTxId", "T-9")+tag("OrgnlUETR", named)), "ACSC", "PDNG NARR"},
		{"a recall by TxId", sample(t, "camt.056", tag("OrgnlUETR", routedUETR), tag("OrgnlTxId", "T-9")), "ACTC", "PDNG NARR"},
		{"a return", pacs004("R-1", tag("OrgnlUETR", in), "3"), "ACSC", "PDNG NARR"},
	}
	for _, c := range cases {
		want(t, c.what+" at first", b.send(t, b.payer, c.message).statuses(), c.first)
	}

	n.Kill(&n.Authority.Process) // so no tagger comes back
	key := n.replaceKey(t, 0)
	lost := callerOf(n.another(t, &n.Gateways[0], "--standby", "--key-file", key, "--forget-lost-identifiers"))
	kept := callerOf(n.another(t, &n.Gateways[0], "--standby", "--key-file", key, "--former-key-file", n.Dir.ProcessorKey(0)))
	for _, c := range []*api.Caller{lost, kept} {
		e2e.Eventually(t, "the roster to have the new memo key", func() bool {
			_, _, err := c.Exchange(t.Context(), messages, []byte(paid))
			return err == nil
		})
	}
	for _, c := range cases {
		want(t, c.what+" with the former key", b.send(t, kept, c.message).statuses(), c.first)
		want(t, c.what+" without it", b.send(t, lost, c.message).statuses(), c.withoutFormer)
	}
	b.receive(t, kept, received-1, "Ada Lovelace")
	b.payer = kept
	want(t, "the balances", b.balances(t, 1), "4000 -4000")
}

// The gateway is down while the key is replaced, and comes back with only the new one.
func TestAGatewayThatKeepsItsFolderKnowsItsTransactionsAfterAKeyIsLost(t *testing.T) {
	t.Parallel()
	b, uetr := startBanks(t, "--epoch=5s"), uuid.NewString()
	paid := pacs008(credit(1, tag("TxId", "T-1")+tag("UETR", uetr), "1", ""))
	resolve(t, b.payee, answerTo(1, b.begin(t, b.payer, paid), "accept"))
	cases := []struct{ what, message, status string }{
		{"a payment", paid, "ACSC"},
		{"a file", sample(t, "pain.001"), "ACSC ACSC"},
		{"another under its TxId", pacs008(credit(2, tag("TxId", "T-1"), "2", "")), "RJCT AM05"},
		{"an inquiry by TxId", pacs028(t, tag("OrgnlTxId", "T-1")), "ACSC"},
		{"a recall by TxId", sample(t, "camt.056", tag("OrgnlUETR", routedUETR), tag("OrgnlTxId", "T-1")), "ACTC"},
	}
	for _, c := range cases {
		want(t, c.what+" at first", b.send(t, b.payer, c.message).statuses(), c.status)
	}
	first, g := pay(t, b.payer, withMemo(transfer(1, "0:3", "1:3", 1), "March"))[0], &b.Gateways[0]
	b.Kill(&g.Process)
	g.Command = append(g.Command, "--key-file", b.replaceKey(t, 0))
	b.Restart(&g.Process)
	awaitPath(t, b.payer, "/readyz")
	want(t, "the retry of a transfer", pay(t, b.payer, withMemo(transfer(1, "0:3", "1:3", 1), "March"))[0].Position, first.Position)
	want(t, "one with another memo", pay(t, b.payer, withMemo(transfer(1, "0:3", "1:3", 1), "April"))[0].Status, api.Pending)
	for _, c := range cases {
		want(t, c.what, b.send(t, b.payer, c.message).statuses(), c.status)
	}
	changed := b.send(t, b.payer, strings.Replace(paid, "Ada", "Eve", 1)).statuses()
	want(t, "another debtor's payment", changed, "PDNG NARR")
	expected.Require(t, changed == "RJCT AM05", "another debtor's payment gets %s", changed)
}
