package pacemaker

import (
	"math"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// A header's time only grows, so one that a quorum seals by fast clocks stops the log until true clocks reach it. A validator therefore
// keeps count of how far its wall clock is beyond any time that it knows to have come: a sealed header's, or one that others have
// confirmed, and what the monotonic clock has counted since. Package rejoin decides whose word confirms a clock.

// Gap is the most by which a clock may be unproven. A smaller error costs less than the doubt would.
const Gap = wire.ClockGap

// jump is what is known of the wall clock.
type jump struct {
	unproven time.Duration
	at       time.Time // when it last jumped
}

// unknownClock is far from overflowing, whatever the clock does.
const unknownClock = math.MaxInt64 / 2

// watchClock takes in by how much more the wall clock has moved than the monotonic one since the last step. Only a step changes what
// is known of the clock, since any other input may come between a jump and the step that notices it.
func (p *Pacemaker) watchClock(jumped time.Duration) {
	if jumped.Abs() >= time.Second {
		p.jump = jump{p.jump.unproven + jumped, p.env.Now}
	}
	p.jump.unproven = min(p.jump.unproven, p.beyondLog())
	if jumped >= time.Second && p.DoubtsClock() {
		p.env.Event("clock_skew", "this validator's clock has jumped %v ahead, so it seals nothing while it doubts that", jumped.Round(time.Second))
	}
}

// proveClock follows a new header. A clock keeps credit for having gone back only as far as it is behind that header.
func (p *Pacemaker) proveClock() {
	lead := p.beyondLog()
	p.jump.unproven = max(min(p.jump.unproven, lead), min(lead, 0))
}

// beyondLog returns how far the clock is beyond the last header.
func (p *Pacemaker) beyondLog() time.Duration {
	head := p.env.Log.Head()
	if head == nil {
		return unknownClock
	}
	return p.env.Now.Sub(time.Unix(0, head.Header.Time))
}

// JumpedAt returns when the wall clock last jumped, or the zero time.
func (p *Pacemaker) JumpedAt() time.Time { return p.jump.at }

// DoubtsClock reports whether this validator must not date or vote for a header. A seal that agrees with its clock ends the doubt.
func (p *Pacemaker) DoubtsClock() bool { return p.jump.unproven > Gap }

// BelieveClock ends the doubt, until the clock jumps again.
func (p *Pacemaker) BelieveClock() { p.jump.unproven = 0 }
