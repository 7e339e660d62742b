package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/keys"
)

// Import fills the holes of a stopped validator's log. It supplies the Roster and the Scheme.
func Import(ctx context.Context, setup *config.Setup, log *slog.Logger, from store.Import) (_ store.Imported, err error) {
	const advice = "only a validator's own log can prove old blocks, so start it, and stop it once it has caught up"
	if _, err := os.Stat(filepath.Join(setup.DataDir, "log")); err != nil {
		return store.Imported{}, fmt.Errorf("%s: %w", advice, err)
	}
	n := &node{setup: setup, log: log}
	if n.store, err = store.Open(setup.DataDir, store.Options{Owner: &setup.ID, Log: log, SegmentBytes: int64(setup.SegmentKiB) << 10}); err != nil {
		return store.Imported{}, err
	}
	defer func() {
		if closing := n.store.Close(); err == nil {
			err = closing
		}
	}()
	// Loading begins a new segment, after which a start could no longer tell an old copy by its last.
	if err := n.judgeFolder(); err != nil {
		return store.Imported{}, fmt.Errorf("finding out whether %s is an old copy: %w", setup.DataDir, err)
	}
	state, _, err := n.store.Load(setup.Founding, keys.BLS)
	if err != nil {
		return store.Imported{}, fmt.Errorf("loading %s: %w", setup.DataDir, err)
	}
	if err := n.stamps.Loaded(); err != nil {
		return store.Imported{}, fmt.Errorf("stamping %s: %w", setup.DataDir, err)
	}
	if n.store.Height() == 0 {
		return store.Imported{}, errors.New(advice)
	}
	from.Roster, from.Scheme = state.Roster(), keys.BLS
	return n.store.Import(ctx, from)
}
