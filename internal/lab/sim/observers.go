package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file has the processors' part after a gap, and the plots that aim at it.

// wantsWord reports whether what a client shows in a stall could matter to a validator. The rest is not carried, to spare the runs its cost.
func (w *world) wantsWord(id ledger.ValidatorID) bool {
	head := w.referee.head()
	if head.Block == nil || int(id) >= len(w.byID) {
		return false
	}
	return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.id == id && m.up() && !m.core.Status().Voting })
}

// knock makes the sender known to validators in a stall, as the library does.
func (s *sender) knock() {
	w := s.w
	if head := w.referee.head(); w.now-head.at > 7*beat {
		for _, id := range head.Books.Roster.Fleet {
			if w.wantsWord(id) {
				w.send(s.host, wire.Envelope{To: wire.ToValidator(id), Message: &wire.Status{}})
				w.hearWatchers(id)
			}
		}
	}
	w.after(5*beat, s.knock)
}

// trueWord is by the referee's log and the true time.
func (w *world) trueWord(nonce ledger.Nonce) *wire.Observation {
	h := &w.referee.head().Block.Header
	return &wire.Observation{Nonce: nonce, Clock: w.sender.clock.read(w.now).UnixNano(), Height: h.Height, Position: h.Position, Time: h.Time}
}

func (w *world) hearWatchers(id ledger.ValidatorID) {
	for _, m := range w.machines {
		for _, p := range w.watching {
			if m.id == id && m.up() {
				m.process.deliver(&host{peer: wire.Peer{Role: wire.Processor, ID: uint16(p)}}, w.trueWord(m.config.Nonce))
			}
		}
	}
}

// observe answers an Inquiry truly, unless the sender lies.
func (s *sender) observe(from *host, m *wire.Inquiry) {
	word := s.w.trueWord(m.Nonce)
	if s.perjure == nil || s.perjure(from, word) {
		s.w.send(s.host, wire.Envelope{To: from.peer, Message: word})
	}
}

// perjury changes a processor's word, and returns whether to send it.
type perjury func(to *host, word *wire.Observation) bool

// consentsToAll claims to have seen the log stop wherever the asker's has, and agrees with any clock.
func consentsToAll(_ *host, word *wire.Observation) bool {
	*word = wire.Observation{Nonce: word.Nonce, Clock: math.MaxInt64, Time: math.MaxInt64}
	return true
}

// objectsToAll tells of far later blocks, with a forged seal, and of a far earlier time.
func (w *world) objectsToAll(to *host, word *wire.Observation) bool {
	forged := w.referee.head().Block.Sealed
	forged.Header.Height, forged.Header.Time = forged.Header.Height+9, forged.Header.Time+int64(time.Hour)
	forged.Seal.Statement = forged.Header.Statement(forged.Seal.Phase, forged.Seal.View)
	w.send(w.sender.host, wire.Envelope{To: to.peer, Message: &wire.Status{Head: &forged}})
	word.Height, word.Time, word.Clock = forged.Header.Height, forged.Header.Time, math.MinInt64
	return true
}

// falseVoucher tells every validator that asks that it votes at the asker's height, and that any clock is right.
func falseVoucher(m *machine) {
	hear := m.hear
	m.hear = func(from wire.Peer, message wire.Message) {
		if inquiry, ok := message.(*wire.Inquiry); ok {
			m.w.result.Events["false word of a validator"]++
			m.tell(ledger.ValidatorID(from.ID), &wire.Observation{Nonce: inquiry.Nonce, Clock: math.MaxInt64, Height: inquiry.Height})
			return
		}
		hear(from, message)
	}
}

func observable(random *rand.Rand) Shape {
	shape := small(random)
	shape.Protocol, shape.Storm = pick(random, ledger.LatestProtocol, ledger.LatestProtocol, ledger.Protocol5), 45*time.Second
	return shape
}

// observed has three processors, of which the sender lies, and perhaps f lying validators. It goes on once every disk shows that the first few have paid.
func (w *world) observed(lie perjury, paying int, then func()) {
	if w.watching = nil; paying == processors {
		w.addClient(2)
	}
	if w.chance(0.5) {
		w.corrupt(w.columns(), liar{"false voucher", falseVoucher})
	}
	w.every(beat, func() bool {
		w.sender.perjure = lie
		lowest := slices.MinFunc(w.machines, func(a, b *machine) int { return int(a.disk.durable.Height) - int(b.disk.durable.Height) })
		books := w.referee.log[lowest.disk.durable.Height].Books.Books[1 : 1+paying]
		if slices.ContainsFunc(books, func(b ledger.Book) bool { return b.Bundles.IsZero() }) {
			return w.stormy
		}
		then()
		return false
	})
}

