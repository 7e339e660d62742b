package validator

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// processorsConsent has every processor say that it knows of no later block, and that its clock agrees.
func (v *Validator) processorsConsent(now time.Time, nonce ledger.Nonce) {
	for p := range v.state.Roster().Processors {
		v.Receive(now, wire.Peer{Role: wire.Processor, ID: uint16(p)}, &wire.Observation{Nonce: nonce, Clock: now.UnixNano()})
	}
}
