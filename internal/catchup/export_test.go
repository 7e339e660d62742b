package catchup

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/chain"
	"github.com/tidewater-ledger/tidewater/internal/journal"
	"github.com/tidewater-ledger/tidewater/internal/validator"
)

// Core lets tests stand in for the validator.
type Core = core

// NewWith is New with another validator.
func NewWith(now time.Time, config Config, disk Disk, state *chain.State, live journal.Live,
	start func(time.Time, validator.Config, *chain.State, journal.Live) Core) *Replica {
	return newReplica(now, config, disk, state, live, start)
}
