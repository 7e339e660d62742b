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

// mostCalls is how many pairs of rescuers are called for one block.
const mostCalls = 2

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

	tried bool // other sources, since a block was last on time
}

func (r *rescue) patience(e *env.Env) time.Duration { return e.Unit*3/2 + r.extra }

// onBlock takes the date of a header that has just been verified, and returns how late that is.
func (r *rescue) onBlock(e *env.Env, date int64) time.Duration {
	lag := e.Now.Sub(time.Unix(0, date))
	if r.lag += e.Unit / 256; !r.known || lag < r.lag { // clocks drift
		r.lag, r.known = lag, true
	}
	r.extra = max(0, r.extra-r.patience(e)/64)
	return lag - r.lag
}

func (ss *Sources) stepRescue() {
	r, e, head := &ss.rescue, ss.env, ss.head.Cursor()
	if r.height != 0 && head.Height >= r.height {
		ss.endRescue()
	}
	due := latest(time.Unix(0, head.Time).Add(r.lag), r.notBefore).Add(r.patience(e))
	// More copies would only slow an update that is arriving, or a fleet that needs long to send one.
	if due = latest(due, r.againAt, ss.stirredAt().Add(e.Unit)); !ss.busy || !r.known || !r.cameAt.IsZero() || ss.stretch > 0 || ss.queued() ||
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
