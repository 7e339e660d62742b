package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file is the tree below the leader: how questions reach a row, and how its answers are added up.

// gathering is an aggregator's progress with one statement.
type gathering struct {
	statement proof.Statement
	sent      int       // signers in the last sum
	next      time.Time // for the next sum, or zero
}

// onQuestion follows a good message from up the tree. It notes who wants the answer, and passes the
// message to the row if asked to.
func (v *Validator) onQuestion(from ledger.ValidatorID, m wire.Message, answer proof.Statement, relay bool) {
	s := v.seal
	if seal := s.replica.Decision(s.height); seal != nil {
		if relay {
			v.relaySeal(seal)
		}
		return
	}
	inRow := v.grid.places[from].row == v.grid.self.row
	if answer.View != s.view || from != s.leader() && (relay || !inRow) {
		return
	}
	if relay {
		from = v.Self
		if m = v.checkedCopy(m); m == nil {
			return
		}
		if _, draft := m.(*wire.Draft); !draft || v.passedDraft < s.height || s.view > 0 || len(s.relayed) > 0 {
			v.sendToRow(v.send, m)
		}
		if answer.Phase != 0 && answer.Phase <= proof.Commit && !slices.Contains(s.relayed, answer) {
			s.relayed = append(s.relayed, answer)
		}
	}
	if !slices.Contains(s.askers, from) {
		s.askers = append(s.askers, from)
	}
	v.repeatVote(from, s.replica, answer.Phase, s.height)
}

// checkedCopy returns this validator's own verified copy of a message, or nil if it has none. A message
// that said nothing new was not verified, and the row would blame the aggregator for a forgery.
func (v *Validator) checkedCopy(m wire.Message) wire.Message {
	s := v.seal
	newView, summons := s.replica.ViewProof()
	switch m := m.(type) {
	case *wire.Draft:
		if s.draft != nil && s.draft.Header == m.Header {
			return s.draft
		}
	case *wire.NewView:
		if newView != nil {
			return &wire.NewView{NewView: *newView}
		}
	case *wire.Certified:
		for _, known := range []*proof.Certificate{summons, s.replica.Highest(s.height)} {
			if known != nil && known.Statement == m.Statement {
				return &wire.Certified{Certificate: *known}
			}
		}
	}
	return nil
}

func (v *Validator) relaySeal(seal *proof.Certificate) {
	if v.conduct.relayed < seal.Term {
		v.conduct.relayed = seal.Term
		v.sendToRow(v.send, &wire.Certified{Certificate: *seal})
	}
}

// complaintAggregator returns where this row adds up its complaints to a successor. Nobody has asked for
// them, so it goes by rule: the member in the successor's column, or the next that can be reached. A
// fleet of a few rows, or a validator that has long been complaining in vain, goes to the successor.
func (v *Validator) complaintAggregator(successor ledger.ValidatorID) ledger.ValidatorID {
	row := v.grid.rows[v.grid.self.row]
	desperate := v.now.Sub(v.seal.viewSince) > 4*v.Timing.Seal+v.Timing.Heartbeat
	if len(v.grid.rows) > 4 && !desperate {
		for i := range row {
			if id := row[(v.grid.places[successor].column+i)%len(row)]; !v.gone(id) {
				return id
			}
		}
	}
	return successor
}

// gather takes one vote of this row, as its aggregator.
func (v *Validator) gather(from ledger.ValidatorID, vote *pbft.Vote) (err error) {
	s := v.seal
	switch {
	case vote.Phase == proof.Report:
		if vote, err = s.replica.CheckReport(vote); vote == nil {
			return err
		}
	case !s.replica.Heeds(vote) && !slices.Contains(s.relayed, vote.Statement):
		return nil
	}
	if s.row == nil {
		s.row = pbft.NewTally(s.replica.Group, v.Scheme)
	}
	s.row.Add(from, vote)
	i := slices.IndexFunc(s.gathered, func(g *gathering) bool { return g.statement == vote.Statement })
	if i < 0 {
		s.gathered = slices.DeleteFunc(s.gathered, func(g *gathering) bool { return s.row.Named(g.statement) == 0 })
		i, s.gathered = len(s.gathered), append(s.gathered, &gathering{statement: vote.Statement})
	}
	// Nobody asks for complaints, so liars alone must not be able to have them summed. The rows that this
	// silences hold too few honest members to matter once the rest have lost patience too.
	if vote.Phase != proof.Complaint || s.row.Named(vote.Statement) > ledger.Faults(len(v.grid.rows[v.grid.self.row])) {
		v.scheduleSum(s.gathered[i])
	}
	return nil
}

// scheduleSum decides when to send the leader a sum: at once when the whole row has voted, in a moment
// when its share of a quorum has, and otherwise after a wait for more.
func (v *Validator) scheduleSum(g *gathering) {
	row, named := v.grid.rows[v.grid.self.row], v.seal.row.Named(g.statement)
	reachable := 0
	for _, id := range row {
		if !v.gone(id) {
			reachable++
		}
	}
	wait := v.Timing.Aggregator / 3
	switch {
	case named <= g.sent && g.statement.Phase != proof.Complaint:
		g.sent = 0 // the row has been asked again, so the last sum may have been lost
	case named >= reachable:
		wait = 0
	case named >= ledger.Quorum(len(row)) && g.sent < ledger.Quorum(len(row)):
		if wait = v.Timing.Aggregator / 16; xS {
			wait = 2 * time.Millisecond
		}
	case g.sent == 0 && g.statement.Phase <= proof.Commit:
		wait = v.Timing.Aggregator
	}
	if at := v.now.Add(wait); g.next.IsZero() || at.Before(g.next) {
		g.next = at
	}
}
