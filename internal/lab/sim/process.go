package sim

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// program is a validator or a client, as its process sees it.
type program interface {
	receive(from wire.Peer, m wire.Message)
	link(peer ledger.ValidatorID, up bool)
	// step carries out the effects of the inputs so far, and returns when to step again.
	step() (deadline time.Time)
}

// process is the loop round a program, with its timers and connections. A crash ends it for good.
type process struct {
	*host
	w          *world
	program    program
	wake       time.Duration // when the next step is scheduled
	paused     bool
	backlog    []func() // what happened during a pause
	neighbours []ledger.ValidatorID
	links      []link // by validator: the last hint given
}

type link uint8

const (
	unknown link = iota
	linked
	broken
)

const never = time.Duration(1<<63 - 1)

// clock is a host's idea of the time: it starts wrong by offset, and gains drift parts in a thousand.
type clock struct{ offset, drift time.Duration }

var dawn = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// clockOf returns a clock of this world, which may begin before dawn.
func (w *world) clockOf(offset, drift time.Duration) clock { return clock{offset - w.shape.Eve, drift} }

func (c clock) read(now time.Duration) time.Time { return dawn.Add(c.offset + now + now*c.drift/1000) }

// reaches returns a moment at which the clock has just reached t.
func (c clock) reaches(t time.Time) time.Duration {
	return (min(t.Sub(dawn), 100*time.Hour)-c.offset)*1000/(1000+c.drift) + 4
}

// launch starts a process on a host.
func (w *world) launch(h *host, program program) {
	h.process = &process{host: h, w: w, program: program, wake: never, links: make([]link, w.validators())}
	h.process.stir()
	w.topologyChanged()
}

// end stops a host's process, if it has one.
func (w *world) end(h *host) {
	if h.up() {
		w.tracef(h, "stops")
		h.endedAt = w.now
		if h.process = nil; h.downlink != nil {
			h.downlink.Clear()
		}
		w.topologyChanged()
	}
}

func (p *process) resume() {
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	for _, action := range backlog {
		p.after(0, action)
	}
}

// after runs an action if the process still lives by then, and once it is not paused.
func (p *process) after(delay time.Duration, action func()) {
	p.w.after(delay, func() {
		switch {
		case p.host.process != p:
		case p.paused:
			p.backlog = append(p.backlog, action)
		default:
			action()
		}
	})
}

func (p *process) deliver(from *host, m wire.Message) {
	if p.paused {
		p.backlog = append(p.backlog, func() { p.deliver(from, m) })
		return
	}
	if from.peer.Role == wire.Validator && p.links[from.peer.ID] != linked && p.w.connected(p.host, from) {
		p.hint(ledger.ValidatorID(from.peer.ID), linked)
	}
	if p.cpu != nil {
		p.cpu.queue(from, m)
	} else {
		p.program.receive(from.peer, m)
	}
	p.stir()
}

// stir schedules a step soon, so that inputs which come close together share one.
func (p *process) stir() {
	const busy = 500 * time.Microsecond
	if p.cpu != nil && p.cpu.busyUntil > p.w.now {
		p.wakeBy(p.cpu.busyUntil)
	} else if p.wake > p.w.now+busy {
		p.wakeAt(p.w.now + p.w.between(busy/10, busy))
	}
}

func (p *process) wakeAt(at time.Duration) {
	p.wake = at
	p.w.agenda.push(at, event{wake: p})
}

func (p *process) wakeBy(at time.Duration) {
	if at < p.wake {
		p.wakeAt(at)
	}
}

func (p *process) onWake() {
	if p.host.process != p || p.wake != p.w.now {
		return
	}
	if p.paused {
		p.backlog = append(p.backlog, func() { p.wakeAt(p.w.now) })
		return
	}
	p.wake = never
	if p.cpu != nil {
		p.cpu.turn(p)
	} else if deadline := p.program.step(); !deadline.IsZero() {
		p.wakeBy(max(p.clock.reaches(deadline), p.w.now+ms/10))
	}
}

func (p *process) connect(neighbours []ledger.ValidatorID) {
	if neighbours != nil {
		p.neighbours = slices.Clone(neighbours)
		p.after(p.w.between(ms, 50*ms), p.probe)
	}
}

func (p *process) hint(peer ledger.ValidatorID, state link) {
	if p.links[peer] != state && wire.ToValidator(peer) != p.peer {
		p.links[peer] = state
		p.program.link(peer, state == linked)
		p.stir()
	}
}

// probe tells the program of connections that have been made or lost.
func (p *process) probe() {
	check := func(peer ledger.ValidatorID) {
		state := broken
		if slices.ContainsFunc(p.w.hostsOf(wire.ToValidator(peer)), func(h *host) bool { return p.w.connected(p.host, h) }) {
			state = linked
		}
		p.hint(peer, state)
	}
	for _, peer := range p.neighbours {
		check(peer)
	}
	for peer, state := range p.links {
		if state != unknown {
			check(ledger.ValidatorID(peer))
		}
	}
}

// topologyChanged has processes notice, at once as after a reset, or only after a timeout.
func (w *world) topologyChanged() {
	delay := w.between(ms, 40*ms)
	if w.stormy && w.chance(0.5) {
		delay = w.between(ms, 2*time.Second)
	}
	if w.probing > w.now && w.probing <= w.now+delay {
		return
	}
	w.probing = w.now + delay
	w.after(delay, func() {
		for _, h := range w.hosts {
			if h.up() {
				h.process.after(0, h.process.probe)
			}
		}
	})
}

// refused notes that a message found nobody listening.
func (w *world) refused(from, to *host) {
	if p := from.process; p != nil && to.peer.Role == wire.Validator && p.links[to.peer.ID] == unknown {
		p.after(oneWay[to.region][from.region], func() {
			p.hint(ledger.ValidatorID(to.peer.ID), broken)
			w.topologyChanged()
		})
	}
}
