package follow

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// A fleet of up to leastPolled validators is dialled whole, which is quicker.
	leastPolled = 2 * firstAudience
	// A relay has relayPatience units. A committee gets so many relays, one after the other, until one has given a pledge.
	relayPatience, relayTries = 2, 2
)

// poll spares a Canvass from dialling those who sign that they have no news. One member of each committee collects the pledges.
// A liar can only leave some out, and their signers are then asked as they would have been.
type poll struct {
	env      *env.Env
	question *wire.Poll
	roster   *ledger.Roster

	committees [][]ledger.ValidatorID      // whose relays have time left
	relays     map[ledger.ValidatorID]bool // that have sent no false pledge
	heard      map[ledger.ValidatorID]bool // of the relays
	latest     []ledger.ValidatorID        // the relay of each of those committees
	tries      int
	askedAt    time.Time
}

// newPoll returns nil unless a poll is likely to save connections. The routes are only a source's word for who sits where.
func newPoll(e *env.Env, roster *ledger.Roster, routes *wire.Routes) *poll {
	if routes == nil || len(routes.Amendments) != len(roster.Amendments) || roster.Protocol < ledger.Protocol6 || len(roster.Fleet) <= leastPolled {
		return nil
	}
	secret := e.Secret()
	p := &poll{env: e, question: &wire.Poll{Nonce: ledger.Nonce(secret[:]), Roster: roster.Hash}, roster: roster}
	p.relays, p.heard = map[ledger.ValidatorID]bool{}, map[ledger.ValidatorID]bool{}
	for _, c := range routes.Schedule.Plan.Committees {
		if members := slices.DeleteFunc(slices.Clone(c.Members), func(id ledger.ValidatorID) bool { return !roster.Has(id) }); len(members) > 0 {
			p.committees = append(p.committees, members)
		}
	}
	p.askRelays()
	return p
}

func (p *poll) askRelays() {
	p.latest, p.tries, p.askedAt = nil, p.tries+1, p.env.Now
	for _, members := range p.committees {
		id := members[p.env.Random.IntN(len(members))]
		p.latest, p.relays[id] = append(p.latest, id), true
		p.env.Send(id, p.question)
	}
}

// step returns the validators whose pledges are still worth waiting for.
func (p *poll) step() (expected map[ledger.ValidatorID]bool) {
	if len(p.committees) > 0 && p.env.Await(p.askedAt.Add(relayPatience*p.env.Unit)) {
		var silent [][]ledger.ValidatorID
		for i, members := range p.committees {
			if !p.heard[p.latest[i]] && p.tries < relayTries {
				silent = append(silent, members)
			}
		}
		p.committees = silent
		p.askRelays()
		p.env.WakeAfter(relayPatience * p.env.Unit)
	}
	expected = map[ledger.ValidatorID]bool{}
	for _, id := range slices.Concat(p.committees...) {
		expected[id] = true
	}
	return expected
}

// proves reports whether a pledge is true. A relay has only one false one checked.
func (p *poll) proves(from ledger.ValidatorID, m *wire.Pledge) bool {
	if !p.relays[from] || m.Nonce != p.question.Nonce {
		return false
	}
	p.relays[from] = p.roster.Has(m.Validator) && p.roster.Validators[m.Validator].Identity.Verify(p.question.Digest(), m.Signature)
	p.heard[from] = p.relays[from]
	return p.relays[from]
}
