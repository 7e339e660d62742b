package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// machine stands in for package node: it feeds one validator, and carries out its effects.
type machine struct {
	*host
	w  *world
	id ledger.ValidatorID
	// computer names the hardware that it may share with other validators.
	computer string
	config   validator.Config
	options  catchup.Config // beyond those of the validator within
	disk     *disk
	// All that comes and goes passes through hear and say, which a liar wraps.
	hear func(from wire.Peer, m wire.Message)
	say  func(wire.Envelope)
	// faulty puts it among the third of the fleet that may do anything.
	faulty, dead bool
	// It is amnesiac from when its disk is harmed, at the height forgotAt, until it has safely rejoined.
	amnesiac, rolledBack bool
	// rejoinedFromOld means that its disk is old again if it loses the record of its last rejoining.
	rejoinedFromOld bool
	forgotAt        uint64
	clockSetAt      time.Duration
	moreSkew        time.Duration // than the default, that its operator allows
	keepsAnchor     bool          // in config, where it outlives the disk
	archived        uint64        // the most blocks that it has held from the first on, while validators prune
	memory
}

// memory is what a crash takes away.
type memory struct {
	core      *catchup.Replica
	startedAt time.Duration
	nonces    []ledger.Nonce // that this process has asked to have sealed
	height    uint64
	sitsOut   uint64          // the round that must be sealed before it votes in a committee, since it has rejoined
	held      []wire.Envelope // votes that wait for the disk
	syncing   bool
	followers []*follower
	keeping
}

// addMachine creates a validator. If one has the ID already, the new one is its twin.
func (w *world) addMachine(id ledger.ValidatorID) *machine {
	described, identity, voter := w.secrets.Validator(int(id))
	m := &machine{w: w, id: id, disk: newDisk(&wal.Floor{}), config: validator.Config{
		Self: id, Identity: identity, Voter: voter, Scheme: w.scheme, Timing: validator.DefaultTiming(w.founding.Genesis.Params.Round),
	}}
	name := fmt.Sprint("v", id)
	if int(id) == len(w.byID) {
		w.byID = append(w.byID, m)
	} else {
		name += "'"
	}
	m.host = w.addHost(name, wire.ToValidator(id), int(described.Region[len(described.Region)-1]-'0'))
	if int(id) < len(w.founding.Validators) {
		m.computer, _, _ = strings.Cut(w.founding.Validators[id].Address, ":")
	}
	m.hear, m.say = m.handle, func(e wire.Envelope) { w.send(m.host, e) }
	w.machines = append(w.machines, m)
	return m
}

func (m *machine) now() time.Time { return m.clock.read(m.w.now) }

// loadsSlowly reports whether the machine spends all the time that it is down on loading. The others load in no time.
func (m *machine) loadsSlowly() bool { return m.id%3 != 0 }

// start runs a new process on whatever the disk holds.
func (m *machine) start() {
	if m.up() || m.dead {
		return
	}
	w := m.w
	state, live, err := m.disk.load(w.founding, w.scheme)
	if err != nil {
		w.fail("%s cannot replay its own log: %v", m.name, err)
	}
	w.tracef(m.host, "starts at height %d", state.Height())
	w.fill(m.config.Nonce[:])
	m.config.Link, m.config.Loading = m.inflow(), 0
	if m.endedAt > 0 && m.loadsSlowly() {
		m.config.Loading = w.now - m.endedAt
	}
	// A liar's core must not stand down on seeing the votes that are cast in its name.
	m.config.TrustJournal = m.config.TrustJournal || m.faulty
	m.memory = memory{height: state.Height(), startedAt: w.now}
	config := m.replicaConfig()
	if w.onConfig != nil {
		w.onConfig(config)
	}
	m.core = catchup.New(m.now(), config, m.disk, state, live)
	w.launch(m.host, m)
}

// kill ends the process. The operating system still writes out the journal.
func (m *machine) kill() {
	if m.up() {
		m.w.end(m.host)
		m.disk = m.disk.prefix(len(m.disk.records), m.w.random.IntN(3))
	}
}

