package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// fault does some harm, and returns how to end it.
type fault struct {
	name    string
	inflict func(*world) (remedy func())
}

var (
	networkFaults = []fault{
		{"bad weather", badWeather}, {"partition", partition}, {"one-way partition", oneWayPartition},
		{"isolation", isolation}, {"clog", clog}, {"lost phase", lostPhase}, {"lost commits", lostCommits},
	}
	processFaults = []fault{
		{"kill", kill}, {"power loss", powerLoss}, {"blackout", blackout}, {"pause", pause}, {"slow disks", slowDisks},
		{"wrong clock", wrongClock}, {"client crash", clientCrash},
	}
	diskFaults = []fault{{"wipe", wipe}, {"rollback", rollback}, {"damaged journal", damage}}
)

// storm inflicts faults until the healing. Each run draws on its own few kinds, at its own pace, since
// all kinds at once would mostly just stop the network.
func (w *world) storm(kinds ...[]fault) {
	all := shuffled(w.random, slices.Concat(kinds...))
	chosen := all[:1+w.random.IntN(min(len(all), 5))]
	longest := pick(w.random, 2*beat, 8*beat, 30*beat)
	w.every(pick(w.random, 2*beat, 5*beat, 12*beat), func() bool {
		if w.stormy {
			w.inflict(pick(w.random, chosen...), w.between(ms, longest))
		}
		return w.stormy
	})
}

func (w *world) inflict(f fault, length time.Duration) {
	w.tracef(nil, "FAULT %s for %v", f.name, length.Round(ms))
	w.result.Events["fault: "+f.name]++
	remedy := sync.OnceFunc(f.inflict(w))
	w.remedy = append(w.remedy, remedy)
	w.after(length, remedy)
}

// victims chooses a leader, a few machines, most of a committee, a region or a computer.
func (w *world) victims() []*machine {
	all := shuffled(w.random, w.machines)
	keep := func(wanted func(*machine) bool) []*machine {
		return slices.DeleteFunc(all, func(m *machine) bool { return !wanted(m) })
	}
	switch w.random.IntN(8) {
	case 0, 1:
		return keep(func(m *machine) bool { return m.up() && m.core.Status().LeadsSeal })
	case 2, 3:
		leaders := keep(func(m *machine) bool { return m.up() && m.core.Status().LeadsCommittee })
		return leaders[:min(len(leaders), 1+w.random.IntN(2))]
	case 4:
		committee := w.random.IntN(w.shape.Committees)
		return keep(func(m *machine) bool { return m.sits(committee) && w.chance(0.7) })
	case 5:
		region := w.random.IntN(len(oneWay))
		if computer := all[0].computer; w.shape.Computers > 0 && w.chance(0.5) {
			return keep(func(m *machine) bool { return m.computer == computer })
		}
		return keep(func(m *machine) bool { return m.region == region })
	}
	return all[:1+w.random.IntN(len(all)/2)]
}

// side is a set of hosts.
type side map[*host]bool

// someSide has some victims, and each client by chance.
func (w *world) someSide() side {
	s, names := side{}, ""
	for _, m := range w.victims() {
		s[m.host], names = true, names+" "+m.name
	}
	for _, h := range w.hosts {
		if h.peer.Role != wire.Validator && w.chance(0.3) {
			s[h], names = true, names+" "+h.name
		}
	}
	w.tracef(nil, "  on%s", names)
	return s
}

func badWeather(w *world) func() {
	w.weather = weather{
		loss: pick(w.random, 0, 0.01, 0.1, 0.3), duplication: pick(w.random, 0, 0.05, 0.3),
		delayed: pick(w.random, 0, 0.05, 0.5, 1), delay: pick(w.random, 30*ms, beat, 10*beat),
	}
	w.tracef(nil, "  %+v", w.weather)
	return func() { w.weather = weather{} }
}

func partition(w *world) func() {
	s := w.someSide()
	return w.sever(func(from, to *host, _ wire.Message) bool { return s[from] != s[to] })
}

