package liar

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A leader that reports only its allies as present has other batches than its core, which would not count their votes.
// So the liar counts them itself.

// ballot is a false batch that awaits its votes.
type ballot struct {
	proposal *wire.Proposal
	group    proof.Group
	tally    *pbft.Tally // nil once it is certified
}

func falsifyAttendance(l *Liar, _ wire.Peer, m wire.Message) wire.Message {
	p, ok := m.(*wire.Proposal)
	if !ok || p.Batch == nil || !l.leads(&p.Statement) {
		return m
	}
	if l.ballots[p.Sequence] == nil || l.ballots[p.Sequence].proposal.View != p.View {
		batch, group := *p.Batch, proof.Group{Roster: l.head.Books.Roster, Members: l.plan.Committees[p.Committee].Members}
		batch.Attendance = ledger.Attendance{}
		for seat, id := range group.Members {
			if id == l.config.Self || slices.Contains(l.options.Allies, id) {
				batch.Attendance.Prompt |= 1 << seat
			}
		}
		b := &ballot{l.propose(p.Statement, &batch), group, pbft.NewTally(group, l.config.Scheme)}
		b.tally.Add(l.config.Self, l.vote(group, b.proposal.Statement))
		maps.DeleteFunc(l.ballots, func(round uint64, _ *ballot) bool { return round <= l.head.Epoch.Round })
		l.ballots[p.Sequence] = b
	}
	return l.ballots[p.Sequence].proposal
}

// countVote takes a vote for a false batch.
func (l *Liar) countVote(from wire.Peer, m wire.Message) {
	if v, ok := m.(*wire.Vote); ok && from.Role == wire.Validator {
		if b := l.ballots[v.Sequence]; b != nil && b.tally != nil && v.Statement == b.proposal.Statement && b.group.Fits(v.Signers) {
			b.tally.Add(ledger.ValidatorID(from.ID), &v.Vote)
		}
	}
}

func announceCertificates(l *Liar, _ time.Time) (envelopes []wire.Envelope) {
	for _, round := range slices.Sorted(maps.Keys(l.ballots)) {
		b := l.ballots[round]
		if b.tally == nil {
			continue
		}
		if sum := b.tally.Sum(b.proposal.Statement, b.group.Quorum(), nil); sum != nil {
			b.tally = nil
			envelopes = append(envelopes, toAll(b.group.Members, &wire.Certified{Certificate: sum.Certificate})...)
		}
	}
	return envelopes
}
