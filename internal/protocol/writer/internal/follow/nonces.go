package follow

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// maxAwaited bounds the nonces that are awaited. The oldest is forgotten, since any later one serves.
const maxAwaited = 64

// Ticket is the number of a nonce, from 1. Whoever needs a proof takes the number of the next nonce to be made,
// so all who ask within a round share one.
type Ticket uint64

// Nonces proves that a Writer's cursor has passed a moment in time. A seal that holds a nonce is younger
// than the nonce, so everything that was committed before the nonce was made is at or below it.
type Nonces struct {
	env *env.Env

	made, wanted, sealed Ticket
	awaited              []awaited // the latest made, ending with number made
	madeAt               time.Time
	retries              int
}

type awaited struct {
	nonce  ledger.Nonce
	madeAt time.Time
}

// NewNonces returns Nonces of which none is wanted yet.
func NewNonces(e *env.Env) *Nonces { return &Nonces{env: e} }

// Take asks for a new nonce, and returns its ticket.
func (n *Nonces) Take() Ticket {
	n.wanted = n.made + 1
	return n.wanted
}

// Reached reports whether a ticket's nonce, or a later one, has been sealed.
func (n *Nonces) Reached(ticket Ticket) bool { return n.sealed >= ticket }

// Awaited reports whether a ticket that has been taken is not reached.
func (n *Nonces) Awaited() bool { return n.sealed < n.wanted }

// overdue reports whether a nonce has had to be replaced since one was last sealed.
func (n *Nonces) overdue() bool { return n.retries > 0 }

// Restart forgets the nonces so far, and asks for a new one.
func (n *Nonces) Restart() {
	n.awaited = nil
	n.Take()
}

// learn takes in a block's nonces. If any was awaited, it returns when the latest of those was made.
func (n *Nonces) learn(sealed []ledger.Nonce) (madeAt time.Time, present bool) {
	for _, nonce := range sealed {
		i := slices.IndexFunc(n.awaited, func(a awaited) bool { return a.nonce == nonce })
		if i >= 0 {
			madeAt, n.awaited = n.awaited[i].madeAt, n.awaited[i+1:]
			n.sealed, n.retries, present = n.made-Ticket(len(n.awaited)), 0, true
		}
	}
	return madeAt, present
}

// Step makes a nonce for new tickets, or as a retry because the last has not come back. The caller sends it.
// The Hello is nil if none is due.
func (n *Nonces) Step() (hello *wire.Hello, retry bool) {
	if !n.Awaited() {
		return nil, false
	}
	retry = n.wanted <= n.made
	wait := n.env.Params.Round / 2
	if retry {
		wait = 4 * n.env.Unit << min(n.retries, 1)
	}
	if !n.env.Await(n.madeAt.Add(wait)) {
		return nil, false
	}
	secret := n.env.Secret()
	hello = &wire.Hello{Nonce: ledger.Nonce(secret[:])}
	n.awaited = append(n.awaited[max(0, len(n.awaited)-maxAwaited+1):], awaited{hello.Nonce, n.env.Now})
	n.made, n.madeAt = n.made+1, n.env.Now
	if retry {
		n.retries++
	}
	n.env.WakeAfter(4 * n.env.Unit)
	return hello, retry
}

// repeat gives the latest nonce to a new source, since those before it may have been dead.
func (n *Nonces) repeat(to ledger.ValidatorID) {
	if n.Awaited() && len(n.awaited) > 0 {
		n.env.Send(to, &wire.Hello{Nonce: n.awaited[len(n.awaited)-1].nonce})
	}
}
