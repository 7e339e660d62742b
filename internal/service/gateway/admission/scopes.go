package admission

import (
	"net/http"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

// Authorize checks that a request's token has a scope, by the token file as it is now.
func (g *Gate) Authorize(r *http.Request, scope tokens.Scope) *api.Problem {
	grant, p := g.authenticate(r)
	if p != nil {
		return p
	}
	if !grant.Allows(scope) {
		return api.Problemf(api.MissingScope, "this call needs the scope %s, and the token %s has only %s",
			scope, grant.Name, grant.ScopeList()).At("Authorization")
	}
	return nil
}

// Guarded serves only requests that have a scope.
func (g *Gate) Guarded(scope tokens.Scope, serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if p := g.Authorize(r, scope); p != nil {
			call.Refuse(w, p)
			return
		}
		serve(w, r)
	}
}

func (g *Gate) authenticate(r *http.Request) (*tokens.Grant, *api.Problem) {
	if _, p := g.checkCertificate(r); p != nil {
		return nil, p
	}
	return g.findToken(r)
}

func (g *Gate) findToken(r *http.Request) (*tokens.Grant, *api.Problem) {
	grant, err := g.tokens.Find(r.Header.Get("Authorization"))
	switch {
	case err != nil:
		return nil, noTokens()
	case grant == nil:
		return nil, api.Problemf(api.Unauthenticated, "send one of this gateway's tokens, as Authorization: Bearer TOKEN").At("Authorization")
	}
	return grant, nil
}

// Check returns a problem while the token file is unusable, so that nobody is admitted.
func (g *Gate) Check() *api.Problem {
	if g.tokens.Err() != nil {
		return noTokens()
	}
	return nil
}

// noTokens leaves the cause to the log, since strangers get it too.
func noTokens() *api.Problem {
	return api.Problemf(api.Unavailable, "this gateway cannot use its token file, and its log says why; ask again, or ask another")
}

// Authorize is Gate.Authorize, at the gate that has admitted the request.
func Authorize(r *http.Request, scope tokens.Scope) *api.Problem {
	return callerOf(r).gate.Authorize(r, scope)
}
