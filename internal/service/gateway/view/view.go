// Package view is what a gateway knows of its processor's part of the log, and how far it can vouch for that. It joins the
// client's verified answers with the history of events, and submits nothing.
package view

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/deputy"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// View is safe for concurrent use.
type View struct {
	Genesis   *ledger.Genesis
	Network   canon.Hash // of Genesis
	Processor ledger.ProcessorID
	Horizon   time.Duration
	// KeepUndated says that the horizon spares undated keys.
	KeepUndated bool
	// Standby says that the gateway becomes the writer only for work that it is given.
	Standby bool
	Client  *client.Client
	Writers *deputy.Clients // Client, and its deputy while that is learning
	History *history.Store
	Logger  *slog.Logger

	lost        lostHolds
	keyError    atomic.Pointer[error] // set while validators refuse the key
	ability     ability
	keyAccepted time.Time // only checkKey uses it
}

// Least returns the lowest position at which a read may be answered.
func (v *View) Least(floor call.Floor) uint64 {
	return max(uint64(floor.MinPosition), v.Writers.Answered())
}

// Overtime is call.Overtime, for the time of a few seals.
func (v *View) Overtime(ctx context.Context) (_ context.Context, deadline time.Time, _ context.CancelFunc) {
	return call.Overtime(ctx, func() time.Duration { return v.MaxLag() / 5 })
}
