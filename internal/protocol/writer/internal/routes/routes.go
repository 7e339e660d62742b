// Package routes chooses the slot for a bundle. A bundle's number decides its bucket, which has one slot in every
// round. Leaders' answers show when a bundle must leave to make a slot, and headers show which committees to go round.
package routes

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/peers"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// Margin is how long before the last moment a bundle is cut for its slot. Half of it may be lost to a busy writer.
	Margin = 12 * time.Millisecond
	// UnknownHop is allowed for the way to a leader that has not answered yet.
	UnknownHop = 20 * time.Millisecond
	// A leader's word moves the time to send to it by at most this from the median, so a liar can waste little.
	soonest, latest = -120 * time.Millisecond, 60 * time.Millisecond
	// maxDetour is how many slots in a row are passed over on suspicion alone.
	maxDetour = 2
	// A leader that has lost a bundle is avoided for so many windows, and for four times as long when it does so again.
	firstAvoidance, maxAvoidance = 2, 128
)

// Routes is where and when to send. No value of it can cause a wrong answer.
type Routes struct {
	params ledger.Params
	peers  *peers.Peers

	schedule     *proof.Schedule // the latest that a verified header named; nil before the first
	scheduleHash canon.Hash
	sealed       uint64 // the last header's round
	stalled      proof.Committees
	// behind is the least by which recent headers' times were behind this machine's clock when they came.
	behind      time.Duration
	heardHeader bool

	leaders map[ledger.ValidatorID]*leader
	usual   time.Duration // the median of their offsets, if any has one
	timed   bool
}

// leader is what has been learnt of one of the schedule's leaders.
type leader struct {
	// offset, if timed, is when a bundle must leave to be in time for its slot, counted from the slot's due time.
	// It covers the way there and any difference between the clocks.
	offset time.Duration
	timed  bool

	avoidedUntil, avoidance uint64 // in rounds
}

// Slot is a turn of one committee. The zero value stands for none.
type Slot struct {
	Round     uint64
	Committee int
	Plan      *proof.Plan
	Leader    ledger.ValidatorID
	CutAt     time.Time // when to send it the last bundle
}

// New returns Routes that know no schedule yet.
func New(params ledger.Params, p *peers.Peers) *Routes {
	return &Routes{params: params, peers: p, leaders: map[ledger.ValidatorID]*leader{}}
}

// Known reports whether a schedule has been adopted.
func (r *Routes) Known() bool { return r.schedule != nil }

// ScheduleHash returns the hash of the adopted schedule.
func (r *Routes) ScheduleHash() canon.Hash { return r.scheduleHash }

// SealedRound returns the round of the last verified header.
func (r *Routes) SealedRound() uint64 { return r.sealed }

// OnHeader takes in a verified header.
func (r *Routes) OnHeader(now time.Time, h *proof.Header) {
	r.sealed, r.stalled = h.Round, h.Stalled
	sample := now.Sub(time.Unix(0, h.Time))
	if !r.heardHeader {
		r.behind, r.heardHeader = sample, true
	}
	r.behind = min(sample, r.behind+(sample-r.behind)/8)
}

// Adopt takes a schedule that the last header names, and forgets those who no longer lead.
func (r *Routes) Adopt(schedule *proof.Schedule, hash canon.Hash) {
	r.schedule, r.scheduleHash = schedule, hash
	old := r.leaders
	r.leaders = map[ledger.ValidatorID]*leader{}
	for _, id := range r.Leaders() {
		r.leaders[id] = new(leader)
		if known := old[id]; known != nil {
			r.leaders[id] = known
		}
	}
}

// Leaders returns who leads each committee, in this epoch and in the next if that has been drawn.
func (r *Routes) Leaders() (ids []ledger.ValidatorID) {
	if r.schedule == nil {
		return nil
	}
	for _, plan := range [...]*proof.Plan{r.schedule.Plan, r.schedule.Early()} {
		for c := 0; plan != nil && c < len(plan.Committees); c++ {
			ids = append(ids, r.schedule.Leader(plan, c))
		}
	}
	return ids
}

