package votetree

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/grid"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// An aggregator is replaced when it has let so many drafts pass without a word, or without its row's prepares coming
// in time to count. The fleet may have sealed without that row, but over time the tree comes to rest on quick machines.
const (
	maxSilent = 2
	maxLate   = 8
	// failureMemory is for how many heartbeats one that was replaced does not get its row back for being near.
	failureMemory = 20
)

// aggregator is the leader's way into one row.
//
// A new leader starts with the members of its own column, to which it is connected already. But a column fills only
// a few machines, and each aggregator handles a message for every member of its row. So the leader connects to a
// standby in each row, on a machine that has no other, and moves there as soon as it can.
type aggregator struct {
	id, standby  ledger.ValidatorID
	provisional  bool // id is the column's member
	doubted      bool // the standby has been asked, and has not answered
	silent, late int  // drafts since it last sent votes, and since they last came in time
}

// question is what the leader has announced and needs votes on.
type question struct {
	message  wire.Message
	answer   proof.Statement
	tries    int
	standbys []ledger.ValidatorID // that it has been sent to
	next     time.Time
	quickAt  time.Time // when a third of the fleet had answered, or zero
}

func (q *question) quick() bool { return !q.quickAt.IsZero() }

// Prepare chooses the aggregators for an epoch in which this validator leads the seal, or is about to.
func (t *Tree) Prepare(g *grid.Grid) {
	if t.aggregators[g.Plan.Epoch] != nil {
		return
	}
	list := make([]aggregator, len(g.Rows))
	for row := range list {
		list[row] = aggregator{id: g.ColumnMember(row), standby: t.env.Self, provisional: true}
	}
	t.aggregators[g.Plan.Epoch] = list
	for row := range list {
		t.chooseStandby(g, row)
	}
}

func (t *Tree) chooseStandby(g *grid.Grid, row int, except ...ledger.ValidatorID) {
	list := t.aggregators[g.Plan.Epoch]
	busy := map[string]bool{g.Machine(t.env.Self): true}
	for _, a := range list {
		if a.provisional {
			busy[g.Machine(a.standby)] = true
		} else {
			busy[g.Machine(a.id)] = true
		}
	}
	free := func(id ledger.ValidatorID) bool { return !busy[g.Machine(id)] }
	list[row].standby = t.peers.ChooseBy(g.Rows[row], free, append(except, list[row].id)...)
	list[row].doubted, t.Rewired = false, true
}

// Neighbours returns the aggregators and standbys of an epoch.
func (t *Tree) Neighbours(epoch uint64) (ids []ledger.ValidatorID) {
	for _, a := range t.aggregators[epoch] {
		ids = append(ids, a.id, a.standby)
	}
	return ids
}

// promote makes a row's standby its aggregator.
func (t *Tree) promote(row int) {
	g := t.grids.Current
	a := &t.aggregators[g.Plan.Epoch][row]
	if t.peers.Away(a.standby) {
		t.chooseStandby(g, row, a.standby)
	}
	old := a.id
	*a = aggregator{id: a.standby}
	t.chooseStandby(g, row, old)
}

func (t *Tree) replace(row int) {
	old := t.aggregators[t.grids.Current.Plan.Epoch][row].id
	t.env.Event("aggregator_replaced", "row %d: validator %d", row, old)
	t.failed[old] = t.env.Now.Add(failureMemory * t.env.Timing.Heartbeat)
	t.promote(row)
}

// direct reports whether the leader speaks to a row's members itself.
func (t *Tree) direct(row int) bool {
	g := t.grids.Current
	return row == g.Self.Row && len(g.Rows) < manyRows
}

// reviewAggregators runs before each draft.
func (t *Tree) reviewAggregators() {
	g := t.grids.Current
	for row := range g.Rows {
		a := &t.aggregators[g.Plan.Epoch][row]
		a.silent++
		a.late++
		if a.doubted {
			t.chooseStandby(g, row, a.standby)
		}
		ready := t.peers.Connected(a.standby) && t.fitAndNearby(a.standby)
		switch {
		case t.direct(row):
		case a.silent > maxSilent:
			t.replace(row)
		case ready && (a.provisional || a.late > maxLate || !t.peers.Nearby(a.id)):
			// It may be the row that is slow, so nobody is blamed. One of another region was only ever a stopgap.
			t.promote(row)
		case !t.peers.Nearby(a.id) && !t.peers.Nearby(a.standby) && slices.ContainsFunc(g.Rows[row], t.fitAndNearby):
			t.chooseStandby(g, row)
		case t.peers.Away(a.standby) && a.late > maxLate:
			a.late = 0
			t.chooseStandby(g, row, a.standby)
		}
	}
}

func (t *Tree) fitAndNearby(id ledger.ValidatorID) bool {
	return id != t.env.Self && t.peers.Nearby(id) && t.peers.Serves(id) && t.env.Now.After(t.failed[id])
}

// Announce sends a message of the leader to the whole fleet. Unless answer has no phase, it awaits such votes.
func (t *Tree) Announce(m wire.Message, answer proof.Statement) {
	g, send := t.grids.Current, t.env.Send
	t.Prepare(g)
	if _, isDraft := m.(*wire.Draft); isDraft {
		send = t.env.SendDurably // or a leader that crashed might sign two
		t.reviewAggregators()
	}
	// The rows that must endorse the header go first, since none of them can be done without.
	relay := &wire.Relay{Inner: m}
	for _, first := range [...]bool{true, false} {
		for row := range g.Rows {
			if answer.Endorsers.Has(row) != first {
				continue
			}
			if t.direct(row) {
				t.sendToRow(send, m)
				continue
			}
			a := &t.aggregators[g.Plan.Epoch][row]
			if a.id == t.env.Self || t.peers.Away(a.id) {
				t.promote(row)
			}
			send(a.id, relay)
		}
	}
	t.view.question = nil
	if answer.Phase != 0 {
		patience := t.backoff(3 * t.env.Timing.Aggregator)
		t.view.question = &question{message: m, answer: answer, next: t.env.After(patience)}
	}
}

