package node

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// maxRequests is how many of a connection's requests may wait. More are refused as Busy.
	maxRequests = 256
	// maxAnswers is how many answers, of up to some megabytes each, may be in memory at once.
	maxAnswers = 12
	// An answer that has been leaving for this long gives way, with its connection, if others are waiting.
	answerPatience = 2 * time.Second
	// An answer is also given up, with its connection, after this long.
	answerTimeout = time.Minute
	// On a single thread, reading rests for restFactor times as long as it has worked: encoding and sending the
	// answer cost as much again. Only so much of one read counts, since a long one has waited for the disk.
	restFactor, maxCounted = 2, 25 * time.Millisecond
)

// counter answers requests for the past. It serves each connection's requests one at a time, and the
// connections in turn.
type counter struct {
	*node
	work    chan struct{} // a token for each goroutine that is reading the disk or building proofs
	answers chan struct{} // a token for each answer in memory

	// With one thread there is one token of work, whose holder alone uses these.
	oneThread     bool
	began, rested time.Time

	mu      sync.Mutex
	queues  map[wire.Peer][]request // present while a goroutine serves the peer
	leaving []*departure            // oldest first
}

type request struct {
	number  uint64
	message wire.Message
}

type departure struct {
	since   time.Time
	abandon context.CancelFunc
}

// served reports whether the counter answers m, and if so its request number.
func served(m wire.Message) (uint64, bool) {
	if m, ok := m.(*wire.GetReceipt); ok {
		return m.Request, true
	}
	return catchup.Serves(m)
}

// allowed reports whether a role may make a request. A processor proves one entry at a time; only
// validators and auditors may copy the log or the state.
func allowed(role wire.Role, m wire.Message) bool {
	switch m.(type) {
	case *wire.GetReceipt, *wire.GetProfile:
		return true
	}
	return role != wire.Processor
}

func (c *counter) start(n *node) {
	c.node, c.queues, c.oneThread = n, map[wire.Peer][]request{}, runtime.GOMAXPROCS(0) == 1
	c.work, c.answers = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), make(chan struct{}, maxAnswers)
}

func (c *counter) queue(from wire.Peer, number uint64, m wire.Message) {
	if !allowed(from.Role, m) {
		c.refuse(from, number, wire.Forbidden, "only validators and auditors may ask for "+wire.Name(m))
	} else if !c.add(from, request{number, m}) {
		c.refuse(from, number, wire.Busy, "too many requests at once")
	}
}

func (c *counter) add(from wire.Peer, r request) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting, active := c.queues[from]
	if len(waiting) >= maxRequests {
		return false
	}
	c.queues[from] = append(waiting, r)
	if !active {
		go c.attend(from)
	}
	return true
}

func (c *counter) attend(peer wire.Peer) {
	var err error
	for {
		c.mu.Lock()
		waiting := c.queues[peer]
		if len(waiting) == 0 || err != nil { // after an error, the connection that asked is gone
			delete(c.queues, peer)
			c.mu.Unlock()
			return
		}
		r := shift(&waiting)
		c.queues[peer] = waiting
		c.mu.Unlock()
		err = c.serve(peer, r)
	}
}

func (c *counter) serve(to wire.Peer, r request) error {
	// Validators are answered even so: after a blackout nobody is current, and they check all they get.
	if to.Role != wire.Validator && c.feed.awaitCurrent(c.ctx) == nil {
		return c.answer(c.ctx, to, refusal(r.number, errNotCurrent))
	}
	if err := c.beginAnswer(); err != nil {
		return err
	}
	defer func() { <-c.answers }()
	if err := c.beginWork(c.ctx); err != nil {
		return err
	}
	answer := c.read(r)
	c.endWork()

	ctx, cancel := context.WithTimeout(c.ctx, answerTimeout)
	d := &departure{time.Now(), cancel}
	c.mu.Lock()
	c.leaving = append(c.leaving, d)
	c.mu.Unlock()
	defer c.depart(d)
	return c.answer(ctx, to, answer)
}

func (c *counter) depart(d *departure) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d.abandon()
	c.leaving = slices.DeleteFunc(c.leaving, func(other *departure) bool { return other == d })
}

// beginAnswer waits for room. Peers that ask and do not read cannot keep it from others for long.
func (c *counter) beginAnswer() error {
	select {
	case c.answers <- struct{}{}:
		return nil
	default:
	}
	waiting, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go func() { // apart from the wait below, which would otherwise lose its place in line
		for ticks := time.Tick(answerPatience / 4); waiting.Err() == nil; <-ticks {
			c.mu.Lock()
			if len(c.leaving) > 0 && time.Since(c.leaving[0].since) > answerPatience {
				shift(&c.leaving).abandon()
			}
			c.mu.Unlock()
		}
	}()
	select {
	case c.answers <- struct{}{}:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

// beginWork takes one of the few places for heavy work, and then gives way for a moment if the loop or
// the scribe is behind, or has to share its thread with that work.
func (c *counter) beginWork(ctx context.Context) error {
	select {
	case c.work <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.inbox.size() > senderMessages || c.scribe.size() > maxBacklog/4 {
		time.Sleep(maxTurn)
	}
	if c.oneThread {
		if owed := time.Until(c.rested); owed > breather { // short rests add up until one is worth a timer
			time.Sleep(owed)
		}
		if c.began = time.Now(); c.rested.Before(c.began) {
			c.rested = c.began
		}
	}
	return nil
}

func (c *counter) endWork() {
	if c.oneThread {
		c.rested = c.rested.Add((1 + restFactor) * min(time.Since(c.began), maxCounted))
	}
	<-c.work
}

func (c *counter) read(r request) wire.Message {
	h := c.feed.latest()
	m, ok := r.message.(*wire.GetReceipt)
	if !ok {
		return catchup.Serve(overlay{c.store, h}, r.message)
	}
	receipt, err := c.receipt(h, m.Position)
	if err != nil {
		return refusal(r.number, err)
	}
	return &wire.Receipt{Request: r.number, Receipt: receipt}
}

func (c *counter) receipt(h *head, position uint64) (*proof.Receipt, error) {
	if position > h.books.Position {
		return nil, catchup.ErrFuture
	}
	history := h.books.Roster.Amendments
	if i := slices.IndexFunc(h.recent, func(r recent) bool { return r.block.Header.Position >= position }); i >= 0 {
		// The oldest block in memory may begin after the position, which the disk then has.
		if receipt, err := h.recent[i].prover().Receipt(position, history); err == nil {
			return receipt, nil
		}
	}
	height, err := c.store.HeightOf(position)
	if err != nil {
		return nil, err
	}
	block, err := c.store.Block(height)
	if err != nil {
		return nil, err
	}
	return proof.NewProver(block).Receipt(position, history)
}
