package follow

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// Validators whose clocks drift ahead together cannot see that. So a client whose last header is dated far beyond its own clock
// tells them the time unasked. While the clocks agree it sends nothing.

// mostObjections is how many validators are told in a round. Those of a full fleet each hear it three times a minute.
const mostObjections = 50

type objecting struct {
	objectedAt time.Time
	nextSeat   int
}

func (w *Witness) clock() time.Time {
	if read := w.env.Config.WallClock; read != nil {
		return read()
	}
	return w.env.Now
}

// object needs no timer, since a log that runs ahead wakes the Writer with each block.
func (w *Witness) object() {
	if w.env.Now.Sub(w.objectedAt) < time.Second {
		return
	}
	w.objectedAt = w.env.Now
	now, fleet := w.clock(), w.fetcher.peers.Roster().Fleet
	if time.Unix(0, w.head.cursor.Time).Sub(now) <= wire.ClockGap {
		return
	}
	m := &wire.Observation{Clock: now.UnixNano()}
	for range min(len(fleet), mostObjections) {
		w.nextSeat = (w.nextSeat + 1) % len(fleet)
		w.env.Send(fleet[w.nextSeat], m)
	}
}
