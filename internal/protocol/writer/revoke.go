package writer

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A revocation holds from the first swap after it. That swap voids every earlier bundle and Forward. Whoever sends in a later
// generation has learnt the revocation, and has let its caller withdraw the user's entries first. It has read the revocation's block, or else
// has fetched the list that the tip sums up before it became current.

// EndGeneration has the Writer take the next generation, unless the log shows first that anyone has ended the present one.
func (w *Writer) EndGeneration() { w.leastGeneration = w.head.Cursor().Tip.Generation + 1 }

// Revoked returns the log's list of the processor's revoked users. It is whole while the Writer is not learning.
func (w *Writer) Revoked() ledger.Users { return w.revoked.Users() }

func (w *Writer) stepRevoked() { w.revoked.Step(&w.head.Cursor().Tip) }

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
