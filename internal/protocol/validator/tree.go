package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The seal's messages travel through a tree of two levels. The leader sends each to one aggregator in
// every row, at first the one in its own column and so in its own region. The aggregator passes it to
// the row, adds up the answers and sends the sum back. A voter answers whoever asked it, so the leader
// can go round a bad aggregator without telling anyone.

// maxLate is how many quorums in a row an aggregator may miss.
const maxLate = 5

// tree is this validator's part in that tree, for one view of one height.
type tree struct {
	askers []ledger.ValidatorID // as a voter

	row      *pbft.Tally // as an aggregator
	relayed  []proof.Statement
	gathered []*gathering

	question *question // as the leader
	quickAt  time.Time // when a third of the fleet had answered the question
}

// announce sends a message of the leader to the whole fleet, and awaits answers in a phase, if not 0.
func (v *Validator) announce(m wire.Message, answer proof.Phase) {
	s := v.seal
	send := v.send
	if _, ok := m.(*wire.Draft); ok {
		send = v.cast
		v.reviewAggregators()
	}
	v.broadcast(send, m, &wire.Relay{Inner: m})
	if s.question, s.quickAt = nil, (time.Time{}); answer != 0 {
		patience := s.replica.Patience(4 * v.Timing.Aggregator)
		s.question = &question{message: m, phase: answer, sequence: s.height, next: v.after(patience)}
	}
}

// broadcast sends the leader's message to its own row, and in relay form to the others' aggregators.
func (v *Validator) broadcast(send func(ledger.ValidatorID, wire.Message), m, relay wire.Message) {
	for row := range v.grid.rows {
		if row != v.grid.self.row {
			send(v.aggregator(row), relay)
		}
	}
	v.sendToRow(send, m)
}

func (v *Validator) sendToRow(send func(ledger.ValidatorID, wire.Message), m wire.Message) {
	for _, id := range v.grid.rows[v.grid.self.row] {
		if id != v.Self {
			send(id, m)
		}
	}
}

func (v *Validator) aggregator(row int) ledger.ValidatorID {
	a := &v.conduct.aggregators[row]
	if v.gone(a.id) || !v.serves(a.id) && !a.chosen {
		*a = aggregator{id: v.choose(v.grid.rows[row]), chosen: true}
	}
	return a.id
}

func (v *Validator) replaceAggregator(row int) ledger.ValidatorID {
	a := &v.conduct.aggregators[row]
	v.distrust(a.id)
	v.event("aggregator_replaced", "row %d: validator %d", row, a.id)
	*a = aggregator{id: v.choose(v.grid.rows[row], a.id), chosen: true}
	return a.id
}

// reviewAggregators replaces those that have let two headers pass without a word. The fleet may have
// sealed without their rows, but those rows have not been hearing of it. It also tries another in place
// of one that keeps missing the quorum, so that over time the tree comes to rest on quick machines.
func (v *Validator) reviewAggregators() {
	for row := range v.conduct.aggregators {
		a := &v.conduct.aggregators[row]
		a.silent, a.late = a.silent+1, a.late+1
		switch {
		case row == v.grid.self.row:
		case a.silent > 2 && !xC || a.silent > 24:
			v.replaceAggregator(row)
		case a.late > maxLate && !xC || a.late > 3*maxLate:
			// It may be the row that is slow, so this is not held against the aggregator.
			if other := v.choose(v.grid.rows[row], a.id); v.serves(other) && v.nearby(other) {
				*a = aggregator{id: other, chosen: true}
			}
			a.late = 0
		}
	}
}

func (v *Validator) heardAggregator(id ledger.ValidatorID) {
	if int(id) < len(v.grid.places) {
		if a := &v.conduct.aggregators[v.grid.places[id].row]; a.id == id {
			a.silent = 0
		}
	}
}

