package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A leader that shows its batch to one other leader alone makes the seal late, and only that one staggers. The
// rest start the grace without it. Its next batch is slow, as a large one is, but well within the grace.
func TestALiarCannotMakeOneLeaderStaggerIntoAFence(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(seed, Shape{Committees: 8, Size: 7, Window: 8, EpochRounds: 300, Round: 250 * ms}, rand.New(rand.NewPCG(seed, 1)), Options{})
		w.stormy = false
		w.guard(func() {
			w.begin()
			w.runFor(12 * time.Second)
			at := w.referee.head().Epoch
			var leaders []ledger.ValidatorID
			for c := range at.Plan.Committees {
				leaders = append(leaders, at.Plan.Committees[c].Leader(at.Views[c]))
			}
			leaders = slices.DeleteFunc(leaders, func(id ledger.ValidatorID) bool { return id == at.SealLeader })
			liar, victim, trap := w.byID[leaders[0]], w.byID[leaders[1]], at.Round+4
			liar.faulty = true
			liar.withhold(func(_ wire.Peer, message wire.Message) bool {
				p, ok := message.(*wire.Proposal)
				if ok = ok && p.Sequence == trap; ok {
					liar.tell(victim.id, p)
				}
				return ok
			})
			victim.delay(func(message wire.Message) time.Duration {
				if p, ok := message.(*wire.Proposal); ok && p.Sequence == trap+1 {
					return victim.config.Timing.Grace * 7 / 10
				}
				return 0
			})
			w.await("sealing", func() string {
				if w.referee.head().Epoch.Round <= trap {
					return "the round is open"
				}
				return ""
			})
			for _, sealed := range w.referee.log[1:] {
				for _, slot := range sealed.Block.Slots {
					if slot.Round == trap+1 && slot.Fenced() && victim.sits(int(slot.Committee)) {
						w.fail("%s is honest, and was fenced in round %d", victim.name, slot.Round)
					}
				}
			}
		})
		if w.result.Failure != "" {
			t.Errorf("seed %d: %s", seed, w.result.Failure)
		}
	}
}
