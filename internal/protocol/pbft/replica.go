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
//     views and reports its prepare certificates to the leader that collected them. It keeps those complaints on its
//     disk, since it can never go back, and only they can bring the others to where it is.
//   - NewView. A quorum's reports, which the view's leader has chosen and signed, activate the view, and lock each
//     sequence number to the digest of its highest reported certificate.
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
//
// The two uses differ in two ways. A committee's commit votes are not messages of their own: the caller asks to
// Commit, and the member's prepare vote on a header then carries it. And the seal's leader has two views in a row:
//
//   - Retry. The leader of an even view may call the next one by itself, in place of f+1 complaints. Reports and
//     a NewView follow as for any other, so nothing is assumed of it.
package pbft

import (
	"errors"
	"fmt"
	"maps"
	"slices"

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
	Window   uint64 // how many sequence numbers may be open
	Scheme   keys.Scheme
	Voter    keys.Voter
	Identity *keys.Private // signs this member's NewViews
	// Plan, for the seal only, has the committees whose quorums a prepare certificate may have to include.
	Plan *proof.Plan
}

// SealViews is how many views in a row each leader of the seal has.
const SealViews = 2

func (c *Config) seals() bool { return c.Instance.Committee == proof.Fleet }

// stride returns the distance from one leader's first view to the next leader's.
func (c *Config) stride() uint32 {
	if c.seals() {
		return SealViews
	}
	return 1
}

// complete reports whether votes include a quorum of each committee that their statement names.
func (c *Config) complete(statement proof.Statement, signers proof.Signers) bool {
	return statement.Endorsers == 0 || c.seals() && c.Plan.Lacking(c.Group, statement.Endorsers, signers) == 0
}

// VerifyQuorum checks a prepare or commit certificate.
func (c *Config) VerifyQuorum(certificate *proof.Certificate) error {
	if !c.complete(certificate.Statement, certificate.Signers) {
		return ErrMisplaced
	}
	return c.Group.Verify(c.Scheme, certificate, c.Group.Quorum())
}

