package admission

import (
	"context"
	"errors"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/accesslog"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// authorizer is Gate.Authorize for one request. Its context has it under authorizerKey.
type (
	authorizer    func(tokens.Scope) *api.Problem
	authorizerKey struct{}
)

var errNoCaller = errors.New("entries are submitted only for a request that has shown a token")

func scopeOf(kind ledger.Kind) tokens.Scope {
	if kind == ledger.Transfer || kind == ledger.Claim || kind.Resolves() {
		return tokens.Pay
	}
	return tokens.Administer
}

// Submitting is the way by which entries leave a gateway. It checks that the request's token may still submit them, by its scopes and
// limits, whichever call has led to them, and puts their keys in the access log. After an error they must not be submitted.
func Submitting(ctx context.Context, entries ...ledger.Entry) error {
	if err := call.BrokenOff(ctx); err != nil {
		return err
	}
	authorize, admitted := ctx.Value(authorizerKey{}).(authorizer)
	if !admitted {
		return errNoCaller
	}
	for i := range entries {
		if scope := scopeOf(entries[i].Kind); i == 0 || scope != scopeOf(entries[i-1].Kind) {
			if p := authorize(scope); p != nil {
				return p
			}
		}
	}
	if err := WithinLimits(ctx, entries...); err != nil {
		return err
	}
	if err := accesslog.Submitting(ctx, entries...); err != nil {
		return err
	}
	return call.BrokenOff(ctx) // the write may have taken seconds
}
