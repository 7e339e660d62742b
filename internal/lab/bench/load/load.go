// Package load says which transfers a benchmark sends, and when: from a trace, or generated.
package load

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Row is one transfer, and the time after the start of the run at which it is due.
type Row struct {
	At       time.Duration
	Key      ledger.Key
	From, To ledger.Account
	Amount   int64
}

// Entry returns the row's transfer.
func (r *Row) Entry() ledger.Entry {
	return ledger.Entry{Key: r.Key, From: r.From, To: r.To, Amount: r.Amount}
}

// Source yields rows in order of time.
type Source interface {
	// Next fills in a row, or returns io.EOF.
	Next(row *Row) error
	// Repeats reports whether a key may come more than once.
	Repeats() bool
}
