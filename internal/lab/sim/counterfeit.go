package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/proof"
)

// credulous is a scheme in which every signature is good.
type credulous struct{ keys.Scheme }

func (credulous) Verify(...keys.Claim) bool { return true }

// counterfeit has f liars, the seal's leader among them, try to seal a certificate that one committee never
// signed. Those excused from checking it vote with them. The liars are neighbours in the fleet, as the excused
// are, so that often none is both and the header is a single vote short.
func counterfeit(w *world) {
	fleet, victim := w.founding.Fleet, uint16(w.random.IntN(w.shape.Committees))
	first := slices.Index(fleet, w.referee.head().Epoch.SealLeader)
	for i := range faults(len(fleet)) {
		m := w.byID[fleet[(first+i)%len(fleet)]]
		w.corrupt([]*machine{m}, liar{"counterfeiter", func(m *machine) { counterfeiter(m, victim) }})
	}
	if w.chance(0.5) {
		w.storm([]fault{{"lost phase", lostPhase}})
	}
	w.perhapsStorm()
}

// counterfeiter votes for any certificate. As the seal's leader, it claims that a committee has decided nil.
func counterfeiter(m *machine, victim uint16) {
	m.config.Scheme = credulous{m.config.Scheme}
	hear := m.hear
	m.hear = func(from wire.Peer, message wire.Message) {
		c, ok := message.(*wire.Certified)
		if ok && c.Committee == victim && c.Phase == proof.Commit && m.up() && m.core.Status().LeadsSeal {
			forgery := *c
			forgery.Digest, message = canon.Hash{}, &forgery
		}
		hear(from, message)
	}
}
