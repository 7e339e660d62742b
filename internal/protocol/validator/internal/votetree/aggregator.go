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
	statement proof.Statement
	sent      int       // signers in the last sum
	next      time.Time // for the next sum, or zero
}

// expect has this aggregator add up the answers to a question that it has passed on. A header that is locked is
// prepared again without its endorsers, so that form is expected too.
func (t *Tree) expect(answer proof.Statement) {
	if answer.Phase != proof.Prepare && answer.Phase != proof.Commit {
		return
	}
	plain := answer
	plain.Endorsers = 0
	for _, statement := range [...]proof.Statement{answer, plain} {
		if !slices.Contains(t.view.asked, statement) {
			t.view.asked = append(t.view.asked, statement)
		}
	}
}

// gather takes one vote of this row.
func (t *Tree) gather(from ledger.ValidatorID, vote *pbft.Vote) error {
	v := &t.view
	if vote.Phase == proof.Report {
		checked, err := t.replica.CheckReport(vote)
		if checked == nil {
			return err
		}
		vote = checked
	} else if !t.replica.Heeds(vote) && !slices.Contains(v.asked, vote.Statement) {
		return nil
	}
	if v.row == nil {
		v.row = pbft.NewTally(t.replica.Group, t.env.Scheme)
	}
	v.row.Add(from, vote)
	i := slices.IndexFunc(v.gathered, func(g *gathering) bool { return g.statement == vote.Statement })
	if i < 0 {
		v.gathered = slices.DeleteFunc(v.gathered, func(g *gathering) bool { return v.row.Named(g.statement) == 0 })
		i = len(v.gathered)
		v.gathered = append(v.gathered, &gathering{statement: vote.Statement})
	}
	// Nobody asks for complaints, so liars alone must not be able to have them summed. The rows that this
	// silences hold too few honest members to matter once the rest have lost patience too.
	if vote.Phase != proof.Complaint || v.row.Named(vote.Statement) > ledger.Faults(len(t.grids.Current.Row())) {
		t.scheduleSum(v.gathered[i])
	}
	return nil
}

// scheduleSum decides when to send the leader a sum: at once when the whole row has voted, in a moment when its
// share of a quorum has, and otherwise after a wait for more.
func (t *Tree) scheduleSum(g *gathering) {
	row, named := t.grids.Current.Row(), t.view.row.Named(g.statement)
	quorum, leader, reachable := ledger.Quorum(len(row)), t.replica.Leader(g.statement.View), 0
	for _, id := range row {
		if id == leader {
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
	case g.sent == 0 && g.statement.Phase <= proof.Commit:
		wait = t.env.Timing.Aggregator * 2 / 3
	}
	at := t.env.Now.Add(wait)
	if g.next.IsZero() || at.Before(g.next) {
		g.next = at
	}
}

func (t *Tree) sendSums() {
	view, _ := t.replica.View()
	highest := t.replica.Highest(t.height())
	for _, g := range t.view.gathered {
		overtaken := g.statement.Phase == proof.Prepare && highest != nil && highest.View == view
		if g.next.IsZero() || overtaken || !t.env.Await(g.next) {
			continue
		}
		g.next = time.Time{}
		if sum := t.view.row.Sum(g.statement, 1, nil); sum != nil {
			g.sent = sum.Signers.Count()
			t.env.Send(t.replica.Leader(sum.View), &wire.Vote{Vote: *sum})
		}
		t.peers.ShunForgers(t.view.row.Forgers())
	}
}
