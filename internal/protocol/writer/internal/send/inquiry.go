package send

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// inquiry is the last time that a committee was asked how much room its leader's batches leave. Only validators see other
// processors' bytes, so only they can show a small share to be a lie.
type inquiry struct {
	leader ledger.ValidatorID
	next   uint64 // the round after which there may be another
	silent []ledger.ValidatorID
	rooms  []int // ascending
}

// inquireIfThrottled asks a slot's committee about a leader that has long given small shares, while entries wait.
func (o *Outbox) inquireIfThrottled(s Slot) {
	sealed := o.routes.sealedRound()
	if sealed < o.inquiry.next || o.pending.Queued() <= s.Share || !o.routes.stingy(s.Leader) {
		return
	}
	members := s.Plan.Committees[s.Committee].Members
	o.inquiry = inquiry{leader: s.Leader, next: sealed + o.env.Params.Window, silent: slices.Clone(members)}
	for _, id := range members {
		o.env.Send(id, &wire.Submit{})
	}
}

// onRoom takes a member's answer. It believes as much as more than f have said, so liars can make it overbook no honest leader.
func (o *Outbox) onRoom(from ledger.ValidatorID, room int) {
	q := &o.inquiry
	i := slices.Index(q.silent, from)
	if i < 0 {
		return
	}
	q.silent, q.rooms = slices.Delete(q.silent, i, i+1), append(q.rooms, room)
	slices.Sort(q.rooms)
	if honest := len(q.rooms) - 1 - ledger.Faults(int(o.env.Params.CommitteeSize)); honest >= 0 {
		o.routes.onRoom(q.leader, q.rooms[honest])
	}
}
