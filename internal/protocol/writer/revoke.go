package writer

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A revocation holds from the first swap after it. That swap voids every earlier bundle and Forward. Whoever sends in a later
// generation has learnt the revocation, and has let its caller withdraw the user's entries first.

// noteRevocations tells the caller of those among a block's records.
func (w *Writer) noteRevocations(records []env.Record) {
	for i := range records {
		r := &records[i]
		if user, marked := r.Key.Revokes(); marked && r.Contents == env.ContentsOf(&ledger.Entry{Kind: ledger.Claim, Key: r.Key}) {
			w.env.Out.Revoked = append(w.env.Out.Revoked, user)
		}
	}
}

// EndGeneration has the Writer take the next generation, unless the log shows first that anyone has ended the present one.
func (w *Writer) EndGeneration() { w.leastGeneration = w.head.Cursor().Tip.Generation + 1 }

// send bundles or forwards what is left, but not in a step that reports a revocation.
func (w *Writer) send() {
	if len(w.env.Out.Revoked) > 0 {
		w.env.WakeAfter(time.Microsecond)
		return
	}
	w.outbox.Resend()
	if w.forwarder.Active() {
		w.forwarder.Send()
	} else {
		w.generation.Step()
	}
	w.outbox.Cut(w.generation.Signer())
}
