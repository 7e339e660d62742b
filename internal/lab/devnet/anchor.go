package devnet

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Trust returns what the network's genesis and the anchor beside it give.
func (d Dir) Trust(genesis *ledger.Genesis) proof.Trust {
	trust, _ := anchors.Read(proof.TrustGenesis(ledger.NewRoster(genesis)), anchors.Beside(d.Genesis())) // without it, genesis must do
	return trust
}

// keepAnchor keeps the anchor beside genesis recent, from the validators' own, until ctx ends.
//
// It first vouches for the roster. All validators are in this folder, so that cannot have changed while none of them ran.
func (l *Local) keepAnchor(ctx context.Context) error {
	trust, path := l.Dir.Trust(l.Genesis), anchors.Beside(l.Dir.Genesis())
	learn := func(turn int) {
		key := l.Dir.ValidatorKey(ledger.ValidatorID(turn % len(l.Genesis.Validators)))
		trust, _ = anchors.Read(trust, config.RosterFileOf(key)) // another validator's will do
	}
	for id := range l.Genesis.Validators {
		learn(id)
	}
	trust.AsOf = time.Now()
	if err := anchors.Write(path, trust); err != nil {
		return err
	}
	l.renewing.Go(func() {
		keeper := anchors.Keeper{Path: path, Log: slog.New(slog.NewTextHandler(l.progress, nil))}
		for turn, ticks := 0, time.Tick(min(time.Second, trust.SaveEvery())); ; turn++ {
			select {
			case <-ticks:
				learn(turn)
				keeper.Keep(trust)
			case <-ctx.Done():
				return
			}
		}
	})
	return nil
}
