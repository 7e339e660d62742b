package gateway

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file puts a payment's details into memos that only its two processors can read.

// memoContext ties a memo to one entry, so that it cannot be read in any other.
func (g *gateway) memoContext(sender ledger.ProcessorID, key ledger.Key) canon.Hash {
	return canon.Sum("memo", g.network[:], binary.BigEndian.AppendUint16(nil, uint16(sender)), key[:])
}

func loadMemoKey(keyFile string) (*keys.MemoPrivate, error) {
	key, err := config.LoadLongTermKey(keyFile, config.Processor)
	if err != nil {
		return nil, err
	}
	return key.Memo()
}

// wrongMemoKey returns a problem if other processors could not read this gateway's memos, nor it theirs.
func (g *gateway) wrongMemoKey() *api.Problem {
	if known := g.client.Roster().MemoKeys(g.Processor); len(known) > 0 && known[0] == g.memoKey.Public() {
		return nil
	}
	return api.Problemf(api.WrongKey, "the roster has another memo key for processor %d than this gateway's key file; "+
		"use the file that tidewater keygen or rotate-key wrote, or have an amendment replace the key", g.Processor)
}

// encrypt gives an entry its memo. If the other party has no sound key, the memo is for this processor alone, which still
// needs it to know the transaction again.
func (g *gateway) encrypt(e *ledger.Entry, other ledger.ProcessorID, details *iso20022.Details) {
	g.encryptTo(e, g.client.Roster().MemoKeys(other), details)
}

// encryptTo takes the other party's keys from the present one back. A former key is never used, since it may have been stolen.
func (g *gateway) encryptTo(e *ledger.Entry, known []keys.MemoPublic, details *iso20022.Details) {
	for _, key := range append(slices.Clip(known[:min(len(known), 1)]), g.memoKey.Public()) {
		if memo, err := g.memoKey.Encrypt(key, g.memoContext(g.Processor, e.Key), details.Encode()); err == nil {
			e.Memo = ledger.Memo(memo)
			return
		}
	}
}

// decrypt returns the details in the memo of an entry between two processors, of which this is one. A memo that cannot be
// read holds up no payment: its sender may lie, and a key may have been lost since.
func (g *gateway) decrypt(e *ledger.Entry, sender, receiver ledger.ProcessorID) (details iso20022.Details, read bool) {
	if e.Memo == "" {
		return details, false
	}
	// Whoever stole a former key can make memos under it, but cannot log one in another's entry, nor any since its replacement.
	for _, own := range append([]*keys.MemoPrivate{g.memoKey}, g.formerMemoKeys...) {
		candidates := g.client.Roster().MemoKeys(sender)
		if sender == g.Processor {
			candidates = append(g.client.Roster().MemoKeys(receiver), own.Public())
		}
		for _, key := range candidates {
			text, err := own.Decrypt(key, g.memoContext(sender, e.Key), []byte(e.Memo))
			if !errors.Is(err, keys.ErrUnreadable) {
				details, err = iso20022.DecodeDetails(text)
				return details, err == nil
			}
		}
	}
	return details, false
}
