package follow

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Validators whose whole machines were set back to snapshots cannot tell that from a blackout. A client that has seen a later seal
// can. So while no block comes, the Witness shows its last seal to the whole fleet, once on each connection.

// These are in units.
const (
	// showAfter is more than an idle log's heartbeat, and less than a validator waits before it resumes.
	showAfter = 7
	// showEvery is how often a validator that is down is tried again. That keeps it being dialled.
	showEvery = 5
)

type showing struct {
	shown   map[ledger.ValidatorID]bool
	shownAt time.Time
}

// OnLink notes that a link has been made or has broken. A validator that has just started resumes soon, so it is shown at once.
func (w *Witness) OnLink(id ledger.ValidatorID, up bool) {
	delete(w.shown, id)
	if up && w.shows() {
		w.show(id, w.Testimony())
	}
}

// Step shows the seal to those who may not have seen it.
func (w *Witness) Step() {
	if !w.shows() || !w.env.Await(w.shownAt.Add(showEvery*w.env.Unit)) {
		return
	}
	w.shownAt = w.env.Now
	peers, m := w.fetcher.peers, w.Testimony()
	for _, id := range peers.Roster().Fleet {
		if !w.shown[id] || peers.Down(id) {
			w.show(id, m)
		}
	}
}

func (w *Witness) shows() bool {
	return w.seal != nil && !w.env.Config.SourcesOnly && w.env.Await(w.movedAt.Add(showAfter*w.env.Unit))
}

func (w *Witness) show(id ledger.ValidatorID, m *wire.Status) {
	w.shown[id] = true
	w.env.Send(id, m)
}

// Testimony returns the last seal as it is shown, or nil if there is none.
func (w *Witness) Testimony() *wire.Status {
	if w.seal == nil {
		return nil
	}
	return &wire.Status{Head: w.seal, Amendments: wire.Latest(w.head.newest.Amendments)}
}
