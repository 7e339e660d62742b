package gateway_test

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// TestCalls shares one network among parts that each use keys and accounts of their own.
func TestCalls(t *testing.T) {
	t.Parallel()
	n := start(t)
	payer, payee := callerOf(&n.Gateways[0]), callerOf(&n.Gateways[1])
	t.Run("bad bodies", func(t *testing.T) { testBadBodies(t, payer) })
	t.Run("bad calls", func(t *testing.T) { testBadCalls(t, payer) })
	t.Run("keys", func(t *testing.T) { testKeys(t, n, payer, payee) })
	t.Run("incoming payment", func(t *testing.T) { testIncoming(t, n, payer, payee) })
	t.Run("accounts and money", func(t *testing.T) { testAccountsAndMoney(t, n, payer) })
	t.Run("spelling", func(t *testing.T) { testSpelling(t, payer) })
	t.Run("others' business", func(t *testing.T) { testOthersBusiness(t, n, payer, payee) })
	t.Run("scopes", func(t *testing.T) { testScopes(t, n) })
	t.Run("commands", func(t *testing.T) { testCommands(t, n) })
	t.Run("document", func(t *testing.T) { testDocument(t, payer) })
	t.Run("TLS", func(t *testing.T) { testTLS(t, n) })
	t.Run("stalled log", func(t *testing.T) { testStalledLog(t, n) })
}

func testBadBodies(t *testing.T, c *api.Caller) {
	const good = `{"key":"100","from":"0:1","to":"1:1","amount":"5"}`
	second := func(old, replacement string) string {
		return `{"transfers":[` + good + `,` + strings.Replace(`{"key":"101","from":"0:1","to":"1:1","amount":"5"}`, old, replacement, 1) + `]}`
	}
	for _, bad := range []struct {
		body  string
		code  api.Code
		field string
	}{
		{``, api.InvalidJSON, ""},
		{`[]`, api.InvalidJSON, ""},
		{`{}`, api.MissingField, "transfers"},
		{`{"transfers":[]}`, api.MissingField, "transfers"},
		{`{"transfers":null}`, api.InvalidJSON, "transfers"},
		{`{"transfers":[` + good + `]`, api.InvalidJSON, ""},
		{`{"transfers":[` + good + `]}{}`, api.InvalidJSON, ""},
		{`{"transfers":[` + good + `,7]}`, api.InvalidJSON, "transfers[1]"},
		{`{"transfers":[` + good + `],"dry_run":true}`, api.UnknownField, "dry_run"},
		{second(`"5"`, `"0"`), api.InvalidAmount, "transfers[1].amount"},
		{second(`"5"`, `"-5"`), api.InvalidAmount, "transfers[1].amount"},
		{second(`"5"`, `"1.5"`), api.InvalidAmount, "transfers[1].amount"},
		{second(`"5"`, `"9223372036854775808"`), api.InvalidAmount, "transfers[1].amount"},
		{second(`"5"`, `5`), api.InvalidAmount, "transfers[1].amount"},
		{second(`"5"`, `"5","amount":"500"`), api.InvalidJSON, "transfers[1]"},
		{second(`"amount"`, `"Amount"`), api.UnknownField, "transfers[1].Amount"},
		{second(`"key":"101",`, ``), api.MissingField, "transfers[1].key"},
		{second(`"101"`, `"order-17"`), api.InvalidKey, "transfers[1].key"},
		{second(`"101"`, `1e3`), api.InvalidKey, "transfers[1].key"},
		{second(`"101"`, `null`), api.InvalidKey, "transfers[1].key"},
		{second(`"1:1"`, `"bob"`), api.InvalidAccount, "transfers[1].to"},
		{second(`"1:1"`, `"0:1"`), api.SameAccount, "transfers[1].to"},
		{second(`"0:1"`, `"1:2"`), api.ForeignAccount, "transfers[1].from"},
		{`{"transfers":[` + strings.Repeat(good+",", api.MaxEntries) + good + `]}`, api.TooLarge, "transfers"},
		{`{"transfers":[` + good + `]}` + strings.Repeat(" ", 2*api.MaxBody), api.TooLarge, ""},
	} {
		refused(t, c, "POST", "/v1/transfers", strings.NewReader(bad.body), bad.code, bad.field)
		refused(t, c, "POST", "/v1/transfers", io.MultiReader(strings.NewReader(bad.body)), bad.code, bad.field) // chunked
	}
	refused(t, &api.Caller{URL: c.URL, Token: c.Token + "x"}, "POST", "/v1/transfers", strings.NewReader(second("", "")), api.Unauthenticated, "Authorization")
	refused(t, c, "POST", "/v1/transfers?wait=soon", strings.NewReader(second("", "")), api.InvalidParameter, "wait")
	refused(t, c, "GET", "/v1/transfers/100?wait=2m", nil, api.UnknownKey, "key") // so nothing was submitted
}

