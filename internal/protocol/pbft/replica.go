// Package pbft is one member's part in one instance of PBFT. Committees and the seal both run it. It
// deals in digests: what they stand for, whether that is valid, and how messages travel are the
// caller's business. It is pure.
//
// Votes go to the leader, which adds them up and announces certificates. The rules are:
//
//   - Accept. In an active view, a member prepares at most one digest for each sequence number, and
//     only the locked one if the view's NewView locks any.
//   - Commit. On a quorum's prepares for the digest that it accepted in its view, it keeps that
//     certificate and commits. A quorum's commits, from any view, decide.
//   - Complain. A member that has lost patience asks the next leader to begin its view, then the one
//     after, and so on. It goes on voting meanwhile.
//   - Report. On f+1 complaints, which it takes an honest member to reach, everyone leaves all lower
//     views and reports its prepare certificates to the leader that collected them.
//   - NewView. A quorum's reports activate the view, and lock each sequence number to the digest of
//     its highest reported certificate.
//
// If a digest was decided, a quorum holds its prepare certificate; that quorum shares an honest member
// with every later quorum of reports; so, by induction on views, every later view locks that digest.
//
// That takes a reporter to stay out of lower views. One that loses its disk forgets having reported, and the
// caller keeps it from voting only until the window that it had then has passed. So there is one more rule:
//
//   - Keep. A report vouches only for its own window. Beyond the window of any report in the NewView, a member
//     that has committed a digest prepares no other, unless the lock is from that view or a later one.
//
// There, the quorum that decided shares an honest member with every later quorum of prepares, which is enough.
package pbft

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Config fixes an instance and this member's place in it.
type Config struct {
	Instance proof.Instance
	Group    proof.Group
	Self     ledger.ValidatorID
	Leader   func(view uint32) ledger.ValidatorID
	Window   uint64        // how many sequence numbers may be open
	Skip     time.Duration // how long a successor has to answer complaints
	Scheme   keys.Scheme
	Voter    keys.Voter
}

// Output is the work that a Replica has left for its caller.
type Output struct {
	// Accepted, Prepared and Entered must be durable before any of Votes leaves.
	Accepted []proof.Statement
	Prepared []*proof.Certificate
	Entered  []proof.Statement
	// Votes go to the leader of their view, even if that is this member.
	Votes []*Vote
	// Certified and NewView were put together here, as leader, and go to every member.
	Certified []*proof.Certificate
	NewView   *NewView
	// Forgers sent signatures that do not verify.
	Forgers []ledger.ValidatorID
}

// Replica is the state of one member. It is not safe for concurrent use.
type Replica struct {
	Config
	// Voting is false while the member may have cast votes that it has forgotten. It then only listens.
	Voting bool

	seat  int
	base  uint64 // sequence numbers up to here are sealed, and forgotten
	slots map[uint64]*slot
	tally *Tally
	out   Output

	view    uint32
	active  bool                          // the view is 0, or its NewView is known
	floor   uint64                        // that NewView says nothing of sequence numbers up to here
	reach   uint64                        // and all its reports vouch for those up to here
	locks   map[uint64]*proof.Certificate // from that NewView
	newView *NewView
	summons *proof.Certificate // the complaints that opened the view
	report  *Vote

	failures   int // views entered since the last decision
	complaints complaints
	proven     map[proof.Statement]*proof.Certificate // reported certificates that have been verified
}

type slot struct {
	accepted *proof.Statement   // the last prepare vote
	seen     *proof.Certificate // the highest prepare certificate
	prepared *proof.Certificate // the one behind the last commit vote
	decided  *proof.Certificate
	votes    [2]*Vote // the last prepare and commit, to repeat on request
}

// New starts a member that has everything up to base sealed, and has made the given promises.
func New(config Config, base uint64, promises Promises) *Replica {
	r := &Replica{
		Config: config, seat: config.Group.Seat(config.Self), base: base, slots: map[uint64]*slot{},
		tally: NewTally(config.Group, config.Scheme), view: promises.View,
		proven: map[proof.Statement]*proof.Certificate{},
	}
	for _, statement := range promises.Accepted {
		r.slot(statement.Sequence).accepted, r.view = &statement, max(r.view, statement.View)
	}
	for _, certificate := range promises.Prepared {
		s := r.slot(certificate.Sequence)
		s.seen, s.prepared, r.view = certificate, certificate, max(r.view, certificate.View)
	}
	r.active = r.view == 0
	r.Advance(base)
	return r
}

