package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the liars who attack the draw of protocol 5, which takes the signers of the last seals for those who are there.

// riggable has many draws, and a fleet whose seals can do without some honest votes.
func riggable(random *rand.Rand) Shape {
	grid := pick(random, [][3]int{{1, 4, 3}, {1, 7, 3}, {2, 4, 0}, {2, 4, 2}, {3, 4, 1}, {4, 4, 0}, {4, 4, 3}, {2, 7, 0}, {3, 7, 1}}...)
	return Shape{
		Committees: grid[0], Size: grid[1], Reserves: grid[2], Operators: grid[1] * pick(random, 1, 2),
		Window: pick[uint64](random, 16, 48), EpochRounds: pick[uint64](random, 24, 60, 120, 400), Storm: 12 * time.Second,
		Protocol: ledger.LatestProtocol,
	}
}

// riggedDraw has liars make themselves look present and honest validators missing, while some may really be dead.
func riggedDraw(w *world) {
	liars := w.sealLeaders()
	if w.chance(0.5) {
		liars = append(liars[:1], slices.DeleteFunc(w.wholeCommittee(), func(m *machine) bool { return m == liars[0] })...)
		liars = liars[:min(len(liars), w.spare())]
	}
	ways := []liar{{"signer picker", signerPicker(w.slighted())}, {"false reviver", falseReviver}, {"abstainer", abstainer}, {"commit withholder", commitWithholder}}
	w.corrupt(liars, ways[:pick(w.random, 1, 2, 2, 3, 3, 4)]...)
	honest := slices.DeleteFunc(shuffled(w.random, w.byID), func(m *machine) bool { return m.faulty })
	w.corrupt(honest[:w.random.IntN(w.spare()+1)], liar{"dead", dead})
	w.every(beat, w.checkDraw)
	if w.chance(0.3) {
		w.storm(processFaults, networkFaults)
	}
}

// slighted returns whom the liars would have taken for missing: the reserves, one committee's members, or another half in each epoch.
func (w *world) slighted() func(ledger.ValidatorID) bool {
	aim, committee := w.random.IntN(3), w.random.IntN(w.shape.Committees)
	return func(id ledger.ValidatorID) bool {
		plan := w.referee.head().Epoch.Plan
		aims := [...]bool{slices.Contains(plan.Reserves, id), slices.Contains(plan.Committees[committee].Members, id), (uint64(id)+plan.Epoch)%2 == 0}
		return !w.byID[id].faulty && aims[aim]
	}
}

// signerPicker counts its victims' votes only if no quorum comes without them. So its seals and its reports of attendance
// leave them out. It can even take them out of a sum, which a real liar could do only with their single votes.
func signerPicker(victim func(ledger.ValidatorID) bool) func(*machine) {
	return func(m *machine) {
		w, hear, certified := m.w, m.hear, map[proof.Statement]bool{}
		m.withhold(func(_ wire.Peer, message wire.Message) bool {
			if c, ok := unwrapped(message).(*wire.Certified); ok {
				certified[c.Statement] = true
			}
			return false
		})
		m.hear = func(from wire.Peer, message wire.Message) {
			vote, ok := message.(*wire.Vote)
			if !ok || vote.Phase != proof.Prepare && vote.Phase != proof.Commit || vote.Committee == proof.Fleet && !m.core.Status().LeadsSeal {
				hear(from, message)
				return
			}
			picked := w.without(vote, victim)
			if picked.Signers.Count() > 0 {
				hear(from, picked)
			}
			if picked.Signers.Count() == vote.Signers.Count() {
				return
			}
			process := m.process
			w.after(m.config.Timing.Grace/2, func() {
				if certified[vote.Statement] {
					w.result.Events["signer left out"]++
				} else if m.process == process && !process.paused {
					hear(from, vote)
					process.stir()
				}
			})
		}
	}
}

// without returns a sum of votes with some of its signers taken out.
func (w *world) without(vote *wire.Vote, unwanted func(ledger.ValidatorID) bool) *wire.Vote {
	group, rest := w.referee.groupOf(vote.Instance), *vote
	rest.Signers = proof.NewSigners(len(group.Members))
	for seat, id := range group.Members {
		if vote.Signers.Has(seat) && !unwanted(id) {
			rest.Signers.Add(seat)
		}
	}
	if rest.Signers.Count() > 0 {
		w.secrets.Sign(group, &rest.Certificate)
	}
	return &rest
}

// falseReviver, as the seal's leader, hails a sign of life for each dead reserve that draws have given up on.
func falseReviver(m *machine) {
	w := m.w
	w.every(beat, func() bool {
		for _, other := range w.byID {
			if other.dead && w.referee.head().Epoch.Lost(other.id) && m.up() && m.core.Status().LeadsSeal {
				w.result.Events["sign of life for the dead"]++
				m.process.deliver(other.host, &wire.RejoinRequest{Nonce: epoch.SignOfLife(other.id)})
			}
		}
		return true
	})
}

// abstainer signs seals, and never votes in its committee.
func abstainer(m *machine) {
	m.withhold(func(_ wire.Peer, message wire.Message) bool {
		vote, ok := message.(*wire.Vote)
		return ok && vote.Committee != proof.Fleet
	})
}

// checkDraw requires that no operator has more than its share of a committee in the next plan, whoever seems to be missing.
func (w *world) checkDraw() bool {
	at := w.referee.head().Epoch
	if at.Next == nil {
		return true
	}
	byOperator := func(ids []ledger.ValidatorID) []int {
		counts := make([]int, len(w.founding.Fleet)+w.shape.Operators)
		for _, id := range ids {
			counts[w.founding.Validators[id].Operator]++
		}
		return counts
	}
	owned := byOperator(w.founding.Fleet)
	for c, committee := range at.Next.Committees {
		for operator, seats := range byOperator(committee.Members) {
			if (seats-1)*w.shape.Committees >= owned[operator] {
				w.fail("rigged draw: in epoch %d, operator %d has %d of its %d validators in committee %d", at.Next.Epoch, operator, seats, owned[operator], c)
			}
		}
	}
	return true
}
