package slots

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Signatures are checked ahead only in free moments, and a busy validator may have none.
func TestBatchesThatLostAreNotKeptForChecking(t *testing.T) {
	s := New(new(env.Env))
	lost, next := &ledger.Batch{Round: 1, Bundles: []*ledger.Bundle{{}}}, &ledger.Batch{Round: 2, Bundles: []*ledger.Bundle{{}}}
	s.Hold(lost.Digest(), lost)
	s.Hold(next.Digest(), next)
	s.Sealed(&env.Summary{Before: new(epoch.State), Block: &proof.Block{Sealed: proof.Sealed{Header: proof.Header{Round: 1}}}})
	if len(s.unchecked) != 1 || s.unchecked[0] != next.Bundles[0] || s.Batch(lost.Digest()) != nil || s.Batch(next.Digest()) != next {
		t.Error("its bundles outlive its round")
	}
}
