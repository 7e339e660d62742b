package follow

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// spareCount is enough for two calls of rescuers.
const spareCount = 2 * SourceCount

// spares are the next sources. They are drawn ahead and kept connected, so that one can begin without a handshake.
type spares struct {
	ids     []ledger.ValidatorID
	drawnAt time.Time
}

// Spares returns the validators that will be followed next.
func (ss *Sources) Spares() []ledger.ValidatorID { return ss.spares.ids }

// stepSpares draws seldom, so that a fleet that is all down is not dialled in a tight loop.
func (ss *Sources) stepSpares() {
	sp := &ss.spares
	sp.ids = slices.DeleteFunc(sp.ids, func(id ledger.ValidatorID) bool { return ss.peers.Down(id) || !ss.peers.Roster().Has(id) })
	if !ss.head.Current() || len(sp.ids) == spareCount || ss.env.Now.Sub(sp.drawnAt) < ss.env.Unit {
		return
	}
	sp.drawnAt = ss.env.Now
	for range spareCount - len(sp.ids) {
		taken := slices.Concat(ss.IDs(), sp.ids)
		if id := ss.peers.Pick(taken...); !slices.Contains(taken, id) && !ss.peers.shuns(id) {
			sp.ids = append(sp.ids, id)
		}
	}
}

// next returns the oldest spare, or else any validator.
func (ss *Sources) next() (id ledger.ValidatorID) {
	if len(ss.spares.ids) == 0 {
		return ss.peers.Pick(ss.IDs()...)
	}
	id, ss.spares.ids = ss.spares.ids[0], ss.spares.ids[1:]
	return id
}
