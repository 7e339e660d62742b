package wire

import (
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Several messages hold every amendment since genesis, and those can come to far more than a frame. So a connection
// carries a long history apart from them: once, in pieces, and only what the other side lacks. These messages are for
// that, and never get beyond package mesh.

// ShortHistory is the most bytes of amendments that stay in their message.
const ShortHistory = 32 << 10

// Latest returns as many of the last amendments as stay in a message. A client sends more only to a validator that wants them.
func Latest(history []*ledger.Amendment) []*ledger.Amendment {
	room := ShortHistory
	for i, a := range slices.Backward(history) {
		if room -= len(canon.Encode(a)); room < 0 {
			return history[i+1:]
		}
	}
	return history
}

// Amended names the roster after a number of amendments.
type Amended struct {
	Count uint32
	Hash  canon.Hash
}

// AmendedOf returns a roster's name.
func AmendedOf(r *ledger.Roster) Amended { return Amended{uint32(len(r.Amendments)), r.Hash} }

// Code implements canon.Value.
func (a *Amended) Code(c *canon.Codec) {
	canon.U32(c, &a.Count)
	a.Hash.Code(c)
}

// maxHeard is room for steps that double, back from ledger.MaxAmendments.
const maxHeard = 16

// Knows opens a connection, and says which amendments need not be sent on it.
type Knows struct {
	Own Amended // the sender's roster
	// Heard is the longest that peers have sent it, which may be of another history, and ever fewer of its forerunners.
	Heard []Amended
}

// Code implements canon.Value.
func (m *Knows) Code(c *canon.Codec) {
	m.Own.Code(c)
	canon.Values(c, &m.Heard, maxHeard)
}

// Amendments is a piece of a history, after its first Skipped amendments.
type Amendments struct {
	Skipped uint32
	Piece   []*ledger.Amendment
}

// Code implements canon.Value.
func (m *Amendments) Code(c *canon.Codec) {
	canon.U32(c, &m.Skipped)
	ledger.CodeAmendments(c, &m.Piece)
}

// Abridged is the frame of a message without its history of amendments, which the receiver has.
type Abridged struct {
	History Amended
	Frame   []byte
}

// Code implements canon.Value.
func (m *Abridged) Code(c *canon.Codec) {
	m.History.Code(c)
	canon.Bytes(c, &m.Frame, math.MaxInt32)
}

// HistoryOf returns a copy of a message that holds a history of amendments, and where in the copy that is.
// For other messages it returns nil.
func HistoryOf(m Message) (Message, *[]*ledger.Amendment) {
	switch m := m.(type) {
	case *Status:
		c := *m
		return &c, &c.Amendments
	case *Holdings:
		c := *m
		return &c, &c.Amendments
	case *Routes:
		c := *m
		return &c, &c.Amendments
	case *Manifest:
		c := *m.Manifest
		return &Manifest{m.Request, &c}, &c.Amendments
	case *Receipt:
		c := *m.Receipt
		return &Receipt{m.Request, &c}, &c.Proof.Amendments
	}
	return nil, nil
}
