package node

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// A stint is crowded if it has read heavyStint bytes, and has taken longer than any does on a processor of its own.
	heavyStint, crowdedStint = 128 << 10, 25 * time.Millisecond
	maxRespite               = 30 * time.Second
)

// respite makes processors' questions about the past give way to ordering, when the two compete for a machine.
//
// Quotas cannot do that. They count bytes, and a starved machine needs all its time for less than any quota. Questions
// keep coming however slow the log is, so they would take an ever larger share. A rest needs both a sealed flight that has
// shrunk and this validator's own measurement. So a slow leader cannot hold up reads alone, nor can a cold disk.
type respite struct {
	mu    sync.Mutex
	until time.Time
}

// slowness returns how many times smaller than usual a flight is.
func slowness(params ledger.Params, h *head) time.Duration {
	return time.Duration(epoch.MostFlight(params) / max(uint64(h.epoch.Flight), 1))
}

// add takes in how much longer than usual an answer has taken to read. In the slowest fleet, reads get a twentieth of the time.
func (r *respite) add(now time.Time, excess, slowness time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.until = now.Add(min(max(r.until.Sub(now), 0)+2*max(slowness-1, 0)*excess, maxRespite))
}

func (r *respite) left() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Until(r.until)
}

// await waits until the rest is over, or the fleet keeps up again. All who wait then go together, so none is starved.
func (r *respite) await(ctx context.Context, params ledger.Params, f *feed) error {
	for h := f.latest(); slowness(params, h) > 1 && r.left() > 0; h = f.latest() {
		select {
		case <-time.After(r.left()):
		case <-h.stale:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
