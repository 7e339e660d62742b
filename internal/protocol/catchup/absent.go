package catchup

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// absence speaks for a validator that has been stopped for a restoration. Its connections work, so without a word its peers
// would go on sending it the log's batches, and would choose it to pass those on, to add up votes and to lead.
type absence struct {
	told map[ledger.ValidatorID]time.Time // when, last
}

// tell says that it is far behind. A peer that goes on treating it as present is told again, but only once in a heartbeat.
func (a *absence) tell(r *Replica, now time.Time, peer ledger.ValidatorID) {
	if a.told == nil {
		a.told = map[ledger.ValidatorID]time.Time{}
	}
	if peer != r.config.Self && now.Sub(a.told[peer]) >= r.config.Timing.Heartbeat {
		a.told[peer], r.links[peer] = now, true // so that the next validator greets it
		r.effects.Send = append(r.effects.Send, wire.Envelope{To: wire.ToValidator(peer), Message: &wire.Presence{Far: true, Height: r.height()}})
	}
}

// expects reports whether the sender of a message takes its receiver for a validator at the present.
func expects(m wire.Message) bool {
	probe, ok := m.(*wire.Presence)
	return wire.Perishable(m) || ok && probe.Asks
}
