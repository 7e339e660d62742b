package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// GetTips asks for all tips of a block of protocol 6 or later. Of processors, only the authority may. Tips or a Refusal answers it.
type GetTips struct {
	Request uint64
	Height  uint64
}

// Code implements canon.Value.
func (m *GetTips) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U64(c, &m.Height)
}

// Tips answers GetTips. The block's header proves it.
type Tips struct {
	Request uint64
	Tips    []ledger.Tip
}

// Code implements canon.Value.
func (m *Tips) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Values(c, &m.Tips, ledger.MaxTips)
}
