package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// GetRevoked asks for the first Count users whom the asking processor has revoked. Only a tip of protocol 6 or later has any.
// Revoked or a Refusal answers it.
type GetRevoked struct {
	Request uint64
	Count   uint32
}

// Code implements canon.Value.
func (m *GetRevoked) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U32(c, &m.Count)
}

// Answer returns what a validator with these sealed books says to a peer.
func (m *GetRevoked) Answer(from Peer, sealed *ledger.Books) Message {
	book := sealed.Of(ledger.ProcessorID(from.ID))
	if from.Role != Processor || book == nil || int(m.Count) > len(book.Revoked) {
		return &Refusal{Request: m.Request, Reason: Lagging, Detail: "the asker has revoked fewer users"}
	}
	return &Revoked{Request: m.Request, Users: book.Revoked[:m.Count]}
}

// Revoked answers GetRevoked. A sealed tip proves it.
type Revoked struct {
	Request uint64
	Users   ledger.Users
}

// Code implements canon.Value.
func (m *Revoked) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	m.Users.Code(c)
}
