package gateway

import (
	"context"
	"errors"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// horizonProblem explains the errors that come of horizons and of keys' dates, and returns nil for any other.
func horizonProblem(err error) *api.Problem {
	var beyond *history.BeyondHorizon
	switch {
	case errors.As(err, &beyond):
		return api.Problemf(api.BeyondHorizon, "%v; start from there, or ask a gateway that has no horizon", beyond).At("after")
	case errors.Is(err, client.ErrForgotten):
		return api.Problemf(api.BeyondHorizon, "the key is undated or older than this gateway's horizon, and may or may not "+
			"have been logged; ask a gateway that has no horizon, or an audit").At("key")
	case errors.Is(err, client.ErrUndatedKey):
		return api.Problemf(api.UndatedKey, "%v, which carries the time when it was made", err)
	case errors.Is(err, client.ErrFutureKey):
		return api.Problemf(api.FutureKey, "%v; compare yours with the time in /v1/status", err)
	}
	return nil
}

// readStatement reads a page of an account's statement. With a horizon, the history may have begun in the middle of
// the log, so the lines' balances are worked out from the account's verified balance at present.
func (g *gateway) readStatement(ctx context.Context, account ledger.Account, after uint64, limit int) (history.Statement, error) {
	if g.Horizon == 0 {
		return g.history.Statement(account.Index, after, limit)
	}
	balance, position, err := g.client.Balance(ctx, account)
	if err == nil {
		err = g.history.Await(ctx, position)
	}
	if err != nil {
		return history.Statement{}, err
	}
	return g.history.AnchoredStatement(account.Index, after, limit, history.Anchor{Position: position, Balance: balance})
}