// chase goes after the votes that the leader lacks: first through other aggregators, then directly.
func (v *Validator) chase() {
	s := v.seal
	q := s.question
	if q == nil || !v.reached(q.next) {
		return
	}
	q.tries++
	q.next = v.after(s.replica.Patience(v.Timing.Aggregator) << min(q.tries, 4))
	heard, fleet := s.replica.Heard(q.phase, s.height), s.replica.Group
	var missing []ledger.ValidatorID
	for row, members := range v.grid.rows {
		silent := slices.DeleteFunc(slices.Clone(members), func(id ledger.ValidatorID) bool {
			return heard.Has(fleet.Seat(id))
		})
		if row != v.grid.self.row && len(members)-len(silent) < ledger.Quorum(len(members)) {
			relay, first := &wire.Relay{Inner: q.message}, v.replaceAggregator(row)
			v.cast(first, relay)
			v.cast(v.choose(members, first), relay)
			if q.tries == 1 {
				continue
			}
		}
		missing = append(missing, slices.DeleteFunc(silent, func(id ledger.ValidatorID) bool {
			return id == v.Self || v.gone(id) && q.tries < 3
		})...)
	}
	// Each direct question may cost a handshake, so ask only a few times as many as are needed.
	v.random.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })
	lack := max(1, fleet.Quorum()-heard.Count())
	for _, id := range missing[:min(len(missing), 4*lack*q.tries, 32<<min(q.tries, 4))] {
		v.cast(id, q.message)
	}
	v.event("votes_chased", "height %d, try %d: %d heard", s.height, q.tries, heard.Count())
}

// flushSeal sends what the seal's replica has produced.
func (v *Validator) flushSeal() {
	s := v.seal
	v.noticeSealView()
	out := v.drain(s.replica)
	for _, certificate := range out.Certified {
		if v.holdSeal(certificate) {
			continue
		}
		v.announce(&wire.Certified{Certificate: *certificate}, answerTo(certificate.Phase))
	}
	if out.NewView != nil {
		v.announce(&wire.NewView{NewView: *out.NewView}, 0)
	}
	for _, vote := range out.Votes {
		m := &wire.Vote{Vote: *vote}
		switch leader := s.replica.Leader(vote.View); {
		case leader == v.Self:
			v.cast(v.Self, m)
		case vote.Phase == proof.Complaint:
			v.cast(v.complaintAggregator(leader), m)
		case vote.View == s.view: // the askers of a later view would take an older vote for a lie
			for _, id := range s.askers {
				v.cast(id, m)
			}
		}
	}
}

func (v *Validator) onSealVote(from ledger.ValidatorID, vote *pbft.Vote) error {
	s := v.seal
	fleet, row := s.replica.Group, v.grid.places[from].row
	if !fleet.Fits(vote.Signers) {
		return errMalformed
	}
	// A sum that reached across rows could overlap every honest one, and so make them all useless.
	for seat := range vote.Signers.Seats() {
		if v.grid.places[fleet.Members[seat]].row != row {
			return errMalformed
		}
	}
	if vote.Phase == proof.Complaint && vote.View <= s.view {
		v.tellView(from, s.replica)
		return nil
	}
	if s.replica.Leader(vote.View) != v.Self {
		if row != v.grid.self.row || !v.signedOnlyBy(fleet, vote.Signers, from) {
			return errMalformed
		}
		return v.gather(from, vote)
	}
	v.heardAggregator(from)
	inTime := vote.Phase == sealPhase() && s.replica.Highest(s.height) == nil
	if a := &v.conduct.aggregators[row]; a.id == from && inTime && vote.Signers.Count() >= ledger.Quorum(len(v.grid.rows[row])) {
		a.late = 0
	}
	err := s.replica.Collect(from, vote)
	if q := s.question; q != nil && s.quickAt.IsZero() && 3*s.replica.Heard(q.phase, s.height).Count() >= len(fleet.Members) {
		s.quickAt, q.next = v.now, v.now.Add(s.replica.Patience(v.Timing.Aggregator))
	}
	return err
}

func (v *Validator) stepTree() {
	s := v.seal
	v.flushSeal()
	if s.replica.Decision(s.height) != nil {
		return
	}
	highest := s.replica.Highest(s.height)
	if highest != nil && s.preparedAt.IsZero() {
		s.preparedAt = v.now
	}
	for _, g := range s.gathered {
		overtaken := g.statement.Phase == proof.Prepare && highest != nil && highest.View == s.view
		if g.next.IsZero() || overtaken || !v.reached(g.next) {
			continue
		}
		g.next = time.Time{}
		if sum := s.row.Sum(g.statement, 1); sum != nil {
			g.sent = sum.Signers.Count()
			v.send(s.replica.Leader(sum.View), &wire.Vote{Vote: *sum})
		}
		v.shunForgers(s.row.Forgers())
	}
	v.chase()
}
