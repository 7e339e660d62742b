package api

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// orders keeps a Caller from gateways that have missed a restart order. One that is cut off still answers for the keys of lost blocks.
type orders struct {
	steps  atomic.Uint64 // of positions, that the log is known to have passed
	passed sync.Map      // by URL, the steps that its gateway has shown
}

// NotePosition tells the Caller where the log has come to. If that is after a restart order, no gateway is called until it has shown
// that it is past the order too. The token must be one that may pay.
func (c *Caller) NotePosition(position uint64) {
	for steps := position / ledger.PositionStep; ; {
		if had := c.orders.steps.Load(); had >= steps || c.orders.steps.CompareAndSwap(had, steps) {
			return
		}
	}
}

// checkPastOrder asks a gateway once for each order. A lone one is not asked, since it has given that position.
func (c *Caller) checkPastOrder(ctx context.Context, url string) error {
	steps := c.orders.steps.Load()
	if shown, _ := c.orders.passed.Load(url); steps == 0 || len(c.Standbys) == 0 || shown == steps {
		return nil
	}
	var now Present
	err := c.fetch(ctx, http.MethodPost, url, CatchUpPath, nil, &now)
	if err == nil && now.Position/ledger.PositionStep >= steps {
		c.orders.passed.Store(url, steps)
		return nil
	} else if SubmittedNothing(err) || isBusy(err) {
		return err
	}
	problem := Problemf(Unavailable, "%s has not shown that it has the log as operators have restarted it", url)
	if problem.Behind = true; err != nil {
		problem.Detail += ": " + err.Error()
	}
	return problem
}
