package sim

import (
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file plays moves: it puts them between a liar's honest core and the network.

// audience is some of a liar's peers.
type audience struct {
	name string
	has  func(a *author, peer wire.Peer) bool
}

func validators(has func(a *author, m *machine) bool) func(*author, wire.Peer) bool {
	return func(a *author, peer wire.Peer) bool { return peer.Role == wire.Validator && has(a, a.w.byID[peer.ID]) }
}

var audiences = []audience{
	{"all validators", validators(func(*author, *machine) bool { return true })},
	{"clients", func(_ *author, peer wire.Peer) bool { return peer.Role != wire.Validator }},
	{"every second validator", validators(func(_ *author, m *machine) bool { return m.id%2 == 0 })},
	{"every third validator", validators(func(_ *author, m *machine) bool { return m.id%3 == 0 })},
	{"two validators in three", validators(func(_ *author, m *machine) bool { return m.id%3 != 0 })},
	{"its row", validators(func(a *author, m *machine) bool { return a.by != nil && a.seats[m.id].row == a.seats[a.by.id].row })},
	{"other rows", validators(func(a *author, m *machine) bool { return a.by == nil || a.seats[m.id].row != a.seats[a.by.id].row })},
	{"its column", validators(func(a *author, m *machine) bool {
		return a.by != nil && a.seats[m.id].column == a.seats[a.by.id].column
	})},
	{"the seal's leader", validators(func(a *author, m *machine) bool { return m == a.sealLeader })},
	{"the committees' leaders", validators(func(a *author, m *machine) bool { return a.seats[m.id].leads })},
	{"those who lead nothing", validators(func(a *author, m *machine) bool { return !a.seats[m.id].leads && m != a.sealLeader })},
}

func audienceNamed(name string) *audience {
	if i := slices.IndexFunc(audiences, func(a audience) bool { return a.name == name }); i >= 0 {
		return &audiences[i]
	}
	return nil
}

func (a *author) addresses(peer wire.Peer) bool {
	return a.Peers == "" || audienceNamed(a.Peers).has(a, peer)
}

// concerns reports whether a message is of the move's kind and topic.
func (a *author) concerns(m wire.Message) bool {
	if a.kind != nil && reflect.TypeOf(m).Elem() != a.kind.typ {
		return false
	}
	if a.About == "" && a.Phase == 0 {
		return true
	}
	instance, phase, ok := topic(m)
	if a.About != "" && (!ok || (instance.Committee == proof.Fleet) != (a.About == TheSeal)) {
		return false
	}
	return a.Phase == 0 || proof.Phase(a.Phase) == phase
}

// acts reports whether the move is made now, and counts it.
func (a *author) acts() bool {
	if a.over || a.Times > 0 && a.times >= a.Times || a.Spell > 0 && (a.w.now-a.began)/a.Spell%3 != 0 {
		return false
	}
	a.times++
	return true
}

func (a *author) time() time.Duration {
	if a.Doubling && a.by != nil {
		status := a.by.core.Status()
		return a.Time << min(max(int(status.SealView)-int(a.w.referee.openingView(status.Height+1))-1, 0), 6)
	}
	return a.Time
}

// play starts the move.
func (a *author) play() {
	switch a.Verb {
	case Invent:
		a.w.after(a.w.between(0, min(a.Time, 4*beat)), a.invent)
	case Ignore:
		hear := a.by.hear
		a.by.hear = func(from wire.Peer, m wire.Message) {
			if from == a.by.peer || !a.concerns(unwrapped(m)) || !a.addresses(from) || !a.acts() {
				hear(from, m)
			}
		}
	default:
		a.intercept()
	}
}

// intercept has the move act on what the core says. It decides once for each message, whoever gets it.
func (a *author) intercept() {
	type decision struct {
		acts    bool
		instead []wire.Message
	}
	w, say := a.w, a.by.say
	decided, nextAt := map[wire.Message]decision{}, map[wire.Peer]time.Duration{}
	a.by.say = func(e wire.Envelope) {
		m := unwrapped(e.Message)
		if a.over || !a.concerns(m) || !a.addresses(e.To) || a.Verb == Alter && a.passesOn(m) || a.Verb == Add && a.written[m] {
			say(e)
			return
		}
		d, known := decided[m]
		if !known {
			if d.acts = a.acts(); d.acts && (a.Verb == Alter || a.Verb == Add) {
				d.instead = a.variants(m)
			}
			decided[m] = d
		}
		switch {
		case !d.acts || a.Verb == Add || a.Verb == Alter && len(d.instead) == 0:
			say(e)
		case a.Verb == Delay:
			a.holdBack(w.now+a.time(), func() { say(e) })
		case a.Verb == Trickle:
			nextAt[e.To] = max(nextAt[e.To], w.now) + a.time()
			a.holdBack(nextAt[e.To], func() { say(e) })
		}
		for _, lie := range d.instead {
			instead := wire.Envelope{To: e.To, Message: rewrapped(e.Message, lie)}
			for range a.afford(lie, 1+a.Copies) {
				say(instead)
			}
		}
	}
}

// holdBack sends a message at some time, or when the liars stop. Then none is overtaken by what their cores say next.
func (r *raid) holdBack(until time.Duration, send func()) {
	once := sync.OnceFunc(send)
	r.heldBack = append(r.heldBack, once)
	r.w.after(until-r.w.now, once)
}

// passesOn reports whether a message is another liar's work already. One liar's own moves do add up.
func (a *author) passesOn(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Proposal:
		return a.w.leaderOf(m.Instance, m.View) != a.by && a.written[m]
	case *wire.Draft:
		return a.w.leaderOf(proof.Instance{Committee: proof.Fleet, Term: m.Header.Height}, m.View) != a.by && a.written[m]
	}
	return false
}

