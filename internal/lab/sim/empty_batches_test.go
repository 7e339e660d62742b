package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// Each committee of a lane has a distant member, and liars who vote only for batches without bundles. So it is quick to
// show that it is back, and late with all its work. The seal's leader is honest.
func TestLiarsWhoVoteOnlyForEmptyBatchesDoNotStarveALane(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 8, Size: 7}, func(h *timed) {
		h.runFor(time.Second)
		lane := (h.byID[h.referee.leader()].core.Status().Committee + 1) % int(h.params().Wave)
		for c := range uint16(h.shape.Committees) {
			if h.params().Lane(int(c)) != lane {
				continue
			}
			members := h.followers(int(c))
			members[2].detour = 150 * ms
			for _, m := range members[:2] {
				unwanted := map[canon.Hash]bool{}
				m.faulty = true
				m.ignore(func(message wire.Message) bool {
					if p, ok := message.(*wire.Proposal); ok && len(wire.Bundles(p)) > 0 {
						unwanted[p.Digest] = true
					}
					return false
				})
				m.withhold(func(_ wire.Peer, message wire.Message) bool {
					switch message := message.(type) {
					case *wire.Proposal:
						return message.Committee == c && len(wire.Bundles(message)) > 0
					case *wire.Vote:
						return message.Committee == c && unwanted[message.Digest]
					}
					_, shows := message.(*wire.Overlooked)
					return shows
				})
			}
		}
		h.pay(7000) // a bundle for each lane
		h.requireAnswers(h.bound(0), 50*time.Second)
	})
}
