//go:build long

package gateway_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// startOldBanks is startBanks under a protocol that takes no payments from this release. The previous one runs until Upgrade.
func startOldBanks(t *testing.T, protocol ledger.Protocol, flags ...string) *banks {
	usual := []string{"--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000", "--currency=TND:3", "--time-limit=90s", "--epoch=3s"}
	n := network{e2e.StartOld(t, protocol, append(usual, flags...)...)}
	return &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
}

// modernise upgrades and switches a network that began with an old protocol, and leaves any other as it is.
func (n network) modernise(t *testing.T) {
	if n.Genesis.Protocol < ledger.FirstPayingProtocol {
		n.Upgrade()
		n.switchTo(t, ledger.LatestProtocol)
	}
}

// switchTo returns once the gateway of processor 1 knows of the switch.
func (n network) switchTo(t *testing.T, protocol ledger.Protocol) {
	amend := func(args ...string) {
		e2e.Run(t, append(append([]string{"amend"}, args...), "--genesis", n.Dir.Genesis())...).Must(t)
	}
	files := []string{filepath.Join(t.TempDir(), "proposal")}
	amend("propose", "--status", n.Validators[0].StatusURL, fmt.Sprintf("--protocol=%d", protocol), "--out", files[0])
	for operator := range int(n.Genesis.Threshold) {
		files = append(files, fmt.Sprint(files[0], operator))
		amend("approve", files[0], "--key", n.Dir.OperatorKey(operator), "--out", files[operator+1])
	}
	amend(append([]string{"submit", "--wait=2m", "--accept-risk-of-stall", "--url", n.Gateways[1].URL, "--token", n.Gateways[1].Token}, files...)...)
	e2e.Eventually(t, "the switch", func() bool {
		var plan node.Plan
		return node.Get(t.Context(), n.Validators[0].StatusURL, "/plan", &plan) == nil && len(plan.Amendments) == 1
	})
	pay(t, callerOf(&n.Gateways[1]), transfer(1<<40, "1:2", "1:3", 1))
}

func TestAnOldProtocolTakesOnlyAmendmentsAndRetriesKeepTheirAnswers(t *testing.T) {
	t.Parallel()
	for _, protocol := range []ledger.Protocol{ledger.Protocol3, ledger.Protocol4} {
		t.Run(fmt.Sprint(protocol), func(t *testing.T) {
			t.Parallel()
			onlyAmendmentsAndRetries(t, startOldBanks(t, protocol))
		})
	}
}

func onlyAmendmentsAndRetries(t *testing.T, b *banks) {
	chained := transfer(3, "0:1", "1:1", 1)
	chained.Linked = true
	old := []api.Transfer{withMemo(transfer(1, "0:1", "1:1", 5), "before"), transfer(2, "0:1", "1:1", 2*opening), chained, transfer(4, "0:1", "1:1", 1)}
	first := pay(t, b.payer, old...)
	uetr := uuid.NewString()
	instant := pacs008(credit(2, tag("TxId", "A")+tag("UETR", uetr), "1", ""))
	hold := b.begin(t, b.payer, instant)
	acceptance := pacs002(uetr, "ACSP", "")
	want(t, "the acceptance", b.send(t, b.payee, acceptance).statuses(), "ACSC")
	file := sample(t, "pain.001")
	paid := b.send(t, b.payer, file).all("TxSts|ClrSysRef")
	retry := func(when string) {
		for i, r := range pay(t, b.payer, old...) {
			want(t, "a retry "+when, fmt.Sprint(r.Status, r.Position, r.Outcome), fmt.Sprint(api.Committed, first[i].Position, first[i].Outcome))
		}
		want(t, "other contents "+when, pay(t, b.payer, transfer(2, "0:1", "1:1", 9))[0].Status, api.Conflict)
		want(t, "a payment's copy "+when, b.send(t, b.payer, instant).statuses(), "ACSC")
		want(t, "an acceptance's copy "+when, b.send(t, b.payee, acceptance).statuses(), "ACSC")
		want(t, "a file's copy "+when, b.send(t, b.payer, file).all("TxSts|ClrSysRef"), paid)
		want(t, "an inquiry "+when, b.send(t, b.payer, pacs028(t, tag("ClrSysRef", hold))).statuses(), "ACSC")
	}

	b.Upgrade()
	retry("before the switch")
	fresh, err := json.Marshal(api.Transfers{Transfers: append(old[:1:1], transfer(5, "0:1", "1:1", 5))})
	must(t, err)
	key, err := os.ReadFile(b.Dir.ProcessorKey(0))
	must(t, err)
	for path, body := range map[string]string{
		"/v1/transfers": string(fresh), "/v1/freezes": `{"freezes":[{"key":"6","account":"0:9","frozen":true}]}`, "/v1/rotations": `{"key":"7"}`,
	} {
		refused(t, b.payer, "POST", path+"?wait=2m", strings.NewReader(body), api.SwitchNeeded, "")
	}
	another := pacs008(credit(3, tag("UETR", uuid.NewString()), "1", ""))
	refused(t, b.payer, "POST", messages+"?wait=2m", strings.NewReader(another), api.SwitchNeeded, "")
	report, _, err := b.payer.Exchange(t.Context(), messages, []byte(sample(t, "camt.056", tag("OrgnlUETR", routedUETR), tag("OrgnlClrSysRef", first[3].Position))))
	if document(report).statuses() != "PDNG" && !strings.Contains(fmt.Sprint(err), string(api.SwitchNeeded)) {
		t.Errorf("a recall gets %s and %v", report, err)
	}
	said := b.Run("transfer", "0:1", "1:1", "1", "--wait=2m")
	want(t, "whether the command says what to do: "+said.Stderr, said.Code == 1 && strings.Contains(said.Stderr, "amend propose --protocol"), true)

	b.switchTo(t, ledger.LatestProtocol)
	retry("after the switch")
	for _, key := range []int{5, 6, 7} {
		refused(t, b.payer, "GET", fmt.Sprintf("/v1/transfers/%d?wait=2m", key), nil, api.UnknownKey, "key")
	}
	now, err := os.ReadFile(b.Dir.ProcessorKey(0))
	want(t, "whether the key file is as it was", err == nil && bytes.Equal(now, key), true)
	want(t, "the refused transfer", pay(t, b.payer, transfer(5, "0:1", "1:1", 5))[0].Outcome, "posted")
	b.begin(t, b.payer, another)
}
