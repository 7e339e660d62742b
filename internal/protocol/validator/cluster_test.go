package validator

import (
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// hop is how long every message takes in a cluster.
const hop = 5 * time.Millisecond

// cluster is a small fleet of real validators with perfect disks, on a network whose losses the test chooses. It
// checks that they agree, and that no honest one is shunned.
type cluster struct {
	t       *testing.T
	network *testnet.Network
	params  ledger.Params
	timing  Timing
	now     time.Time
	nodes   []*node
	mail    []letter // in order of arrival
	// drop, if not nil, says which messages are lost. It sees through relays.
	drop func(from, to ledger.ValidatorID, m wire.Message) bool
	// delay, if not nil, says how much longer than a hop a message takes. It sees through relays too.
	delay func(m wire.Message) time.Duration
	// distance, if not nil, does the same for every message between two validators.
	distance func(from, to ledger.ValidatorID) time.Duration

	// speaking has the processors whose clients knock and answer, with the errors of their clocks.
	speaking map[ledger.ProcessorID]time.Duration

	log      *chain.State // follows the first validator to commit each block
	blocks   []*proof.Block
	sealedAt []time.Time
	events   map[string]int
	writer   *testnet.Writer
	refused  uint64 // the last round for which a leader refused its booking
}

type node struct {
	*Validator
	dead   bool
	clock  time.Duration // by which it is fast
	jumped time.Duration // by which its wall clock alone has moved
	wakeAt time.Time
}

func (v *node) reads(now time.Time) time.Time { return testnet.Stepped(now.Add(v.clock), v.jumped) }

type letter struct {
	at       time.Time
	from, to ledger.ValidatorID
	message  wire.Message
}

// newCluster runs a new network until processor 0 has a writer. Clocks has the errors of the validators' clocks.
func newCluster(t *testing.T, shape testnet.Shape, clocks ...time.Duration) *cluster {
	n := testnet.New(shape)
	c := &cluster{
		t:       t,
		network: n,
		params:  n.Genesis.Params,
		now:     testnet.Monotonic(testnet.Start),
		log:     chain.New(n.Roster, n.Scheme),
		events:  map[string]int{},
	}
	c.timing = DefaultTiming(c.params.Round)
	for _, id := range n.Roster.Fleet {
		v := &node{}
		if len(clocks) > 0 {
			v.clock = clocks[int(id)%len(clocks)]
		}
		v.Validator = New(c.now.Add(v.clock), c.config(id, 1), chain.New(n.Roster, n.Scheme), wal.Live{Floor: &wal.Floor{}})
		c.nodes = append(c.nodes, v)
	}
	c.until("every validator votes", func() bool {
		return c.log.Height() > 0 && !slices.ContainsFunc(c.nodes, func(v *node) bool { return !v.Status().Voting })
	})
	c.writer = n.Writer(0, 1)
	c.commit(c.writer.Swap)
	clear(c.events)
	return c
}

// config is that of a validator's first start, or of a later one.
func (c *cluster) config(id ledger.ValidatorID, start byte) Config {
	n := c.network
	return Config{Self: id, Identity: n.Identities[id], Voter: n.Voters[id], Scheme: n.Scheme, Timing: c.timing, Nonce: ledger.Nonce{start, byte(id)}}
}

// advance moves to the next arrival or deadline, but not beyond a limit.
func (c *cluster) advance(limit time.Time) {
	next := limit
	for _, v := range c.nodes {
		if !v.dead && v.wakeAt.Before(next) {
			next = v.wakeAt
		}
	}
	if len(c.mail) > 0 && c.mail[0].at.Before(next) {
		next = c.mail[0].at
	}
	if next.After(c.now) {
		c.now = next
	}
	for len(c.mail) > 0 && !c.mail[0].at.After(c.now) {
		l := c.mail[0]
		c.mail = c.mail[1:]
		c.deliver(l)
	}
	for id, v := range c.nodes {
		if !v.dead && !v.wakeAt.After(c.now) {
			c.step(ledger.ValidatorID(id))
		}
	}
}

func (c *cluster) deliver(l letter) {
	v := c.nodes[l.to]
	if v.dead {
		return
	}
	if m, isRequest := l.message.(*wire.GetBlocks); isRequest {
		height := v.state.Height()
		c.post(l.to, l.from, &wire.Blocks{Request: m.Request, Height: height, Blocks: c.blocks[min(m.From-1, height):height]})
		return
	}
	v.Receive(v.reads(c.now), wire.ToValidator(l.from), l.message)
	v.wakeAt = c.now
}

func (c *cluster) post(from, to ledger.ValidatorID, m wire.Message) {
	inner := m
	if relay, isRelay := m.(*wire.Relay); isRelay {
		inner = relay.Inner
	}
	if int(to) < len(c.nodes) && (c.drop == nil || !c.drop(from, to, inner)) {
		at := c.now.Add(hop)
		if c.delay != nil {
			at = at.Add(c.delay(inner))
		}
		if c.distance != nil {
			at = at.Add(c.distance(from, to))
		}
		c.mail = slices.Insert(c.mail, sort.Search(len(c.mail), func(i int) bool { return c.mail[i].at.After(at) }), letter{at, from, to, m})
	}
}

func (c *cluster) step(id ledger.ValidatorID) {
	v := c.nodes[id]
	effects, deadline := v.Step(v.reads(c.now))
	if v.wakeAt = c.now.Add(deadline.Sub(v.reads(c.now))); v.wakeAt.After(c.now) && v.wakeAt.Sub(c.now) < time.Microsecond {
		v.wakeAt = c.now.Add(time.Microsecond) // no timer is finer, and rounding can move a deadline by a nanosecond at each step
	}
	if err := v.CheckInvariants(); err != nil || effects.Fatal != nil {
		c.t.Fatalf("validator %d: %v, %v", id, err, effects.Fatal)
	}
	for _, e := range slices.Concat(effects.Send, effects.Cast) {
		if e.To.Role == wire.Validator {
			c.post(id, ledger.ValidatorID(e.To.ID), e.Message)
		} else if answer, ok := e.Message.(*wire.Booking); ok && !answer.Booked {
			c.refused = answer.Round
		} else if inquiry, ok := e.Message.(*wire.Inquiry); ok {
			c.answer(v, e.To, inquiry)
		}
	}
	for _, e := range effects.Events {
		c.events[e.Kind]++
		if e.Kind == "peer_shunned" || e.Kind == "equivocation" {
			c.t.Fatalf("validator %d: %+v", id, e)
		}
	}
	for _, done := range effects.Committed {
		c.record(done.Block)
	}
}

func (c *cluster) record(block *proof.Block) {
	if height := block.Header.Height; height <= c.log.Height() {
		if c.blocks[height-1].Header != block.Header {
			c.t.Fatalf("the log forks at height %d", height)
		}
		return
	}
	if err := block.Verify(c.network.Scheme, c.log.Roster()); err != nil {
		c.t.Fatal(err)
	}
	if _, err := c.log.Replay(block); err != nil {
		c.t.Fatal(err)
	}
	c.blocks, c.sealedAt = append(c.blocks, block), append(c.sealedAt, c.now)
}

func (c *cluster) run(length time.Duration) {
	for end := c.now.Add(length); c.now.Before(end); {
		c.advance(end)
	}
}

// until runs until a condition holds, and returns how long that took.
func (c *cluster) until(what string, done func() bool) time.Duration {
	c.t.Helper()
	began := c.now
	for limit := began.Add(time.Minute); !done(); c.advance(limit) {
		if !c.now.Before(limit) {
			c.t.Fatalf("gave up waiting until %s; the events are %v", what, c.events)
		}
	}
	return c.now.Sub(began)
}

// nextRound returns the first round that a bundle sent now is sure to be in time for.
func (c *cluster) nextRound() uint64 {
	return c.log.Epoch().RoundAt(c.params, c.now.Add(c.params.Round*3/4)) + 1
}

// book sends a bundle to the leader of its slot in a round, and returns that slot's committee.
func (c *cluster) book(round uint64, b *ledger.Bundle) int {
	at := c.log.Epoch()
	plan := at.PlanAt(round)
	if plan == nil {
		return -1
	}
	committee := c.params.CommitteeAt(round, c.params.LaneOf(b.ID, plan.Epoch))
	c.submit(at.Leader(plan, committee), round, b)
	return committee
}

func (c *cluster) submit(to ledger.ValidatorID, round uint64, b *ledger.Bundle) {
	if v := c.nodes[to]; !v.dead {
		v.Receive(v.reads(c.now), wire.Peer{Role: wire.Processor, ID: uint16(b.ID.Processor)}, &wire.Submit{Round: round, Bundles: []*ledger.Bundle{b}})
		v.wakeAt = c.now
	}
}

// loggedIn returns the round in which a bundle was logged, or 0.
func (c *cluster) loggedIn(b *ledger.Bundle) uint64 {
	for _, block := range slices.Backward(c.blocks) {
		for _, slot := range block.Slots {
			if at := slices.Index(slot.Bundles(), b); at >= 0 && slot.Results[at].Skip == ledger.NotSkipped {
				return slot.Round
			}
		}
	}
	return 0
}

// commit books a bundle for one slot after another until it is logged, and returns how long that took.
func (c *cluster) commit(b *ledger.Bundle) time.Duration {
	c.t.Helper()
	var round uint64
	return c.until("a bundle is logged", func() bool {
		if c.log.Books().Spent(b.ID) {
			return true
		}
		if c.log.Epoch().Round >= round {
			round = max(c.nextRound(), c.log.Epoch().Round+1)
			at := c.log.Epoch()
			if at.Stalled().Has(c.params.CommitteeAt(round, c.params.LaneOf(b.ID, at.Plan.Epoch))) {
				round++ // as a writer does, or it could fall into step with a dead committee's slots
			}
			c.book(round, b)
		}
		return false
	})
}

func (c *cluster) payment() *ledger.Bundle {
	return c.writer.Bundle(testnet.Transfer(c.writer.Next, "0:1", "0:2", 1))
}

// load books a bundle for each of the next rounds, and waits until they are sealed. It returns how many were not logged
// in their round, and the longest time from a round's being due to its seal.
func (c *cluster) load(rounds int) (missed int, longest time.Duration) {
	c.t.Helper()
	first := c.nextRound()
	var bundles []*ledger.Bundle
	for round := first; len(bundles) < rounds; round++ {
		c.run(c.log.Epoch().Due(c.params, round).Add(-c.params.Round * 3 / 4).Sub(c.now))
		bundles = append(bundles, c.payment())
		if committee := c.book(round, bundles[len(bundles)-1]); committee >= 0 && c.log.Epoch().Benched(c.log.Params(), committee) {
			bundles[len(bundles)-1] = nil // a writer would have gone round it
		}
	}
	c.until("the last round is sealed", func() bool { return c.log.Epoch().Round >= first+uint64(rounds)-1 })
	for i, b := range bundles {
		round := first + uint64(i)
		if b != nil && c.loggedIn(b) != round {
			missed++
		}
		at := sort.Search(len(c.blocks), func(i int) bool { return c.blocks[i].Header.Round >= round })
		longest = max(longest, c.sealedAt[at].Sub(c.log.Epoch().Due(c.params, round)))
	}
	return missed, longest
}

func (c *cluster) head() *proof.Block { return c.blocks[len(c.blocks)-1] }

func (c *cluster) members(committee int) []ledger.ValidatorID {
	return c.log.Epoch().Plan.Committees[committee].Members
}

// apart returns a committee that the seal's leader does not sit in.
func (c *cluster) apart() int {
	if slices.Contains(c.members(0), c.log.Epoch().SealLeader) {
		return 1
	}
	return 0
}
