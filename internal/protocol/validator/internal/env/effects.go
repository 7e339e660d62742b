package env

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Effects is the work that inputs have left for the caller.
type Effects struct {
	// Save goes to the end of the write-ahead log, in order. It need not be durable until Cast says so.
	Save []wal.Record
	// Send may leave at once.
	Send []wire.Envelope
	// Cast holds votes and proposals. They may leave only when every record of this and all earlier
	// Effects is durable. One addressed to the validator itself is then handed to Receive.
	Cast []wire.Envelope
	// Committed lists newly sealed blocks, in order; Save has them too. Clients may be told at once,
	// since a quorum has everything behind a seal on disk.
	Committed []chain.Committed
	// Timelines has one element for each of Committed.
	Timelines []Timeline
	// Neighbours, if not nil, replaces the set of validators to stay connected to.
	Neighbours []ledger.ValidatorID
	// Events are for logs and metrics. The protocol does not depend on them.
	Events []Event
	// Evidence lists newly found equivocations, which the caller should keep.
	Evidence []Equivocation
	// Ahead, if not nil, is the verified head of a fleet that this validator is far behind, or whose
	// missing blocks peers no longer hold. The caller may restore its checkpoint and start again.
	Ahead *chain.Head
	// Fatal, if not nil, means that a sealed block contradicts this validator's state, that the state has broken
	// one of its invariants, or that the protocol is now one that this program does not know. It must stop.
	Fatal error
}

// Timeline is when a block passed each stage at this validator. A stage that it did not see is zero.
type Timeline struct {
	Due       time.Time `json:"due,omitzero"`       // its first round with a batch
	Spread    time.Time `json:"spread,omitzero"`    // that round's last batch came
	Certified time.Time `json:"certified,omitzero"` // and its last prepare certificate, at the seal's leader
	Drafted   time.Time `json:"drafted,omitzero"`   // the header came
	Accepted  time.Time `json:"accepted,omitzero"`  // it was checked and executed
	Prepared  time.Time `json:"prepared,omitzero"`  // a quorum had done so
}

// Event is something that a validator did or noticed. Kind is a short fixed name.
type Event struct {
	Kind   string
	Detail string
}
