package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// votes is every vote that has left an honest machine, in any of its lives. A fork needs a rare
// schedule on top of a broken rule, so the rules are checked too: that finds a bug in far fewer seeds.
type votes struct {
	cast     map[ballot]canon.Hash
	promised map[membership]*promises
	commits  map[proof.Statement][]ledger.ValidatorID
	decided  map[place]canon.Hash
}

type membership struct {
	voter ledger.ValidatorID
	proof.Instance
}

type ballot struct {
	membership
	phase    proof.Phase
	view     uint32
	sequence uint64
}

type place struct {
	proof.Instance
	sequence uint64
}

func newVotes() votes {
	return votes{
		cast: map[ballot]canon.Hash{}, promised: map[membership]*promises{},
		commits: map[proof.Statement][]ledger.ValidatorID{}, decided: map[place]canon.Hash{},
	}
}

// groupOf returns those who vote in an instance.
func (r *referee) groupOf(instance proof.Instance) proof.Group {
	if instance.Committee == proof.Fleet {
		if instance.Term >= 1 && instance.Term <= r.height()+1 {
			return proof.FleetOf(r.log[instance.Term-1].Books.Roster)
		}
	} else if s := r.opening(instance.Term); s != nil && int(instance.Committee) < len(s.Epoch.Plan.Committees) {
		return proof.Group{Roster: s.Books.Roster, Members: s.Epoch.Plan.Committees[instance.Committee].Members}
	}
	return proof.Group{}
}

// opening returns the block after which an epoch began, or nil if it has not.
func (r *referee) opening(epoch uint64) *sealed {
	i, found := slices.BinarySearchFunc(r.log, epoch, func(s sealed, epoch uint64) int { return int(s.Epoch.Plan.Epoch - epoch) })
	if !found {
		return nil
	}
	return &r.log[i]
}

// sent checks a message as it leaves a machine.
func (r *referee) sent(m *machine, message wire.Message) {
	r.saw(m, message)
	vote, ok := message.(*wire.Vote)
	if !ok || m.faulty || vote.Phase == proof.Complaint {
		return
	}
	s, group := &vote.Statement, r.groupOf(vote.Instance)
	if seat := group.Seat(m.id); seat < 0 || !vote.Signers.Has(seat) {
		return // it passes on the votes of others
	}
	member := membership{m.id, s.Instance}
	if s.Phase == proof.Report {
		r.checkDurable(m, s)
		p, made := r.votes.promisesOf(member), report{view: s.View, last: vote.Base + r.w.shape.Window}
		if !slices.Contains(p.reports, made) {
			p.reports = append(p.reports, made)
		}
		return
	}
	key := ballot{member, s.Phase, s.View, s.Sequence}
	if digest, again := r.votes.cast[key]; again {
		if digest != s.Digest {
			r.w.fail("%s voted twice: %s, and before for %.6s", m.name, describeStatement(s), digest)
		}
		return
	}
	r.checkPromises(m, s)
	r.checkDurable(m, s)
	r.votes.cast[key] = s.Digest
	if s.Phase == proof.Commit {
		r.votes.commits[*s] = append(r.votes.commits[*s], m.id)
		r.countCommits(group, s)
	}
}

// checkDurable requires that losing power now would not make the voter forget the vote.
func (r *referee) checkDurable(m *machine, s *proof.Statement) {
	live := &m.disk.durable
	if s.Committee == proof.Fleet && live.Height >= s.Term {
		return
	}
	if at := r.log[live.Height].Epoch; s.Committee != proof.Fleet && (at.Plan.Epoch > s.Term || s.Phase != proof.Report && at.Round >= s.Sequence) {
		return
	}
	prepare := *s
	prepare.Phase = proof.Prepare
	if !slices.ContainsFunc(live.Records, func(record wal.Record) bool {
		switch record := record.(type) {
		case *wal.Accepted:
			return s.Phase == proof.Prepare && record.Statement == prepare
		case *wal.Prepared:
			return s.Phase == proof.Commit && record.Statement == prepare
		case *wal.Entered:
			return s.Phase == proof.Report && record.Instance == s.Instance && record.View >= s.View
		}
		return false
	}) {
		r.w.fail("%s voted %s before that was durable", m.name, describeStatement(s))
	}
}

// countCommits treats a value as decided once the liars could complete its certificate, even if nobody
// ever does. A captured committee is promised nothing.
func (r *referee) countCommits(group proof.Group, s *proof.Statement) {
	n, voters := len(group.Members), r.votes.commits[*s]
	if len(voters)+faults(n) < quorum(n) || r.votes.decided[place{s.Instance, s.Sequence}] == s.Digest && !s.Digest.IsZero() {
		return
	}
	liars := r.w.faultyAmong(group.Members)
	if liars <= faults(n) && len(voters)-r.w.faultyAmong(voters)+liars >= quorum(n) {
		r.decide(*s)
	}
}

func (r *referee) decide(s proof.Statement) {
	at := place{s.Instance, s.Sequence}
	if digest, again := r.votes.decided[at]; again && digest != s.Digest {
		r.w.fail("fork: there are votes enough for %s, and also for %.6s", describeStatement(&s), digest)
	}
	r.votes.decided[at] = s.Digest
}
