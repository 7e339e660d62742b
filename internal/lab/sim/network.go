package sim

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testlink"
	"github.com/tidewater-ledger/tidewater/internal/protocol/inflow"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const ms = time.Millisecond

// oneWay is the delay between four regions whose round trips are 20 to 40 ms.
var oneWay = [4][4]time.Duration{
	{ms / 4, 10 * ms, 15 * ms, 20 * ms},
	{10 * ms, ms / 4, 10 * ms, 15 * ms},
	{15 * ms, 10 * ms, ms / 4, 10 * ms},
	{20 * ms, 15 * ms, 10 * ms, ms / 4},
}

// host is a place on the network: a validator's machine or a client.
type host struct {
	// inquired, if not nil, answers for a processor that has no process.
	inquired func(from *host, m *wire.Inquiry)

	index    int
	name     string
	peer     wire.Peer
	region   int
	clock    clock
	endedAt  time.Duration  // its last process, or 0
	process  *process       // nil while it is down
	uplink   *uplink        // nil if sending takes no time
	downlink *testlink.Link // nil if receiving takes no time
	cpu      *cpu           // nil if computing takes no time
	// detour is added to the time of every message from it or to it.
	detour time.Duration
	// arrivals has, by receiver, when the last message gets there: a connection keeps its order.
	arrivals []time.Duration
}

func (h *host) inflow() inflow.Link {
	if h.downlink == nil {
		return nil
	}
	return h.downlink
}

func (h *host) up() bool { return h.process != nil }

// weather is what befalls all messages. The zero value is a timely network.
type weather struct {
	loss, duplication float64
	// delayed is the share of messages that are held for up to delay, and so overtaken by later ones.
	delayed float64
	delay   time.Duration
}

// cut reports whether a message is lost on its way. A nil message stands for the connection itself.
type cut func(from, to *host, m wire.Message) bool

type network struct {
	scales
	hosts   []*host
	byPeer  map[wire.Peer][]*host // twins share one
	weather weather
	cuts    []*cut
}

func (w *world) addHost(name string, peer wire.Peer, region int) *host {
	h := &host{index: len(w.hosts), name: name, peer: peer, region: region % len(oneWay), clock: w.clockOf(0, 0)}
	w.hosts, w.byPeer[peer] = append(w.hosts, h), append(w.byPeer[peer], h)
	return h
}

func (w *world) hostsOf(peer wire.Peer) []*host { return w.byPeer[peer] }

// reconnect gives a client a new connection number, so that answers to its last process are lost.
func (w *world) reconnect(h *host) {
	for _, m := range w.machines {
		m.unfollow(h.peer)
	}
	w.numbers++
	h.peer.Connection = w.numbers
	w.byPeer[h.peer] = []*host{h}
}

// sever imposes a cut until the returned function is called.
func (w *world) sever(c cut) (mend func()) {
	w.cuts = append(w.cuts, &c)
	w.topologyChanged()
	return func() {
		w.cuts = slices.DeleteFunc(w.cuts, func(other *cut) bool { return other == &c })
		w.topologyChanged()
	}
}

func (w *world) severed(from, to *host, m wire.Message) bool {
	for _, c := range w.cuts {
		if (*c)(from, to, m) {
			return true
		}
	}
	return false
}

func (w *world) connected(a, b *host) bool {
	return a.up() && b.up() && !w.severed(a, b, nil) && !w.severed(b, a, nil)
}

func (w *world) send(from *host, e wire.Envelope) {
	_, isCredit := e.Message.(*wire.Credit)
	_, isOrdered := e.Message.(*wire.Ordered)
	for _, to := range w.hostsOf(e.To) {
		switch {
		case to.peer != e.To:
		case to.inquired != nil && (isCredit || isOrdered): // a sender stands for a writer that takes no advice
		case from.uplink != nil && (from.uplink.spares == nil || !from.uplink.spares(e.Message)):
			w.enqueue(from, to, e.Message)
		default:
			w.carry(from, to, e.Message)
		}
	}
}

func (w *world) carry(from, to *host, m wire.Message) {
	w.result.Messages++
	if w.severed(from, to, m) || w.chance(w.weather.loss) {
		w.traceMessage("lost", from, to, m)
		return
	}
	at := w.now + oneWay[from.region][to.region] + from.detour + to.detour + w.between(0, ms)
	if w.chance(w.weather.delayed) {
		at += w.between(0, w.weather.delay)
	} else {
		for len(from.arrivals) <= to.index {
			from.arrivals = append(from.arrivals, 0)
		}
		at = max(at, from.arrivals[to.index])
		from.arrivals[to.index] = at
	}
	w.agenda.push(at, event{from: from, to: to, message: m})
	if w.chance(w.weather.duplication) {
		w.agenda.push(at+w.between(0, w.weather.delay), event{from: from, to: to, message: m})
	}
}

func (w *world) arrive(from, to *host, m wire.Message) {
	if inquiry, ok := m.(*wire.Inquiry); ok && to.inquired != nil && w.referee.height() > 0 {
		to.inquired(from, inquiry)
		return
	}
	if !to.up() {
		w.refused(from, to)
		return
	}
	if w.shape.Encoded {
		decoded, err := wire.Decode(wire.Append(nil, m))
		if err != nil {
			if !w.lies(from) {
				w.fail("%s sent a %s that does not decode: %v", from.name, wire.Name(m), err)
			}
			return
		}
		m = decoded
	}
	w.traceMessage("", from, to, m)
	if to.downlink != nil && from.peer.Role == wire.Validator && !wire.Perishable(m) {
		to.downlink.Post(ledger.ValidatorID(from.peer.ID), m, 0)
	} else {
		to.process.deliver(from, m)
	}
}
