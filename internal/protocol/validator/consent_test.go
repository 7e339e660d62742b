package validator

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// processorsConsent has every processor say that it saw the log stop at this validator's block, and that its clock agrees.
func (v *Validator) processorsConsent(now time.Time, nonce ledger.Nonce) {
	v.HearProcessors(now, now, nonce)
}

// HearProcessors is the same with a clock of their own.
func (v *Validator) HearProcessors(now, clock time.Time, nonce ledger.Nonce) {
	for p := range v.state.Roster().Processors {
		v.Receive(now, wire.Peer{Role: wire.Processor, ID: uint16(p)}, &wire.Observation{Nonce: nonce, Clock: clock.UnixNano(), Height: v.state.Height(), Time: v.state.Time()})
	}
}
