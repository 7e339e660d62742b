package node

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Import fills the holes of a stopped validator's log, and extends it. It supplies the State, the Trust and the Scheme.
func Import(ctx context.Context, setup *config.Setup, log *slog.Logger, from store.Import) (_ store.Imported, err error) {
	n := &node{setup: setup, log: log}
	defer func() { err = errors.Join(err, keepOwner(setup.DataDir)) }()
	state, err := n.openFolder(store.Options{}, "")
	if err != nil {
		return store.Imported{}, err
	}
	defer func() {
		if closing := n.store.Close(); err == nil {
			err = closing
		}
	}()
	if from.Trust, err = n.importTrust(state); err != nil {
		return store.Imported{}, err
	}
	from.State, from.Scheme = state, keys.BLS
	done, err := n.store.Import(ctx, from)
	if err == nil && done.Height == 0 {
		err = errors.Join(append(done.Faults, errors.New("this validator is empty, so it needs the log from block 1 on; "+
			"if no source has that, start it, and stop it once it has caught up"))...)
	}
	return done, err
}

// importTrust is a start's trust, with two differences. It may have expired, since hashes alone prove the blocks of a hole.
// And it keeps an order that gives up the validator's last blocks, so that no more of those are taken.
func (n *node) importTrust(state *chain.State) (proof.Trust, error) {
	trust, err := n.loadTrust(state)
	if err != nil && !errors.Is(err, proof.ErrExpired) {
		return trust, err
	}
	anchored, err := n.loadAnchors()
	if err != nil || !trust.Roster.DescendsFrom(anchored.Roster) {
		return anchored, err
	}
	return trust, nil
}
