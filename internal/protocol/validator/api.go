package validator

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Config is what a validator is, apart from its state.
type Config struct {
	Self     ledger.ValidatorID
	Identity *keys.Private
	Voter    keys.Voter
	Scheme   keys.Scheme
	Timing   Timing
	// WholeBytes, if over 256 KiB, is the largest batch that this validator sends whole when it leads.
	WholeBytes int
	// Nonce must be new and unguessable at every start. It also seeds the choice of peers.
	Nonce ledger.Nonce
	// TrustJournal is an operator's word that an empty or damaged journal hides no vote that matters.
	// The validator then resumes after a blackout as if its journal were intact.
	TrustJournal bool
}

// Timing is a validator's patience. No value of it can cause a wrong answer.
type Timing struct {
	Heartbeat  time.Duration // between rounds when the network is idle
	Grace      time.Duration // for a late slot, before it is fenced
	Committee  time.Duration // for a due slot, before complaining of the committee's leader
	Seal       time.Duration // for a due seal, before complaining of its leader
	Skip       time.Duration // for a sign of life from a successor, before trying the next
	Aggregator time.Duration // for a row that is later than the others, before going round its aggregator
	Fetch      time.Duration // for a batch that should have come, before asking for it
	Resume     time.Duration // for the fleet to move without this validator, before trusting its journal
}

// DefaultTiming scales with the round, but not below what a wide-area network needs.
func DefaultTiming(round time.Duration) Timing {
	unit := max(round, 200*time.Millisecond)
	return Timing{
		Heartbeat: 5 * unit, Grace: unit, Committee: 3 * unit, Seal: 5 * unit,
		Skip: unit * 3 / 4, Aggregator: unit / 2, Fetch: unit / 5, Resume: 10 * unit,
	}
}

// retry is how long a question may go unanswered before it is asked again.
func (t Timing) retry() time.Duration { return 2 * t.Aggregator }

// Check reports timers that would work against each other.
func (t Timing) Check(round time.Duration) error {
	switch {
	case min(t.Grace, t.Skip, t.Aggregator, t.Fetch) <= 0:
		return errors.New("the grace and the skip, aggregator and fetch timeouts must be positive")
	case t.Heartbeat < round:
		return fmt.Errorf("the heartbeat (%v) is shorter than a round (%v)", t.Heartbeat, round)
	case t.Committee <= round:
		return fmt.Errorf("the committee timeout (%v) must exceed a round (%v), or every leader is replaced", t.Committee, round)
	case t.Seal <= t.Aggregator+t.Fetch:
		return fmt.Errorf("the seal timeout (%v) leaves no time to replace an aggregator and fetch a batch", t.Seal)
	case t.Resume < t.Seal:
		return fmt.Errorf("resuming (%v) must wait at least for the seal timeout (%v)", t.Resume, t.Seal)
	}
	return nil
}

// Effects is the work that inputs have left for the caller.
type Effects struct {
	// Save goes to the end of the journal, in order. It need not be durable until Cast says so.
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
	Ahead *proof.Sealed
	// Fatal, if not nil, means that a sealed block contradicts this validator's state. It must stop.
	Fatal error
}

// Timeline is when a block passed each stage at this validator. A stage that it did not see is zero.
type Timeline struct {
	Due       time.Time `json:"due,omitzero"`       // its first round
	Spread    time.Time `json:"spread,omitzero"`    // that round's last batch came
	Certified time.Time `json:"certified,omitzero"` // and the last of its certificates that comes here
	Drafted   time.Time `json:"drafted,omitzero"`   // the header came
	Accepted  time.Time `json:"accepted,omitzero"`  // it was checked and executed
	Prepared  time.Time `json:"prepared,omitzero"`  // a quorum had done so
}

// Event is something that a validator did or noticed. Kind is a short fixed name.
type Event struct {
	Kind   string
	Detail string
}

// Equivocation proves that a leader signed two proposals for one sequence number and view.
type Equivocation struct {
	Signer     ledger.ValidatorID `json:"signer"`
	Statements [2]proof.Statement `json:"statements"`
	Signatures [2]keys.Signature  `json:"signatures"` // of each statement's ProposalMessage
}

// Status is a validator's view of itself.
type Status struct {
	Position       uint64 `json:"position"`
	Height         uint64 `json:"height"`
	Round          uint64 `json:"round"`
	Epoch          uint64 `json:"epoch"`
	Committee      int    `json:"committee"` // -1 without a seat
	LeadsCommittee bool   `json:"leads_committee"`
	LeadsSeal      bool   `json:"leads_seal"`
	// Voting means that it votes on seals and, if it has a seat, in its committee.
	Voting bool `json:"voting"`
	// Current means that it has reached the present since it started, and so may answer clients.
	Current       bool   `json:"current"`
	CommitteeView uint32 `json:"committee_view"`
	SealView      uint32 `json:"seal_view"`
	KnownHeight   uint64 `json:"known_height"` // the highest that it has seen proof of
	PooledBytes   int    `json:"pooled_bytes"`
	// Awaited lists the committees whose batch for the next round is due and has not come.
	Awaited []int `json:"awaited"`
}
