package follow

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
)

// A late block does not show whether the sources have failed or the fleet is slow. So a Writer that waits for one follows two
// more validators, and keeps the two that bring the next one first. If the old sources were not at fault, it waits longer next time.
//
// Lateness counts from when the last block could have come, and not from when it did. So sources gain nothing by holding back
// each block a little longer than the last.
//
// If blocks stay late whoever sends them, the fleet, the link or the Writer has too much to do. Each new stream would then repeat
// what is still queued from the last. So the Writer rests: it follows one validator, and tries no other. Afterwards it takes a second.

// mostCalls is how many pairs of rescuers are called for one block.
const mostCalls = 2

// A rest lasts at most restFactor times as long as blocks are late, and twice as long as the last. Its source may be a liar, and a
// lying leader can make blocks a little late whenever it likes. So only a deep queue earns a long rest, and many short rests do not.
const restFactor = 6

// These are in units.
const (
	// A rest begins once blocks have been over strainedBy late for strainedFor, although others have been tried.
	strainedBy, strainedFor = 2, 2
	// Rests are within these bounds. One that ended longestRest ago is forgotten.
	shortestRest, longestRest = 20, 160
	// Between two rests a second source has this long, or a slow liar could stay the only one.
	secondChance = 5
)

// rescue says when the sources are late, and what has been done about it.
type rescue struct {
	// lag is the least time from a recent header's date to its arrival, with any difference between the clocks, if it is known.
	lag   time.Duration
	known bool
	// extra is what rescues in vain have added to the patience.
	extra     time.Duration
	notBefore time.Time // lateness counts from no earlier

	// height, during a rescue, is that of the block after the late one. For the late one, the old sources have a head start.
	height  uint64
	cameAt  time.Time // that block, or zero
	calls   int
	againAt time.Time // when the rescuers may give way to two others

	lateSince time.Time // since when every block has been over strainedBy late, or zero
	tried     bool      // other sources, since a block was last on time
	rest      time.Duration
	restUntil time.Time
	queued    time.Duration // how much of lag is lateness that rests have yet to make up
	wariness  time.Duration // see wary
	again     bool          // the rest began while the Writer was wary from the one before
}

func (r *rescue) patience(e *env.Env) time.Duration { return e.Unit*3/2 + r.extra }

// onBlock takes the date of a header that has just been verified.
func (r *rescue) onBlock(e *env.Env, date int64) {
	lag := e.Now.Sub(time.Unix(0, date))
	if r.lag += e.Unit / 256; !r.known || lag < r.lag { // clocks drift
		r.lag, r.known, r.queued = lag, true, max(0, r.queued-max(0, r.lag-lag))
	}
	r.extra = max(0, r.extra-r.patience(e)/64)
	switch {
	case lag-r.lag <= strainedBy*e.Unit:
		r.lateSince, r.tried = time.Time{}, false
	case r.lateSince.IsZero():
		r.lateSince = e.Now
	case (r.tried || r.wary(e)) && e.Now.Sub(r.restUntil) >= secondChance*e.Unit && e.Now.Sub(r.lateSince) >= strainedFor*e.Unit:
		r.beginRest(e, lag)
	}
}

func (r *rescue) beginRest(e *env.Env, lag time.Duration) {
	if e.Now.Sub(r.restUntil) > longestRest*e.Unit {
		r.rest, r.wariness, r.queued = 0, 0, 0
	}
	bounded := func(d time.Duration) time.Duration { return min(max(d, shortestRest*e.Unit), longestRest*e.Unit) }
	queued := r.queued + lag - r.lag
	rest := bounded(min(2*r.rest, restFactor*queued))
	e.Event("resting", "blocks are %v late from every source, so one is followed for %v", queued.Round(time.Millisecond), rest.Round(time.Millisecond))
	*r = rescue{
		lag: lag, known: true, extra: r.extra, queued: queued,
		rest: rest, restUntil: e.Now.Add(rest), wariness: bounded(2 * r.wariness), again: r.wary(e),
	}
}

// wary is true during a rest, and for a time after it that doubles with each rest. A second source is then all that is tried.
func (r *rescue) wary(e *env.Env) bool { return e.Now.Before(r.restUntil.Add(r.wariness)) }

