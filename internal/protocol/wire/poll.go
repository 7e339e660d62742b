package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Poll asks a validator to pledge that it knows no roster but the one that is named. It passes a processor's on to the rest of its
// committee, and their pledges back, so that a client can hear from the whole fleet on a few connections.
type Poll struct {
	Nonce  ledger.Nonce
	Roster canon.Hash
}

// Code implements canon.Value.
func (m *Poll) Code(c *canon.Codec) {
	m.Nonce.Code(c)
	m.Roster.Code(c)
}

// Digest is what a Pledge signs.
func (m *Poll) Digest() canon.Hash { return canon.SumOf("pledge", m) }

// Pledge answers a Poll. A validator that is not current, or has another roster, says nothing.
type Pledge struct {
	Nonce     ledger.Nonce
	Validator ledger.ValidatorID
	Signature keys.Signature // by its identity key, as an answer on a connection would be
}

// Code implements canon.Value.
func (m *Pledge) Code(c *canon.Codec) {
	m.Nonce.Code(c)
	canon.U16(c, &m.Validator)
	c.Fixed(m.Signature[:])
}
