package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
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
	voters   map[proof.Statement][]ledger.ValidatorID
	attained map[proof.Statement]bool // those found attainable, which they then stay
	decided  map[place]canon.Hash
	genuine  map[*pbft.NewView]bool
	turns    map[turn]bool // those that the seal had reason to enter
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
		cast: map[ballot]canon.Hash{}, promised: map[membership]*promises{}, attained: map[proof.Statement]bool{},
		voters: map[proof.Statement][]ledger.ValidatorID{}, decided: map[place]canon.Hash{},
		genuine: map[*pbft.NewView]bool{}, turns: map[turn]bool{},
	}
}

func sealOf(height uint64) proof.Instance {
	return proof.Instance{Committee: proof.Fleet, Term: height}
}

// groupOf returns those who vote in an instance.
func (r *referee) groupOf(instance proof.Instance) proof.Group {
	if instance.Committee == proof.Fleet {
		if instance.Term >= 1 && instance.Term <= r.height()+1 {
			return proof.FleetOf(r.log[instance.Term-1].Books.Roster)
		}
	} else if plan, roster := r.planOf(instance.Term); plan != nil && int(instance.Committee) < len(plan.Committees) {
		return proof.Group{Roster: roster, Members: plan.Committees[instance.Committee].Members}
	}
	return proof.Group{}
}

// planOf returns the plan and the roster of an epoch that has begun or may begin early, or nil.
func (r *referee) planOf(epoch uint64) (*proof.Plan, *ledger.Roster) {
	if s := r.opening(epoch); s != nil {
		return s.Epoch.Plan, s.Books.Roster
	}
	at := r.head().Epoch
	if at.Next != nil && at.Next.Epoch == epoch && at.Next.Amendments == at.Plan.Amendments {
		return at.Next, r.head().Books.Roster
	}
	return nil, nil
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
	if hello, ok := message.(*wire.Hello); ok && !hello.Forwarded && !slices.Contains(m.nonces, hello.Nonce) {
		m.nonces = append(m.nonces, hello.Nonce)
	}
	vote, ok := message.(*wire.Vote)
	if !ok || m.faulty {
		return
	}
	if vote.Phase == proof.Complaint {
		r.noteComplaint(m, vote)
		return
	}
	s, group := &vote.Statement, r.groupOf(vote.Instance)
	if group.Members == nil {
		r.w.fail("%s voted %s, which has not begun", m.name, describeStatement(s))
	}
	if seat := group.Seat(m.id); seat < 0 || !vote.Signers.Has(seat) {
		return // it passes on the votes of others
	}
	member := membership{m.id, s.Instance}
	if s.Phase == proof.Report {
		r.checkDurable(m, s)
		r.checkReport(m, &vote.Vote)
		p, made := r.votes.promisesOf(member), report{view: s.View, last: vote.Base + r.w.shape.Window}
		if !slices.Contains(p.reports, made) {
			p.reports = append(p.reports, made)
		}
		for _, c := range vote.Prepared {
			if _, again := p.listed[commitOf(c.Statement)]; !again && s.Committee != proof.Fleet {
				p.listed[commitOf(c.Statement)] = s.View
			}
		}
		return
	}
	if !r.cast(m, s) {
		return
	}
	switch {
	case s.Committee != proof.Fleet:
		r.checkWindow(m, s)
	case s.Phase == proof.Prepare:
		r.checkHeaderVote(m, s)
	}
}

// cast checks and records a prepare or a commit, and returns whether it is new.
func (r *referee) cast(m *machine, s *proof.Statement) bool {
	key := ballot{membership{m.id, s.Instance}, s.Phase, s.View, s.Sequence}
	if digest, again := r.votes.cast[key]; again {
		if digest != s.Digest {
			r.w.fail("%s voted twice: %s, and before for %.6s", m.name, describeStatement(s), digest)
		}
		return false
	}
	r.checkPromises(m, s)
	r.checkDurable(m, s)
	r.votes.cast[key] = s.Digest
	r.votes.voters[*s] = append(r.votes.voters[*s], m.id)
	if s.Phase != proof.Commit {
		return true
	}
	if !r.prepared(s) {
		r.w.fail("%s voted %s, which no quorum has prepared", m.name, describeStatement(s))
	}
	r.countCommits(s)
	return true
}