func (r *Replica) slot(sequence uint64) *slot {
	if r.slots[sequence] == nil {
		r.slots[sequence] = &slot{}
	}
	return r.slots[sequence]
}

// peek returns a copy of a slot's state, without creating it.
func (r *Replica) peek(sequence uint64) slot {
	if s := r.slots[sequence]; s != nil {
		return *s
	}
	return slot{}
}

func (r *Replica) open(sequence uint64) bool { return sequence > r.base && sequence-r.base <= r.Window }

// Advance forgets the sequence numbers up to base, which a seal has settled.
func (r *Replica) Advance(base uint64) {
	r.base = base
	maps.DeleteFunc(r.slots, func(sequence uint64, _ *slot) bool { return sequence <= base })
	r.tally.Drop(func(s proof.Statement) bool { return s.Phase <= proof.Commit && s.Sequence <= base })
}

// Drain returns the work left since the last call.
func (r *Replica) Drain() Output {
	out := r.out
	out.Forgers, r.out = r.tally.Forgers(), Output{}
	return out
}

// View returns the view that the member is in, and whether it has begun.
func (r *Replica) View() (view uint32, active bool) { return r.view, r.active }

// Leading reports whether the member may propose.
func (r *Replica) Leading() bool { return r.Voting && r.active && r.Leader(r.view) == r.Self }

// Decision returns the commit certificate of a sequence number, or nil.
func (r *Replica) Decision(sequence uint64) *proof.Certificate { return r.peek(sequence).decided }

// Highest returns the highest prepare certificate seen for a sequence number, or nil.
func (r *Replica) Highest(sequence uint64) *proof.Certificate { return r.peek(sequence).seen }

// Lock returns the certificate to whose digest this view's NewView binds a sequence number, or nil.
func (r *Replica) Lock(sequence uint64) *proof.Certificate { return r.locks[sequence] }

// Accepted returns the digest that the member has prepared in this view, if any.
func (r *Replica) Accepted(sequence uint64) (digest canon.Hash, ok bool) {
	if s := r.peek(sequence).accepted; s != nil && s.View == r.view {
		return s.Digest, true
	}
	return canon.Hash{}, false
}

// Permits reports whether the member may prepare a digest in its view.
func (r *Replica) Permits(sequence uint64, digest canon.Hash) bool {
	if !r.Voting || !r.active || !r.open(sequence) || sequence <= r.floor {
		return false
	}
	if accepted, ok := r.Accepted(sequence); ok {
		return accepted == digest
	}
	lock := r.locks[sequence]
	if own := r.peek(sequence).prepared; sequence > r.reach && own != nil && (lock == nil || lock.View < own.View) && own.Digest != digest {
		return false
	}
	return lock == nil || lock.Digest == digest
}

// Accept prepares a digest, if that is permitted. The caller has found its contents valid, and has
// put them in the journal.
func (r *Replica) Accept(sequence uint64, digest canon.Hash) bool {
	if !r.Permits(sequence, digest) {
		return false
	}
	s := r.slot(sequence)
	statement := proof.Statement{Instance: r.Instance, Phase: proof.Prepare, View: r.view, Sequence: sequence, Digest: digest}
	if s.accepted == nil || *s.accepted != statement {
		s.accepted, r.out.Accepted = &statement, append(r.out.Accepted, statement)
	}
	if onePhase && r.Window > 1 || chained && r.Window == 1 {
		commit := statement
		commit.Phase = proof.Commit
		if s.votes[1] == nil || s.votes[1].Statement != commit {
			s.votes[1] = r.cast(&Vote{}, commit)
			s.votes[0] = s.votes[1]
		}
		return true
	}
	// With the prepare certificate known already, the prepare vote would be of no use.
	if !r.commit(s) && (s.votes[0] == nil || s.votes[0].Statement != statement) {
		s.votes[0] = r.cast(&Vote{}, statement)
	}
	return true
}

// commit votes to commit what was accepted, if a quorum has prepared it in this view.
func (r *Replica) commit(s *slot) bool {
	if !r.Voting || s.seen == nil || s.accepted == nil || s.seen.Statement != *s.accepted || s.seen.View != r.view {
		return false
	}
	statement := s.seen.Statement
	statement.Phase = proof.Commit
	if s.prepared != s.seen {
		s.prepared, r.out.Prepared = s.seen, append(r.out.Prepared, s.seen)
	}
	if s.votes[1] == nil || s.votes[1].Statement != statement {
		s.votes[1] = r.cast(&Vote{}, statement)
	}
	return true
}

