package send

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// inquiry is the last time that a committee was asked for the processor's credit, and how much room its leader's batches leave.
// Only validators see other processors' bytes, so only they can show a small credit or share to be a lie.
type inquiry struct {
	leader ledger.ValidatorID
	next   uint64 // the round after which there may be another

	rooms, credits poll
}

// poll is a committee's answers to one question.
type poll struct {
	silent  []ledger.ValidatorID
	liars   int   // at most
	answers []int // ascending
}

func newPoll(members []ledger.ValidatorID) poll {
	return poll{silent: slices.Clone(members), liars: ledger.Faults(len(members))}
}

// add takes a member's answer, and returns as much as more than f have said. So liars can make the Writer overbook no honest leader.
func (p *poll) add(from ledger.ValidatorID, answer int) (believed int, known bool) {
	i := slices.Index(p.silent, from)
	if i < 0 {
		return 0, false
	}
	p.silent, p.answers = slices.Delete(p.silent, i, i+1), append(p.answers, answer)
	if slices.Sort(p.answers); len(p.answers) <= p.liars {
		return 0, false
	}
	return p.answers[len(p.answers)-1-p.liars], true
}

// inquireIfThrottled asks a slot's committee about a leader that has long given small shares or credits, while entries wait.
func (o *Outbox) inquireIfThrottled(s Slot) {
	sealed := o.routes.sealedRound()
	throttled := o.pending.Queued() > s.Share && o.routes.stingy(s.Leader) || o.pending.Queued() > 0 && o.credit.shortFor() > o.window()/2
	if sealed < o.inquiry.next || !throttled {
		return
	}
	members := s.Plan.Committees[s.Committee].Members
	o.inquiry = inquiry{leader: s.Leader, next: sealed + o.env.Params.Window, rooms: newPoll(members), credits: newPoll(members)}
	for _, id := range members {
		o.env.Send(id, &wire.Submit{})
	}
}
