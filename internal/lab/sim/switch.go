package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// protocolOf gives a listed scenario its protocol. Validators keep the older ones' rules until a switch, so those share a quarter
// of the seeds. It is a draw, since scenarios choose their liars by a seed's remainders.
func protocolOf(seed uint64) ledger.Protocol {
	random := rand.New(rand.NewPCG(seed, 0x70726f746f636f6c))
	if seed == 1 || random.IntN(4) != 0 { // the first is the one that is played unless another is asked for
		return ledger.LatestProtocol
	}
	return olderProtocol(random)
}

func olderProtocol(random *rand.Rand) ledger.Protocol {
	return ledger.FirstProtocol + ledger.Protocol(random.IntN(int(ledger.LatestProtocol-ledger.FirstProtocol)))
}

// outdated has a network begin with one of the older protocols.
func outdated(usual func(*rand.Rand) Shape) func(*rand.Rand) Shape {
	return func(random *rand.Rand) Shape {
		shape := usual(random)
		shape.Protocol = olderProtocol(random)
		return shape
	}
}

// switchProtocol submits a switch to the latest protocol, as soon as the sender can.
func (w *world) switchProtocol() {
	w.every(beat, func() bool {
		if !w.sender.ready() {
			return true
		}
		w.submitAmendment(w.founding, &ledger.Amendment{Protocol: ledger.LatestProtocol})
		return false
	})
	w.every(beat, func() bool {
		head := w.referee.head().Block
		switched := head != nil && head.Header.Version == ledger.LatestProtocol
		if switched && w.stormy {
			w.note(nil, "protocol switched in the storm", "")
		}
		return !switched
	})
}

func switchAmongLiars(w *world) {
	w.switchProtocol()
	ways := append(w.someWays(forkers, spoilers, sealLiars), liar{"false versioner", falseVersioner})
	w.corrupt(pick(w.random, w.sealLeaders, w.anywhere, w.columns)(), ways[w.random.IntN(len(ways)):]...)
	w.perhapsStorm()
}

// falseVersioner drafts some headers in the protocol that is not in force: the new one too soon, or the old one too late.
func falseVersioner(m *machine) {
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		d, ok := unwrapped(message).(*wire.Draft)
		if !ok || d.Header.Height%4 != 0 || !m.signedDraft(d) {
			return message
		}
		candidate := d.Candidate
		candidate.Header.Version = m.w.founding.Protocol + ledger.LatestProtocol - d.Header.Version
		m.w.result.Events["header of another protocol"]++
		return m.redraft(d, func(lie *wire.Draft) { lie.Candidate, lie.Lock = candidate, nil })
	})
}

// briefStorm has time for a switch, and for one outage in it.
func briefStorm(random *rand.Rand) Shape {
	shape := small(random)
	shape.EpochRounds, shape.Storm, shape.Encoded = 16, 6*time.Second, true
	return shape
}

// crashInSwitch cuts the power at one write of the switch, before it is synced: that of the validator that writes, or of them all.
// Writes count from the first that has the old protocol's last header, until all have two blocks of the new one.
func crashInSwitch(write int, blackout bool) func(*world) {
	return func(w *world) {
		w.switchProtocol()
		var last uint64
		left := write
		w.onWrite = func(m *machine, records []wal.Record) {
			if i := slices.IndexFunc(records, changesRoster); i >= 0 {
				last = records[i].(*wal.Candidate).Header.Height
			}
			if last == 0 || m.height >= last+2 || !w.stormy {
				return
			}
			if left--; left != -1 {
				return
			}
			victims := []*machine{m}
			if blackout {
				victims = w.machines
			}
			cut := fault{"power loss in the switch", func(w *world) func() { return w.stopping(victims, (*machine).losePower) }}
			w.after(0, func() { w.inflict(cut, beat) })
		}
	}
}

func changesRoster(record wal.Record) bool {
	c, ok := record.(*wal.Candidate)
	return ok && c.Header.NextRoster != c.Header.Roster
}

func anyCrashInSwitch(w *world) {
	const writesEach = 10
	crashInSwitch(w.random.IntN(writesEach*len(w.byID)), w.chance(0.5))(w)
}
