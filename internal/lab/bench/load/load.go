// Package load says which transfers a benchmark sends, and when: from a trace, or generated.
package load

import (
	"encoding/hex"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Row is one transfer, and the time after the start of the run at which it is due.
type Row struct {
	At       time.Duration
	Key      ledger.Key
	From, To ledger.Account
	Amount   int64
	// Excess marks a row of an Overload. If its client has no room for it, it is turned away, and does not wait.
	Excess bool
}

// Terms are the optional fields that every transfer of a run has. They depend on nothing but a row's key, so that a
// repeated row is a retry.
type Terms struct {
	Deadline  int64 // with a reference of 32 bytes, unless it is zero
	HoldUntil int64
	Memo      ledger.Memo // is logged as it is
	Instant   bool        // the transfer is what a message of ISO 20022 logs, without the time limit and the memo that a gateway adds
}

// Padding returns a memo of some size for Terms.
func Padding(size int) ledger.Memo { return ledger.Memo(strings.Repeat("m", size)) }

// IsPadding tells such a memo, even an empty one, from one that a gateway has encrypted.
func IsPadding(memo ledger.Memo) bool { return strings.TrimLeft(string(memo), "m") == "" }

// Entry returns a row's transfer.
func (t Terms) Entry(r *Row) ledger.Entry {
	e := ledger.Entry{Key: r.Key, From: r.From, To: r.To, Amount: r.Amount, Deadline: t.Deadline, HoldUntil: t.HoldUntil}
	if t.Deadline != 0 {
		e.Reference = hex.EncodeToString(r.Key[:])
	}
	e.Memo, e.RawMemo = t.Memo, t.Memo != ""
	if t.Instant {
		const largest = 1e18 - 1 // that the standard can write
		e.Key, e.Amount = t.Key(r), min(e.Amount, largest)
		e.Reference = hex.EncodeToString(e.Key[:7])
	}
	return e
}

// Key returns that of a row's transfer. An instant payment's is its UETR, which must be a UUID of version 4.
func (t Terms) Key(r *Row) ledger.Key {
	if !t.Instant || r.Key[6]>>4 == 4 && r.Key[8]>>6 == 2 {
		return r.Key
	}
	key := uuid.NewSHA1(uuid.Nil, r.Key[:])
	key[6] = 0x40 | key[6]&0x0f
	return ledger.Key(key)
}

// Source yields rows in order of time.
type Source interface {
	// Next fills in a row, or returns io.EOF.
	Next(row *Row) error
	// Repeats reports whether a key may come more than once.
	Repeats() bool
}
