package sim

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the referee's rules for a prepare vote on a header, which says more than any other vote: that the
// voter holds the block, that the header's time is right, and that the voter commits its own committee's slots.

// drafted is a header that may be voted on.
type drafted struct {
	header    proof.Header
	closings  proof.Closings
	parent    *proof.Votes
	endorsers proof.Committees  // going by the closings
	seenAt    time.Duration     // no honest validator had it before
	prepares  []proof.Statement // that honest validators have voted
}

func (d *drafted) candidate() wire.Candidate {
	return wire.Candidate{Header: d.header, Closings: d.closings, Parent: d.parent}
}

func (r *referee) noteHeader(c *wire.Candidate) {
	digest := c.Header.Hash()
	if r.headers[digest] != nil || !c.Whole() {
		return
	}
	d := &drafted{header: c.Header, closings: c.Closings, parent: c.Parent, seenAt: r.w.now}
	for _, closing := range c.Closings {
		if closing.State == proof.Ordered {
			d.endorsers |= 1 << closing.Committee
		}
	}
	r.headers[digest] = d
}

func (r *referee) checkHeaderVote(m *machine, s *proof.Statement) {
	d := r.headers[s.Digest]
	if d == nil {
		r.w.fail("%s voted %s before that was durable: nobody has written the header down", m.name, describeStatement(s))
	}
	if s.Endorsers != d.endorsers && s.Endorsers != 0 {
		r.w.fail("%s voted %s for other committees than the header has", m.name, describeStatement(s))
	}
	if !slices.Contains(d.prepares, *s) {
		d.prepares = append(d.prepares, *s)
	}
	r.checkTurn(m, s)
	r.checkLock(m, s, d)
	r.checkHeld(m, s, d)
	if !r.vouchedFor(s, d) {
		r.checkTime(m, d)
		if s.Endorsers != d.endorsers {
			r.w.fail("%s voted %s without its committees, and no quorum has endorsed it", m.name, describeStatement(s))
		}
	}
	if s.Endorsers != d.endorsers {
		r.w.result.Events["header prepared again without its committees"]++
		return
	}
	for _, closing := range d.closings {
		commit := commitOf(closing.Prepared(d.header.Epoch))
		if closing.State == proof.Ordered && r.groupOf(commit.Instance).Seat(m.id) >= 0 {
			r.cast(m, &commit)
		}
	}
}

// vouchedFor reports whether a quorum may have endorsed a header, in the vote's view or before.
func (r *referee) vouchedFor(vote *proof.Statement, d *drafted) bool {
	return slices.ContainsFunc(d.prepares, func(s proof.Statement) bool {
		return s.View <= vote.View && s.Endorsers == d.endorsers && r.attainable(s)
	})
}

// checkLock requires that a voter which has committed one header prepares another only if a quorum has done so in a view between.
func (r *referee) checkLock(m *machine, vote *proof.Statement, d *drafted) {
	lock, locked := r.votes.promisesOf(membership{m.id, vote.Instance}).commits[vote.Sequence]
	if !locked || lock.Digest == vote.Digest {
		return
	}
	if !slices.ContainsFunc(d.prepares, func(s proof.Statement) bool { return lock.View < s.View && s.View < vote.View && r.attainable(s) }) {
		r.w.fail("%s voted %s against its lock, %s", m.name, describeStatement(vote), describeStatement(&lock))
	}
	r.w.note(m.host, "lock released", describeStatement(vote))
}

// checkHeld requires that the voter's disk has all that a block is made of: the header, its batches and, if the vote
// is no part of an endorsement itself, the endorsement.
func (r *referee) checkHeld(m *machine, s *proof.Statement, d *drafted) {
	live := &m.disk.durable
	if live.Height >= s.Term {
		return
	}
	held, endorsed := map[canon.Hash]bool{}, s.Endorsers == d.endorsers
	for _, record := range live.Records {
		switch record := record.(type) {
		case *wal.Batch:
			held[record.Digest] = true
		case *wal.Candidate:
			if record.Header == d.header {
				held[s.Digest], endorsed = true, endorsed || record.Endorsement != nil
			}
		}
	}
	lacking := func(c proof.Closing) bool { return c.State == proof.Ordered && !held[c.Digest] }
	if !held[s.Digest] || !endorsed || slices.ContainsFunc(d.closings, lacking) {
		r.w.fail("%s voted %s before the whole block was durable", m.name, describeStatement(s))
	}
}

// checkTime requires that a new header's time was within the skew of the voter's clock, at some moment since the
// header was made. A leader goes by the clock of the log.
func (r *referee) checkTime(m *machine, d *drafted) {
	if d.header.Proposer == m.id || m.clockSetAt >= d.seenAt {
		return
	}
	// A validator that has missed its own deadlines allows for that, by eight units of its timing at most.
	skew := 1500*ms + m.moreSkew + 8*max(50*ms, r.w.params().Round/2)
	claimed := time.Unix(0, d.header.Time)
	if ahead := claimed.Sub(m.now()); ahead > skew {
		r.w.fail("false time: %s voted for header %d, which is %v ahead of its clock", m.name, d.header.Height, ahead)
	}
	if behind := m.clock.read(d.seenAt).Sub(claimed); behind > skew {
		r.w.fail("false time: %s voted for header %d, which was %v behind its clock", m.name, d.header.Height, behind)
	}
}
