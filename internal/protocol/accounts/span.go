package accounts

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Span is a processor's updates for Count blocks after a height.
//
// An update is shown to be complete by comparing its tip with that of the block before. A span is therefore
// fetched together with the update at After. That makes each answer prove itself, so that several spans can
// be fetched from different validators at once.
type Span struct {
	Processor ledger.ProcessorID
	After     uint64
	Count     int // from 1 to MaxSpan
}

// MaxSpan is the most blocks in a Span.
const MaxSpan = wire.MaxBlocks - 1

// Request returns the message that asks for the span.
func (s Span) Request(number uint64) *wire.GetUpdates {
	if s.After == 0 {
		return &wire.GetUpdates{Request: number, Processor: s.Processor, From: 1, Count: uint32(s.Count)}
	}
	return &wire.GetUpdates{Request: number, Processor: s.Processor, From: s.After, Count: uint32(s.Count) + 1}
}

// Verify checks an answer to Request, and returns one or more of the span's first updates, fit for
// Mirror.Apply. The roster must be the one that sealed them, or a later one.
func (s Span) Verify(scheme keys.Scheme, roster *ledger.Roster, updates []*proof.Update) ([]*proof.Update, error) {
	at := proof.Cursor{Header: roster.Network}
	var err error
	if s.After > 0 && len(updates) > 0 {
		at, err = updates[0].Cursor(s.Processor)
		if err != nil {
			return nil, err
		}
		updates = updates[1:]
	}
	if at.Height != s.After || len(updates) == 0 || len(updates) > s.Count {
		return nil, fmt.Errorf("%w: these are not the updates after height %d", proof.ErrInvalid, s.After)
	}
	for _, u := range updates {
		at, err = u.Check(at, s.Processor, true)
		if err != nil {
			return nil, err
		}
	}
	// Each header names the one before, so the last seal vouches for them all.
	last := &updates[len(updates)-1].Sealed
	if err := last.Verify(scheme, chain.RosterOf(roster, &last.Header)); err != nil {
		return nil, err
	}
	return updates, nil
}
