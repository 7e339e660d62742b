package writer

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// margin is how long before the last moment a bundle is cut for its slot. Half of it may be lost to a busy writer.
	margin = 12 * time.Millisecond
	// unknownHop is allowed for the way to a leader that has not answered yet.
	unknownHop = 20 * time.Millisecond
	// A leader's word moves the time to send to it by at most this from the median, so a liar can waste little.
	soonest, latest = -120 * time.Millisecond, 60 * time.Millisecond
	// maxDetour is how many slots in a row are passed over on suspicion alone.
	maxDetour = 2
	// A leader that has lost a bundle is avoided for so many windows, and for four times as long when it does so again.
	firstAvoidance, maxAvoidance = 2, 128
)

// routes is where and when to send. No value of it can cause a wrong answer.
type routes struct {
	params       ledger.Params
	schedule     *proof.Schedule // the latest that a verified header named; nil before the first
	scheduleHash canon.Hash
	staleSince   time.Time // since when the last header has named another, or zero
	sealed       uint64    // that header's round
	stalled      proof.Committees
	// behind is the least by which recent headers' times were behind this machine's clock when they came.
	behind      time.Duration
	heardHeader bool

	leaders map[ledger.ValidatorID]*leader
	usual   time.Duration // the median of their offsets, if any has one
	timed   bool
	down    map[ledger.ValidatorID]bool
	// changed means that a leader, a link or a source may be different since the last Step.
	changed    bool
	neighbours []ledger.ValidatorID
}

// leader is what has been learnt of one of the schedule's leaders.
type leader struct {
	// offset, if timed, is when a bundle must leave to be in time for its slot, counted from the slot's due time.
	// It covers the way there and any difference between the clocks.
	offset time.Duration
	timed  bool

	avoidedUntil, avoidance uint64 // in rounds
}

// slot is a turn of one committee.
type slot struct {
	round     uint64 // 0 for none
	committee int
	plan      *proof.Plan
	leader    ledger.ValidatorID
	cutAt     time.Time // when to send it the last bundle
}

func newRoutes(params ledger.Params) routes {
	return routes{params: params, leaders: map[ledger.ValidatorID]*leader{}, down: map[ledger.ValidatorID]bool{}}
}

// onHeader takes in a verified header.
func (r *routes) onHeader(now time.Time, h *proof.Header) {
	r.sealed, r.stalled = h.Round, h.Stalled
	sample := now.Sub(time.Unix(0, h.Time))
	if !r.heardHeader {
		r.behind, r.heardHeader = sample, true
	}
	r.behind = min(sample, r.behind+(sample-r.behind)/8)
}

// adopt takes a schedule that the last header names, and forgets those who no longer lead.
func (r *routes) adopt(schedule *proof.Schedule, hash canon.Hash) {
	r.schedule, r.scheduleHash, r.changed = schedule, hash, true
	old := r.leaders
	r.leaders = map[ledger.ValidatorID]*leader{}
	for _, id := range r.leaderIDs() {
		r.leaders[id] = new(leader)
		if known := old[id]; known != nil {
			r.leaders[id] = known
		}
	}
}

func (r *routes) leaderIDs() (ids []ledger.ValidatorID) {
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
func (r *routes) usualOffset() time.Duration {
	var offset time.Duration
	if r.timed {
		offset = r.usual
	}
	sealing := time.Duration(r.params.Window) * r.params.Round / 4
	return min(max(offset, r.behind-sealing), r.behind)
}

// slotAt returns the slot of a round that owns a bundle's bucket, or none if that round has no plan yet.
func (r *routes) slotAt(round uint64, id ledger.BundleID) slot {
	plan := r.schedule.PlanAt(round)
	if plan == nil {
		return slot{}
	}
	c := r.params.CommitteeAt(round, r.params.LaneOf(id, plan.Epoch))
	s := slot{round: round, committee: c, plan: plan, leader: r.schedule.Leader(plan, c)}
	usual := r.usualOffset()
	offset := usual - unknownHop
	if l := r.leaders[s.leader]; l.timed {
		offset = min(max(l.offset, usual+soonest), usual+latest)
	}
	s.cutAt = r.schedule.Due(r.params, round).Add(offset - margin)
	return s
}

// aim returns the first slot after a round that a bundle can still reach and that has room, going round committees
// that are stalled or suspected if it can. It returns none if the window has no such slot.
func (r *routes) aim(now time.Time, id ledger.BundleID, after uint64, hasRoom func(slot) bool) slot {
	if r.schedule == nil {
		return slot{}
	}
	var fallback, suspected slot
	passed, detour := uint64(0), 0
	first := max(after, r.sealed, r.schedule.RoundAt(r.params, now.Add(-r.usualOffset()-latest))) + 1
	for round := first; round <= r.sealed+r.params.Window && passed < r.params.Cycle() && detour <= maxDetour; round++ {
		s := r.slotAt(round, id)
		if s.round == 0 {
			break
		}
		if now.After(s.cutAt.Add(margin/2)) || !hasRoom(s) {
			continue
		}
		passed++
		switch {
		case r.down[s.leader] || r.stalled.Has(s.committee):
			fallback = firstOf(fallback, s)
		case r.leaders[s.leader].avoidedUntil > r.sealed:
			suspected = firstOf(suspected, s)
			detour++
		default:
			return s
		}
	}
	return firstOf(suspected, fallback)
}

func firstOf(s, otherwise slot) slot {
	if s.round != 0 {
		return s
	}
	return otherwise
}

// timeLeader learns when a bundle that left at sentAt would just have been in time. It believes at once that it must
// send sooner, and only slowly that it may send later, which leaves room for the usual jitter.
func (r *routes) timeLeader(s slot, sentAt time.Time, slack time.Duration) {
	l := r.leaders[s.leader]
	if l == nil {
		return
	}
	sample := sentAt.Add(slack).Sub(r.schedule.Due(r.params, s.round))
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

// avoid goes round a leader that has lost a bundle for no reason that the log shows.
func (r *routes) avoid(id ledger.ValidatorID) {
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

// adoptRoutes takes from the sources the roster and the schedule that the last header names.
func (w *Writer) adoptRoutes() {
	r := &w.routes
	for _, s := range w.following.sources {
		if w.log.resumed {
			w.adoptRoster(s)
		}
		if s.routes != nil && s.scheduleHash == w.log.schedule && r.scheduleHash != w.log.schedule {
			r.adopt(&s.routes.Schedule, s.scheduleHash)
		}
	}
	if r.scheduleHash == w.log.schedule || !w.log.current {
		r.staleSince = time.Time{}
		return
	}
	if r.staleSince.IsZero() {
		r.staleSince = w.now
	}
	if !w.due(r.staleSince.Add(5 * w.unit)) {
		return
	}
	r.staleSince = w.now
	for _, s := range slices.Clone(w.following.sources) {
		w.drop(s, "it withholds the schedule")
	}
}

// stepNeighbours keeps connections warm to all who are likely to be needed in a hurry.
func (w *Writer) stepNeighbours() {
	r := &w.routes
	if !r.changed {
		return
	}
	ids := slices.Compact(slices.Sorted(slices.Values(append(w.sourceIDs(), r.leaderIDs()...))))
	if !slices.Equal(ids, r.neighbours) {
		r.neighbours, w.out.Neighbours = ids, append([]ledger.ValidatorID{}, ids...)
	}
	r.changed = false
}
