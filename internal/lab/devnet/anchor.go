package devnet

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Trust returns what the network's genesis and the anchor beside it give.
func (d Dir) Trust(genesis *ledger.Genesis) proof.Trust {
	trust, _ := anchors.Read(proof.TrustGenesis(ledger.NewRoster(genesis)), anchors.Beside(d.Genesis())) // without it, genesis must do
	return trust
}

// withAnchorOf adds a validator's own anchor, if that can be read. Another's will do otherwise.
func (d Dir) withAnchorOf(id ledger.ValidatorID, trust proof.Trust) proof.Trust {
	trust, _ = anchors.Read(trust, config.RosterFileOf(d.ValidatorKey(id)))
	return trust
}

// vouch dates the roster now. All validators are in this folder, so it cannot have changed while none of them ran.
func (l *Local) vouch() error {
	trust := l.Dir.Trust(l.Genesis)
	for _, v := range l.Validators {
		trust = l.Dir.withAnchorOf(v.ID, trust)
	}
	trust.AsOf = time.Now()
	return anchors.Write(anchors.Beside(l.Dir.Genesis()), trust)
}

// headersWait is how long one validator is asked for headers before the next has its turn.
const headersWait = 3 * time.Second

func (d Dir) listHeaders(ctx context.Context, trust proof.Trust, fleet []Validator) {
	headers := anchors.HeadersBeside(d.Genesis())
	for i := 0; i < len(fleet) && headers.Lacks(trust); i++ {
		asking, cancel := context.WithTimeout(ctx, headersWait)
		_ = headers.Write(trust, node.HeadersOf(asking, fleet[i].StatusURL)) // it may be down, or have pruned
		cancel()
	}
}

// keepAnchor renews the anchor and the headers beside genesis from one validator after another: at once, and then until Stop.
func (l *Local) keepAnchor() {
	ctx, cancel := context.WithCancel(context.Background())
	l.endRenewal = cancel
	trust, fleet := l.Dir.Trust(l.Genesis), append([]Validator{}, l.Validators...)
	keeper := anchors.Keeper{Path: anchors.Beside(l.Dir.Genesis()), Log: slog.New(slog.NewTextHandler(l.progress, nil))}
	renew := func(from ...Validator) {
		for _, v := range from {
			trust = l.Dir.withAnchorOf(v.ID, trust)
		}
		l.Dir.listHeaders(ctx, trust, fleet) // first, since the anchor alone would leave true receipts unconfirmed
		keeper.Keep(trust)
	}
	renew(fleet...)
	l.renewing.Go(func() {
		for turn, ticks := 0, time.Tick(min(time.Second, trust.SaveEvery())); ; turn++ {
			select {
			case <-ticks:
				renew(fleet[turn%len(fleet)])
			case <-ctx.Done():
				return
			}
		}
	})
}