func testBadCalls(t *testing.T, c *api.Caller) {
	for _, bad := range []struct {
		path  string
		code  api.Code
		field string
	}{
		{"/v1/nothing", api.NoSuchCall, ""},
		{"/v1/resolutions", api.WrongMethod, ""},
		{"/v1/transfers/x", api.InvalidKey, "key"},
		{"/v1/transfers/100/receipt?wait=2m", api.UnknownKey, "key"},
		{"/v1/receipts/0", api.InvalidParameter, "position"},
		{"/v1/receipts/999999999?wait=2m", api.UnknownPosition, "position"},
		{"/v1/accounts/7", api.InvalidAccount, "account"},
		{"/v1/accounts/0:9999?wait=2m", api.UnknownAccount, "account"},
		{"/v1/accounts/9:0?wait=2m", api.ForeignAccount, "account"},
		{"/v1/accounts/0:1?min_position=-1", api.InvalidParameter, "min_position"},
		{"/v1/accounts/0:1?minposition=1", api.InvalidParameter, "minposition"},
		{"/v1/accounts/0:1?min_position=999999999&wait=300ms", api.Unavailable, ""},
		{"/v1/accounts/1:1/statement", api.ForeignAccount, "account"},
		{"/v1/accounts/0:9999/statement?wait=2m", api.UnknownAccount, "account"},
		{"/v1/accounts/0:1?%ff=1", api.InvalidParameter, "\ufffd"},
		{"/v1/balances", api.InvalidParameter, "accounts"},
		{"/v1/accounts/0:1?min_position=0&min_position=999999", api.InvalidParameter, "min_position"},
		{"/v1/accounts/0:1?min_position=%zz", api.InvalidParameter, ""},
		{"/v1/events?after=x", api.InvalidParameter, "after"},
	} {
		refused(t, c, "GET", bad.path, nil, bad.code, bad.field)
	}
	for _, path := range []string{"/v1/accounts/0:1", "/v1/events", "/v1/status", "/v1/transfers/1", "/openapi/../v1/status", "/debug/pprof/heap"} {
		refused(t, &api.Caller{URL: c.URL}, "GET", path, nil, api.Unauthenticated, "Authorization")
	}
	refused(t, c, "POST", "/v1/issues", strings.NewReader(`{"issues":[{"key":1,"to":"0:1","amount":"5"}]}`), api.NotAuthority, "")
	refused(t, c, "POST", "/v1/accounts", strings.NewReader(`{"accounts":[{"key":1,"profile":"`+strings.Repeat("x", 257)+`"}]}`), api.InvalidProfile, "accounts[0].profile")
}

