// Package writer is the pure logic of a processor's client.
package writer

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Writer acts for one processor. It is not safe for concurrent use.
type Writer struct{}

// New starts a Writer, which begins by learning the log. Call Step next.
func New(now time.Time, config Config) *Writer { panic("todo") }

// Receive handles a message from a validator.
func (w *Writer) Receive(now time.Time, from ledger.ValidatorID, m wire.Message) { panic("todo") }

// Link is a hint that the connection to a validator has just been made, or has broken or been refused.
func (w *Writer) Link(now time.Time, peer ledger.ValidatorID, up bool) { panic("todo") }

// Step acts on the inputs so far and on the time. Call it after one or more inputs, and at the deadline
// that it last returned.
func (w *Writer) Step(now time.Time) (effects Effects, deadline time.Time) { panic("todo") }

// Progress describes the Writer.
func (w *Writer) Progress() Progress { panic("todo") }

// Acquire takes the generation without waiting for work.
func (w *Writer) Acquire() { panic("todo") }

// Rekey replaces the long-term key, once a rotation to it has been posted.
func (w *Writer) Rekey(key *keys.Private) { panic("todo") }

// Submit accepts all of the entries or none. Each gets one Answer, however long that takes.
func (w *Writer) Submit(request uint64, entries []ledger.Entry) error { panic("todo") }

// Lookup asks what became of a key. Like every read, it ends with one Reply unless it is cancelled.
func (w *Writer) Lookup(request uint64, key ledger.Key) { panic("todo") }

// Balances asks for balances at one position, no lower than minPosition or any that was reported before.
func (w *Writer) Balances(request uint64, accounts []ledger.Account, minPosition uint64) {
	panic("todo")
}

// Receipt asks for the receipt of a position.
func (w *Writer) Receipt(request, position uint64) { panic("todo") }

// Cancel forgets a read.
func (w *Writer) Cancel(request uint64) { panic("todo") }
