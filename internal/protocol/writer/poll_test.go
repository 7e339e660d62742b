package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// relay plays a validator that is polled. Each member of its committee pledges if the world that it serves has that roster.
func (w *world) relay(u *user, id ledger.ValidatorID, m *wire.Poll) {
	committees := w.State.Epoch().Plan.Committees
	i := slices.IndexFunc(committees, func(c proof.Committee) bool { return slices.Contains(c.Members, id) })
	for _, member := range committees[max(i, 0)].Members {
		if i >= 0 && u.world.of(member).State.Roster().Hash == m.Roster && !slices.Contains(w.dead, member) {
			w.post(id, u, &wire.Pledge{Nonce: m.Nonce, Validator: member, Signature: w.Network.Identities[member].Sign(m.Digest())})
		}
	}
}

// dialled returns all to whom the user has sent anything.
func (u *user) dialled() map[ledger.ValidatorID]bool {
	all := map[ledger.ValidatorID]bool{}
	for _, e := range u.sent {
		all[ledger.ValidatorID(e.To.ID)] = true
	}
	return all
}

func TestAWriterThatStartsDialsFewOfALargeFleet(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 32, Size: 30, EpochRounds: 1200})
	w.run(time.Second)
	u := w.start()
	began := w.now
	if u.reach(Standby); len(u.dialled()) > 40 || w.now.Sub(began) > 2*round {
		t.Errorf("it dialled %d validators, and took %v", len(u.dialled()), w.now.Sub(began))
	}

	for _, c := range w.State.Epoch().Plan.Committees {
		w.dead = append(w.dead, slices.DeleteFunc(slices.Clone(c.Members), func(id ledger.ValidatorID) bool { return id == c.Leader(0) })[:9]...)
	}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		return unless(slices.Contains(w.dead, from), m)
	}
	u = w.start()
	u.reach(Standby)
	if dialled := u.dialled(); len(dialled) > 480 || slices.ContainsFunc(w.dead, func(id ledger.ValidatorID) bool { return !dialled[id] }) {
		t.Errorf("with 288 silent, it dialled %d validators, who should include all of those", len(dialled))
	}
}

// The thief has every other validator's keys, and so is the honest one's relay too. That one then takes 1.9 s to answer.
func TestNoRelayCanSpeakForTheOneHonestValidator(t *testing.T) {
	shape := testnet.Shape{Committees: 4, Size: 20}
	for name, forge := range map[string]func(*theft, *wire.Poll, *wire.Pledge){
		"another's pledge": func(*theft, *wire.Poll, *wire.Pledge) {},
		"an old pledge": func(x *theft, m *wire.Poll, p *wire.Pledge) {
			p.Signature = x.truth.Network.Identities[x.honest].Sign((&wire.Poll{Roster: m.Roster}).Digest())
		},
		"its pledge for the true roster": func(x *theft, m *wire.Poll, p *wire.Pledge) {
			p.Signature = x.truth.Network.Identities[x.honest].Sign((&wire.Poll{Nonce: m.Nonce, Roster: x.truth.State.Roster().Hash}).Digest())
		},
		"nothing": nil,
	} {
		t.Run(name, func(t *testing.T) {
			x := &theft{truth: newWorld(t, shape), lie: newWorld(t, shape)}
			x.part(func(w *world) { w.replaceFleet(80) }, func(*world) {})
			x.start()
			x.truth.delay[x.honest] = 1900 * time.Millisecond
			polled := false
			x.lie.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
				if p, is := m.(*wire.Pledge); is {
					if polled = true; forge != nil {
						forged := &wire.Pledge{Nonce: p.Nonce, Validator: x.honest, Signature: p.Signature}
						forge(x, &wire.Poll{Nonce: p.Nonce, Roster: x.lie.State.Roster().Hash}, forged)
						x.lie.mail = append(x.lie.mail, letter{x.lie.now.Add(2 * tick), from, x.u, forged})
					}
				}
				return m
			}
			if x.requireTruth(); !polled {
				t.Error("there was no poll")
			}
		})
	}
}