func testKeys(t *testing.T, n network, c, payee *api.Caller) {
	const body = `{"transfers": [
		{"key": 0, "from": "0:10", "to": "1:10", "amount": "1"},
		{"key": 18446744073709551615, "from": "0:10", "to": "1:10", "amount": "10"},
		{"key": "00000000-0000-0000-FFFF-FFFFFFFFFFFF", "from": "0:10", "to": "1:10", "amount": "10"},
		{"key": "18446744073709551615", "from": "0:10", "to": "1:10", "amount": "11"},
		{"key": 18446744073709551616, "from": "0:10", "to": "1:9999", "amount": "1"},
		{"key": "200", "from": "0:10", "to": "0:11", "amount": "100001"},
		{"key": "201", "from": "0:9999", "to": "0:11", "amount": "9223372036854775807"},
		{"key": "210", "from": "0:10", "to": "2:1", "amount": "1"},
		{"key": "211", "from": "0:10", "to": "65534:1", "amount": "1"}]}`
	first := submit(t, c, "/v1/transfers", body)
	respelt := first[1]
	respelt.KeyAsGiven = "00000000-0000-0000-FFFF-FFFFFFFFFFFF"
	var got []string
	for _, r := range first {
		got = append(got, fmt.Sprint(r.Key, " ", r.Status, " ", r.Outcome))
	}
	if want := []string{
		"0 committed posted", "18446744073709551615 committed posted", "18446744073709551615 committed posted", "18446744073709551615 conflict ",
		"00000000-0000-0001-0000-000000000000 committed unknown_account", "200 committed insufficient_funds", "201 committed unknown_account",
		"210 committed unknown_account", "211 committed unknown_account",
	}; !slices.Equal(got, want) || first[2] != respelt || first[3].Position != 0 {
		t.Fatalf("got %q in %+v", got, first)
	}
	pay(t, c, transfer(202, "0:12", "0:10", 500)) // key 200 could now succeed, but must not
	if again := submit(t, c, "/v1/transfers", body); !slices.Equal(again, first) {
		t.Errorf("a retry got %+v, not %+v", again, first)
	}
	if found := read[api.Result](t, c, "/v1/transfers/200"); found != first[5] {
		t.Errorf("a lookup got %+v, not %+v", found, first[5])
	}
	if r := n.verify(t, c, "/v1/transfers/200/receipt"); r.Position != first[5].Position || r.Outcome != "insufficient_funds" || r.Transfer != transfer(200, "0:10", "0:11", 100001) {
		t.Errorf("the receipt says %+v", r)
	}
	b := read[api.Balances](t, c, "/v1/balances?accounts=0:10,0:11")
	if b.Balances[0].Balance != opening+489 || b.Balances[1].Balance != opening || b.Position <= first[6].Position {
		t.Errorf("balances are %+v", b)
	}
	if b = read[api.Balances](t, c, "/v1/balances?accounts=0:3&accounts=0:4,0:5"); len(b.Balances) != 3 {
		t.Errorf("a repeated parameter gave %+v", b)
	}
	if paid := read[api.Balance](t, payee, "/v1/accounts/1:10?min_position=%d", b.Position); paid.Balance != opening+11 {
		t.Errorf("the payee's balance is %+v", paid)
	}
	refused(t, c, "GET", "/v1/balances?accounts=0:10,1:10", nil, api.ForeignAccount, "accounts")
}

func testSpelling(t *testing.T, c *api.Caller) {
	for key, canonical := range map[string]string{
		"007":                                  "7",
		"18446744073709551614":                 "18446744073709551614",
		"18446744073709551617":                 "00000000-0000-0001-0000-000000000001",
		"00000000-0000-0000-0000-0000000000ab": "171",
		"00000000-0000-0002-0000-0000000000AB": "00000000-0000-0002-0000-0000000000ab",
		"00000000-0000-0003-0000-0000000000ab": "00000000-0000-0003-0000-0000000000ab",
	} {
		want := fmt.Sprintf(`{"key":%q,"key_as_given":%q,"status":"committed"`, canonical, key)
		if key == canonical {
			want = fmt.Sprintf(`{"key":%q,"status":"committed"`, key)
		}
		body := fmt.Sprintf(`{"transfers": [{"key": %q, "from": "0:50", "to": "0:51", "amount": "1"}]}`, key)
		_, paid := send(t, c, "POST", "/v1/transfers?wait=2m", strings.NewReader(body))
		_, found := send(t, c, "GET", "/v1/transfers/"+key, nil)
		for _, answer := range []string{string(paid), string(found)} {
			if !strings.Contains(answer, want) {
				t.Errorf("key %s came back in %s", key, answer)
			}
		}
	}
}

