package rejoin

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// pollSize is how many peers are asked for their height at a time while none answers. Each may cost a handshake.
	pollSize = 80
	// Only neighbours are asked while they bring briskWitnesses for each poll. Liars can prolong that by a poll for as many of their own.
	briskWitnesses = 16
	// mostPatience, in witnesses, is how far those may fall short of that.
	mostPatience = 4 * briskWitnesses
)

func pollAfter(e *env.Env) time.Duration { return e.Timing.Resume * 3 / 5 }
func pollEvery(e *env.Env) time.Duration { return 3 * e.Timing.Retry() }

// Loaded is the log that a validator found on its disk, and when it had read that.
type Loaded struct {
	Height uint64
	At     time.Time
	Took   time.Duration
}

// QuietSince returns since when the validator's log has stood still, given the time of its last seal or else of its start. Witnesses
// of the height on its disk show that the fleet has stood still while it loaded too, so it need not wait for that again. Otherwise
// all who come up in the last seconds before the first seal would miss it, and leave most committees without a quorum.
// Its greetings get their answers first, so that a start beside a moving log polls nobody.
func (l Loaded) QuietSince(e *env.Env, sealedAt time.Time) time.Time {
	if e.Log.Height() == l.Height && l.Took > 0 && e.Await(l.At.Add(pollEvery(e))) {
		return sealedAt.Add(-min(l.Took, e.Timing.Resume))
	}
	return sealedAt
}

// poll is the search for witnesses at one height.
type poll struct {
	witnesses map[ledger.ValidatorID]bool
	examined  map[ledger.ValidatorID]canon.Hash // the prepare certificate that each last showed
	next      int                               // in the order of asking
	// counted is the witnesses when it last asked, and answered how many of those had answered in person.
	counted, answered int
	impatience        int
}

func newPoll() poll {
	return poll{witnesses: map[ledger.ValidatorID]bool{}, examined: map[ledger.ValidatorID]canon.Hash{}}
}

// askWitnesses asks the neighbours. Once they bring too few, it goes round the rest of the fleet, the faster the more have answered.
// The nearest seats on either side come first. Those are asking this validator too, so that one connection serves both.
func (r *Rejoiner) askWitnesses(missing int) {
	e, p, g := r.env, &r.poll, r.grids.Current
	fleet, hello := e.Log.Roster().Fleet, &wire.Hello{Nonce: r.nonce, Poll: true}
	for _, id := range g.Near {
		if _, answered := p.examined[id]; !answered || p.impatience == 0 { // each is polled at least once, to be a clerk
			e.Send(id, hello)
		}
	}
	count := pollSize + min(2*(len(p.examined)-p.answered), max(missing-pollSize/2, 0))
	p.impatience = max(p.impatience-(len(p.witnesses)-p.counted), 0) + briskWitnesses
	p.counted, p.answered = len(p.witnesses), len(p.examined)
	if len(fleet) > pollSize && p.impatience <= mostPatience && p.next == 0 {
		return
	}
	seat := max(slices.Index(fleet, e.Self), 0)
	for end := p.next + len(fleet); p.next < end && count > 0; p.next++ {
		place := p.next % len(fleet)
		offset := (place + 1) / 2
		if place%2 == 0 {
			offset = len(fleet) - offset
		}
		if id := fleet[(seat+offset)%len(fleet)]; !p.witnesses[id] && !g.IsNear(id) {
			e.Send(id, hello)
			count--
		}
	}
}

// OnLevelStatus takes the word of a peer at this validator's own height.
func (r *Rejoiner) OnLevelStatus(from ledger.ValidatorID, m *wire.Status) error {
	fleet := proof.FleetOf(r.env.Log.Roster())
	if r.current || m.Nonce != r.nonce || !fleet.Roster.Has(from) {
		return nil
	}
	open := proof.Instance{Committee: proof.Fleet, Term: r.env.Log.Height() + 1}
	if c := m.Prepared; c != nil && r.floor != nil && c.Instance == open && r.forgot(fleet, c) {
		if err := fleet.Verify(r.env.Scheme, c, fleet.Quorum()); err != nil {
			return err
		}
		r.loseFloor(c)
	}
	r.poll.witnesses[from], r.poll.examined[from] = true, hashOf(m.Prepared)
	return nil
}

// OnRoll takes the testimonies of peers at this validator's own height. One that names a prepare certificate counts only
// if that has been examined for a forgotten vote.
func (r *Rejoiner) OnRoll(m *wire.Roll) error {
	if r.current || !slices.Contains(m.Nonces, r.nonce) {
		return nil
	}
	p, harmless := &r.poll, slices.AppendSeq([]canon.Hash{{}}, maps.Values(r.poll.examined))
	var news []wire.Testimony
	for _, t := range m.Testimonies {
		repeated := p.witnesses[t.Witness] || slices.ContainsFunc(news, func(other wire.Testimony) bool { return other.Witness == t.Witness })
		if !repeated && t.Witness != r.env.Self && r.env.Log.Roster().Has(t.Witness) && slices.Contains(harmless, t.Prepared) {
			news = append(news, t)
		}
	}
	if err := verify(r.env, m, news); err != nil {
		return err
	}
	for _, t := range news {
		p.witnesses[t.Witness] = true
	}
	return nil
}