func oneWayPartition(w *world) func() {
	s, mute := w.someSide(), w.chance(0.5)
	return w.sever(func(from, to *host, _ wire.Message) bool { return s[from] == mute && s[to] != mute })
}

// isolation cuts only some of the victims' links, so that reachability is not transitive.
func isolation(w *world) func() {
	a, b := w.someSide(), w.someSide()
	return w.sever(func(from, to *host, _ wire.Message) bool { return a[from] && b[to] || b[from] && a[to] })
}

// clog cuts machines off one at a time, and lets them back in another order.
func clog(w *world) func() {
	clogged, over := side{}, false
	for _, m := range w.victims() {
		w.after(w.between(0, 5*beat), func() { clogged[m.host] = !over })
		w.after(w.between(5*beat, 10*beat), func() { clogged[m.host] = false; w.topologyChanged() })
	}
	mend := w.sever(func(from, to *host, _ wire.Message) bool { return clogged[from] || clogged[to] })
	return func() { over = true; mend() }
}

// lostPhase drops one step of agreement for all but a few, which leaves those few knowing more than the
// rest: the state from which a view change is hardest.
func lostPhase(w *world) func() {
	spared, seal := w.someSide(), w.chance(0.6)
	kind, phase := pick(w.random, "Vote", "Certified", "Certified"), pick(w.random, proof.Prepare, proof.Commit, proof.Commit)
	if !seal && phase == proof.Commit { // a committee's commit is its members' prepare of a header
		seal, kind, phase = true, "Vote", proof.Prepare
	}
	if w.chance(0.25) {
		kind = pick(w.random, "NewView", "Proposal", "Draft", "Found", "Pass", "Call")
	}
	w.tracef(nil, "  all others lose %s, phase %d, seal=%t", kind, phase, seal)
	return w.sever(func(_, to *host, m wire.Message) bool {
		if m == nil || spared[to] || wire.Name(unwrapped(m)) != kind {
			return false
		}
		s := statementOf(m)
		return s == nil || s.Phase == phase && seal == (s.Committee == proof.Fleet)
	})
}

// lostCommits drops the votes by which one committee's members commit its slots, and no others.
func lostCommits(w *world) func() {
	committee := w.random.IntN(w.shape.Committees)
	return w.sever(func(from, _ *host, m wire.Message) bool {
		vote, ok := m.(*wire.Vote)
		return ok && vote.Endorsers.Has(committee) && w.byID[from.peer.ID].sits(committee)
	})
}

func unwrapped(m wire.Message) wire.Message {
	if relay, ok := m.(*wire.Relay); ok {
		return relay.Inner
	}
	return m
}

// statementOf returns what a vote or certificate says, or nil for any other message.
func statementOf(m wire.Message) *proof.Statement {
	switch m := unwrapped(m).(type) {
	case *wire.Vote:
		return &m.Statement
	case *wire.Certified:
		return &m.Statement
	}
	return nil
}

// stopping stops machines in some way, and returns how to start them again.
func (w *world) stopping(victims []*machine, stop func(*machine)) func() {
	victims = slices.DeleteFunc(slices.Clone(victims), func(m *machine) bool { return !m.up() })
	for _, m := range victims {
		stop(m)
	}
	spread := pick(w.random, ms, beat, 5*beat)
	return func() {
		for _, m := range victims {
			w.after(w.between(0, spread), m.start)
		}
	}
}

func kill(w *world) func()      { return w.stopping(w.victims(), (*machine).kill) }
func powerLoss(w *world) func() { return w.stopping(w.victims(), (*machine).losePower) }
func blackout(w *world) func()  { return w.stopping(w.machines, (*machine).losePower) }

func pause(w *world) func() {
	var paused []*process
	victims := w.someSide()
	for _, h := range w.hosts {
		if victims[h] && h.up() {
			h.process.paused, paused = true, append(paused, h.process)
		}
	}
	return func() {
		for _, p := range paused {
			p.resume()
		}
	}
}

