// Package votetree carries the seal's messages through a tree of two levels. The leader sends each to one aggregator
// in every row. The aggregator passes it to the row, adds up the answers and sends the sum back. A voter answers
// whoever asked it, so the leader can go round a bad aggregator without telling anyone.
//
// This file has what every validator does, aggregator.go the middle level, and leader.go the top.
package votetree

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/grid"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/peers"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// manyRows is the number from which even the leader's own row, and complaints, go through aggregators.
const manyRows = 5

// Tree is one validator's part in the tree.
type Tree struct {
	env   *env.Env
	peers *peers.Peers
	grids *grid.Set

	replica *pbft.Replica // of the open height
	// aggregators has, by epoch, those that this validator would use as leader.
	aggregators map[uint64][]aggregator
	failed      map[ledger.ValidatorID]time.Time // those that it has replaced, and until when that counts
	relayed     uint64                           // the last seal passed to the row
	// Rewired is set when Neighbours has changed. The caller clears it.
	Rewired bool

	view viewState
}

// viewState starts afresh with each view of each height.
type viewState struct {
	askers []ledger.ValidatorID // as a voter

	row      *pbft.Tally // as an aggregator
	asked    []proof.Statement
	gathered []*gathering
	passedAt map[proof.Statement]time.Time // when each question last went to the row

	question *question // as the leader
}

// New returns a tree that has no height yet.
func New(e *env.Env, p *peers.Peers, grids *grid.Set) *Tree {
	return &Tree{env: e, peers: p, grids: grids, aggregators: map[uint64][]aggregator{}, failed: map[ledger.ValidatorID]time.Time{}}
}

// Begin starts a height, or another view of the same one.
func (t *Tree) Begin(replica *pbft.Replica) {
	t.replica, t.view = replica, viewState{}
	maps.DeleteFunc(t.aggregators, func(epoch uint64, _ []aggregator) bool { return t.grids.Of(epoch) == nil })
}

func (t *Tree) height() uint64 { return t.replica.Instance.Term }

func (t *Tree) leader() ledger.ValidatorID {
	view, _ := t.replica.View()
	return t.replica.Leader(view)
}

// OnQuestion follows a good message from up the tree, which asks for votes like answer. It notes who wants them.
// If the message came in a Relay, checked is this validator's own verified copy of it, which it passes to its row.
func (t *Tree) OnQuestion(from ledger.ValidatorID, answer proof.Statement, relay bool, checked wire.Message) {
	if seal := t.replica.Decision(t.height()); seal != nil {
		if relay {
			t.RelaySeal(seal)
		}
		return
	}
	g := t.grids.Current
	view, _ := t.replica.View()
	inRow := g.PlaceOf(from).Row == g.Self.Row
	if answer.View != view || from != t.leader() && (relay || !inRow) || relay && checked == nil {
		return
	}
	if relay {
		if !t.mayPassOn(answer) {
			return
		}
		from = t.env.Self
		t.sendToRow(t.env.Send, checked)
		t.expect(answer)
	}
	if !slices.Contains(t.view.askers, from) {
		t.view.askers = append(t.view.askers, from)
	}
	if answer.Phase == 0 {
		return
	}
	if vote := t.replica.Vote(answer.Phase, t.height()); vote != nil { // it has been asked again
		t.env.SendDurably(from, &wire.Vote{Vote: *vote})
	}
}

// mayPassOn spaces out the repeats of a question. Each costs this validator some of its allowance with the row, and the
// row some of theirs with it, and their committee needs both.
func (t *Tree) mayPassOn(answer proof.Statement) bool {
	if t.env.Now.Before(t.view.passedAt[answer].Add(t.env.Timing.Aggregator / 2)) {
		return false
	}
	if t.view.passedAt == nil {
		t.view.passedAt = map[proof.Statement]time.Time{}
	}
	t.view.passedAt[answer] = t.env.Now
	return true
}

// RelaySeal passes a seal to the row, once.
func (t *Tree) RelaySeal(seal *proof.Certificate) {
	if t.relayed < seal.Term {
		t.relayed = seal.Term
		t.sendToRow(t.env.Send, &wire.Certified{Certificate: *seal})
	}
}

// sendToRow sends to the members of other regions first, since their answers take longest.
func (t *Tree) sendToRow(send func(ledger.ValidatorID, wire.Message), m wire.Message) {
	leader := t.leader()
	for _, near := range [...]bool{false, true} {
		for _, id := range t.grids.Current.Row() {
			if id != t.env.Self && id != leader && t.peers.Nearby(id) == near {
				send(id, m)
			}
		}
	}
}

// SendVote sends one of this validator's own votes on its way. Direct sends a complaint past its aggregator.
func (t *Tree) SendVote(vote *pbft.Vote, direct bool) {
	m := &wire.Vote{Vote: *vote}
	view, _ := t.replica.View()
	switch leader := t.replica.Leader(vote.View); {
	case leader == t.env.Self:
		t.env.SendDurably(leader, m)
	case vote.Phase == proof.Complaint && (direct || len(t.grids.Current.Rows) < manyRows):
		t.env.SendDurably(leader, m)
	case vote.Phase == proof.Complaint:
		t.env.SendDurably(t.complaintAggregator(leader), m)
	case vote.View == view: // the askers of a later view would take an older vote for a lie
		for _, id := range t.view.askers {
			t.env.SendDurably(id, m)
		}
	}
}

// complaintAggregator returns where this row adds up its complaints to a successor. Nobody has asked for
// them, so it goes by rule: the member in the successor's column, or the next that can be reached.
func (t *Tree) complaintAggregator(successor ledger.ValidatorID) ledger.ValidatorID {
	g := t.grids.Current
	row := g.Row()
	for i := range row {
		if id := row[(g.PlaceOf(successor).Column+i)%len(row)]; !t.peers.Away(id) {
			return id
		}
	}
	return successor
}

// OnVote takes votes about the open height, as an aggregator or as the leader of their view.
func (t *Tree) OnVote(from ledger.ValidatorID, vote *pbft.Vote) error {
	g, fleet := t.grids.Current, t.replica.Group
	row := g.PlaceOf(from).Row
	if !fleet.Fits(vote.Signers) {
		return env.ErrMalformed
	}
	// A sum that reached across rows could overlap every honest one, and so make them all useless.
	for seat := range vote.Signers.Seats() {
		if g.PlaceOf(fleet.Members[seat]).Row != row {
			return env.ErrMalformed
		}
	}
	view, _ := t.replica.View()
	switch {
	case vote.Phase == proof.Complaint && vote.View <= view:
		t.env.TellView(from, t.replica)
		return nil
	case t.replica.Leader(vote.View) == t.env.Self:
		return t.collect(from, vote)
	case row != g.Self.Row || !fleet.SignedOnlyBy(vote.Signers, from):
		return env.ErrMalformed
	}
	return t.gather(from, vote)
}

// Step sends the sums that are due and, as leader, goes after the votes that are missing.
func (t *Tree) Step() {
	if t.replica.Decision(t.height()) == nil {
		t.sendSums()
		t.chase()
	}
}
