package mempool

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// No writer can start and no validator can rejoin without getting a nonce sealed, so a leader must not be free to
// leave nonces out. Each member watches one of those that it has passed on. Every batch has room for one from each
// member, so however many others flood in, only a censor fails to order it.

const (
	// maxNonces bounds the nonces that wait at a leader; only members may add more. One that is dropped is sent again.
	maxNonces = 4 * ledger.MaxNonces
	// noncePlaces is how many of those may be from one sender.
	noncePlaces = 2
	// nonceCensoredAge allows for the member's earlier nonces to go first.
	nonceCensoredAge = censoredAge + noncePlaces*ageOfTurn
)

type askedNonce struct {
	by     wire.Peer
	member bool
	nonce  ledger.Nonce
}

type nonceWatch struct {
	nonce ledger.Nonce
	clock
}

// OnHello gets a nonce into this committee's next batch. Member says whether its sender sits in that committee.
func (p *Pool) OnHello(from wire.Peer, member bool, m *wire.Hello) {
	switch {
	case !p.seat.Seated || m.Nonce == ledger.Nonce{}:
	case p.seat.Leader == p.env.Self:
		p.queueNonce(from, member, m.Nonce)
	case m.Forwarded || p.nonceWatch != nil && p.nonceWatch.age > 0:
		// The watched nonce is overdue, so it must have this member's places to itself.
	case p.nonceWatch != nil && (p.forwarded >= noncePlaces || p.nonceWatch.nonce == m.Nonce):
		// The leader would keep no more of this member's, and would charge it for them.
	default:
		p.forwarded++
		if p.nonceWatch == nil {
			p.nonceWatch = &nonceWatch{m.Nonce, p.startClock()}
		}
		p.env.Send(p.seat.Leader, &wire.Hello{Nonce: m.Nonce, Forwarded: true})
	}
}

func (p *Pool) queueNonce(from wire.Peer, member bool, nonce ledger.Nonce) {
	from.Connection = 0
	places := 0
	for _, a := range p.nonces {
		if a.by == from && a.nonce == nonce {
			return
		}
		if a.by == from {
			places++
		}
	}
	if places < noncePlaces && (len(p.nonces) < maxNonces || member) {
		p.nonces = append(p.nonces, askedNonce{from, member, nonce})
	}
}

// takeNonces returns those of the next batch: the oldest from each member, and then the oldest of all.
func (p *Pool) takeNonces() (nonces []ledger.Nonce) {
	add := func(nonce ledger.Nonce) {
		if len(nonces) < ledger.MaxNonces && !slices.Contains(nonces, nonce) {
			nonces = append(nonces, nonce)
		}
	}
	var served []wire.Peer
	for _, a := range p.nonces {
		if a.member && !slices.Contains(served, a.by) {
			served = append(served, a.by)
			add(a.nonce)
		}
	}
	for _, a := range p.nonces {
		add(a.nonce)
	}
	p.nonces = slices.DeleteFunc(p.nonces, func(a askedNonce) bool { return slices.Contains(nonces, a.nonce) })
	return nonces
}

func (p *Pool) settleNonces(s *env.Summary) {
	p.forwarded = 0
	if len(p.nonces) == 0 && p.nonceWatch == nil {
		return
	}
	sealed := s.Block.Nonces()
	p.nonces = slices.DeleteFunc(p.nonces, func(a askedNonce) bool { return slices.Contains(sealed, a.nonce) })
	switch w := p.nonceWatch; {
	case w == nil:
	case slices.Contains(sealed, w.nonce):
		p.nonceWatch = nil
	case p.lastTurn(s) > w.after:
		w.clock = clock{after: p.startClock().after, age: w.age + ageOfTurn}
		p.env.Send(p.seat.Leader, &wire.Hello{Nonce: w.nonce, Forwarded: true})
	}
}