func testIncoming(t *testing.T, n network, payer, payee *api.Caller) {
	paid := pay(t, payer, transfer(300, "0:20", "1:20", 70))[0]
	back := pay(t, payee, transfer(300, "1:20", "0:20", 30))[0] // keys are each processor's own
	want := []api.Event{
		{Position: paid.Position, Time: paid.Time, Key: paid.Key, From: testnet.Account("0:20"), To: testnet.Account("1:20"), Amount: 70},
		{Position: back.Position, Time: back.Time, Key: back.Key, From: testnet.Account("1:20"), To: testnet.Account("0:20"), Amount: 30},
	}
	var events []api.Event
	must(t, payee.Events(t.Context(), paid.Position-1, func(e api.Event) bool {
		events = append(events, e)
		return e.Position < back.Position
	}))
	if !slices.Equal(events, want) {
		t.Errorf("the payee's events are %+v", events)
	}
	if r := n.verify(t, payee, fmt.Sprint("/v1/receipts/", paid.Position)); r.Transfer != transfer(300, "0:20", "1:20", 70) || r.Outcome != "posted" {
		t.Errorf("the payee's proof says %+v", r)
	}

	request, _ := http.NewRequestWithContext(t.Context(), "GET", payee.URL+"/v1/events?after=0", nil)
	request.Header = http.Header{"Authorization": {"Bearer " + payee.Token}, "Last-Event-Id": {fmt.Sprint(paid.Position)}}
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	var id uint64
	if _, err := fmt.Fscanf(response.Body, "id: %d\n", &id); err != nil || id != back.Position || response.Header.Get("Content-Type") != "text/event-stream" {
		t.Errorf("after Last-Event-ID came event %d, %v", id, err)
	}

	one := read[api.Statement](t, payee, "/v1/accounts/1:20/statement?limit=1")
	two := read[api.Statement](t, payee, "/v1/accounts/1:20/statement?after=%d", one.NextAfter)
	if lines := append(one.Lines, two.Lines...); !one.More || two.More || !slices.Equal(lines, []api.Line{
		{Event: want[0], Change: 70, Balance: opening + 70}, {Event: want[1], Change: -30, Balance: opening + 40},
	}) {
		t.Errorf("the statement is %+v, then %+v", one, two)
	}
}

func testAccountsAndMoney(t *testing.T, n network, c *api.Caller) {
	const body = `{"accounts": [{"key": 400, "profile": "Zoë"}, {"key": 401}, {"key": 200}]}`
	opened := submit(t, c, "/v1/accounts", body)
	if fmt.Sprint(opened[0].Account, opened[1].Account, opened[2].Status) != "0:500 0:501conflict" || !reflect.DeepEqual(opened, submit(t, c, "/v1/accounts", body)) {
		t.Fatalf("opening gave %+v", opened)
	}
	if r := read[proof.Receipt](t, c, "/v1/transfers/400/receipt"); string(r.Entry.Body) != "Zoë" {
		t.Errorf("the profile is %q", r.Entry.Body)
	}
	for account, want := range map[string]string{"0:500": "Zoë", "0:501": "", "0:7": ""} {
		if got := read[api.Profile](t, c, "/v1/accounts/%s/profile", account); got.Profile != want {
			t.Errorf("the validators have %+v", got)
		}
	}
	refused(t, c, "GET", "/v1/accounts/0:9999/profile", nil, api.UnknownAccount, "account")
	authority := callerOf(n.Authority)
	issued := submit(t, authority, "/v1/issues", `{"issues": [{"key": 1, "to": "0:500", "amount": "900"}]}`)[0]
	pay(t, c, transfer(402, "0:500", "65535:0", 600))
	redeemed := submit(t, authority, "/v1/redemptions", `{"redemptions": [{"key": 2, "amount": "601"}, {"key": 3, "amount": "500"}]}`)
	if !issued.Posted() || redeemed[0].Outcome != "insufficient_funds" || !redeemed[1].Posted() {
		t.Fatalf("issuing gave %+v, and redeeming %+v", issued, redeemed)
	}
	statement := func(c *api.Caller, account string) (text string) {
		for _, line := range read[api.Statement](t, c, "/v1/accounts/%s/statement", account).Lines {
			text += fmt.Sprint(line.Kind, " ", line.Balance, "; ")
		}
		return fmt.Sprint(text, read[api.Balance](t, c, "/v1/accounts/%s", account).Balance)
	}
	if got := statement(c, "0:500") + " and " + statement(authority, "65535:0"); got != "issue 900; transfer 300; 300 and transfer 600; redeem 100; 100" {
		t.Errorf("the statements say: %s", got)
	}
}

