package client

import "time"

// beat is how often the loop shows that it is running, while the writer times answers.
const beat = 25 * time.Millisecond

// pulse finds the loop's own pauses, whether a long turn, the collector or the machine has caused them.
type pulse struct {
	taken bool      // the loop wakes at every beat
	last  time.Time // when it was last seen to run
}

// missed returns for how long the loop has not run when it should have. One late beat is no pause.
func (p *pulse) missed(now time.Time) (pause time.Duration) {
	if gap := now.Sub(p.last); p.taken && gap > 2*beat {
		pause = gap - beat
	}
	p.last = now
	return pause
}

// notePause tells the writer of any pause since the last call, and returns the time.
func (l *loop) notePause() time.Time {
	now := l.clock.now()
	l.writer.Paused(l.pulse.missed(now))
	return now
}
