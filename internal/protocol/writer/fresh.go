package writer

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// maxNonces bounds the nonces that are awaited. The oldest is forgotten, since any later one serves.
const maxNonces = 64

// freshness proves that the cursor has passed a moment in time. A seal that holds a nonce is younger
// than the nonce, so everything that was committed before the nonce was made is at or below it.
//
// Nonces are numbered from 1. Whoever needs such a proof takes a ticket, which is the number of the next
// nonce to be made; all who ask within a round share one.
type freshness struct {
	made, wanted, sealed uint64
	nonces               []ledger.Nonce // the latest made, ending with number made
	madeAt               time.Time
	retries              int
}

func (f *freshness) ticket() uint64 {
	f.wanted = f.made + 1
	return f.wanted
}

func (f *freshness) reached(ticket uint64) bool { return f.sealed >= ticket }

func (f *freshness) awaited() bool { return f.sealed < f.wanted }

// restart forgets the nonces so far, and asks for a new one.
func (f *freshness) restart() {
	f.nonces = nil
	f.ticket()
}

// onNonces reports whether any of a block's nonces is an awaited one.
func (w *Writer) onNonces(sealed []ledger.Nonce) (present bool) {
	f := &w.fresh
	for _, nonce := range sealed {
		if i := slices.Index(f.nonces, nonce); i >= 0 {
			f.nonces = f.nonces[i+1:]
			f.sealed, f.retries, present = f.made-uint64(len(f.nonces)), 0, true
		}
	}
	return present
}

// stepNonces makes a nonce for new tickets, or because the last has not come back.
func (w *Writer) stepNonces() {
	f := &w.fresh
	if !f.awaited() {
		return
	}
	retry, wait := f.wanted <= f.made, w.params.Round/2
	if retry {
		wait = 4 * w.unit << min(f.retries, 1)
	}
	if !w.due(f.madeAt.Add(wait)) {
		return
	}
	secret := w.secret()
	hello := &wire.Hello{Nonce: ledger.Nonce(secret[:])}
	f.nonces = append(f.nonces[max(0, len(f.nonces)-maxNonces+1):], hello.Nonce)
	f.made, f.madeAt = f.made+1, w.now
	w.after(4 * w.unit)

	to := w.sourceIDs()
	if next := w.aim(ledger.BundleID{Number: w.random.Uint64()}, 0, 0); next.round != 0 { // that saves the wait for a turn
		to = append(to, next.leader)
	}
	if retry {
		f.retries++
		to = append(to, w.pick(to...), w.pick(to...))
	}
	slices.Sort(to)
	for _, id := range slices.Compact(to) {
		w.send(id, hello)
	}
}

// repeatNonce gives the latest nonce to a new source, since those before it may have been dead.
func (w *Writer) repeatNonce(to ledger.ValidatorID) {
	if f := &w.fresh; f.awaited() && len(f.nonces) > 0 {
		w.send(to, &wire.Hello{Nonce: f.nonces[len(f.nonces)-1]})
	}
}
