package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Liars make each committee of a lane need a distant member. An honest leader of the seal would fence those slots, and everyone would
// learn to wait longer. This one passes them over, so no deadline grows, and no member has a certificate in time to show.
func TestALeaderOfTheSealCannotPassOverALaneThatNeedsDistantMembers(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 8, Size: 7}, func(h *timed) {
		h.runFor(time.Second)
		liar := h.byID[h.referee.leader()]
		lane := (liar.core.Status().Committee + 1) % int(h.params().Wave)
		censored := func(committee uint16) bool {
			return committee != proof.Fleet && h.params().Lane(int(committee)) == lane
		}
		for c := range uint16(h.shape.Committees) {
			if !censored(c) {
				continue
			}
			members := h.followers(int(c))
			members[2].detour = 150 * ms
			for _, m := range members[:2] {
				m.faulty = true
				m.withhold(func(_ wire.Peer, message wire.Message) bool {
					switch message := message.(type) {
					case *wire.Proposal:
						return message.Committee == c
					case *wire.Vote:
						return message.Committee == c
					}
					_, shows := message.(*wire.Overlooked)
					return shows
				})
			}
		}
		liar.faulty = true
		liar.ignore(func(m wire.Message) bool {
			c, ok := m.(*wire.Certified)
			return ok && c.Phase == proof.Prepare && censored(c.Committee)
		})
		liar.recompose(func(f *forgery) bool {
			all := len(f.closings)
			f.closings = slices.DeleteFunc(slices.Clone(f.closings), func(c proof.Closing) bool { return censored(c.Committee) })
			return len(f.closings) < all
		})
		h.pay(7000) // a bundle for each lane
		h.requireAnswers(h.bound(1), 50*time.Second)
	})
}
