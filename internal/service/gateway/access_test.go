package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func testOthersBusiness(t *testing.T, n network, payer, payee *api.Caller) {
	inside := pay(t, payer, transfer(600, "0:60", "0:61", 5))[0]
	for path, field := range map[string]string{
		"/v1/accounts/0:60": "account", "/v1/accounts/0:9999": "account", "/v1/accounts/9:0": "account",
		"/v1/accounts/0:60/profile": "account", "/v1/accounts/0:60/statement": "account",
		"/v1/balances?accounts=1:60,0:60": "accounts",
	} {
		refused(t, payee, "GET", path, nil, api.ForeignAccount, field)
	}
	refused(t, payee, "GET", fmt.Sprint("/v1/receipts/", inside.Position, "?wait=2m"), nil, api.ForeignEntry, "position")
	n.verify(t, payer, fmt.Sprint("/v1/receipts/", inside.Position))

	r := e2e.Run(t, "audit", "--genesis", n.Dir.Genesis(), "--key-file", n.Dir.ProcessorKey(0))
	if r.Code != 2 || !strings.Contains(r.Stderr, "needs an auditor's key") {
		t.Errorf("an audit with a processor's key gave %+v", r)
	}
}

// testScopes tries every call of the document with a token of each scope, all made while the gateway runs.
func testScopes(t *testing.T, n network) {
	g, file := &n.Gateways[1], "--token-file="+n.Dir.GatewayGrants(1)
	callers := map[string]*api.Caller{}
	for _, scope := range []string{"pay", "administer", "read"} {
		token := e2e.Run(t, "token", "add", scope+"-only", "--scopes", scope, file).Must(t).Stdout
		callers[scope] = &api.Caller{URL: g.URL, Token: strings.TrimSpace(token)}
	}
	awaitPath(t, callers["read"], "/v1/status")
	type operation struct {
		Tags []string `json:"tags"`
	}
	document := read[struct {
		Paths map[string]map[string]operation `json:"paths"`
	}](t, callers["read"], "/openapi.json")
	for path, methods := range document.Paths {
		for method, op := range methods {
			if (method == "get") != (op.Tags[0] == "read" || op.Tags[0] == "public") {
				t.Errorf("%s %s needs the scope %s", method, path, op.Tags[0])
			}
			for scope, c := range callers {
				if scope != op.Tags[0] && op.Tags[0] != "public" {
					refused(t, c, strings.ToUpper(method), path, nil, api.MissingScope, "Authorization")
				}
			}
		}
	}
	refused(t, callers["read"], "GET", "/debug/pprof/heap", nil, api.MissingScope, "Authorization")
	refused(t, callers["read"], "GET", "/v1/accounts/1:60/proof", nil, api.MissingScope, "Authorization") // it would depose a writer
	withReceipt := strings.NewReader(`{"transfers": [{"key": "612", "from": "1:60", "to": "1:61", "amount": "1"}]}`)
	refused(t, callers["pay"], "POST", "/v1/transfers?receipts=shared", withReceipt, api.MissingScope, "Authorization")
	paid := pay(t, callers["pay"], transfer(610, "1:60", "1:61", 1))[0]

	// A stream that is open when its token is revoked shows nothing more.
	seen := 0
	_ = callers["read"].Events(t.Context(), paid.Position-1, func(api.Event) bool {
		if seen++; seen == 1 {
			e2e.Run(t, "token", "revoke", "read-only", file).Must(t)
			e2e.Eventually(t, "the revocation", func() bool { return callers["read"].Get(t.Context(), "/v1/status", new(any)) != nil })
			pay(t, callers["pay"], transfer(611, "1:60", "1:61", 1))
		}
		return seen == 1
	})
	refused(t, callers["read"], "GET", "/v1/status", nil, api.Unauthenticated, "Authorization")
	if listed := e2e.Run(t, "token", "list", file).Must(t).Stdout; seen != 1 || strings.Contains(listed, "read-only") {
		t.Errorf("after the revocation, the stream had given %d events, and the tokens were\n%s", seen, listed)
	}
}