// leastPatience is how long any source may then be silent, since its first word waits behind all that is queued.
func (r *rescue) leastPatience(e *env.Env) time.Duration {
	if !r.wary(e) {
		return 0
	}
	return min(10*e.Unit+2*r.queued, 5*e.Unit<<maxStretch)
}

func (ss *Sources) resting() bool { return ss.head.Current() && !ss.env.Await(ss.rescue.restUntil) }

// stepRest keeps the source that brought the last block, unless there has been a timeout since. But rests in a row go to
// different sources, since a liar that has held blocks back can always stay just ahead of the one that makes up for that.
func (ss *Sources) stepRest() {
	if len(ss.list) < 2 || ss.failures > 0 {
		return
	}
	best := slices.MaxFunc(ss.list, func(a, b *source) int { return a.provedAt.Compare(b.provedAt) })
	if newest := ss.list[len(ss.list)-1]; ss.rescue.again && newest.heard {
		best = newest
	}
	for _, s := range slices.Clone(ss.list) {
		if s != best {
			ss.dismiss(s, "one stream is all that gets through")
		}
	}
}

func (ss *Sources) stepRescue() {
	r, e, head := &ss.rescue, ss.env, ss.head.Cursor()
	if r.height != 0 && head.Height >= r.height {
		ss.endRescue()
	}
	due := latest(time.Unix(0, head.Time).Add(r.lag), r.notBefore).Add(r.patience(e))
	// More copies would only slow an update that is arriving, or a fleet that needs long to send one.
	if due = latest(due, r.againAt, ss.stirredAt().Add(e.Unit)); !ss.busy || !r.known || !r.cameAt.IsZero() || ss.stretch > 0 || r.wary(e) ||
		!e.Await(due) {
		return
	}
	if r.height == 0 {
		r.calls = 0
	} else if r.calls == mostCalls || len(ss.spares.ids) == 0 { // the same validators would only begin again
		return
	}
	r.calls++
	for _, s := range slices.Clone(ss.list) {
		if s.rescuer = s.rescuer && r.height != 0; s.rescuer {
			ss.dismiss(s, "it has no later block either")
		}
	}
	r.height, r.againAt, ss.trialAt = head.Height+2, e.Now.Add(r.patience(e)*2/3), e.Now
	r.tried = true
	for range SourceCount {
		ss.addRandom()
	}
	e.Await(r.againAt)
}

// endRescue waits a moment for a second source to bring the block, and then drops the others.
func (ss *Sources) endRescue() {
	r, e := &ss.rescue, ss.env
	quick := slices.DeleteFunc(slices.Clone(ss.list), func(s *source) bool { return s.height < r.height })
	if r.cameAt.IsZero() {
		r.cameAt = e.Now
	}
	if len(quick) < SourceCount && !e.Await(r.cameAt.Add(e.Unit)) {
		return
	}
	if quick = quick[:min(len(quick), SourceCount)]; r.tried {
		r.extra = min(r.extra+r.patience(e), 4*e.Unit)
	} else if len(quick) > 0 && !quick[0].rescuer {
		r.extra = min(r.extra+r.patience(e)/4, 4*e.Unit)
	}
	for _, s := range slices.Clone(ss.list) {
		if !slices.Contains(quick, s) {
			ss.dismiss(s, "others were quicker after a late block")
		}
	}
	r.height, r.cameAt = 0, time.Time{}
}

// hear notes that a whole message has come from a source.
func (ss *Sources) hear(s *source) {
	s.heard, s.arrived, s.stirredAt = true, ss.arrivedFrom(s), time.Time{}
}

func (ss *Sources) arrivedFrom(s *source) uint64 {
	if ss.env.Config.Link == nil {
		return 0
	}
	return ss.env.Config.Link.Arrived(s.id)
}

// stirredAt returns when a part of an unfinished message was last seen to have come from any source.
func (ss *Sources) stirredAt() (at time.Time) {
	for _, s := range ss.list {
		if arrived := ss.arrivedFrom(s); arrived != s.arrived {
			s.arrived, s.stirredAt = arrived, ss.env.Now
		}
		at = latest(at, s.stirredAt)
	}
	return at
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