// clientCrash restarts a client with its index, with none, or with one that it had long ago.
func clientCrash(w *world) func() {
	c := pick(w.random, w.clients...)
	w.end(c.host)
	if w.chance(0.5) {
		c.indexes = append(c.indexes, newFolder())
	}
	return c.start
}

func slowDisks(w *world) func() {
	w.fsync = pick(w.random, 40*ms, beat, 4*beat)
	return func() { w.fsync = 4 * ms }
}

// wrongClock restarts machines with clocks that are off by up to hours, and run at half to twice the
// speed. Healing leaves each within half a second and a part in a thousand, so any two are within the skew.
func wrongClock(w *world) func() {
	victims := slices.DeleteFunc(w.victims(), func(m *machine) bool { return m.faulty })
	victims = victims[:min(len(victims), faults(len(w.founding.Fleet)))]
	set := func(offset, slow, fast time.Duration) {
		for _, m := range victims {
			running := m.up()
			m.kill()
			m.clock, m.clockSetAt = w.clockOf(w.between(-offset, offset), w.between(slow, fast)), w.now
			if m.clock.offset -= w.now * m.clock.drift / 1000; running {
				m.start()
			}
		}
	}
	set(pick(w.random, 2*time.Second, 10*time.Second, 2*time.Minute, 3*time.Hour), -500, 1000)
	return func() { set(500*ms, -1, 1) }
}

// forgetting stops machines and harms their disks. Until one votes again it takes up one of the f places
// that the fleet can do without, since beyond those a halt is by design.
func (w *world) forgetting(harm func(*machine)) func() {
	spare := w.spare()
	victims := slices.DeleteFunc(w.victims(), func(m *machine) bool {
		if m == w.soundArchive {
			return true
		} else if m.up() && !m.faulty && !m.amnesiac {
			spare--
			return spare < 0 && !w.mayHalt
		}
		return !m.up()
	})
	return w.stopping(victims, func(m *machine) {
		m.losePower()
		m.amnesiac, m.forgotAt = true, w.referee.height()
		w.referee.votes.forget(m.id)
		harm(m)
	})
}

// spare returns how many more validators may be faulty or without their memory.
func (w *world) spare() int { return faults(w.smallest) - w.unreliable() }

// forgottenAfter is for how many blocks a harmed disk counts at least.
const forgottenAfter = 4

func (w *world) unreliable() int {
	taken := map[ledger.ValidatorID]bool{}
	for _, m := range w.machines {
		if live := &m.disk.durable; m.amnesiac && m.up() && m.core.Status().Voting && live.Floor != nil && live.Height > m.forgotAt+forgottenAfter {
			m.amnesiac = false
		}
		if m.faulty || m.amnesiac {
			taken[m.id] = true
		}
	}
	return len(taken)
}

func wipe(w *world) func() {
	return w.forgetting(func(m *machine) {
		w.tracef(m.host, "is wiped")
		m.disk = newDisk()
	})
}

func rollback(w *world) func() {
	return w.forgetting(func(m *machine) {
		n := len(m.disk.records)
		kept := n - w.random.IntN(min(n, pick(w.random, 5, 30, n))+1)
		if slices.Contains(m.disk.records[:kept], nil) {
			return // the store would notice that damage again
		}
		w.tracef(m.host, "is rolled back from %d records to %d", n, kept)
		m.disk, m.rolledBack = m.disk.prefix(kept, 0), true
	})
}

// damage is corruption of a few records, which the store notices. It leaves holes in the log, and
// withdraws its trust in the journal.
func damage(w *world) func() {
	return w.forgetting(func(m *machine) {
		records := m.disk.records
		from := w.random.IntN(len(records) + 1)
		to := min(len(records), from+pick(w.random, 1, 10, 100))
		w.tracef(m.host, "has records %d to %d of %d damaged", from, to, len(records))
		clear(records[from:to])
		m.disk = m.disk.prefix(len(records), 0)
		m.disk.write([]wal.Record{&wal.Lost{}})
		m.disk.sync(len(m.disk.records))
	})
}
