package follow

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Peers is the state of the links to the fleet. No value of it can cause a wrong answer.
type Peers struct {
	env  *env.Env
	head *Head

	down    map[ledger.ValidatorID]bool
	shunned map[ledger.ValidatorID]time.Time // until when others are preferred
	hints
}

// NewPeers returns Peers that have nothing against anyone.
func NewPeers(e *env.Env, h *Head) *Peers {
	return &Peers{env: e, head: h, down: map[ledger.ValidatorID]bool{}, shunned: map[ledger.ValidatorID]time.Time{}}
}

// Down reports whether the link to a validator was broken when it was last heard of.
func (p *Peers) Down(id ledger.ValidatorID) bool { return p.down[id] }

// Link notes that a link has been made, or has broken.
func (p *Peers) Link(id ledger.ValidatorID, up bool) {
	if up {
		delete(p.down, id)
	} else {
		p.down[id] = true
	}
}

// shun has others preferred to a validator for a while.
func (p *Peers) shun(id ledger.ValidatorID) { p.shunned[id] = p.env.Now.Add(50 * p.env.Unit) }

func (p *Peers) shuns(id ledger.ValidatorID) bool { return p.env.Now.Before(p.shunned[id]) }

// Pick returns a random validator other than those given. It tries for one that has not failed lately.
func (p *Peers) Pick(except ...ledger.ValidatorID) ledger.ValidatorID {
	fleet := p.Roster().Fleet
	var id ledger.ValidatorID
	for try := range 32 {
		id = fleet[p.env.Random.IntN(len(fleet))]
		// A link is heard to be up again only once it is used, so the down are not passed over for ever.
		failed := p.shuns(id) || p.down[id] && try == 0
		if !slices.Contains(except, id) && (!failed || try >= 16) {
			break
		}
	}
	return id
}
