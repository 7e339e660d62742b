package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// GetMemoKeys asks for the log's first Count changes of memo keys. MemoKeys or a Refusal answers it.
type GetMemoKeys struct {
	Request uint64
	Count   uint32
}

// Code implements canon.Value.
func (m *GetMemoKeys) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U32(c, &m.Count)
}

// Answer returns what a validator says whose sealed books have these changes.
func (m *GetMemoKeys) Answer(sealed ledger.MemoChanges) Message {
	if int(m.Count) > len(sealed) {
		return &Refusal{Request: m.Request, Reason: Lagging, Detail: "fewer memo keys have been replaced"}
	}
	return &MemoKeys{Request: m.Request, Changes: sealed[:m.Count]}
}

// MemoKeys answers GetMemoKeys. A sealed tip proves it.
type MemoKeys struct {
	Request uint64
	Changes ledger.MemoChanges
}

// Code implements canon.Value.
func (m *MemoKeys) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	m.Changes.Code(c)
}

// MostToldChanges bounds a MemoKeys that a client sends unasked, to a validator that lacks its last seal.
const MostToldChanges = 256
