// Package catchup keeps a validator supplied with the past. It is pure.
package catchup

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/chain"
	"github.com/tidewater-ledger/tidewater/internal/journal"
	"github.com/tidewater-ledger/tidewater/internal/validator"
	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Replica runs a validator, and replaces it when a checkpoint is the quicker way to the present. It is
// not safe for concurrent use.
type Replica struct{ core *validator.Validator }

// New starts a replica on what its disk held. It takes the state over: the caller must keep no
// reference to it, or a restoration would need memory for two.
func New(now time.Time, config Config, disk Disk, state *chain.State, recovered journal.Live) *Replica {
	return &Replica{validator.New(now, config.Config, state, recovered)}
}

// Receive handles a message from an authenticated peer, other than those for Serve.
func (r *Replica) Receive(now time.Time, from wire.Peer, m wire.Message) {
	r.core.Receive(now, from, m)
}

// Link is as for a validator.
func (r *Replica) Link(now time.Time, peer ledger.ValidatorID, up bool) { r.core.Link(now, peer, up) }

// Step is as for a validator.
func (r *Replica) Step(now time.Time) (Effects, time.Time) {
	effects, deadline := r.core.Step(now)
	effects.Ahead = nil
	return Effects{Effects: effects, Keep: Keep{Committed: effects.Committed}}, deadline
}

// Status describes the replica.
func (r *Replica) Status() Status { return Status{Status: r.core.Status()} }
