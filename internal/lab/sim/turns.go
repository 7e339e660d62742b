package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the referee's rule for who may lead the seal: a turn begins only on the fresh complaints of more than f.

// complaintLife is for how many further heights a complaint of misconduct may count.
const complaintLife = 9

// turn is one leader's pair of views, at one height.
type turn struct {
	height uint64
	view   uint32
}

// noteComplaint records a validator's own complaint of the seal's leader. That may name a height to come.
func (r *referee) noteComplaint(m *machine, vote *wire.Vote) {
	seat := r.groupOf(sealOf(min(vote.Term, m.height+1))).Seat(m.id)
	if voters := r.votes.voters[vote.Statement]; vote.Committee == proof.Fleet && seat >= 0 && vote.Signers.Has(seat) && !slices.Contains(voters, m.id) {
		r.votes.voters[vote.Statement] = append(voters, m.id)
	}
}

// checkTurn requires that the turn of a vote goes on from the height before, or that enough have asked for it.
func (r *referee) checkTurn(m *machine, s *proof.Statement) {
	t := turn{s.Term, proof.Turn(s.View)}
	if !r.votes.turns[t] && !r.votes.turns[turn{t.height - 1, t.view}] && t.view != r.openingView(t.height) && !r.summoned(t) {
		r.w.fail("%s voted %s, in a turn that too few have asked for", m.name, describeStatement(s))
	}
	r.votes.turns[t] = true
}

// summoned reports whether the liars could make f+1 complaints of the honest ones that count at a turn's height.
func (r *referee) summoned(t turn) bool {
	roster := r.log[t.height-1].Books.Roster
	enough := func(height uint64, digest canon.Hash) bool {
		complaint := proof.Statement{Instance: sealOf(height), Phase: proof.Complaint, View: t.view, Digest: digest}
		return len(r.votes.voters[complaint])+r.w.faultyAmong(roster.Fleet) > faults(len(roster.Fleet))
	}
	for until := t.height; until <= t.height+complaintLife; until++ {
		if enough(until, roster.Hash) {
			return true
		}
	}
	return enough(t.height, canon.Hash{})
}

// complainedOf reports whether all the honest validators that a complaint names have made it. Liars also hear false ones.
func (r *referee) complainedOf(c *proof.Certificate) bool {
	for seat, id := range r.groupOf(sealOf(min(c.Term, r.height()+1))).Members {
		if c.Signers.Has(seat) && !r.w.byID[id].faulty && !slices.Contains(r.votes.voters[c.Statement], id) {
			return false
		}
	}
	return true
}
