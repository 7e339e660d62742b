package blocksync

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
)

const (
	// yieldFactor is how many times as long a replay pauses while the fleet's heights are slow.
	yieldFactor = 5
	// mostYielded bounds the delay of a replay by that, beyond a sixteenth of its time. After that it gains on the log by a
	// quarter at least, so neither liars nor a lasting overload can keep it behind.
	mostYielded = 10 * time.Second
)

// pulse follows the fleet's heights from behind, by the messages that are too early to be checked. Voters that share a machine
// with replaying validators, or serve them, have little time to spare, and a backlog would take the rest.
type pulse struct {
	height  uint64
	heardAt time.Time // of that height, first
	slowAt  time.Time // when a slow height last ended
	brisk   int       // how many in a row have been quick

	yielded   time.Duration
	yieldedAt time.Time
}

func (p *pulse) hear(e *env.Env, height uint64) {
	quiet := e.Now.Sub(p.heardAt)
	if height <= p.height && quiet < e.Timing.Tenure { // or a liar has named one far ahead
		return
	}
	if height == p.height+1 && quiet > slowHeight(e) {
		p.slowAt = e.Now
	}
	if height != p.height {
		if p.brisk++; height != p.height+1 || quiet > slowHeight(e)/2 {
			p.brisk = 0
		}
		p.height, p.heardAt = height, e.Now
	}
}

func slowHeight(e *env.Env) time.Duration { return e.Timing.Heartbeat / 3 }

// stretch returns how long to pause after a block that took so long to make, in place of the usual time: less beside a brisk
// fleet, and more beside a slow one. A fleet that has stopped altogether may be waiting for this validator.
func (p *pulse) stretch(e *env.Env, usual, made time.Duration) time.Duration {
	quiet := e.Now.Sub(p.heardAt)
	p.yielded, p.yieldedAt = max(p.yielded-e.Now.Sub(p.yieldedAt)/16, 0), e.Now
	if p.brisk >= nearBlocks && quiet < slowHeight(e)/2 {
		return usual * 2 / 3
	}
	if quiet > 2*e.Timing.Heartbeat || quiet < slowHeight(e) && e.Now.Sub(p.slowAt) > e.Timing.Heartbeat/2 {
		return usual
	}
	more := min((yieldFactor-1)*usual, e.Timing.Heartbeat/2)
	free := max(made*4/5-usual, 0)
	if p.yielded > mostYielded {
		more = min(more, free)
	}
	p.yielded += max(more-free, 0)
	return usual + more
}
