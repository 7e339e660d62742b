package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	liars "github.com/tidewater-ledger/tidewater/internal/lab/liar"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func withClerks(random *rand.Rand) Shape {
	shape := capturable(random)
	shape.Reserves, shape.EpochRounds, shape.Storm = 0, 1200, 20*time.Second
	return shape
}

// perjurers surround a validator that the fleet has left behind at height 0. It starts again and again, and hears only
// them. Each time they try another way to convince it that the fleet stands still there.
func perjurers(w *world) {
	var clerks []*machine
	for _, id := range shuffled(w.random, pick(w.random, w.referee.head().Epoch.Plan.Committees...).Members) {
		clerks = append(clerks, w.byID[id])
	}
	victim, way := clerks[0], 0
	victim.dead = true
	for life := range liars.Perjuries {
		w.after(time.Duration(4+3*life)*time.Second, func() {
			victim.kill()
			victim.dead, way = false, life
			victim.start()
		})
	}
	w.remedy = append(w.remedy, w.sever(func(from, to *host, m wire.Message) bool {
		_, isRoll := m.(*wire.Roll)
		return to == victim.host && m != nil && (!isRoll || !w.lies(from))
	}))
	w.corrupt(clerks[1:], liar{"perjurer", func(m *machine) {
		var stale []*wire.Roll
		show := func(roll *wire.Roll) {
			w.result.Events["testimony passed off"]++
			m.tell(victim.id, liars.FalseRoll(way, *roll, 0, victim.nonces[0]))
		}
		m.ignore(func(message wire.Message) bool {
			roll, ok := message.(*wire.Roll)
			switch {
			case !ok || len(roll.Testimonies) == 0 || !w.stormy:
			case len(victim.nonces) > 0 && slices.Contains(roll.Nonces, victim.nonces[0]):
				show(roll)
			case roll.Height == 0:
				stale = append(stale, roll)
			}
			return false
		})
		w.every(beat, func() bool {
			if len(victim.nonces) > 0 && len(stale) > 0 {
				m.tellAll(w.founding.Fleet, &wire.Roll{Height: m.height, Nonces: victim.nonces[:1]})
				own, word := &wire.Roll{Nonces: victim.nonces[:1]}, wire.Testimony{Witness: m.id}
				word.Signature = m.config.Identity.Sign(word.Message(w.founding.Network, own.Question()))
				own.Testimonies = append(own.Testimonies, word)
				show(own)
				show(pick(w.random, stale...))
			}
			return w.stormy
		})
	}})
	w.checkWitnesses()
}

// checkWitnesses requires that whoever resumes has a quorum of liars and of those who have answered its nonce at its height.
func (w *world) checkWitnesses() {
	type word struct {
		witness *machine
		height  uint64
		nonce   ledger.Nonce
	}
	given := map[word]bool{}
	for _, m := range w.machines {
		m.withhold(func(_ wire.Peer, message wire.Message) bool {
			var nonces []ledger.Nonce
			if status, ok := message.(*wire.Status); ok {
				nonces = append(nonces, status.Nonce)
			} else if roll, ok := message.(*wire.Roll); ok && len(roll.Testimonies) > 0 && roll.Testimonies[0].Witness == m.id {
				nonces = roll.Nonces
			}
			for _, nonce := range nonces {
				for height := m.height; height <= m.core.Status().Height; height++ { // all that it had in this step
					given[word{m, height, nonce}] = true
				}
			}
			return false
		})
	}
	w.onResume = func(m *machine) {
		witnesses := slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool {
			return other != m && !other.faulty && !given[word{other, m.core.Status().Height, m.nonces[len(m.nonces)-1]}]
		})
		if len(witnesses) < quorum(len(w.machines)) {
			w.fail("%s resumed with only %d true witnesses", m.name, len(witnesses))
		}
	}
}
