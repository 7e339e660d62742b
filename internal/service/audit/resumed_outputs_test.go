package audit

import (
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAHeadingInAPipeOfFlowsIsSavedAtOnce(t *testing.T) {
	if e := (exports{flows: &output{pipe: true}}); !e.headsAPipe() {
		t.Error("a crash would give the pipe a second heading")
	}
}

// The first run ends one block before a checkpoint is whole.
func TestAResumedAuditSavesEveryCheckpoint(t *testing.T) {
	l := newStretched(t, ledger.LatestProtocol, 1, false)
	first, err := readCheckpoint(l.bounds[1])
	if err != nil {
		t.Fatal(err)
	}
	o := options(l.Sealer)
	o.State, o.Checkpoints = t.TempDir(), t.TempDir()
	for _, o.Until = range []*uint64{&l.Blocks[first.Height-2].Header.Position, nil} {
		run(t, o)
	}
	saved, _ := filepath.Glob(filepath.Join(o.Checkpoints, "*"+checkpointSuffix))
	if len(saved) != len(l.bounds)-2 || read(t, saved[0]) != read(t, l.bounds[1]) {
		t.Errorf("%d of %d checkpoints are saved, or the first differs", len(saved), len(l.bounds)-2)
	}
}
