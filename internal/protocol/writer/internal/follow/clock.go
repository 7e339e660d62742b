package follow

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// Validators whose clocks drift ahead together cannot see that. So a client that has watched the log's time run far beyond its own clock
// tells them the time unasked. One whose clock was slow from its start, or has stepped back, has seen no drift. While the clocks agree it sends nothing.

// mostObjections is how many validators are told in a round. Those of a full fleet each hear it three times a minute.
const mostObjections = 50

type objecting struct {
	// offset is by how much the machine's clock was ahead of the Writer's, which follows no step, when a new header last agreed with it.
	offset     time.Duration
	agreed     bool
	objectedAt time.Time
	nextSeat   int
}

func (w *Witness) clock() time.Time {
	if read := w.env.Config.WallClock; read != nil {
		return read()
	}
	return w.env.Now
}

func (w *Witness) logIsBeyond(clock time.Time) bool {
	return time.Unix(0, w.head.cursor.Time).Sub(clock) > wire.ClockGap
}

// compareClock follows a live block.
func (w *Witness) compareClock() {
	if now := w.clock(); !w.logIsBeyond(now) {
		w.offset, w.agreed = now.Round(0).Sub(w.env.Now), true
	}
}

// object needs no timer, since a log that runs ahead wakes the Writer with each block.
func (w *Witness) object() {
	if w.env.Now.Sub(w.objectedAt) < time.Second {
		return
	}
	w.objectedAt = w.env.Now
	now, fleet := w.clock(), w.fetcher.peers.Roster().Fleet
	if !w.agreed || !w.logIsBeyond(now) || !w.logIsBeyond(w.env.Now.Add(w.offset)) {
		return
	}
	m := &wire.Observation{Clock: now.UnixNano()}
	for range min(len(fleet), mostObjections) {
		w.nextSeat = (w.nextSeat + 1) % len(fleet)
		w.env.Send(fleet[w.nextSeat], m)
	}
}
