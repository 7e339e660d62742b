// Package validator is the pure protocol core.
package validator

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/chain"
	"github.com/tidewater-ledger/tidewater/internal/journal"
	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Validator is one validator's protocol. It is not safe for concurrent use.
type Validator struct{}

// New starts a validator on a state, which it takes over, and on what its journal held.
func New(now time.Time, config Config, state *chain.State, recovered journal.Live) *Validator {
	panic("todo")
}

// Receive handles a message from an authenticated peer. It ignores those that are served from disk:
// GetBlocks, Follow, GetReceipt and the requests for checkpoints.
func (v *Validator) Receive(now time.Time, from wire.Peer, m wire.Message) { panic("todo") }

// Link is a hint that the connection to a validator has just been made, or has broken or been refused.
func (v *Validator) Link(now time.Time, peer ledger.ValidatorID, up bool) { panic("todo") }

// Step acts on the inputs so far and on the time. Call it after one or more inputs, and at the deadline
// that it last returned.
func (v *Validator) Step(now time.Time) (effects Effects, deadline time.Time) { panic("todo") }

// Status describes the validator.
func (v *Validator) Status() Status { panic("todo") }
