package follow

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Present says what time it is by the log's clock, and so how far behind the head may be. That blocks keep coming
// shows nothing, since they may be old ones. Nor does it compare this machine's clock with the log's: it uses the
// machine's only to measure how much time has passed.
//
// A header that holds a nonce is younger than the nonce. So the log's time now is at most that header's, plus what has
// passed since the nonce was made. Whoever delays a nonce or a block makes the head seem further behind, never less.
type Present struct {
	env    *env.Env
	head   *Head
	nonces *Nonces

	// lead, if known, is the most by which the log's clock is ahead of this machine's.
	lead  time.Duration
	known bool
}

// NewPresent returns a Present that is not known yet.
func NewPresent(e *env.Env, h *Head, n *Nonces) *Present { return &Present{env: e, head: h, nonces: n} }

// Lead returns what to add to this machine's time to get the log's, at the most. It is known once a nonce is sealed.
func (p *Present) Lead() (lead time.Duration, known bool) { return p.lead, p.known }

// Near reports whether the head is known to be as recent as that of any Writer whose network is working.
func (p *Present) Near() bool {
	return p.head.Current() && p.known && p.headLead() >= p.lead-p.env.LongestSilence()
}

// headLead returns how far the head's time is ahead of this machine's.
func (p *Present) headLead() time.Duration { return time.Unix(0, p.head.Cursor().Time).Sub(p.env.Now) }

// OnBlock takes the nonces of the block that the head has moved to, and returns true if one of them was awaited.
func (p *Present) OnBlock(nonces []ledger.Nonce) (reached bool) {
	// A header from well beyond the bound shows that this machine's clock has stood still, as in a suspended machine.
	if p.headLead() > p.lead+2*p.env.LongestSilence() {
		p.known = false
	}
	madeAt, reached := p.nonces.learn(nonces)
	if reached {
		lead := time.Unix(0, p.head.Cursor().Time).Sub(madeAt)
		if !p.known || lead < p.lead {
			p.lead, p.known = lead, true
		}
	}
	// Blocks that come, and seem old, either are old or have a bound that is too loose. A nonce mends the bound, and
	// while it is awaited, Sources tries others.
	if p.head.Current() && !p.Near() && !p.nonces.Awaited() {
		p.nonces.Take()
	}
	return reached
}