// losePower also drops some of what was not synced. The store cuts a torn tail off at its first bad
// record, so what survives is a prefix.
func (m *machine) losePower() {
	m.w.end(m.host)
	d := m.disk
	kept := d.synced
	if m.w.chance(0.5) {
		kept += m.w.random.IntN(len(d.records) - d.synced + 1)
	}
	for _, record := range d.records[kept:] {
		if _, isFloor := record.(*wal.Floor); isFloor && m.rejoinedFromOld {
			m.rolledBack = true
		}
	}
	m.w.tracef(m.host, "loses power and %d records", len(d.records)-kept)
	m.disk = d.prefix(kept, m.w.random.IntN(6))
}

// wipe ends the process, and empties the disk.
func (m *machine) wipe() {
	m.kill()
	m.disk = newDisk()
	m.w.referee.votes.forget(m.id)
}

func (m *machine) receive(from wire.Peer, message wire.Message) { m.hear(from, message) }

func (m *machine) handle(from wire.Peer, message wire.Message) {
	m.w.referee.saw(m, message)
	if !m.hearAsKeeper(from, message) && !m.serve(from, message) {
		m.core.Receive(m.now(), from, message)
	}
}

func (m *machine) link(peer ledger.ValidatorID, up bool) {
	if m.core.Link(m.now(), peer, up); m.keeper != nil && !up {
		m.keeper.Unreachable(m.now(), peer)
	}
}

func (m *machine) step() time.Time {
	effects, deadline := m.core.Step(m.now())
	if err := m.core.CheckInvariants(); err != nil {
		m.w.fail("an invariant of %s is broken: %v", m.name, err)
	}
	m.disk.write(effects.Save)
	m.disk.keep(effects.Keep)
	if m.w.onWrite != nil && len(effects.Save) > 0 {
		m.w.onWrite(m, effects.Save)
	}
	m.w.referee.observe(m, &effects)
	m.noteKept(&effects)
	for _, e := range effects.Send {
		m.send(e)
	}
	m.held = append(m.held, effects.Cast...)
	m.flush()
	m.process.connect(effects.Neighbours)
	if restored := effects.Keep.Restored; restored != nil {
		m.height = restored.Block.Header.Height
	}
	if n := len(effects.Committed); n > 0 {
		m.height = max(m.height, effects.Committed[n-1].Block.Header.Height)
		m.feed()
	}
	return m.stepKeeper(deadline)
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
	m.process.after(delay, func() {
		m.disk.sync(written)
		m.syncing = false
		for _, e := range held {
			m.send(e)
		}
		m.flush()
	})
}

func (m *machine) send(e wire.Envelope) {
	m.w.referee.sent(m, e.Message)
	if vote, ok := e.Message.(*wire.Vote); ok && m.w.coalition != nil && vote.Phase <= proof.Commit {
		m.w.coalition.overhear(vote.Statement, vote.Signers)
	}
	if p, ok := e.Message.(*wire.Proposal); ok && m.w.shape.Computers > 0 && !m.faulty && m.w.referee.groupOf(p.Instance).Seat(m.id) < 0 {
		m.w.result.Events["batch passed on within a computer"]++
	}
	if e.To != m.peer {
		m.say(e)
		return
	}
	m.w.traceMessage("", m.host, m.host, e.Message)
	m.process.deliver(m.host, e.Message)
}

// sits reports whether the validator has a seat in a committee of the present epoch.
func (m *machine) sits(committee int) bool {
	committees := m.w.referee.head().Epoch.Plan.Committees
	return committee < len(committees) && slices.Contains(committees[committee].Members, m.id)
}

// sitsWith reports whether a peer is in the validator's committee.
func (m *machine) sitsWith(peer wire.Peer) bool {
	return peer.Role == wire.Validator && slices.ContainsFunc(upTo(m.w.shape.Committees), func(c int) bool { return m.sits(c) && m.w.byID[peer.ID].sits(c) })
}
