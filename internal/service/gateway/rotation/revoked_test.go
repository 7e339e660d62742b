package rotation

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// With wait=0s a request's context has ended long before the request has been checked, and cannot be cancelled any more.
func TestARevocationHoldsAfterTheWaitHasRunOut(t *testing.T) {
	whole, revoke := context.WithCancel(t.Context())
	ctx, cancel := context.WithTimeout(call.Begin(whole), 0)
	defer cancel()
	revoke()
	// This gateway has neither a client nor a key, so it cannot go any further unnoticed.
	g := &KeyFile{file: filepath.Join(t.TempDir(), "key")}
	if _, err := g.join(ctx, ledger.KeyOf(2), true); !errors.Is(err, context.Canceled) {
		t.Errorf("a rotation got %v", err)
	}
}
