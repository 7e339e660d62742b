package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
)

// Kind is the first byte of an entry, and fixes the layout of the rest. Holds, atomic groups and
// currencies have room here as further kinds; until they are defined, no bundle may carry them.
type Kind uint8

// The kinds of entry. Their numbers are part of the log's format.
const (
	Transfer   Kind = iota // moves Amount from From to To
	Issue                  // creates Amount in To; From is the authority's account
	Redeem                 // destroys Amount in From; From and To are the authority's account
	Open                   // opens the processor's next account, with Body as its profile
	Rotate                 // replaces the processor's long-term key; see Rotation
	Amend                  // changes the roster at the next epoch; Body is an Amendment
	Generation             // makes the bundle's key the processor's one writer; see NewGeneration
)

var kindNames = []string{"transfer", "issue", "redeem", "open", "rotate", "amend", "generation"}

// MaxProfile is the largest profile of an account, in bytes.
const MaxProfile = 256

// maxBody gives the longest body of each kind that has one.
var maxBody = [...]uint64{Open: MaxProfile, Rotate: 96, Amend: 60_000, Generation: 0}

// Moves reports whether the kind moves money, and so has accounts and an amount instead of a body.
func (k Kind) Moves() bool { return k <= Redeem }

func (k Kind) String() string { return nameOf(kindNames, uint8(k)) }

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Kind) UnmarshalText(text []byte) error {
	return parseName(kindNames, "kind of entry", text, (*uint8)(k))
}

// Entry is one line of the log. The zero Kind is a transfer.
//
// From.Processor is not encoded: it is always the processor that signed the bundle, so no bytes exist
// that would debit another processor's account.
type Entry struct {
	Kind   Kind      `json:"kind"`
	Key    Key       `json:"key"`
	From   Account   `json:"from"`
	To     Account   `json:"to"`
	Amount int64     `json:"amount,string"`
	Body   canon.Hex `json:"body,omitempty"`
}

// Check reports why processor p could not put e in a bundle exactly as it is.
func (e *Entry) Check(p ProcessorID) error {
	switch {
	case e.Kind > Generation:
		return fmt.Errorf("entry has kind %d, which does not exist", e.Kind)
	case !e.Kind.Moves() && (e.From != Account{} || e.To != Account{} || e.Amount != 0):
		return fmt.Errorf("an entry of kind %s has no accounts or amount", e.Kind)
	case uint64(len(e.Body)) > maxBody[e.Kind]:
		return fmt.Errorf("an entry of kind %s has a body of at most %d bytes", e.Kind, maxBody[e.Kind])
	case e.Kind.Moves() && e.From.Processor != p:
		return fmt.Errorf("processor %d cannot debit account %s", p, e.From)
	case e.Amount < 0:
		return fmt.Errorf("amount %d is negative", e.Amount)
	}
	return nil
}

// Equal reports whether two entries have the same key and contents.
func (e *Entry) Equal(other *Entry) bool {
	return e.Kind == other.Kind && e.Key == other.Key && e.From == other.From && e.To == other.To &&
		e.Amount == other.Amount && bytes.Equal(e.Body, other.Body)
}

// Append appends the bytes of an entry that passes Check: kind, key, and then either the payer's index,
// the payee's processor and index and the amount, or the body's length and the body. Numbers are
// shortest-form varints, because every validator stores and relays each of these bytes.
func (e *Entry) Append(buf []byte) []byte {
	buf = append(append(buf, byte(e.Kind)), e.Key[:]...)
	if !e.Kind.Moves() {
		return append(binary.AppendUvarint(buf, uint64(len(e.Body))), e.Body...)
	}
	buf = binary.AppendUvarint(buf, uint64(e.From.Index))
	buf = binary.AppendUvarint(buf, uint64(e.To.Processor))
	buf = binary.AppendUvarint(buf, uint64(e.To.Index))
	return binary.AppendUvarint(buf, uint64(e.Amount))
}

// Read fills e from the start of data, as an entry of processor p. It returns the number of bytes that
// the entry takes, or 0 if data does not start with one. Body aliases data.
func (e *Entry) Read(p ProcessorID, data []byte) int {
	const fixed = 1 + len(Key{})
	if len(data) <= fixed || Kind(data[0]) > Generation {
		return 0
	}
	e.Kind, e.Key = Kind(data[0]), Key(data[1:fixed])
	first, at := varint(data, fixed)
	if !e.Kind.Moves() {
		if at > len(data) || first > maxBody[e.Kind] || first > uint64(len(data)-at) {
			return 0
		}
		end := at + int(first)
		*e = Entry{Kind: e.Kind, Key: e.Key, Body: data[at:end:end]}
		return end
	}
	processor, at := varint(data, at)
	index, at := varint(data, at)
	amount, at := varint(data, at)
	if at > len(data) || first|index > math.MaxUint32 || processor > math.MaxUint16 {
		return 0
	}
	e.From, e.To = Account{p, uint32(first)}, Account{ProcessorID(processor), uint32(index)}
	e.Amount, e.Body = int64(amount), nil
	return at
}

// varint reads a shortest-form number below 2^63 at data[at]. On failure, next is past the end.
func varint(data []byte, at int) (value uint64, next int) {
	for shift := uint(0); shift < 63 && at < len(data); shift += 7 {
		b := data[at]
		at++
		value |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			if b == 0 && shift > 0 {
				break
			}
			return value, at
		}
	}
	return 0, len(data) + 1
}

// Entries yields the index and value of each entry in payload. The value is reused between steps.
func Entries(p ProcessorID, payload []byte) iter.Seq2[int, *Entry] {
	return func(yield func(int, *Entry) bool) {
		var e Entry
		for i := 0; ; i++ {
			n := e.Read(p, payload)
			if n == 0 || !yield(i, &e) {
				return
			}
			payload = payload[n:]
		}
	}
}

// Rotation returns the entry that replaces processor p's long-term key. The old key signs it, so that a
// stolen generation key cannot take the processor over.
func Rotation(network canon.Hash, p ProcessorID, key Key, old *keys.Private, next keys.Public) Entry {
	signature := old.Sign(rotationHash(network, p, key, next))
	return Entry{Kind: Rotate, Key: key, Body: append(next[:], signature[:]...)}
}

func rotationHash(network canon.Hash, p ProcessorID, key Key, next keys.Public) canon.Hash {
	return canon.Sum("rotation", network[:], binary.BigEndian.AppendUint16(nil, uint16(p)), key[:], next[:])
}
