package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// MaxForwarded bounds the Text of a Forward.
const MaxForwarded = 2 * ledger.MaxPayload

// Forward takes entries from one of a processor's clients to the one that writes, under protocol 4 or later. A validator
// passes it to the processor's other connections, and can neither read nor change it. Only the log answers it.
type Forward struct {
	Generation uint64 // in which alone they may be logged
	Sender     ledger.Nonce
	Number     uint64 // ascends for each sender
	Text       []byte // encrypted
}

// Code implements canon.Value.
func (m *Forward) Code(c *canon.Codec) {
	canon.U64(c, &m.Generation)
	m.Sender.Code(c)
	canon.U64(c, &m.Number)
	canon.Bytes(c, &m.Text, MaxForwarded)
}
