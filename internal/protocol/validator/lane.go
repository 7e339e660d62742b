package validator

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// lane is this validator's seat in a committee, for one epoch.
type lane struct {
	committee uint16
	members   []ledger.ValidatorID
	benched   bool
	replica   *pbft.Replica

	view      uint32
	active    bool
	viewSince time.Time
	viewRound uint64 // the last round that was due when the view began

	certified uint64    // the highest round known to be certified
	stalled   time.Time // since when the round after it has been due, or zero
	strikes   strikes
	proposed  uint64
	lead      time.Duration // how long before a round is due its leader proposes
	loudUntil uint64        // the round up to which this member advertises its committee's certificates

	nonces    []asked
	watch     watch
	neglect   bool // this leader ended the last epoch with a bundle left out
	suspected bool // of censorship, when last asked
	questions []question
}

func (l *lane) leader() ledger.ValidatorID { return l.replica.Leader(l.view) }

func (v *Validator) newLane() *lane {
	c := v.grid.self.row
	committee := &v.plan().Committees[c]
	l := &lane{
		committee: uint16(c), members: committee.Members, benched: committee.Benched,
		viewSince: v.now, certified: v.sealedRound(),
	}
	l.replica = v.newReplica(pbft.Config{
		Instance: proof.Instance{Committee: l.committee, Term: v.plan().Epoch}, Window: v.params.Window,
		Group: proof.Group{Roster: v.state.Roster(), Members: l.members}, Leader: committee.Leader,
	}, v.sealedRound())
	l.view, l.active = l.replica.View()
	return l
}

func (v *Validator) noticeLaneView() {
	l := v.lane
	view, active := l.replica.View()
	if view == l.view && active == l.active {
		return
	}
	if view != l.view {
		v.event("committee_view", "committee %d enters view %d", l.committee, view)
		v.patience.churn++
		l.strikes.pardon()
		l.nonces, l.watch.age, l.neglect, l.lead = nil, 0, false, 0
	}
	l.view, l.active, l.viewSince, l.viewRound = view, active, v.now, v.clock.last
	v.renewPool()
	v.announceNeighbours()
	v.early.stale = true
	v.retryEarly()
}

func (v *Validator) onCommitteeMessage(from ledger.ValidatorID, instance proof.Instance, m wire.Message) error {
	l := v.lane
	if l == nil || instance.Committee != l.committee {
		if m, ok := m.(*wire.Certified); ok {
			v.onForeignCertificate(offered{Certificate: &m.Certificate, from: from, at: v.now})
		}
		return nil
	}
	if !v.grid.sits(from, int(l.committee)) {
		return nil
	}
	switch m := m.(type) {
	case *wire.Vote:
		if m.Phase == proof.Complaint && m.View <= l.view {
			v.tellView(from, l.replica)
		}
		if !v.signedOnlyBy(l.replica.Group, m.Signers, from) {
			return pbft.ErrMisplaced
		}
		return l.replica.Collect(from, &m.Vote)
	case *wire.Certified:
		if from == l.leader() {
			v.repeatVote(from, l.replica, answerTo(m.Phase), m.Sequence)
		}
		return l.replica.Certified(&m.Certificate)
	case *wire.NewView:
		defer v.noticeLaneView() // its proposals may be next in line
		return l.replica.NewView(&m.NewView)
	case *wire.Behind:
		v.tellView(from, l.replica)
	}
	return nil
}

func (v *Validator) signedOnlyBy(group proof.Group, signers proof.Signers, id ledger.ValidatorID) bool {
	return group.Fits(signers) && signers.Count() == 1 && signers.Has(group.Seat(id))
}

func (v *Validator) flushLane() {
	l := v.lane
	out := v.drain(l.replica)
	for _, vote := range out.Votes {
		if xG && vote.Phase == proof.Commit {
			v.cast(v.collector(), &wire.Vote{Vote: *vote})
			continue
		}
		v.cast(l.replica.Leader(vote.View), &wire.Vote{Vote: *vote})
	}
	announce := func(m wire.Message) {
		for _, id := range l.members {
			v.send(id, m)
		}
	}
	for _, certificate := range out.Certified {
		m := &wire.Certified{Certificate: *certificate}
		if xG && m.Phase == proof.Commit && v.grid.places[v.seal.leader()].row != v.grid.self.row {
			v.send(v.seal.leader(), m)
		}
		if announce(m); answerTo(m.Phase) != 0 {
			v.ask(m, answerTo(m.Phase), m.Sequence)
		}
	}
	if out.NewView != nil { // this leaves before the view's proposals, which wait for the disk
		announce(&wire.NewView{NewView: *out.NewView})
	}
}

// fedUpWithLane reports whether the committee's leader is silent, slow or censoring.
//
// A fence is not progress: the timer runs from when the first uncertified slot fell due, however many
// are fenced meanwhile. While the seal stalls, no further slot falls due, and so it does not run.
func (v *Validator) fedUpWithLane() bool {
	l := v.lane
	if l.stalled.IsZero() && ledger.NextTurn(int(l.committee), l.certified) <= v.clock.last {
		l.stalled = v.now
	}
	if !l.stalled.IsZero() || !l.active {
		deadline := latest(l.stalled, l.viewSince).Add(l.replica.Patience(v.Timing.Committee))
		if v.reached(deadline) || v.gone(l.leader()) {
			return true
		}
	}
	return l.active && (v.censored() || l.strikes.out())
}

// censored reports whether the leader has left out a bundle or a nonce for too long.
func (v *Validator) censored() bool {
	l := v.lane
	censored := l.leader() != v.Self && (v.pool.oldest >= censoredAge || l.neglect || v.nonceNeglected())
	// A fence would explain it, and a member that has just started may have missed what was ordered.
	suspected := censored && !v.justFenced() && l.replica.Voting
	if suspected && !l.suspected {
		v.event("censorship_suspected", "committee %d, validator %d", l.committee, l.leader())
	}
	l.suspected = suspected
	return censored
}

func (l *lane) progress(round uint64) {
	if round > l.certified {
		l.certified, l.stalled = round, time.Time{}
	}
}

func (v *Validator) askView(of ledger.ValidatorID) {
	v.send(of, &wire.Behind{Instance: v.lane.replica.Instance})
}
