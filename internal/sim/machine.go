package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/chain"
	"github.com/tidewater-ledger/tidewater/internal/journal"
	"github.com/tidewater-ledger/tidewater/internal/validator"
	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// machine stands in for package node: it feeds one validator, and carries out its effects.
type machine struct {
	*host
	w      *world
	id     ledger.ValidatorID
	disk   *disk
	clock  clock
	faulty bool // it counts among the third of the fleet that may lie
	// amnesiac is set from when its disk is harmed, at the height forgotAt, until it has safely rejoined.
	amnesiac, rolledBack bool
	forgotAt             uint64
	*process
}

// process is what a crash takes away.
type process struct {
	core       *validator.Validator
	state      *chain.State
	wake       time.Duration // when the next step is scheduled
	paused     bool
	backlog    []func() // what happened during a pause
	held       []wire.Envelope
	syncing    bool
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

// clock is a machine's idea of the time: it starts wrong by offset, and gains drift parts in a thousand.
type clock struct {
	offset time.Duration
	drift  time.Duration
}

var dawn = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func (c clock) read(now time.Duration) time.Time { return dawn.Add(c.offset + now + now*c.drift/1000) }

// reaches returns a moment at which the clock has just reached t.
func (c clock) reaches(t time.Time) time.Duration {
	return min(t.Sub(dawn)-c.offset, 1000*time.Hour)*1000/(1000+c.drift) + 2
}

func (w *world) addMachine(id ledger.ValidatorID, suffix string) *machine {
	m := &machine{w: w, id: id, disk: newDisk(&journal.Floor{})}
	m.host = w.addHost(fmt.Sprint("v", id, suffix), wire.ToValidator(id), w.regionOf(id))
	m.receive = m.onMessage
	w.machines = append(w.machines, m)
	return m
}

func (m *machine) now() time.Time { return m.clock.read(m.w.now) }

// start runs a new process on whatever the disk holds.
func (m *machine) start() {
	if m.up {
		return
	}
	w := m.w
	state := chain.New(w.founding, w.scheme)
	for block := m.disk.blocks[1]; block != nil; block = m.disk.blocks[state.Height()+1] {
		if _, err := state.Replay(block); err != nil {
			w.fail("%s cannot replay its own log: %v", m.name, err)
		}
	}
	config := w.configOf(m.id)
	w.fill(config.Nonce[:])
	m.up, m.process = true, &process{state: state, wake: never, links: make([]link, w.validators())}
	m.core = validator.New(m.now(), config, state, m.disk.recovered())
	w.tracef(m.host, "starts at height %d", state.Height())
	m.stir()
	w.topologyChanged()
}

// kill ends the process. The operating system still writes out what it was given.
func (m *machine) kill() {
	if m.up {
		m.w.tracef(m.host, "stops")
		m.up, m.process = false, nil
		m.w.topologyChanged()
	}
}

// losePower also drops some of what was not synced. The store cuts a torn tail off at its first bad
// record, so what survives is a prefix.
func (m *machine) losePower() {
	m.kill()
	d := m.disk
	kept := d.synced
	if m.w.chance(0.5) {
		kept += m.w.random.IntN(len(d.records) - d.synced + 1)
	}
	m.w.tracef(m.host, "loses power and %d records", len(d.records)-kept)
	m.disk = d.prefix(kept)
}

func (m *machine) pause() {
	if m.up {
		m.paused = true
	}
}

func (m *machine) resume() {
	if !m.up || !m.paused {
		return
	}
	backlog := m.backlog
	m.paused, m.backlog = false, nil
	for _, action := range backlog {
		m.after(m.w.between(0, ms), action)
	}
}

// after runs an action in the present process, if that still lives by then, and once it is not paused.
func (m *machine) after(delay time.Duration, action func()) {
	p := m.process
	m.w.after(delay, func() {
		switch {
		case m.process != p:
		case p.paused:
			p.backlog = append(p.backlog, action)
		default:
			action()
		}
	})
}

func (m *machine) onMessage(from *host, message wire.Message) {
	if m.paused {
		m.backlog = append(m.backlog, func() { m.onMessage(from, message) })
		return
	}
	if from.peer.Role == wire.Validator && m.links[from.peer.ID] != linked && m.w.connected(m.host, from) {
		m.hint(ledger.ValidatorID(from.peer.ID), linked)
	}
	if !m.serve(from, message) {
		m.core.Receive(m.now(), from.peer, message)
		m.stir()
	}
}

// stir schedules a step soon, so that inputs which come close together share one.
func (m *machine) stir() {
	const busy = 300 * time.Microsecond
	if m.wake > m.w.now+busy {
		m.wakeAt(m.w.now + m.w.between(busy/10, busy))
	}
}

func (m *machine) wakeAt(at time.Duration) {
	m.wake = at
	m.after(at-m.w.now, func() {
		if m.wake == at {
			m.step()
		}
	})
}

func (m *machine) step() {
	w := m.w
	effects, deadline := m.core.Step(m.now())
	m.wake = never
	if !deadline.IsZero() {
		m.wakeAt(max(m.clock.reaches(deadline), w.now+ms/10))
	}
	for _, e := range effects.Events {
		w.result.Events[e.Kind]++
		w.tracef(m.host, "%s: %s", e.Kind, e.Detail)
	}
	m.disk.write(effects.Save)
	w.referee.observe(m, &effects)
	for _, e := range effects.Send {
		m.emit(e)
	}
	m.held = append(m.held, effects.Cast...)
	m.flush()
	if effects.Neighbours != nil {
		m.neighbours = slices.Clone(effects.Neighbours)
		m.after(w.between(ms, 50*ms), m.probe)
	}
}

// flush lets held votes go once everything written before them is durable.
func (m *machine) flush() {
	if m.syncing || len(m.held) == 0 {
		return
	}
	held, written := m.held, len(m.disk.records)
	m.held, m.syncing = nil, true
	var delay time.Duration
	if written > m.disk.synced {
		delay = m.w.between(m.w.fsync/4, m.w.fsync)
	}
	m.after(delay, func() {
		m.disk.sync(written)
		m.syncing = false
		for _, e := range held {
			m.emit(e)
		}
		m.flush()
	})
}

func (m *machine) emit(e wire.Envelope) {
	m.w.referee.sent(m, e.Message)
	if e.To == m.peer {
		m.w.traceMessage("", m.host, m.host, e.Message)
		m.core.Receive(m.now(), m.peer, e.Message)
		m.stir()
		return
	}
	m.w.send(m.host, e)
}

func (m *machine) hint(peer ledger.ValidatorID, state link) {
	if m.links[peer] != state && peer != m.id {
		m.links[peer] = state
		m.core.Link(m.now(), peer, state == linked)
		m.stir()
	}
}

// probe tells the validator of connections that have been made or lost.
func (m *machine) probe() {
	check := func(peer ledger.ValidatorID) {
		state := broken
		if slices.ContainsFunc(m.w.byPeer[wire.ToValidator(peer)], func(h *host) bool { return m.w.connected(m.host, h) }) {
			state = linked
		}
		m.hint(peer, state)
	}
	for _, peer := range m.neighbours {
		check(peer)
	}
	for peer, state := range m.links {
		if state != unknown {
			check(ledger.ValidatorID(peer))
		}
	}
}

// topologyChanged has validators notice, at once as after a reset, or only after a timeout.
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
		for _, m := range w.machines {
			if m.up {
				m.after(0, m.probe)
			}
		}
	})
}

// refused notes that a message found nobody listening.
func (w *world) refused(from, to *host) {
	if m := w.machineAt(from); m != nil && m.up && to.peer.Role == wire.Validator && m.links[to.peer.ID] == unknown {
		m.after(oneWay[to.region][from.region], func() {
			m.hint(ledger.ValidatorID(to.peer.ID), broken)
			w.topologyChanged()
		})
	}
}