// Output is the work that a Replica has left for its caller.
type Output struct {
	// Accepted, Prepared and Entered must be durable before any of Votes leaves.
	Accepted []proof.Statement
	Prepared []*proof.Certificate
	Entered  []proof.Statement
	Summons  *proof.Certificate // goes before Entered
	// Votes go to the leader of their view, even if that is this member.
	Votes []*Vote
	// Certified and NewView are this leader's to announce to every member.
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
	// PassOver is how many of the first leaders it asks nothing of, when it complains.
	PassOver uint32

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
	called  *proof.Certificate // the last f+1 complaints, which outlast a restart and a second try
	report  *Vote

	failures   int // changes of leader since the last decision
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
		tally: NewTally(config.Group, config.Scheme), view: promises.View, called: promises.Summons,
		proven: map[proof.Statement]*proof.Certificate{},
	}
	for _, statement := range promises.Accepted {
		r.slot(statement.Sequence).accepted, r.view = &statement, max(r.view, statement.View)
	}
	for _, certificate := range promises.Prepared {
		s := r.slot(certificate.Sequence)
		s.seen, s.prepared, r.view = certificate, certificate, max(r.view, certificate.View)
	}
	if r.called != nil { // a member that was not voting has made no promise
		r.view = max(r.view, r.called.View)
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

// Accept prepares a digest, if that is permitted. The caller has found its contents valid, and has put them in
// the write-ahead log. Endorsers is for the seal; see proof.Statement.
func (r *Replica) Accept(sequence uint64, digest canon.Hash, endorsers proof.Committees) bool {
	if !r.Permits(sequence, digest) {
		return false
	}
	s := r.slot(sequence)
	if s.accepted == nil || s.accepted.View != r.view {
		s.accepted = &proof.Statement{
			Instance: r.Instance, Phase: proof.Prepare, View: r.view, Sequence: sequence, Digest: digest, Endorsers: endorsers,
		}
		r.out.Accepted = append(r.out.Accepted, *s.accepted)
	}
	// With the prepare certificate known already, the prepare vote would be of no use.
	if !r.voteToCommit(s) && (s.votes[0] == nil || s.votes[0].Statement != *s.accepted) {
		s.votes[0] = r.cast(&Vote{}, *s.accepted)
	}
	return true
}

// voteToCommit casts the seal's commit vote for what was accepted, if a quorum has prepared it in this view.
func (r *Replica) voteToCommit(s *slot) bool {
	if !r.seals() || !r.Voting || s.seen == nil || s.accepted == nil {
		return false
	}
	if s.seen.View != r.view || s.accepted.View != r.view || s.seen.Digest != s.accepted.Digest {
		return false
	}
	r.keep(s)
	statement := committing(s.seen.Statement)
	if s.votes[1] == nil || s.votes[1].Statement != statement {
		s.votes[1] = r.cast(&Vote{}, statement)
	}
	return true
}

// committing returns the commit vote that follows from a prepare certificate.
func committing(prepared proof.Statement) proof.Statement {
	prepared.Phase, prepared.Endorsers = proof.Commit, 0
	return prepared
}

// keep makes the highest prepare certificate the one that the member will report.
func (r *Replica) keep(s *slot) {
	if s.prepared != s.seen {
		s.prepared, r.out.Prepared = s.seen, append(r.out.Prepared, s.seen)
	}
}

// MayCommit reports whether a committee's member holds a certificate for exactly this prepare statement, and
// has not left its view.
func (r *Replica) MayCommit(prepared proof.Statement) bool {
	seen := r.peek(prepared.Sequence).seen
	return r.Voting && seen != nil && seen.Statement == prepared && prepared.View >= r.view
}

// Commit binds a committee's member to what MayCommit has allowed. The certificate proves that its view has
// begun, so a member that is behind enters it.
func (r *Replica) Commit(prepared proof.Statement) {
	if !r.MayCommit(prepared) {
		panic("pbft: a commit that MayCommit does not allow")
	}
	if prepared.View > r.view {
		r.enter(prepared.View)
	}
	r.keep(r.slot(prepared.Sequence))
}

// Succeeded tells a committee's member that one of its slots has been sealed, which ends any back-off.
func (r *Replica) Succeeded() { r.failures = 0 }

// Failures returns how many leaders the member has given up since the last decision. Silent successors, whose views
// it never enters, do not count.
func (r *Replica) Failures() int { return r.failures }

func (r *Replica) cast(vote *Vote, statement proof.Statement) *Vote {
	r.out.Votes = append(r.out.Votes, r.sign(vote, statement))
	return vote
}

func (r *Replica) sign(vote *Vote, statement proof.Statement) *Vote {
	vote.Statement, vote.Signers = statement, proof.NewSigners(len(r.Group.Members))
	vote.Signers.Add(r.seat)
	vote.Signature = r.Voter.Sign(statement.Message(r.Group.Roster.Network))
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
	var err error
	switch s := r.peek(c.Sequence); {
	case c.Instance != r.Instance || c.Phase < proof.Prepare || c.Phase > proof.Complaint:
		return ErrMisplaced
	case c.Phase == proof.Commit && !r.seals():
		return ErrMisplaced
	case c.Phase == proof.Complaint && c.View <= r.view:
		return nil
	case c.Phase == proof.Complaint && c.View%r.stride() == 0:
		err = r.Group.Verify(r.Scheme, c, r.blocking())
	case c.Phase == proof.Complaint && c.View != r.view+1:
		return nil // or any validator could call a far view of its own
	case c.Phase == proof.Complaint:
		err = r.verifyRetry(c)
	case !r.open(c.Sequence) || s.decided != nil || c.Phase == proof.Prepare && s.seen != nil && s.seen.View >= c.View:
		return nil
	default:
		err = r.VerifyQuorum(c)
	}
	if err != nil {
		return err
	}
	// A leader stops collecting once it has a certificate, so it must announce one that a liar has shown to it alone.
	// That goes for the complaints that call its view too: reports come only in answer to that announcement.
	called := c.Phase == proof.Complaint && r.Voting && r.Leader(c.View) == r.Self
	if called || c.Phase <= proof.Commit && c.View == r.view && r.Leading() {
		r.out.Certified = append(r.out.Certified, c)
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
		r.voteToCommit(s)
	case proof.Commit:
		r.slot(c.Sequence).decided, r.failures = c, 0
	default:
		r.enter(c.View)
		if r.summons = c; c.View%r.stride() == 0 {
			r.called, r.out.Summons = c, c
		}
	}
}

// Collect counts votes that were sent to this member as leader.
func (r *Replica) Collect(from ledger.ValidatorID, vote *Vote) error {
	if vote.Instance != r.Instance || !r.Group.Fits(vote.Signers) || r.Leader(vote.View) != r.Self {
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
	case !r.awaits(vote.Statement):
		return nil
	}
	r.tally.Add(from, vote)
	if sum := r.tally.Sum(vote.Statement, threshold, r.complete); sum != nil {
		r.tally.Drop(func(s proof.Statement) bool { return s == sum.Statement })
		r.out.Certified = append(r.out.Certified, &sum.Certificate)
		r.learn(&sum.Certificate)
	}
	return nil
}

// awaits reports whether a prepare or commit is for this leader's own proposal, and is still needed.
func (r *Replica) awaits(statement proof.Statement) bool {
	s := r.peek(statement.Sequence)
	if s.accepted == nil || s.accepted.View != r.view || s.decided != nil {
		return false
	}
	if statement == *s.accepted {
		return s.seen == nil || s.seen.View < r.view
	}
	return r.seals() && statement == committing(*s.accepted)
}

// Heard returns the members whose votes the leader has, in a phase of its view.
func (r *Replica) Heard(phase proof.Phase, sequence uint64) proof.Signers {
	return r.tally.Heard(func(s proof.Statement) bool {
		return s.Phase == phase && s.View == r.view && (phase == proof.Report || s.Sequence == sequence)
	})
}

// Sift throws out the forgeries among the votes of a phase. They are otherwise found only once they complete a quorum, and until
// then they hide whose votes are missing.
func (r *Replica) Sift(phase proof.Phase) {
	for _, statement := range r.tally.Statements() {
		if statement.Phase == phase && statement.View == r.view {
			r.tally.Sum(statement, 1, nil)
		}
	}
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

// CheckInvariants reports state that the rules should never reach.
func (r *Replica) CheckInvariants() error {
	for sequence, s := range r.slots {
		switch {
		case sequence <= r.base:
			return fmt.Errorf("sequence number %d is sealed, and not forgotten", sequence)
		case s.accepted != nil && s.accepted.View > r.view, s.prepared != nil && s.prepared.View > r.view:
			return fmt.Errorf("sequence number %d has a vote from beyond view %d", sequence, r.view)
		case s.prepared != nil && s.seen.View < s.prepared.View:
			return fmt.Errorf("sequence number %d is committed on a certificate that was never seen", sequence)
		case s.accepted != nil && s.accepted.View == r.view && r.locks[sequence] != nil && r.newView != nil &&
			s.votes[0] != nil && s.votes[0].View == r.view && r.locks[sequence].Digest != s.accepted.Digest:
			return fmt.Errorf("sequence number %d is prepared against its lock", sequence)
		}
	}
	return nil
}