func (t *Tree) backoff(d time.Duration) time.Duration {
	return t.env.Timing.Backoff(d, t.replica.Failures())
}

// heardFrom notes a sign of life from a validator that may be an aggregator, and returns its entry if it is.
func (t *Tree) heardFrom(id ledger.ValidatorID) *aggregator {
	g := t.grids.Current
	list := t.aggregators[g.Plan.Epoch]
	if list == nil {
		return nil
	}
	a := &list[g.PlaceOf(id).Row]
	if a.doubted = a.doubted && id != a.standby; id != a.id {
		return nil
	}
	a.silent = 0
	return a
}

// OnLateVote notes votes for a height that is sealed already.
func (t *Tree) OnLateVote(from ledger.ValidatorID) { t.heardFrom(from) }

// heedStandby gives a row to its standby if that brings most of the row's votes before the aggregator has. So a row that
// is only slow keeps an aggregator that works, and none goes to a standby that has not shown itself alive.
func (t *Tree) heedStandby(from ledger.ValidatorID, vote *pbft.Vote) {
	g, q := t.grids.Current, t.view.question
	list, row := t.aggregators[g.Plan.Epoch], g.PlaceOf(from).Row
	if list == nil || q == nil || vote.Phase != q.answer.Phase || list[row].id == from || !slices.Contains(q.standbys, from) {
		return
	}
	heard, fresh := t.replica.Heard(vote.Phase, t.height()), 0
	for seat := range vote.Signers.Seats() {
		if !heard.Has(seat) {
			fresh++
		}
	}
	if fresh > ledger.Faults(len(g.Rows[row])) {
		list[row].standby = from // a far one may have been given up just before its answer came
		t.replace(row)
	}
}

// collect takes votes as the leader of their view.
func (t *Tree) collect(from ledger.ValidatorID, vote *pbft.Vote) error {
	g := t.grids.Current
	inTime := vote.Phase == proof.Prepare && t.replica.Highest(t.height()) == nil
	t.heedStandby(from, vote)
	a := t.heardFrom(from)
	if a != nil && inTime && vote.Signers.Count()+1 >= ledger.Quorum(len(g.Rows[g.PlaceOf(from).Row])) {
		a.late = 0
	}
	err := t.replica.Collect(from, vote)
	q := t.view.question
	if q != nil && !q.quick() && 3*t.replica.Heard(q.answer.Phase, t.height()).Count() >= len(t.replica.Group.Members) {
		q.quickAt, q.next = t.env.Now, t.env.Now.Add(t.backoff(t.env.Timing.Aggregator))
	}
	return err
}

// AwaitStragglers returns whether the votes that the leader lacks have had time to come, even round a bad aggregator.
// That time counts from when a third of the fleet had answered. Until then it is the question that is late.
func (t *Tree) AwaitStragglers() bool {
	q := t.view.question
	return q != nil && q.quick() && t.env.Await(q.quickAt.Add(t.env.Timing.Retry()))
}

// chase goes after the votes that the leader lacks: first through other aggregators, then directly.
func (t *Tree) chase() {
	q := t.view.question
	if q == nil || !t.env.Await(q.next) {
		return
	}
	q.tries++
	t.replica.Sift(q.answer.Phase)
	q.next = t.env.After(t.backoff(t.env.Timing.Aggregator) << min(q.tries-1, 4))
	g, fleet, heard := t.grids.Current, t.replica.Group, t.replica.Heard(q.answer.Phase, t.height())
	lack := fleet.Quorum() - heard.Count()
	var missing []ledger.ValidatorID
	for row, members := range g.Rows {
		silent := slices.DeleteFunc(slices.Clone(members), func(id ledger.ValidatorID) bool {
			return heard.Has(fleet.Seat(id)) || id == t.env.Self || t.peers.Gone(id) && q.tries < 3
		})
		short := !fleet.IncludesQuorumOf(g.Plan.Committees[row].Members, heard)
		needed := short && q.answer.Endorsers.Has(row)
		if lack <= 0 && !needed {
			continue
		}
		if short && !t.direct(row) {
			a := &t.aggregators[g.Plan.Epoch][row]
			if a.doubted && q.quick() || t.peers.Away(a.standby) { // if the whole fleet is slow, handshakes would only add to that
				t.chooseStandby(g, row, a.standby)
			}
			a.doubted, q.standbys = q.quick(), append(q.standbys, a.standby)
			t.env.SendDurably(a.standby, &wire.Relay{Inner: q.message})
			if q.tries == 1 {
				continue
			}
		}
		if needed {
			t.ask(silent, q)
		} else {
			missing = append(missing, silent...)
		}
	}
	// Each direct question may cost a handshake, so ask only a few times as many as are needed, and first those
	// who are known to vote.
	t.env.Random.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })
	unproven := slices.DeleteFunc(slices.Clone(missing), t.peers.Signed)
	missing = append(slices.DeleteFunc(missing, func(id ledger.ValidatorID) bool { return !t.peers.Signed(id) }), unproven...)
	t.ask(missing[:min(len(missing), 4*max(lack, 1)*q.tries, 32<<min(q.tries, 4))], q)
	t.env.Event("votes_chased", "height %d, try %d: %d heard", t.height(), q.tries, heard.Count())
}

func (t *Tree) ask(voters []ledger.ValidatorID, q *question) {
	for _, id := range voters {
		t.env.SendDurably(id, q.message)
	}
}
