package liar

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Perjuries is how many ways FalseRoll has.
const Perjuries = 5

// FalseRoll passes off testimonies as the answer to a validator that has started at a height, with a nonce.
func FalseRoll(way int, m wire.Roll, height uint64, nonce ledger.Nonce) *wire.Roll {
	switch way { // the first leaves them as they are
	case 1:
		m.Nonces = []ledger.Nonce{nonce}
	case 2:
		m.Height = height
	case 3, 4: // one witness many times, under its own name or everyone's
		m.Testimonies = slices.Repeat(m.Testimonies[:1], wire.MaxRoll)
		for i := 0; way == 4 && i < wire.MaxRoll; i++ {
			m.Testimonies[i].Witness = ledger.ValidatorID(i)
		}
	}
	return &m
}

func keepTestimonies(l *Liar, m wire.Message) wire.Message {
	if roll, ok := m.(*wire.Roll); ok && len(roll.Testimonies) > 0 {
		l.roll = roll
	}
	return m
}

// perjure answers a validator's greeting with the last testimonies that have come by.
func perjure(l *Liar, to wire.Peer, m wire.Message) wire.Message {
	if status, ok := m.(*wire.Status); ok && to.Role == wire.Validator && l.roll != nil {
		return FalseRoll(int(status.Nonce[0])%Perjuries, *l.roll, l.Status().Height, status.Nonce)
	}
	return m
}
