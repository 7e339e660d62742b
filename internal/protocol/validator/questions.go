package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// question is something that the leader has announced and needs votes on.
type question struct {
	message  wire.Message
	phase    proof.Phase // of the answers
	sequence uint64
	tries    int
	next     time.Time
}

// answerTo returns the phase of the votes that a certificate calls for, or 0.
func answerTo(phase proof.Phase) proof.Phase {
	switch phase {
	case proof.Prepare:
		return proof.Commit
	case proof.Complaint:
		return proof.Report
	}
	return 0
}

// ask notes a question, in place of any earlier one about the same sequence number.
func (v *Validator) ask(m wire.Message, phase proof.Phase, sequence uint64) {
	l := v.lane
	l.questions = slices.DeleteFunc(l.questions, func(q question) bool { return q.sequence == sequence })
	// A large batch may still be on its way, and a second copy would only hold up the next.
	patience := v.Timing.retry() * time.Duration(1+2*weight(m)/leastRoom)
	l.questions = append(l.questions, question{message: m, phase: phase, sequence: sequence, next: v.after(patience)})
}

// repeatQuestions asks the members that have not answered, in case a message was lost.
func (v *Validator) repeatQuestions() {
	l := v.lane
	l.questions = slices.DeleteFunc(l.questions, func(q question) bool {
		if l.leader() != v.Self || q.phase == proof.Report {
			return l.leader() != v.Self || l.active
		}
		return q.sequence <= v.sealedRound() || l.replica.Decision(q.sequence) != nil
	})
	for i := range l.questions {
		q := &l.questions[i]
		if !v.reached(q.next) {
			continue
		}
		q.tries++
		q.next = v.after(v.Timing.retry() << min(q.tries, 3))
		heard := l.replica.Heard(q.phase, q.sequence)
		for seat, id := range l.members {
			if !heard.Has(seat) && id != v.Self {
				v.cast(id, q.message)
			}
		}
	}
}

// repeatVote answers a question that has been asked again.
func (v *Validator) repeatVote(to ledger.ValidatorID, r *pbft.Replica, phase proof.Phase, sequence uint64) {
	if phase == 0 {
		return
	}
	if vote := r.Vote(phase, sequence); vote != nil {
		v.cast(to, &wire.Vote{Vote: *vote})
	}
}
