// Package memos encrypts the details of ISO 20022, so that only the two processors of a payment can read them. The client
// encrypts other memos, under another context, so neither kind can pass for the other.
package memos

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Keyring holds a processor's memo keys. It is safe for concurrent use.
type Keyring struct {
	Network   canon.Hash
	Processor ledger.ProcessorID
	// Own, Known and Kept are the client's OwnMemoKeys, MemoKeysAt and Taggers.
	Own   func() ([]*keys.MemoPrivate, error)
	Known func(p ledger.ProcessorID, position uint64) []keys.MemoPublic
	Kept  func() []keys.Tagger
}

// own cannot fail, since a gateway derives each memo key before the log can name it.
func (k *Keyring) own() []*keys.MemoPrivate {
	own, _ := k.Own()
	return own
}

// memoContext ties a memo to one entry, so that it cannot be read in any other.
func (k *Keyring) memoContext(sender ledger.ProcessorID, key ledger.Key) canon.Hash {
	return canon.Sum("memo", k.Network[:], binary.BigEndian.AppendUint16(nil, uint16(sender)), key[:])
}

// CheckKey returns a problem if other processors could not read this gateway's memos, nor it theirs.
func (k *Keyring) CheckKey() *api.Problem {
	if known := k.Known(k.Processor, math.MaxUint64); len(known) > 0 && known[0] == k.own()[0].Public() {
		return nil
	}
	return api.Problemf(api.WrongKey, "the log has another memo key for processor %d than this gateway's key file; "+
		"use the file that tidewater keygen or rotate-key wrote, or have an amendment replace the key", k.Processor)
}

// Tag returns a hash of a text that only the holders of the present memo key's tagger can compute.
func (k *Keyring) Tag(text []byte) canon.Hash { return k.own()[0].Tag(text) }

// Encrypt gives an entry its memo. If the other party has no sound key, the memo is for this processor alone, which still
// needs it to know the transaction again.
func (k *Keyring) Encrypt(e *ledger.Entry, other ledger.ProcessorID, text, subject []byte) {
	k.encryptTo(e, k.Known(other, math.MaxUint64), text, subject)
}

// Recognises reports whether one of the processor's own entries got its memo with a subject, though that memo's key may be lost.
func (k *Keyring) Recognises(e *ledger.Entry, subject []byte) bool {
	knows := func(t keys.Tagger) bool {
		return t.Recognises([]byte(e.Memo), k.memoContext(k.Processor, e.Key), subject)
	}
	return slices.ContainsFunc(k.own(), func(own *keys.MemoPrivate) bool { return knows(own.Tagger()) }) || slices.ContainsFunc(k.Kept(), knows)
}

// encryptTo takes the other party's keys from the present one back. A former key is never used, since it may have been stolen.
func (k *Keyring) encryptTo(e *ledger.Entry, known []keys.MemoPublic, text, subject []byte) {
	own := k.own()[0]
	for _, key := range append(slices.Clip(known[:min(len(known), 1)]), own.Public()) {
		if memo, err := own.EncryptTagged(key, k.memoContext(k.Processor, e.Key), text, subject); err == nil {
			e.Memo, e.RawMemo = ledger.Memo(memo), true
			return
		}
	}
}

// Decrypt returns the text in the memo of an entry between two processors, of which this is one. A memo that cannot be
// read holds up no payment: its sender may lie, and a key may have been lost since.
func (k *Keyring) Decrypt(e *ledger.Entry, position uint64, sender, receiver ledger.ProcessorID) (text []byte, read bool) {
	if e.Memo == "" {
		return nil, false
	}
	// Whoever stole a former key can make memos under it, but cannot log one in another's entry, nor any since its replacement.
	for _, own := range k.own() {
		candidates := k.Known(sender, position)
		if sender == k.Processor {
			candidates = append(k.Known(receiver, position), own.Public())
		}
		for _, key := range candidates {
			text, err := own.Decrypt(key, k.memoContext(sender, e.Key), []byte(e.Memo))
			if !errors.Is(err, keys.ErrUnreadable) {
				return text, err == nil
			}
		}
	}
	return nil, false
}
