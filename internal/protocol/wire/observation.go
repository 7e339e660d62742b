package wire

import (
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// ClockGap is the most by which a validator's clock may be ahead of a processor's, and still agree with it.
const ClockGap = 15 * time.Second

// Inquiry asks a processor or a validator what it last saw of the log, and what time it is. It is sent under every protocol.
type Inquiry struct {
	Nonce  ledger.Nonce // of the asker's start
	Height uint64       // the asker's; a client that has a later seal shows that too
}

// Code implements canon.Value.
func (m *Inquiry) Code(c *canon.Codec) {
	m.Nonce.Code(c)
	canon.U64(c, &m.Height)
}

// Observation answers an Inquiry. It proves nothing, so it can give or withhold only its sender's own consent.
// One that has only a Clock comes unasked, from a client that has watched the log run over ClockGap beyond that.
type Observation struct {
	Nonce ledger.Nonce
	Clock int64 // the sender's, in Unix nanoseconds
	// The rest is from a header, and is zero where the sender does not know it. A validator names its last. A client names one that the
	// asker has lost, or the asker's own if a restart order goes on from that, or else the last that it saw while that was new.
	// It gives a Time only for one that it saw so. With such a sighting, or with nothing, it gives its Company in place of a Roster.
	Height, Position uint64
	Time             int64
	Roster           canon.Hash
}

// Code implements canon.Value.
func (m *Observation) Code(c *canon.Codec) {
	m.Nonce.Code(c)
	canon.U64(c, &m.Clock)
	canon.U64(c, &m.Height)
	canon.U64(c, &m.Position)
	canon.U64(c, &m.Time)
	m.Roster.Code(c)
}
