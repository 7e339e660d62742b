package sim

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// cpu makes a validator pay for its messages and signatures, at the cost model's prices, in a run that the referee
// watches. It is one thread that works as the loop of package node does: it reads a fair queue, steps once, and sends.
type cpu struct {
	meter
	m         *machine
	free      bool // a liar may have any machine
	busyUntil time.Duration
	spent     time.Duration // in all

	queues  []*senderQueue // by host
	waiting []*senderQueue
	clock   time.Duration // what had been spent on the sender served last

	turning bool
	outbox  []wire.Envelope // waits until the turn has been paid for
}

type senderQueue struct {
	from     *host
	messages []wire.Message
	spent    time.Duration
}

const (
	// linkRate is the bytes that a charged validator can send in a second: a gigabit.
	linkRate = 125 << 20
	// longestTurn is how long the loop reads before it steps.
	longestTurn = 2 * ms
	// backlogMessages stands for the buffers of a connection whose receiver has stopped reading it.
	backlogMessages = 2048
)

// charge gives a machine that has not started a CPU and an uplink.
func (m *machine) charge() {
	c := &cpu{m: m}
	m.cpu, m.uplink, m.say = c, &uplink{rate: linkRate}, c.send
	m.config.Scheme, m.config.Voter = meteredScheme{m.config.Scheme, &c.meter}, meteredVoter{m.config.Voter, &c.meter}
}

func (c *cpu) queue(from *host, m wire.Message) {
	for len(c.queues) <= from.index {
		c.queues = append(c.queues, &senderQueue{from: c.m.w.hosts[len(c.queues)]})
	}
	q := c.queues[from.index]
	if len(q.messages) == 0 {
		q.spent, c.waiting = max(q.spent, c.clock), append(c.waiting, q)
	}
	if len(q.messages) < backlogMessages {
		q.messages = append(q.messages, m)
	}
}

// turn does one turn of the loop, or puts it off until the last is over.
func (c *cpu) turn(p *process) {
	w := p.w
	if w.now < c.busyUntil {
		p.wakeBy(c.busyUntil)
		return
	}
	c.turning = true
	for c.charge(priceOfTurn, 1); len(c.waiting) > 0 && (c.free || c.owed < longestTurn); {
		c.readOne(p)
	}
	deadline := p.program.step()
	c.turning = false
	if took := c.settle(); !c.free {
		c.busyUntil, c.spent = w.now+took, c.spent+took
	}
	next := max(c.busyUntil, w.now+ms/10)
	if outbox := c.outbox; len(outbox) > 0 {
		c.outbox = nil
		p.after(max(c.busyUntil-w.now, 0), func() {
			for _, e := range outbox {
				c.transmit(e)
			}
		})
	}
	if len(c.waiting) > 0 {
		p.wakeBy(next)
	} else if !deadline.IsZero() {
		p.wakeBy(max(p.clock.reaches(deadline), next))
	}
}

// readOne takes the next message of the sender on whom the least time has been spent lately.
func (c *cpu) readOne(p *process) {
	q := slices.MinFunc(c.waiting, func(a, b *senderQueue) int { return int(a.spent - b.spent) })
	m, before := q.messages[0], c.owed
	if q.messages, c.clock = q.messages[1:], q.spent; len(q.messages) == 0 {
		c.waiting = slices.DeleteFunc(c.waiting, func(other *senderQueue) bool { return other == q })
	}
	if q.from != p.host {
		c.charge(priceOfMessage+perKiB(priceOfKiBReceived, p.w.sizeOf(m)), 1)
		c.charge(priceOfSignature, len(wire.Bundles(m)))
	}
	read := c.owed
	if p.program.receive(q.from.peer, m); wire.Fetches(m) {
		c.owed = read // a node answers these on another thread, and so they cost it only its uplink
	}
	q.spent += c.owed - before
}

func (c *cpu) send(e wire.Envelope) {
	c.charge(priceOfMessage+perKiB(priceOfKiBSent, c.m.w.sizeOf(e.Message)), 1)
	if c.turning {
		c.outbox = append(c.outbox, e)
	} else {
		c.transmit(e)
	}
}

// transmit spares the simulator the uplink's events for a message that would leave in microseconds.
func (c *cpu) transmit(e wire.Envelope) {
	w, from := c.m.w, c.m.host
	if len(from.uplink.busy) > 0 || w.sizeOf(e.Message) > turnBytes {
		w.send(from, e)
		return
	}
	for _, to := range w.hostsOf(e.To) {
		w.carry(from, to, e.Message)
	}
}

// scales remembers the sizes of recent messages, since most go to many peers.
type scales struct {
	sizes map[wire.Message]int
	frame []byte
}

func (s *scales) sizeOf(m wire.Message) int {
	size, known := s.sizes[m]
	if !known {
		if s.sizes == nil || len(s.sizes) > 1024 {
			s.sizes = make(map[wire.Message]int, 1024)
		}
		s.frame = wire.Append(s.frame[:0], m)
		size, s.sizes[m] = len(s.frame), len(s.frame)
	}
	return size
}
