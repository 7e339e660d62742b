package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// What a Monitor can find.
var (
	ErrCutOff = fmt.Errorf("most validators do not answer, and %w", ErrUnavailable)
	ErrHeldUp = errors.New("its own work has stopped, as when its disk stalls")
)

// A Monitor counts steps and not time, so that a machine which has been frozen or is crowded draws no conclusion from that.
const (
	// It asks after quietSteps without progress, and waits as many for the answers.
	quietSteps, doubtSteps = 8, 3
	// A question is repeated after resendSteps, and one after warmSteps keeps the connections open.
	resendSteps, warmSteps = 4, 300
	// learningFactor lengthens the patience of a client that has yet to make its connections.
	learningFactor = 4
	// witnesses are so many that a third of the fleet is hardly ever half of them.
	witnesses = 32
	// flowingBytes in a step show that a large block is on its way.
	flowingBytes = 1 << 10
)

// Monitor tells a client that cannot work from a log that is slow, where another client would do no better. When nothing moves,
// it asks some validators and the client's own loop for a sign of life. What it says is a hint, and no answer rests on it.
type Monitor struct {
	client *Fleet

	height, answered, arrived uint64 // at the last step
	still, unserved           int    // steps since a block came, and since no entry waited in vain

	flowed int // steps since part of a block came

	witnesses []ledger.ValidatorID
	roster    *ledger.Roster // of which they were drawn
	age       int            // of the last question, in steps

	loopRan   atomic.Bool
	loopAsked bool
	loopAge   int

	mu    sync.Mutex
	heard map[ledger.ValidatorID]bool // since the last question; nil once half have been
}

// Monitor returns a new one, which replaces any other.
func (c *Fleet) Monitor() *Monitor {
	m := &Monitor{client: c, age: warmSteps}
	c.monitor.Store(m)
	return m
}

// Interval is how often Step must be called. With rounds of up to 200 ms it is 100 ms, and a fault shows within 1.7 s.
func (m *Monitor) Interval() time.Duration { return m.client.memoLag / 24 }

// Step returns ErrCutOff or ErrHeldUp for as long as that holds. It is doubtful from half a second before ErrCutOff, so that another
// client's Monitor is by then, if the fault is the fleet's. It is not safe for concurrent use.
func (m *Monitor) Step() (doubtful bool, fault error) {
	at := m.client.Progress()
	quiet := m.countQuiet(at)
	unheard, heldUp := m.askFleet(quiet), m.askLoop()
	patience := quietSteps
	if at.State == Learning {
		patience, heldUp = learningFactor*patience, false // it may well be busy for seconds
	}
	switch silence := min(unheard, m.flowed, quiet-quietSteps); {
	case heldUp:
		return true, ErrHeldUp
	case silence >= patience && m.client.KeyError() == nil:
		return true, ErrCutOff
	default:
		return silence >= doubtSteps, nil
	}
}

// countQuiet returns for how many steps no block has come, or no entry has been answered although some wait.
func (m *Monitor) countQuiet(at Progress) int {
	c := m.client
	c.inbox.mu.Lock()
	pending, answered := c.inbox.pending, c.inbox.answered
	c.inbox.mu.Unlock()
	if m.still++; at.Height != m.height {
		m.still = 0
	}
	if m.unserved++; pending == 0 || answered != m.answered || at.State == Learning {
		m.unserved = 0
	}
	m.height, m.answered = at.Height, answered
	if m.flowed++; m.still < quietSteps-1 {
		return max(m.still, m.unserved)
	}
	before, awaited := m.arrived, c.pool.Streamed // old receipts and the like may come from one validator that is cut off too
	if at.State == Learning {
		awaited = c.pool.Arrived
	}
	m.arrived = 0
	for _, id := range c.Roster().Fleet {
		m.arrived += awaited(id)
	}
	if m.still >= quietSteps && m.arrived >= before+flowingBytes { // signs of life would wait behind those on a narrow link
		m.flowed = 0
	}
	return max(m.still, m.unserved)
}

// askFleet returns for how many steps most witnesses have left a question unanswered.
func (m *Monitor) askFleet(quiet int) (unheard int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if roster := m.client.Roster(); m.roster == nil || roster.Hash != m.roster.Hash {
		fleet := slices.Clone(roster.Fleet)
		rand.Shuffle(len(fleet), func(i, j int) { fleet[i], fleet[j] = fleet[j], fleet[i] })
		m.roster, m.witnesses, m.heard, m.age = roster, fleet[:min(len(fleet), witnesses)], nil, warmSteps
	}
	if m.age++; m.heard != nil && 2*len(m.heard) >= len(m.witnesses) {
		m.heard = nil
	}
	// On a slow link the answers to repeats keep coming, so it needs no more patience than a quick one.
	if m.heard == nil && (m.age >= warmSteps || m.age >= resendSteps && quiet >= quietSteps) {
		m.heard, m.age = map[ledger.ValidatorID]bool{}, 0
	}
	if m.heard == nil {
		return 0
	}
	if m.age%resendSteps == 0 {
		silent := slices.DeleteFunc(slices.Clone(m.witnesses), func(id ledger.ValidatorID) bool { return m.heard[id] })
		m.client.pool.Send(&wire.GetHoldings{}, silent...) // whose answer waits behind no large one
	}
	return m.age
}

// askLoop reports whether the client's goroutine has been kept from one small job for too long.
func (m *Monitor) askLoop() bool {
	if m.loopRan.Swap(false) {
		m.loopAsked, m.loopAge = false, 0
	}
	if m.still < quietSteps {
		m.loopAge = 0
		return false
	}
	if !m.loopAsked {
		select {
		case m.client.inputs <- func(*loop) { m.loopRan.Store(true) }:
			m.loopAsked = true
		default:
		}
	}
	m.loopAge++
	return m.loopAge > quietSteps
}

// hear takes any message for a sign of life.
func (m *Monitor) hear(from ledger.ValidatorID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.heard != nil && slices.Contains(m.witnesses, from) {
		m.heard[from] = true
	}
}
