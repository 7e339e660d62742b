package blocksync

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
)

// pulse follows the fleet's heights from behind, by the messages that are too early to be checked.
type pulse struct {
	height  uint64
	heardAt time.Time // of that height, first
	brisk   int       // how many in a row have been quick
}

func (p *pulse) hear(e *env.Env, height uint64) {
	quiet := e.Now.Sub(p.heardAt)
	if height == p.height || height < p.height && quiet < e.Timing.Tenure { // or a liar has named one far ahead
		return
	}
	if p.brisk++; height != p.height+1 || quiet > quickHeight(e) {
		p.brisk = 0
	}
	p.height, p.heardAt = height, e.Now
}

func quickHeight(e *env.Env) time.Duration { return e.Timing.Heartbeat / 6 }

// shorten returns how long to pause after a block, in place of the usual time: less beside a fleet that has time to spare.
func (p *pulse) shorten(e *env.Env, usual time.Duration) time.Duration {
	if p.brisk >= nearBlocks && e.Now.Sub(p.heardAt) < quickHeight(e) {
		return usual / 2
	}
	return usual
}
