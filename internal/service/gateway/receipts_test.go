package gateway_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// verifyText gives some JSON to the offline command.
func (n network) verifyText(t testing.TB, text []byte, flags ...string) e2e.Result {
	file := filepath.Join(t.TempDir(), "answer.json")
	must(t, os.WriteFile(file, text, 0o600))
	return e2e.Run(t, append([]string{"verify", "--json", "--genesis", n.Dir.Genesis(), file}, flags...)...)
}

// proved repeats a call until all its results are committed, and checks that the offline command proves each of them.
func (n network) proved(t testing.TB, c *api.Caller, method, path string, body []byte) (answer api.Results, text []byte) {
	t.Helper()
	e2e.Eventually(t, "receipts", func() bool {
		var response *http.Response
		response, text = send(t, c, method, path, bytes.NewReader(body))
		if answer = (api.Results{}); response.StatusCode == http.StatusServiceUnavailable {
			return false
		} else if response.StatusCode != http.StatusOK || json.Unmarshal(text, &answer) != nil {
			t.Fatalf("%s: %.300s", response.Status, text)
		}
		return !slices.ContainsFunc(answer.Results, func(r api.Result) bool { return r.Status == api.Pending })
	})
	var verdict struct {
		Receipts []api.Event `json:"receipts"`
	}
	n.verifyText(t, text).Must(t).JSON(t, &verdict)
	committed := slices.DeleteFunc(slices.Clone(answer.Results), func(r api.Result) bool { return r.Status != api.Committed })
	if !slices.EqualFunc(committed, verdict.Receipts, func(r api.Result, e api.Event) bool { return r.Key == e.Key && r.Position == e.Position }) {
		t.Fatalf("%d results are committed, and %d proved", len(committed), len(verdict.Receipts))
	}
	return answer, text
}

func TestResultsCarryTheirReceipts(t *testing.T) {
	t.Parallel()
	n := start(t)
	payer, payee := callerOf(&n.Gateways[0]), callerOf(&n.Gateways[1])
	var transfers []api.Transfer
	for key := range uint64(40) {
		transfers = append(transfers, transfer(key+1, "0:1", "1:2", 5))
		transfers[key].Reference = "a <b> & \u202e\x7f\"c\""
	}
	pay(t, payer, transfer(100, "0:1", "1:2", 1))
	body, err := json.Marshal(api.Transfers{Transfers: append(transfers, transfer(41, "0:3", "1:2", 2*opening), transfer(100, "0:1", "1:2", 2))})
	must(t, err)
	var answer api.Results
	var text []byte
	for _, form := range []string{"each", "shared"} { // new transfers, and then a retry at gateways that have lost everything
		answer, text = n.proved(t, payer, "POST", "/v1/transfers?receipts="+form, body)
		var positions []string
		for i, r := range answer.Results {
			if (r.Status == api.Conflict) != (i == 41) || (r.Receipt != nil) != (form == "each" && i != 41) {
				t.Fatalf("with %s, result %d is %+v", form, i, r)
			}
			positions = append(positions, fmt.Sprint(r.Position))
		}
		n.proved(t, payee, "GET", "/v1/receipts?receipts="+form+"&positions="+positions[0]+"&positions="+strings.Join(positions[:40], ","), nil)
		refused(t, payee, "GET", "/v1/receipts?wait=2m&positions="+strings.Join(positions[:41], ","), nil, api.ForeignEntry, "positions")
		n.proved(t, payer, "POST", "/v1/freezes?receipts="+form, []byte(`{"freezes":[{"key":"200","account":"0:9","frozen":true}]}`))
		n.proved(t, payee, "POST", "/v1/resolutions?receipts="+form, []byte(`{"resolutions":[{"key":"201","hold":1,"action":"accept"}]}`))
		for _, lie := range [][2]string{
			{`"outcome":"insufficient_funds"`, `"outcome":"posted"`}, {`{"key":"1",`, `{"key":"99",`}, {`{"key":"1",`, `{"key":"1","amount":"9",`},
			{`"status":"conflict"`, `"status":"committed"`}, {`"status":"conflict"`, `"status":"conflict","outcome":"posted"`},
		} {
			if n.verifyText(t, bytes.Replace(text, []byte(lie[0]), []byte(lie[1]), 1)).Code != 1 {
				t.Errorf("with %s, an answer that says %s is not refused", form, lie[1])
			}
		}
		if form == "each" {
			both := []*devnet.Process{&n.Gateways[0].Process, &n.Gateways[1].Process}
			n.Kill(both...)
			n.Wipe(both...)
			n.Restart(both...)
			awaitPath(t, payer, "/readyz")
			awaitPath(t, payee, "/readyz")
		}
	}
	one := n.verifyText(t, text, "--extract", fmt.Sprint(answer.Results[7].Position)).Must(t)
	var shown api.Event
	if n.verifyText(t, []byte(one.Stdout)).Must(t).JSON(t, &shown); shown.Key != transfers[7].Key || shown.Reference != transfers[7].Reference {
		t.Errorf("the extracted receipt shows %+v", shown)
	}
	for _, saved := range []encoding.Encoding{
		unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		marked, err := saved.NewEncoder().Bytes([]byte(one.Stdout))
		if err != nil {
			t.Fatal(err)
		}
		again := n.verifyText(t, marked, "--extract", fmt.Sprint(answer.Results[7].Position)).Must(t)
		want(t, fmt.Sprint("a receipt in ", saved), again.Stdout, one.Stdout)
	}
	refused(t, payer, "POST", "/v1/transfers?receipts=all", bytes.NewReader(body), api.InvalidParameter, "receipts")
	refused(t, payer, "GET", "/v1/receipts?positions=1,x", nil, api.InvalidParameter, "positions")
	refused(t, payer, "GET", "/v1/receipts?wait=2m&positions=99999999", nil, api.UnknownPosition, "positions")

	defer n.halt()() // no seal is needed for what is at hand
	n.proved(t, payer, "POST", "/v1/transfers?receipts=each", body)
}