// checkWindow requires a committee's vote to be for one of its own slots, in the voter's window.
func (r *referee) checkWindow(m *machine, s *proof.Statement) {
	plan, _ := r.planOf(s.Term)
	params := r.w.params()
	dealt := uint64(s.Committee/params.Wave) == s.Sequence%uint64(params.Committees/params.Wave)
	last := min(plan.LastRound, r.log[m.height].Epoch.Round+params.Window)
	if !dealt || s.Sequence < plan.FirstRound || s.Sequence > last || s.Phase != proof.Prepare {
		r.w.fail("%s voted %s, outside its window", m.name, describeStatement(s))
	}
	if s.Term > r.head().Epoch.Plan.Epoch {
		r.w.result.Events["epoch begun early"]++
	}
}

// checkDurable requires that losing power now would not make the voter forget the vote.
func (r *referee) checkDurable(m *machine, s *proof.Statement) {
	live := &m.disk.durable
	if s.Committee == proof.Fleet && live.Height >= s.Term {
		return
	}
	at := r.log[live.Height].Epoch
	if s.Committee != proof.Fleet && (at.Plan.Epoch > s.Term || s.Phase != proof.Report && at.Round >= s.Sequence) {
		return
	}
	if !slices.ContainsFunc(live.Records, func(record wal.Record) bool {
		switch record := record.(type) {
		case *wal.Accepted:
			return record.Statement == *s
		case *wal.Prepared:
			return commitOf(record.Statement) == *s
		case *wal.Entered:
			return s.Phase == proof.Report && record.Instance == s.Instance && record.View >= s.View
		}
		return false
	}) {
		r.w.fail("%s voted %s before that was durable", m.name, describeStatement(s))
	}
}

// commitOf returns the commit vote that follows from a quorum's prepares.
func commitOf(prepare proof.Statement) proof.Statement {
	prepare.Phase, prepare.Endorsers = proof.Commit, 0
	return prepare
}

// prepared reports whether there can be a valid prepare certificate behind a commit vote.
func (r *referee) prepared(commit *proof.Statement) bool {
	prepare := *commit
	prepare.Phase = proof.Prepare
	if r.attainable(prepare) {
		return true
	}
	d := r.headers[commit.Digest]
	if d == nil {
		return false
	}
	prepare.Endorsers = d.endorsers
	return r.attainable(prepare)
}

// attainable reports whether the liars could complete a statement's certificate from the honest votes so far.
func (r *referee) attainable(s proof.Statement) bool {
	if r.votes.attained[s] {
		return true
	}
	voters := r.votes.voters[s]
	enough := func(members []ledger.ValidatorID) bool {
		n := r.w.faultyAmong(members)
		for _, id := range voters {
			if !r.w.byID[id].faulty && slices.Contains(members, id) {
				n++
			}
		}
		return n >= quorum(len(members))
	}
	for c := range s.Endorsers.All() {
		if !enough(r.log[s.Term-1].Epoch.Plan.Committees[c].Members) {
			return false
		}
	}
	r.votes.attained[s] = enough(r.groupOf(s.Instance).Members)
	return r.votes.attained[s]
}

// countCommits treats a value as decided once the liars could complete its certificate, even if nobody
// ever does. A captured committee is promised nothing.
func (r *referee) countCommits(s *proof.Statement) {
	members := r.groupOf(s.Instance).Members
	n := len(members)
	if len(r.votes.voters[*s])+faults(n) < quorum(n) || r.votes.decided[place{s.Instance, s.Sequence}] == s.Digest {
		return
	}
	if r.w.faultyAmong(members) <= faults(n) && r.attainable(*s) {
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
