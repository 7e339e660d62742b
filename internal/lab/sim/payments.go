package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// payments has two processors send each other every kind of payment while validators lie, crash, lose their disks and restore
// checkpoints. Deadlines and the ends of holds are a few rounds away, so answers race with lapses and each other.
func payments(w *world) {
	w.addClient(2)
	if w.chance(0.5) {
		w.govern()
	}
	w.trade()
}

// trade has the clients pay in a storm.
func (w *world) trade() {
	pick(w.random, everything, catchUp, unlucky, func(w *world) { w.duel(); w.storm(processFaults) })(w)
	for _, c := range w.clients {
		w.every(beat/2, func() bool {
			if c.up() && !c.process.paused && !w.closing && w.now >= c.idleUntil {
				read := pick(w.random, c.readBalances, c.readTotals, c.readHolds)
				pick(w.random, c.payWithOptions, c.payWithOptions, c.payInChain, c.answerHold, c.touchAccount, read)()
			}
			return !w.closing
		})
	}
}

// payable has checkpoints every few seconds, and room for so few holds, and such short ones, that the quota is met.
func payable(random *rand.Rand) Shape {
	shape := shortEpochs(random)
	shape.OpenHolds, shape.HoldSeconds = pick[uint32](random, 5, 100), pick[uint32](random, 0, 4)
	return shape
}

// varied returns a small transfer with some optional fields, which has not been offered yet.
func (c *client) varied() ledger.Entry {
	w, e := c.w, c.w.randomTransfer(c.processor)
	soon := func(most time.Duration) int64 { return c.clock.read(w.now).Add(w.between(0, most)).UnixNano() }
	e.Amount = 1 + e.Amount/20
	if w.chance(0.6) {
		e.HoldUntil, e.To.Processor = soon(25*beat), pick(w.random, w.clients...).processor
	}
	if w.chance(0.4) {
		e.Deadline, e.Reference = soon(6*beat), fmt.Sprint("invoice ", w.random.Uint32())
	}
	if w.chance(0.1) {
		e.Returns = 1 + w.random.Uint64N(2*w.referee.model.position+1)
	}
	return e
}

// send offers and submits an entry, perhaps to the rival too.
func (c *client) send(e ledger.Entry) {
	c.w.referee.model.offer(c.processor, e)
	c.submit(e)
	if c.rival != nil && c.rival.up() && c.w.now >= c.rival.idleUntil && c.w.chance(0.5) {
		c.rival.submit(e)
	}
}

func (c *client) payWithOptions() { c.send(c.varied()) }

func (c *client) payInChain() {
	chain := make([]ledger.Entry, 2+c.w.random.IntN(2))
	for i := range chain {
		chain[i] = c.varied()
		chain[i].Linked = i < len(chain)-1
		c.w.referee.model.offer(c.processor, chain[i])
	}
	c.submitChain(chain)
}

// submitChain makes one request for each transfer, all with one number.
func (c *client) submitChain(chain []ledger.Entry) {
	first := c.ask(submission, chain[0], 0)
	first.chain = chain
	for i := 1; i < len(chain); i++ {
		next := *first
		next.entry, next.index = chain[i], i
		c.requests = append(c.requests, &next)
	}
	if err := c.writer.Submit(first.number, chain); err != nil {
		c.w.fail("%s refused a chain: %v", c.name, err)
	}
}

// answerHold accepts or refuses an open hold, or does both. The hold may be another processor's to answer.
func (c *client) answerHold() {
	w, open := c.w, slices.Sorted(maps.Keys(c.w.referee.model.holds))
	if len(open) == 0 {
		return
	}
	position := pick(w.random, open...)
	for range 1 + w.random.IntN(2) {
		kind := pick(w.random, ledger.Accept, ledger.Refuse)
		c.send(ledger.Entry{Kind: kind, Key: ledger.KeyOf(w.random.Uint64()), Resolves: position})
	}
}

func (c *client) touchAccount() {
	e := c.w.randomTransfer(c.processor)
	kind := pick(c.w.random, ledger.Freeze, ledger.Unfreeze, ledger.Unfreeze, ledger.Unfreeze, ledger.Attest, ledger.Attest)
	c.send(ledger.Entry{Kind: kind, Key: e.Key, From: e.From})
}
