package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// MaxRoll bounds the nonces and the testimonies of a Roll.
const MaxRoll = 128

// Roll finds witnesses for neighbours that have just started. Without testimonies, it asks for the receiver's.
type Roll struct {
	Height      uint64
	Nonces      []ledger.Nonce
	Testimonies []Testimony
}

// Code implements canon.Value.
func (m *Roll) Code(c *canon.Codec) {
	m.codeQuestion(c)
	canon.Values(c, &m.Testimonies, MaxRoll)
}

func (m *Roll) codeQuestion(c *canon.Codec) {
	canon.U64(c, &m.Height)
	canon.Values(c, &m.Nonces, MaxRoll)
}

// Question names the height and the nonces.
func (m *Roll) Question() canon.Hash { return canon.SumOf("roll", canon.Func(m.codeQuestion)) }

// Testimony is a validator's word that its log ended at a Roll's height, after the Roll's nonces were made.
type Testimony struct {
	Witness   ledger.ValidatorID
	Prepared  canon.Hash // of what its Status would have there, or zero
	Signature keys.Signature
}

// Code implements canon.Value.
func (t *Testimony) Code(c *canon.Codec) {
	canon.U16(c, &t.Witness)
	t.Prepared.Code(c)
	c.Fixed(t.Signature[:])
}

// Message returns what the witness signs.
func (t *Testimony) Message(network, question canon.Hash) canon.Hash {
	return canon.Sum("testimony", network[:], question[:], t.Prepared[:])
}
