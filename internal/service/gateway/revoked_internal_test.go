package gateway

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// With wait=0s a request's context has ended long before the request has been checked, and cannot be cancelled any more.
func TestARevocationHoldsAfterTheWaitHasRunOut(t *testing.T) {
	whole, revoke := context.WithCancel(t.Context())
	ctx, cancel := context.WithTimeout(context.WithValue(whole, wholeKey{}, whole), 0)
	defer cancel()
	if err := brokenOff(ctx); err != nil {
		t.Errorf("a request that does not wait got %v", err)
	}
	revoke()
	// This gateway has neither a client nor a key, so it cannot go any further unnoticed.
	g := &gateway{rotations: &rotations{file: filepath.Join(t.TempDir(), "key")}}
	if _, err := g.commit(ctx, []ledger.Entry{{Key: ledger.KeyOf(1)}}); !errors.Is(err, context.Canceled) {
		t.Errorf("a transfer got %v", err)
	}
	if _, err := g.rotations.join(ctx, ledger.KeyOf(2), true); !errors.Is(err, context.Canceled) {
		t.Errorf("a rotation got %v", err)
	}
}
