package validator

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// No writer can start and no validator can rejoin without getting a nonce sealed, so a leader must not be
// free to leave nonces out. Each member watches one of those that it has passed on. Every batch has room
// for one from each member, so however many others flood in, only a censor fails to order it.

const (
	// maxNonces bounds the nonces that wait at a leader; only members may add more. One that is dropped is sent again.
	maxNonces = 4 * ledger.MaxNonces
	// noncePlaces is how many of those may be from one sender.
	noncePlaces = 4
	// After so many sealed rounds a member passes on the watched nonce alone, and then it complains.
	nonceOverdue, nonceCensored = 2, 2 + noncePlaces + 3
)

type asked struct {
	by    wire.Peer
	nonce ledger.Nonce
}

// watch is the nonce that a member expects of its leader, if any.
type watch struct {
	nonce ledger.Nonce
	age   int // in sealed rounds, under the present leader
}

// nonceNeglected reports whether the watched nonce has waited too long. The leader may have filled its whole
// window before the nonce came.
func (v *Validator) nonceNeglected() bool {
	return v.lane.watch.age >= max(nonceCensored, int(v.params.Window)+1)
}

// orderNonce gets a nonce into this committee's next batch.
func (v *Validator) orderNonce(from wire.Peer, m *wire.Hello) {
	l := v.lane
	switch {
	case l == nil || m.Nonce == ledger.Nonce{}:
	case l.leader() != v.Self:
		if m.Forwarded || l.watch.age >= nonceOverdue {
			return
		}
		if l.watch.nonce == (ledger.Nonce{}) {
			l.watch = watch{nonce: m.Nonce}
		}
		v.send(l.leader(), &wire.Hello{Nonce: m.Nonce, Forwarded: true})
	case l.replica.Voting && (len(l.nonces) < maxNonces || v.isMember(from)):
		from.Connection = 0
		places := 0
		for _, a := range l.nonces {
			if a.by == from {
				if places++; a.nonce == m.Nonce {
					return
				}
			}
		}
		if places < noncePlaces {
			l.nonces = append(l.nonces, asked{from, m.Nonce})
		}
	}
}

func (v *Validator) isMember(peer wire.Peer) bool {
	return peer.Role == wire.Validator && v.grid.sits(ledger.ValidatorID(peer.ID), v.grid.self.row)
}

// chooseNonces returns those of the next batch: the oldest from each member, and then the oldest of all.
func (v *Validator) chooseNonces() (nonces []ledger.Nonce) {
	add := func(nonce ledger.Nonce) {
		if len(nonces) < ledger.MaxNonces && !slices.Contains(nonces, nonce) {
			nonces = append(nonces, nonce)
		}
	}
	var served []wire.Peer
	for _, a := range v.lane.nonces {
		if v.isMember(a.by) && !slices.Contains(served, a.by) {
			served = append(served, a.by)
			add(a.nonce)
		}
	}
	for _, a := range v.lane.nonces {
		add(a.nonce)
	}
	return nonces
}

// settleWatch ends or ages the watch after a block.
func (v *Validator) settleWatch(block *proof.Block) {
	l := v.lane
	if l == nil || l.watch.nonce == (ledger.Nonce{}) {
		return
	}
	if l.leader() == v.Self || slices.Contains(block.Nonces(), l.watch.nonce) {
		l.watch = watch{}
	} else if turns := v.turnsIn(block); turns == 0 {
	} else if l.watch.age += turns; l.watch.age >= nonceOverdue {
		v.send(l.leader(), &wire.Hello{Nonce: l.watch.nonce, Forwarded: true})
	}
}

// The fleet may have a quorum while no committee has one, or none but those that liars lead. The members
// that would restore one could then never rejoin. So a validator that sees seals go by without its nonce
// hails the seal's leader, which puts the nonce in a header. That leader is replaced with the epoch, which
// ends early while committees are stuck.

// onHail keeps one nonce for each validator, and a new one goes to the back. So liars can delay the others
// by only a few headers.
func (v *Validator) onHail(from ledger.ValidatorID, m *wire.Hail) {
	if v.seal.leader() != v.Self || !v.state.Roster().Has(from) {
		return
	}
	hail := asked{wire.ToValidator(from), m.Nonce}
	if !slices.Contains(v.hails, hail) {
		v.hails = append(slices.DeleteFunc(v.hails, func(a asked) bool { return a.by == hail.by }), hail)
	}
}

func (v *Validator) chooseHailed() (hailed proof.Hailed) {
	for _, a := range v.hails {
		hailed = hailed.With(a.nonce)
	}
	return hailed
}

func (v *Validator) settleHails(h *proof.Header) {
	v.hails = slices.DeleteFunc(v.hails, func(a asked) bool { return h.Proposer != v.Self || h.Hailed.Has(a.nonce) })
}