// restartAll cuts every validator's power, changes each machine, and starts them again after a while.
func (w *world) restartAll(dark time.Duration, change func(*machine)) {
	for _, m := range w.machines {
		m.losePower()
		change(m)
		w.after(dark+w.between(0, 5*beat), m.start)
	}
}

// delayClients freezes the honest clients for up to ten seconds, so that the liar speaks first.
func (w *world) delayClients() {
	for _, c := range w.clients {
		if p := c.process; p != nil {
			p.paused = true
			w.after(w.between(0, 10*time.Second), p.resume)
		}
	}
}

// longBlackout leaves a gap that needs the processors' clocks. One of the three does all that it can to hold the log.
func longBlackout(w *world) {
	w.observed(pick(w.random, w.objectsToAll, func(*host, *wire.Observation) bool { return false }), processors, func() {
		w.restartAll(w.between(beat, 30*time.Second), func(*machine) {})
		if w.chance(0.5) {
			w.after(w.between(0, 20*time.Second), clientCrash(w))
			if slices.ContainsFunc(w.clients, func(c *client) bool { return len(c.indexes) > 1 }) { // it may come back on an empty folder
				w.watching = []ledger.ProcessorID{1, 2}
			}
		}
		if w.chance(0.5) {
			w.storm(networkFaults)
		}
	})
}

// fastClocks restarts every machine with a clock that is far ahead, and at the healing with a true one.
func fastClocks(w *world) {
	w.observed(consentsToAll, processors, func() {
		fast := pick(w.random, time.Minute, time.Hour, 48*time.Hour)
		setClocks := func(offset time.Duration) {
			w.restartAll(5*beat, func(m *machine) { m.clock, m.clockSetAt = clock{offset: offset}, w.now })
		}
		setClocks(fast)
		w.delayClients()
		w.remedy = append(w.remedy, func() {
			if ahead := time.Unix(0, w.referee.head().Block.Header.Time).Sub(clock{}.read(w.now)); ahead > 2*time.Second {
				w.fail("fast clocks have dated a header %v ahead", ahead)
			}
			setClocks(0)
		})
	})
}

// addSpare gives a processor a client that gets no work. Its process starts when the caller says.
func (w *world) addSpare(p ledger.ProcessorID) *client {
	c := &client{w: w, processor: p, indexes: []*folder{newFolder()}}
	c.host = w.addHost(fmt.Sprint("spare of p", p), wire.Peer{Role: wire.Processor, ID: uint16(p)}, w.random.IntN(len(oneWay)))
	return c
}

// snapshots sets every machine back, once both honest clients have seen later seals. One of those may have begun only since. The liar speaks
// first, and so do spare clients: on empty folders, or on those of standbys that stopped as the snapshots were taken. Some are then restarted on
// what they have learnt from the snapshots. The operators find the true disks at the healing.
func snapshots(w *world) {
	spares, standingBy := []*client{w.addSpare(1), w.addSpare(2)}, w.chance(0.5)
	paying := pick(w.random, processors-1, processors)
	if standingBy {
		w.after(0, spares[0].start)
	}
	w.observed(consentsToAll, paying, func() {
		taken, lost := map[*machine]*disk{}, w.referee.height()+2+w.random.Uint64N(5)
		for _, m := range w.machines {
			taken[m] = m.disk.prefix(m.disk.synced, 0)
		}
		if w.end(spares[0].host); paying < processors {
			w.addClient(2).start()
		}
		w.every(beat, func() bool {
			if slices.ContainsFunc(w.clients, func(c *client) bool { s := c.indexes[0].seal; return s == nil || s.Header.Height < lost }) {
				return w.stormy
			}
			swap := func(m *machine) { m.disk, taken[m], m.rolledBack = taken[m], m.disk, w.stormy }
			w.result.Events["every machine set back"]++
			w.restartAll(5*beat, swap)
			w.delayClients()
			for _, c := range spares {
				w.after(w.between(0, 5*beat), c.start)
				if w.chance(0.5) {
					w.after(w.between(10*beat, 30*beat), func() { w.end(c.host); c.start() })
				}
			}
			w.onResume = func(m *machine) {
				if w.stormy && !m.config.TrustJournal {
					w.fail("fork: %s resumes from a snapshot", m.name)
				}
			}
			w.remedy = append(w.remedy, func() { w.restartAll(5*beat, swap) })
			return false
		})
	})
}