func (a *author) variants(original wire.Message) (all []wire.Message) {
	for range 1 + a.Variants {
		if m := a.write(original); m != nil {
			all = append(all, m)
		}
	}
	return all
}

func (a *author) invent() {
	w := a.w
	if a.over {
		return
	}
	w.after(a.time(), a.invent)
	original := a.overheard[a.Move]
	if a.Overheard && original == nil || !a.acts() {
		return
	}
	for n := 0; n <= a.Variants && a.linkFreeAt[a.peer()] <= w.now+linkBacklog; n++ {
		m := a.write(original)
		if a.Relayed && relayable(m) {
			m = &wire.Relay{Inner: m}
		}
		for _, h := range w.hosts {
			if m != nil && h.up() && a.addresses(h.peer) && (a.by != nil || h.peer.Role == wire.Validator) {
				a.inject(h, m)
			}
		}
	}
}

func relayable(m wire.Message) bool {
	switch m.(type) {
	case *wire.Draft, *wire.Certified, *wire.Call:
		return true
	}
	return false
}

func (a *author) inject(to *host, m wire.Message) {
	w, from := a.w, a.processor
	if a.by != nil {
		from = a.by.host
	}
	if w.lies(to) { // their cores follow the views that the liars call, and are spared the rest
		if _, certified := m.(*wire.Certified); certified && a.by != nil && !a.Brazen {
			w.carry(from, to, m)
		}
		return
	}
	copies := a.afford(m, 1+a.Copies)
	a.work += copies / 32
	w.after(a.linkFreeAt[from.peer]-w.now+oneWay[from.region][to.region], func() { // one event for all, since floods are most of a run
		for range copies {
			w.arrive(from, to, m)
		}
	})
}

// linkBacklog is how much a liar may have waiting to leave.
const linkBacklog = 100 * ms

// afford returns how many of some copies of a message fit on the liar's link, which is as wide as anyone's.
func (a *author) afford(m wire.Message, copies int) int {
	freeAt, each := max(a.linkFreeAt[a.peer()], a.w.now), time.Duration(a.w.sizeOf(m))*time.Second/linkRate
	copies = min(copies, max(int((a.w.now+2*linkBacklog-freeAt)/each), 0))
	a.linkFreeAt[a.peer()] = freeAt + time.Duration(copies)*each
	return copies
}

// overhear shows the liars a message, whoever it is for.
func (r *raid) overhear(m wire.Message) {
	switch m := m.(type) {
	case *wire.Proposal:
		r.work += workOfSignature
		r.digests[m.Instance] = m.Digest
		sealed := r.w.referee.head().Epoch.Round
		if old := r.largest; old == nil || old.Sequence+8 < sealed || m.Size() > old.Size() {
			r.largest = m
		}
	case *wire.Draft:
		r.work += workOfSignature
	case *wire.Updates: // a node rations what one key may read, and a simulated one proves every block that is asked for
		r.work += len(m.Updates)
	case *wire.Vote:
		r.digests[m.Instance] = m.Digest
		r.noteVotes(&m.Certificate)
	}
	for _, a := range r.listeners {
		if a.concerns(m) {
			r.overheard[a.Move] = m
		}
	}
}

// noteVotes keeps the signers of a vote that an honest core has made.
func (r *raid) noteVotes(c *proof.Certificate) {
	if !r.certifies {
		return
	}
	if r.votes[c.Statement] == nil {
		r.votes[c.Statement] = proof.NewSigners(ledger.MaxValidators)
	}
	for seat := range c.Signers.Seats() {
		r.votes[c.Statement].Add(seat)
	}
}
