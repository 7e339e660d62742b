package payments

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// With wait=0s a request's context has ended long before the request has been checked, and cannot be cancelled any more.
func TestARevocationHoldsAfterTheWaitHasRunOut(t *testing.T) {
	whole, revoke := context.WithCancel(t.Context())
	ctx, cancel := context.WithTimeout(call.Begin(whole), 0)
	defer cancel()
	if err := call.BrokenOff(ctx); err != nil {
		t.Errorf("a request that does not wait got %v", err)
	}
	revoke()
	// This gateway has neither a client nor a key, so it cannot go any further unnoticed.
	g := New(new(view.View), 1, nil)
	if _, err := g.CommitBy(ctx, time.Time{}, []ledger.Entry{{Key: ledger.KeyOf(1)}}); !errors.Is(err, context.Canceled) {
		t.Errorf("a transfer got %v", err)
	}
}
