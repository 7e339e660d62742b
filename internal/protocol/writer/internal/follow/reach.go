package follow

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// The only validators that have the Writer's next block may have been moved, re-keyed or added after that block. So the
// Writer takes a hint, from the approved amendments that sources show, of whom to dial. That is all that it uses them
// for, since they need not have been logged. A liar may show such amendments, or too few. So a hint is kept only
// while the Writer is catching up by it, and otherwise gives way to that of a source that is drawn at random without it.

// hints is the part of Peers that says which roster is dialled.
type hints struct {
	hint     *ledger.Roster // nil if there is none
	hintedAt time.Time      // when one was last taken, kept or given up
	headThen int64          // the head's time at that moment

	offer  []*ledger.Amendment // one of those since, each with the same chance
	offers int
	told   *ledger.Roster // as the caller last heard
}

// Roster returns the roster whose validators are dialled.
func (p *Peers) Roster() *ledger.Roster {
	roster := p.head.Newest()
	if given := p.env.Config.Reach; given != nil && !p.head.Current() && len(given.Amendments) > len(roster.Amendments) {
		roster = given
	}
	if p.hint != nil && len(p.hint.Amendments) > len(roster.Amendments) {
		roster = p.hint
	}
	return roster
}

// offerHint takes the amendments of a source that brings no block. Each source may offer once.
func (p *Peers) offerHint(amendments []*ledger.Amendment) {
	p.offers++
	if p.env.Random.IntN(p.offers) == 0 {
		p.offer = amendments
	}
}

// Step reviews the hint, if it may, and tells the caller if another roster is to be dialled.
func (p *Peers) Step(mayHint bool) {
	if mayHint && (p.hint != nil || p.offers > 0) && p.env.Await(p.hintedAt.Add(50*p.env.Unit)) {
		p.reviewHint()
	}
	if roster := p.Roster(); roster != p.told {
		p.told, p.env.Out.Reach = roster, roster
	}
}

func (p *Peers) reviewHint() {
	had, offer, newest, headTime := p.hint != nil, p.offer, p.head.Newest(), p.head.Cursor().Time
	p.offer, p.offers = nil, 0
	catchingUp := time.Duration(headTime-p.headThen) > p.env.Now.Sub(p.hintedAt)+p.env.LongestSilence()
	switch {
	case had && catchingUp:
	case had: // the offers since are from whom the hint named, who may all be a thief's
		p.hint = nil
	case len(offer) <= len(newest.Amendments):
		return // which cost nothing, so the next offer need not wait
	default:
		if hint, err := newest.Follow(p.env.Config.Scheme, offer); err == nil && hint != newest {
			p.hint = hint
		}
	}
	p.hintedAt, p.headThen = p.env.Now, headTime
}