// usualOffset returns the offset of a typical leader. Headers bound it: they come after their time, and soon after.
// Within those bounds it goes by what leaders have said, or else by this machine's own clock.
func (r *Routes) usualOffset() time.Duration {
	var offset time.Duration
	if r.timed {
		offset = r.usual
	}
	sealing := time.Duration(r.params.Window) * r.params.Round / 4
	return min(max(offset, r.behind-sealing), r.behind)
}

// slotAt returns the slot of a round that owns a bundle's bucket, or none if that round has no plan yet.
func (r *Routes) slotAt(round uint64, id ledger.BundleID) Slot {
	plan := r.schedule.PlanAt(round)
	if plan == nil {
		return Slot{}
	}
	c := r.params.CommitteeAt(round, r.params.LaneOf(id, plan.Epoch))
	s := Slot{Round: round, Committee: c, Plan: plan, Leader: r.schedule.Leader(plan, c)}
	usual := r.usualOffset()
	offset := usual - UnknownHop
	if l := r.leaders[s.Leader]; l.timed {
		offset = min(max(l.offset, usual+soonest), usual+latest)
	}
	s.CutAt = r.schedule.Due(r.params, round).Add(offset - Margin)
	return s
}

// Aim returns the first slot after a round that a bundle can still reach and that has room, going round committees
// that are stalled or suspected if it can. It returns none if the window has no such slot.
func (r *Routes) Aim(now time.Time, id ledger.BundleID, after uint64, hasRoom func(Slot) bool) Slot {
	if r.schedule == nil {
		return Slot{}
	}
	var fallback, suspected Slot
	passed, detour := uint64(0), 0
	first := max(after, r.sealed, r.schedule.RoundAt(r.params, now.Add(-r.usualOffset()-latest))) + 1
	for round := first; round <= r.sealed+r.params.Window && passed < r.params.Cycle() && detour <= maxDetour; round++ {
		s := r.slotAt(round, id)
		if s.Round == 0 {
			break
		}
		if now.After(s.CutAt.Add(Margin/2)) || !hasRoom(s) {
			continue
		}
		passed++
		switch {
		case r.peers.Down(s.Leader) || r.stalled.Has(s.Committee):
			fallback = firstOf(fallback, s)
		case r.leaders[s.Leader].avoidedUntil > r.sealed:
			suspected = firstOf(suspected, s)
			detour++
		default:
			return s
		}
	}
	return firstOf(suspected, fallback)
}

func firstOf(s, otherwise Slot) Slot {
	if s.Round != 0 {
		return s
	}
	return otherwise
}

// TimeLeader learns when a bundle that left at sentAt would just have been in time. It believes at once that it must
// send sooner, and only slowly that it may send later, which leaves room for the usual jitter.
func (r *Routes) TimeLeader(s Slot, sentAt time.Time, slack time.Duration) {
	l := r.leaders[s.Leader]
	if l == nil {
		return
	}
	sample := sentAt.Add(slack).Sub(r.schedule.Due(r.params, s.Round))
	switch {
	case !l.timed || slack < 0:
		l.offset, l.timed = sample, true
	case sample < l.offset:
		l.offset += (sample - l.offset) / 2
	default:
		l.offset += (sample - l.offset) / 4
	}
	var offsets []time.Duration
	for _, l := range r.leaders {
		if l.timed {
			offsets = append(offsets, l.offset)
		}
	}
	slices.Sort(offsets)
	r.usual, r.timed = offsets[(len(offsets)-1)/2], true
}

// Avoid goes round a leader that has lost a bundle for no reason that the log shows.
func (r *Routes) Avoid(id ledger.ValidatorID) {
	l := r.leaders[id]
	if l == nil || l.avoidedUntil > r.sealed {
		return
	}
	if r.sealed > l.avoidedUntil+r.params.Window {
		l.avoidance = 0 // it has behaved since
	}
	l.avoidance = min(max(4*l.avoidance, firstAvoidance*r.params.Window), maxAvoidance*r.params.Window)
	l.avoidedUntil = r.sealed + l.avoidance
}
