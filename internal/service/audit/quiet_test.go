package audit

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are of audits that get no entry at all.

// newQuiet returns a log in which the authority is paid, and nothing follows for several checkpoints.
func newQuiet() *testnet.Sealer {
	s := testnet.New(testnet.Shape{EpochRounds: 6, Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 2 }}).Sealer()
	s.Seal(s.Writer(0).Bundle(testnet.Transfer(1, "0:1", "65535:0", 40)))
	for range 6 {
		s.EndEpoch()
	}
	return s
}

func TestAQuietStretchHasAllBalancesAndNoFalseHash(t *testing.T) {
	s, dir := newQuiet(), t.TempDir()
	whole, stretch := options(s), options(s)
	whole.Checkpoints = dir
	want := run(t, whole)
	saved, _ := filepath.Glob(filepath.Join(dir, "*"))
	stretch.From, stretch.Files.Balances = saved[0], filepath.Join(t.TempDir(), "balances")
	if got := run(t, stretch); got.LogHash != want.LogHash && got.LogHash != (canon.Hash{}) {
		t.Errorf("the log's hash is %s, and not %s", want.LogHash, got.LogHash)
	}
	if !strings.Contains(read(t, stretch.Files.Balances), "\n65535:0,40\n") {
		t.Error("the balances lack the authority's")
	}
}

type unreachable struct{ Source }

func (unreachable) Block(context.Context, uint64) (*proof.Block, error) { return nil, ErrUnavailable }

func TestAnAuditThatGetsNoBlockKeepsTheLastExports(t *testing.T) {
	o := options(newQuiet())
	o.Files = filesIn(t.TempDir())
	run(t, o)
	exported := func() string { return read(t, o.Files.Raw) + read(t, o.Files.History) }
	want, sources := exported(), o.Sources
	for _, o.State = range []string{t.TempDir(), ""} {
		o.Sources = []Source{unreachable{sources[0]}}
		if _, err := Run(t.Context(), o); err == nil || exported() != want {
			t.Errorf("%d of %d bytes are left, after %v", len(exported()), len(want), err)
		}
	}
	o.Sources = sources
	if run(t, o); exported() != want {
		t.Error("the next audit's exports differ")
	}
}
