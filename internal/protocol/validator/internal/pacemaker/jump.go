package pacemaker

import (
	"math"
	"time"
)

// A header's time only grows, so one that a quorum seals by fast clocks stops the log until true clocks reach it. A validator therefore
// keeps count of how far its wall clock is beyond any time that it knows to have come: a sealed header's, or one that others have
// confirmed, and what the monotonic clock has counted since. Package rejoin decides whose word confirms a clock.

// Gap is the most by which a clock may be unproven. A smaller error costs less than the doubt would.
const Gap = 15 * time.Second

// jump is what is known of the wall clock.
type jump struct {
	unproven time.Duration
	at       time.Time // when it last jumped
}

// unknownClock is far from overflowing, whatever the clock does.
const unknownClock = math.MaxInt64 / 2

// SawJump takes in by how much more the wall clock has moved than the monotonic one.
func (p *Pacemaker) SawJump(by time.Duration) {
	if by.Abs() < time.Second {
		return
	}
	if p.jump = (jump{p.jump.unproven + by, p.env.Now}); by > 0 && p.DoubtsClock() {
		p.env.Event("clock_skew", "this validator's clock has jumped %v ahead, so it seals nothing while it doubts that", by.Round(time.Second))
	}
}

// JumpedAt returns when the wall clock last jumped, or the zero time.
func (p *Pacemaker) JumpedAt() time.Time { return p.jump.at }

// DoubtsClock reports whether this validator must not date or vote for a header. A seal that agrees with its clock ends the doubt.
func (p *Pacemaker) DoubtsClock() bool {
	if head := p.env.Log.Head(); head != nil {
		p.jump.unproven = min(p.jump.unproven, p.env.Now.Sub(time.Unix(0, head.Header.Time)))
	}
	return p.jump.unproven > Gap
}

// BelieveClock ends the doubt, until the clock jumps again.
func (p *Pacemaker) BelieveClock() { p.jump.unproven = 0 }