func testCommands(t *testing.T, n network) {
	var paid, again, opened api.Result
	n.Run("transfer", "1:30", "0:30", "25", "--json").Must(t).JSON(t, &paid)
	e2e.Run(t, "transfer", "1:30", "0:30", "25", "--json", "--key", paid.Key.String(), "--url", n.Gateways[1].URL, "--token", n.Gateways[1].Token).Must(t).JSON(t, &again)
	e2e.Run(t, "status", "--url", strings.TrimPrefix(n.Gateways[1].URL, "http://"), "--token", n.Gateways[1].Token).Must(t)
	if r := e2e.Run(t, "status", "--url", "gateway.example:8700", "--token", "x"); r.Code != 2 || !strings.Contains(r.Stderr, "needs a scheme") {
		t.Errorf("an address without a scheme gave %+v", r)
	}
	if text := e2e.Run(t, "version").Must(t).Stdout; !strings.HasPrefix(text, "tidewater ") {
		t.Errorf("version printed %q", text)
	}
	if !paid.Posted() || again != paid {
		t.Errorf("transfer gave %+v, and then %+v", paid, again)
	}
	n.Run("open", "--processor=1", "--profile=Acme", "--json").Must(t).JSON(t, &opened)
	n.Run("issue", opened.Account.String(), "40").Must(t)
	n.Run("transfer", opened.Account.String(), "65535:0", "15").Must(t)
	n.Run("redeem", "15").Must(t)
	if text := n.Run("balance", "1:30", opened.Account.String()).Must(t).Stdout; !strings.HasPrefix(strings.Join(strings.Fields(text), " "), "1:30 99975 1:500 25 as of position") {
		t.Errorf("balance printed %q", text)
	}
	var health api.Health
	if n.Run("status", "--processor=1", "--json").Must(t).JSON(t, &health); health.State != "writing" || health.Accounts != 501 {
		t.Errorf("status gave %+v", health)
	}
	for want, args := range map[string][]string{
		"1 insufficient_funds": {"transfer", "1:30", "0:30", "999999"},
		"1 same_account":       {"transfer", "1:30", "1:30", "1"},
		"1 conflict":           {"transfer", "1:30", "0:30", "26", "--key", paid.Key.String()},
		"2 processor:index":    {"balance", "alice"},
	} {
		if r := n.Run(args...); fmt.Sprint(r.Code) != want[:1] || !strings.Contains(r.Stdout+r.Stderr, want[2:]) {
			t.Errorf("want %s, got %+v", want, r)
		}
	}
}