func (r *Replica) cast(vote *Vote, statement proof.Statement) *Vote {
	vote.Statement, vote.Signers = statement, proof.NewSigners(len(r.Group.Members))
	vote.Signers.Add(r.seat)
	vote.Signature = r.Voter.Sign(statement.Message(r.Group.Roster.Network))
	r.out.Votes = append(r.out.Votes, vote)
	return vote
}

// Vote returns the vote that the member has cast in this view in a phase, or nil. It is for a leader
// that asks again. A vote that has not been drained yet is withheld, since it is not in the journal.
func (r *Replica) Vote(phase proof.Phase, sequence uint64) *Vote {
	vote := r.report
	if phase <= proof.Commit {
		vote = r.peek(sequence).votes[phase-proof.Prepare]
	}
	if vote == nil || vote.View != r.view || slices.Contains(r.out.Votes, vote) {
		return nil
	}
	return vote
}

// ErrMisplaced marks a message that no honest member would send to this instance.
var ErrMisplaced = errors.New("the message has no place in this instance")

// Certified takes in a certificate from anyone. One that says nothing new costs no signature check.
func (r *Replica) Certified(c *proof.Certificate) error {
	threshold := r.Group.Quorum()
	switch s := r.peek(c.Sequence); {
	case c.Instance != r.Instance || c.Phase < proof.Prepare || c.Phase > proof.Complaint:
		return ErrMisplaced
	case c.Phase == proof.Complaint:
		if threshold = r.blocking(); c.View <= r.view {
			return nil
		}
	case !r.open(c.Sequence) || s.decided != nil || c.Phase == proof.Prepare && s.seen != nil && s.seen.View >= c.View:
		return nil
	}
	if err := r.Group.Verify(r.Scheme, c, threshold); err != nil {
		return err
	}
	r.learn(c)
	return nil
}

func (r *Replica) learn(c *proof.Certificate) {
	switch c.Phase {
	case proof.Prepare:
		s := r.slot(c.Sequence)
		if s.seen == nil || s.seen.View < c.View {
			s.seen = c
		}
		r.commit(s)
	case proof.Commit:
		r.slot(c.Sequence).decided, r.failures = c, 0
	default:
		r.enter(c.View)
		r.summons = c
	}
}

// Collect counts votes that were sent to this member as leader.
func (r *Replica) Collect(from ledger.ValidatorID, vote *Vote) error {
	collects := gathered && r.Window > 1 && vote.Phase == proof.Commit
	if vote.Instance != r.Instance || !r.Group.Fits(vote.Signers) || r.Leader(vote.View) != r.Self && !collects {
		return ErrMisplaced
	}
	threshold := r.Group.Quorum()
	switch {
	case !r.Voting:
		return nil
	case vote.Phase == proof.Report:
		return r.collectReport(from, vote)
	case vote.Phase == proof.Complaint:
		if threshold = r.blocking(); !r.Heeds(vote) {
			return nil
		}
	case collects:
		if !r.open(vote.Sequence) || r.Decision(vote.Sequence) != nil {
			return nil
		}
	case !r.awaits(vote.Statement):
		return nil
	}
	r.tally.Add(from, vote)
	if sum := r.tally.Sum(vote.Statement, threshold); sum != nil {
		r.tally.Drop(func(s proof.Statement) bool { return s == sum.Statement })
		r.out.Certified = append(r.out.Certified, &sum.Certificate)
		r.learn(&sum.Certificate)
	}
	return nil
}

// awaits reports whether a prepare or commit is for this leader's own proposal, and is still needed.
func (r *Replica) awaits(statement proof.Statement) bool {
	s, phase := r.peek(statement.Sequence), statement.Phase
	statement.Phase = proof.Prepare
	if s.accepted == nil || *s.accepted != statement || statement.View != r.view || s.decided != nil {
		return false
	}
	return phase == proof.Commit || phase == proof.Prepare && (s.seen == nil || s.seen.View < r.view)
}

// Heard returns the members whose votes the leader has, in a phase of its view.
func (r *Replica) Heard(phase proof.Phase, sequence uint64) proof.Signers {
	return r.tally.Heard(func(s proof.Statement) bool {
		return s.Phase == phase && s.View == r.view && (phase == proof.Report || s.Sequence == sequence)
	})
}

// prepared returns the certificates behind this member's commit votes, in order.
func (r *Replica) prepared() (list []*proof.Certificate) {
	for _, sequence := range slices.Sorted(maps.Keys(r.slots)) {
		if c := r.slots[sequence].prepared; c != nil {
			list = append(list, c)
		}
	}
	return list
}
