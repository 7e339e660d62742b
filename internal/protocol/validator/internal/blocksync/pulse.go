package blocksync

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
)

// pulse follows the fleet's heights from behind, by the messages that are too early to be checked.
type pulse struct {
	height  uint64
	heardAt time.Time // of that height, first
}

func (p *pulse) hear(e *env.Env, height uint64) {
	if height > p.height || height < p.height && e.Now.Sub(p.heardAt) >= e.Timing.Tenure { // a liar may have named one far ahead
		p.height, p.heardAt = height, e.Now
	}
}
