package catchup

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

// Core lets tests stand in for the validator.
type Core = core

// NewWith is New with another validator.
func NewWith(now time.Time, config Config, disk Disk, state *chain.State, live wal.Live,
	start func(time.Time, validator.Config, *chain.State, wal.Live) Core) *Replica {
	return newReplica(now, config, disk, state, live, start)
}
