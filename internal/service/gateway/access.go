package gateway

import (
	"net/http"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file decides who may see and do what. A caller needs a token with the call's scope, and whatever its
// scopes, it sees only the business of the gateway's own processor.

// isPublic reports whether a path needs no token. Those say nothing of any payment.
func isPublic(path string) bool {
	return path == "/healthz" || path == "/readyz" || path == "/metrics" || strings.HasPrefix(path, "/openapi")
}

// authorize checks that a request's token has a scope, by the token file as it is now.
func (g *gateway) authorize(r *http.Request, scope tokens.Scope) *api.Problem {
	grant := g.tokens.Find(r.Header.Get("Authorization"))
	if grant == nil {
		return unauthenticated()
	}
	if !grant.Allows(scope) {
		return api.Problemf(api.MissingScope, "this call needs the scope %s, and the token %s has only %s",
			scope, grant.Name, grant.ScopeList()).At("Authorization")
	}
	return nil
}

// guarded serves only requests that have a scope.
func (g *gateway) guarded(scope tokens.Scope, serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if p := g.authorize(r, scope); p != nil {
			refuse(w, p)
			return
		}
		serve(w, r)
	}
}

func unauthenticated() *api.Problem {
	return api.Problemf(api.Unauthenticated, "send one of this gateway's tokens, as Authorization: Bearer TOKEN").
		At("Authorization")
}

// ownAccount reads an account that a caller wants to see. Another processor's is refused whether or not it
// exists, so that the refusal tells nothing.
func (g *gateway) ownAccount(text string) (ledger.Account, *api.Problem) {
	account, p := parseAccount(text)
	if p == nil && account.Processor != g.Processor {
		p = g.foreign(account)
	}
	return account, p
}

func (g *gateway) foreign(account ledger.Account) *api.Problem {
	return api.Problemf(api.ForeignAccount, "this gateway serves only the accounts of processor %d, and %s is not one",
		g.Processor, account)
}
