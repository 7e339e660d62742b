package seal

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file decides whose fault it is that a batch was left out. A committee that has lost its quorum still proposes, and the seal's
// leader must fence that. So a leader that waited until the fence is blamed only once a voter has seen the slot's certificate.
// The members that had it in time show it to their columns. Some of them may lie, so whoever counts it passes it on in its row.

// rowWitnesses is how many of its row a voter passes a certificate to. All but about one voter in fifty then get it.
const rowWitnesses = 4

// doubt is a slot whose batch was left out after its fence, and which nobody has shown to have been certified.
type doubt struct {
	instance proof.Instance
	round    uint64
	group    proof.Group
	wrong    wrong
	standIns int
}

// judgeLeftOut counts the batches that a block has left out against its leader, or waits to hear more of them.
func (s *Sealer) judgeLeftOut(summary *env.Summary) {
	e, c, header := s.env, &s.conduct, &summary.Block.Header
	c.doubts = slices.DeleteFunc(c.doubts, func(d doubt) bool { return d.round+e.Params.Window < header.Round })
	draftAt := e.Now
	if s.open.draft != nil {
		draftAt = s.open.draftAt
	}
	var blamed proof.Committees
	for _, left := range summary.Omitted {
		committee, due := int(left.Committee), s.parts.Pace.Due(left.Round)
		d := doubt{
			instance: proof.Instance{Committee: left.Committee, Term: header.Epoch}, round: left.Round,
			group: proof.Group{Roster: e.Log.Roster(), Members: summary.Before.Plan.Committees[committee].Members},
			wrong: wrong{committee: committee, round: header.Round}, standIns: 1 + summary.Before.StandIns(e.Params, committee),
		}
		// Before protocol 6 nobody shows a certificate, and members of another roster could not check one.
		unasked := header.Version < ledger.Protocol6 || header.Roster != e.Log.Roster().Hash
		proven := left.Certificate != nil && !left.CertifiedAt.After(due.Add(s.certifiedBy()))
		// Only a fence teaches voters to wait longer for a distant member, so only a fence is excused.
		fenced := slices.ContainsFunc(summary.Block.Slots, func(f proof.Filled) bool { return f.Round == left.Round && f.Committee == left.Committee })
		switch {
		case blamed.Has(committee):
		case unasked || proven || !fenced || draftAt.Before(due.Add(e.Timing.Fence)):
			blamed = blamed.With(committee)
			s.blame(d)
			if g := s.parts.Grids.Current; proven && !unasked && slices.Contains(d.group.Members, e.Self) {
				for _, id := range g.Column {
					e.Send(id, &wire.Overlooked{Certificate: *left.Certificate})
				}
			}
		default:
			c.doubts = append(c.doubts, d)
		}
	}
}

// certifiedBy is how soon after its round a certificate is surely in time. Its leader waits a little longer.
func (s *Sealer) certifiedBy() time.Duration { return s.env.Timing.Fence + s.env.Timing.Aggregator*2/3 }

// blame counts a wrong, and no other for the same committee and block.
func (s *Sealer) blame(d doubt) {
	c := &s.conduct
	s.env.Event("batch_left_out", "committee %d, round %d", d.wrong.committee, d.round)
	c.addWrong(d.wrong, d.standIns)
	c.doubts = slices.DeleteFunc(c.doubts, func(other doubt) bool { return other.wrong == d.wrong })
}

// OnOverlooked takes the certificate of a slot that has been sealed without its batch, from anyone.
func (s *Sealer) OnOverlooked(m *wire.Overlooked) error {
	if m.Sequence > s.env.Round() {
		return env.ErrEarly
	}
	i := slices.IndexFunc(s.conduct.doubts, func(d doubt) bool { return d.instance == m.Instance && d.round == m.Sequence })
	if i < 0 || s.conduct.guilty(s.env.Timing) {
		return nil
	}
	d := s.conduct.doubts[i]
	if m.Phase != proof.Prepare || m.Endorsers != 0 {
		return env.ErrMalformed
	}
	if err := d.group.Verify(s.env.Scheme, &m.Certificate, d.group.Quorum()); err != nil {
		return err
	}
	s.blame(d)
	var told []ledger.ValidatorID
	for range rowWitnesses {
		if id := s.parts.Peers.Choose(s.parts.Grids.Current.Row(), told...); !slices.Contains(told, id) {
			told = append(told, id)
			s.env.Send(id, m)
		}
	}
	return nil
}
