package votetree

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// gathering is an aggregator's progress with one statement.
type gathering struct {
	votes    *pbft.Tally // nil unless this validator has passed the question on
	passedAt time.Time
	sent     int       // signers in the last sum
	next     time.Time // for the next sum, or zero
}

// passOn puts a question to the row. It spaces out the repeats: each costs this validator some of its allowance with the row,
// and the row some of theirs with it, and their committee needs both.
func (t *Tree) passOn(p *topic, question wire.Message) {
	if t.env.Now.Before(p.sum.passedAt.Add(t.env.Timing.Aggregator / 2)) {
		return
	}
	if p.sum.passedAt = t.env.Now; p.sum.votes == nil {
		p.sum.votes = pbft.NewTally(t.env.Fleet(), t.env.Scheme)
	}
	// A leader's repeat shows that it is alive. A caller's is only for those who have not answered.
	fleet, top, heard := t.env.Fleet(), t.top(p.statement.View), p.sum.votes.Heard(func(s proof.Statement) bool { return s.Phase == proof.Complaint })
	t.sendToRow(func(id ledger.ValidatorID, m wire.Message) {
		if !heard.Has(fleet.Seat(id)) {
			t.env.Send(id, m)
		}
	}, question, top)
}

// Aggregates reports whether this validator adds up its row's prepare votes.
func (t *Tree) Aggregates() bool {
	return slices.ContainsFunc(t.topics, func(p *topic) bool { return p.statement.Phase == proof.Prepare && p.sum.votes != nil })
}

// gather takes one vote of this row.
func (t *Tree) gather(from ledger.ValidatorID, vote *pbft.Vote) {
	if p := t.find(vote.Statement); p != nil && p.sum.votes != nil {
		p.sum.votes.Add(from, vote)
		t.scheduleSum(p)
	}
}

// scheduleSum decides when to send a sum: at once when the whole row has voted, in a moment when its
// share of a quorum has, and otherwise after a wait for more.
func (t *Tree) scheduleSum(p *topic) {
	g, row := &p.sum, t.grids.Current.Row()
	named, quorum, top, reachable := g.votes.Named(p.statement), ledger.Quorum(len(row)), t.top(p.statement.View), 0
	for _, id := range row {
		if id == top {
			quorum-- // it counts its own vote
		} else if !t.peers.Away(id) {
			reachable++
		}
	}
	wait := t.env.Timing.Aggregator / 3
	switch {
	case named <= g.sent:
		// The row has been asked again, so the last sum may have been lost. Or a liar repeats itself, to have this
		// validator spend its allowance with the leader, and so there is no hurry.
	case named >= reachable:
		wait = 0
	case named >= quorum && g.sent < quorum:
		wait = t.env.Timing.Aggregator / 16
	case g.sent == 0 && p.statement.Phase != proof.Complaint:
		wait = t.env.Timing.Aggregator * 2 / 3
	}
	if at := t.env.Now.Add(wait); g.next.IsZero() || at.Before(g.next) {
		g.next = at
	}
}

func (t *Tree) sendSums() {
	for _, p := range t.topics {
		g := &p.sum
		if g.next.IsZero() || !t.env.Await(g.next) {
			continue
		}
		g.next = time.Time{}
		if sum := g.votes.Sum(p.statement, 1, nil); sum != nil {
			g.sent = sum.Signers.Count()
			t.env.Send(t.top(sum.View), &wire.Vote{Vote: *sum})
		}
		t.peers.ShunForgers(g.votes.Forgers())
	}
}