func testDocument(t *testing.T, c *api.Caller) {
	document := read[map[string]any](t, &api.Caller{URL: c.URL}, "/openapi.json")
	at := func(path ...string) (value any) {
		value = document
		for _, name := range path {
			object, _ := value.(map[string]any)
			value = object[name]
		}
		return value
	}
	for _, path := range []string{"/v1/transfers/{key}", "/v1/transfers/{key}/receipt", "/v1/accounts/{account}", "/v1/events"} {
		if at("paths", path, "get", "responses", "200", "content") == nil || at("paths", path, "get", "responses", "default", "content", "application/problem+json") == nil {
			t.Errorf("the document does not describe %s", path)
		}
	}
	if at("paths", "/v1/transfers", "post", "requestBody", "content", "application/json", "schema") == nil ||
		at("components", "schemas", "Transfer", "properties", "amount", "type") != "string" {
		t.Error("the document does not describe a transfer")
	}
}

// certificate writes one for this machine, and its key.
func certificate(t *testing.T) (cert, key string) {
	source := httptest.NewTLSServer(nil) // only for its certificate
	source.Close()
	private, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	must(t, err)
	cert, key = filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	must(t, os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600))
	must(t, os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
	return cert, key
}

func testTLS(t *testing.T, n network) {
	cert, key := certificate(t)
	g := n.another(t, &n.Gateways[1], "--standby", "--tls-cert", cert, "--tls-key", key)
	args := []string{"balance", "1:499", "--url", strings.Replace(g.URL, "http", "https", 1), "--token", g.Token}
	e2e.Eventually(t, "a balance over TLS", func() bool { return e2e.Run(t, append(args, "--ca", cert)...).Code == 0 })
	if e2e.Run(t, args...).Code == 0 || callerOf(g).Get(t.Context(), "/v1/status", new(any)) == nil {
		t.Error("a call succeeded without the certificate, or without TLS")
	}
}

func testStalledLog(t *testing.T, n network) {
	g := n.another(t, &n.Gateways[1], "--standby", "--max-pending=3")
	c := callerOf(g)
	awaitPath(t, c, "/readyz")
	before := pay(t, c, transfer(500, "1:40", "0:40", 1))[0]
	resume := n.halt()
	defer resume()

	stuck := api.Transfers{Transfers: []api.Transfer{transfer(501, "1:40", "0:40", 1), transfer(502, "1:40", "0:40", 1)}}
	var answer api.Results
	must(t, c.Post(t.Context(), "/v1/transfers?wait=500ms", stuck, &answer))
	pending := api.Result{Key: ledger.KeyOf(501), Status: api.Pending}
	if answer.Results[0] != pending || answer.Results[1].Status != api.Pending || read[api.Result](t, c, "/v1/transfers/501") != pending {
		t.Errorf("without a quorum, the answer is %+v", answer)
	}
	refused(t, c, "GET", "/v1/transfers/501/receipt", nil, api.NotCommitted, "")
	refused(t, c, "GET", "/v1/transfers/599?wait=500ms", nil, api.Unavailable, "")
	refused(t, c, "POST", "/v1/transfers", strings.NewReader(`{"transfers": [
		{"key": 503, "from": "1:40", "to": "0:40", "amount": "1"}, {"key": 504, "from": "1:40", "to": "0:40", "amount": "1"}]}`), api.Overloaded, "")

	empty := callerOf(n.another(t, &n.Gateways[1], "--standby"))
	awaitPath(t, empty, "/healthz")
	refused(t, empty, "GET", "/v1/transfers/500", nil, api.Learning, "")
	refused(t, empty, "GET", "/v1/accounts/1:40?wait=1s", nil, api.Unavailable, "") // it cannot know that it has the latest

	resume()
	e2e.Eventually(t, "the pending transfers to commit unasked", func() bool { return read[api.Result](t, c, "/v1/transfers/502").Status == api.Committed })
	refused(t, c, "GET", "/v1/transfers/503?wait=2m", nil, api.UnknownKey, "key")
	if found := read[api.Result](t, empty, "/v1/transfers/500"); found != before {
		t.Errorf("a new gateway says %+v, not %+v", found, before)
	}
}
