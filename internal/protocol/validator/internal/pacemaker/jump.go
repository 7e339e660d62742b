package pacemaker

import "time"

// A header's time only grows, so one that a quorum seals by fast clocks stops the log until true clocks reach it. A jump does
// not show which of its sides was right. But a brief error shows by ending, so a validator waits a while before it believes one.

const (
	// largeJump is the least that is doubted. A smaller error costs less than the doubt would.
	largeJump = doubtFor
	doubtFor  = 15 * time.Second
)

// jump is how far the wall clock has moved ahead of the time that has passed, since it was last believed.
type jump struct {
	ahead time.Duration
	at    time.Time
}

// SawJump takes in by how much more the wall clock has moved than the monotonic one.
func (p *Pacemaker) SawJump(by time.Duration) {
	if by.Abs() < time.Second {
		return
	}
	if p.env.Now.Sub(p.jump.at) >= doubtFor {
		p.jump.ahead = 0
	}
	if p.jump = (jump{p.jump.ahead + by, p.env.Now}); p.DoubtsClock() {
		p.env.Event("clock_skew", "this validator's clock has jumped %v ahead, so it seals nothing for up to %v", p.jump.ahead.Round(time.Second), doubtFor)
	}
}

// DoubtsClock reports whether this validator must not date or vote for a header. A seal that agrees with its clock ends the doubt.
func (p *Pacemaker) DoubtsClock() bool {
	head := p.env.Log.Head()
	agrees := head != nil && p.env.Now.Sub(time.Unix(0, head.Header.Time)) < largeJump/2
	return p.jump.ahead > largeJump && !agrees && !p.env.Await(p.jump.at.Add(doubtFor))
}
