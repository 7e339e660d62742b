//go:build long

package validator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Nobody lies. Half of the fleet loses power just after a header has been prepared, and the others go through view after view.
// The header is sealed when they are back, and the next height must not visit each leader that has had a turn meanwhile.
func TestAnOutageWithALockedHeaderIsNotGoneThroughAgain(t *testing.T) {
	r := newRig(t, riggedNetwork(testnet.Shape{Seed: *rigSeed, Committees: *rigCommittees, Size: *rigSize}))
	order, height := r.plan.Succession, r.height()+1
	committing := false
	for _, m := range r.members {
		m.liar = true // only so that what it sends is seen
	}
	r.lie = func(_, _ ledger.ValidatorID, message wire.Message) wire.Message {
		if m, ok := message.(*wire.Vote); ok && m.Term == height && m.Phase == proof.Commit {
			committing = true
			return nil
		}
		return message
	}
	r.until(time.Minute, func() bool { return committing })
	r.run(30 * time.Millisecond)
	for i := 0; i < len(order); i += 2 {
		r.stop(order[i])
	}
	r.run(100 * time.Millisecond)
	for _, m := range r.members {
		m.liar = false
	}
	turn := func() int { return int(r.members[order[1]].core.Status().SealView / 2) }
	r.run(20 * time.Second)
	// Callers soon wait for a quorum, but the complaints of those that run are enough for any number of turns.
	var running []ledger.ValidatorID
	for i := 1; i < len(order); i += 2 {
		running = append(running, order[i])
	}
	for next := turn() + 1; next <= len(order)-8; next++ {
		complaints := r.call(proof.FleetOf(r.network.Roster), proof.Instance{Committee: proof.Fleet, Term: height}, uint32(next)*proof.SealViews, running...)
		for _, id := range running {
			r.post(running[0], id, complaints)
		}
		r.run(200 * time.Millisecond)
	}
	if turn() < len(order)-8 {
		t.Fatalf("only %d leaders have had turns", turn())
	}
	for i := 0; i < len(order); i += 2 {
		r.start(order[i])
	}
	r.until(time.Minute, func() bool { return r.height() >= height })
	views := map[uint32]bool{}
	r.until(time.Minute, func() bool {
		if s := r.members[order[1]].core.Status(); s.Height == height {
			views[s.SealView] = true
		}
		return r.height() > height
	})
	if len(views) > 4 || r.height() <= height {
		t.Errorf("the next height went through %d views", len(views))
	}
	r.mustGoOn(r.bound())
}

// The seal's leader moves the log's clock, little by little, nearly as far as voters allow. Then it and the other liars fall
// silent. One honest clock is a little off the other way, and every honest vote is needed.
func TestALeaderThatMisdatesItsHeadersCannotSpoilItsSuccessors(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ liar, honest time.Duration }{{-1450 * ms, 300 * ms}, {1450 * ms, -1450 * ms}} {
		t.Run(fmt.Sprint(c.liar, ",", c.honest), func(t *testing.T) {
			r := newRig(t, riggedNetwork(testnet.Shape{Seed: *rigSeed, Committees: *rigCommittees, Size: *rigSize}))
			order := r.plan.Succession
			r.members[order[len(order)-1]].clock = c.honest
			liar := r.members[order[0]]
			for range 1500 {
				liar.clock += c.liar / 1500
				r.run(50 * ms)
			}
			r.run(30 * time.Second)
			if last := liar.blocks[len(liar.blocks)-1]; last.Header.Proposer != order[0] {
				t.Fatal("the liar was replaced")
			}
			for i := range len(order) - ledger.Quorum(len(order)) {
				r.members[order[3*i]].liar = true
				r.stop(order[3*i])
			}
			r.mustGoOn(r.bound())
			from := r.height()
			if r.run(30 * time.Second); r.height() < from+20 {
				t.Errorf("%d blocks were sealed in the next 30 s", r.height()-from)
			}
		})
	}
}
