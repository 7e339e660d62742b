package writer

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A revocation holds from the first swap after it. That swap voids every earlier bundle and Forward. Whoever sends in a later
// generation has learnt the revocation, and has let its caller withdraw the user's entries first. It sends only while its list is the
// one that its tip sums up.

// EndGeneration has the Writer take the next generation, unless the log shows first that anyone has ended the present one.
func (w *Writer) EndGeneration() { w.leastGeneration = w.head.Cursor().Tip.Generation + 1 }

// Revoked returns the log's list of the processor's revoked users. It may be short while it is fetched.
func (w *Writer) Revoked() ledger.Users { return w.revoked.Users() }

func (w *Writer) stepRevoked() { w.revoked.Step(&w.head.Cursor().Tip) }

// send bundles or forwards what is left, but not in a step that reports a revocation, nor while it lacks one.
func (w *Writer) send() {
	if !w.revoked.Covers(&w.head.Cursor().Tip) {
		return
	}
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
