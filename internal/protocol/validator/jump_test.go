package validator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// jump moves some running validators' wall clocks. They notice at their next step.
func (c *cluster) jump(nodes []*node, by time.Duration) {
	for _, v := range nodes {
		v.jumped += by
	}
}

func (c *cluster) answer(v *node, processor wire.Peer, m *wire.Inquiry) {
	clock := c.now.Add(c.speaking[ledger.ProcessorID(processor.ID)])
	v.Receive(v.reads(c.now), processor, &wire.Observation{Nonce: m.Nonce, Clock: clock.UnixNano(), Height: c.log.Height(), Time: c.log.Time()})
	v.wakeAt = c.now
}

// runWithClients has the speaking processors knock each second in which no block has come.
func (c *cluster) runWithClients(seconds int) {
	for range seconds {
		height := c.log.Height()
		if c.run(time.Second); c.log.Height() > height {
			continue
		}
		for _, p := range slices.Sorted(maps.Keys(c.speaking)) {
			for _, v := range c.nodes {
				v.Receive(v.reads(c.now), wire.Peer{Role: wire.Processor, ID: uint16(p)}, &wire.Status{})
				v.wakeAt = c.now
			}
		}
	}
}

func (c *cluster) logIsAhead() bool {
	return time.Unix(0, c.log.Time()).After(c.now.Add(2 * time.Second))
}

// goesOn returns how long a fresh block takes. That moves the timetable, by which bundles are booked.
func (c *cluster) goesOn() time.Duration {
	c.t.Helper()
	return c.until("the log goes on", func() bool { return c.now.Sub(time.Unix(0, c.log.Time())) < time.Second })
}

// withFiveProcessors returns a cluster in which all of those are in use.
func withFiveProcessors(t *testing.T, protocol ledger.Protocol) *cluster {
	c := newCluster(t, testnet.Shape{Committees: 1, Size: 4, Processors: 5, Protocol: protocol})
	for p := range ledger.ProcessorID(4) {
		c.commit(c.network.Writer(p+1, 1).Swap)
	}
	return c
}

func TestWhoseWordConfirmsAJumpOfAllClocks(t *testing.T) {
	const jump = time.Hour
	type clocks = map[ledger.ProcessorID]time.Duration
	for name, w := range map[string]struct {
		protocol ledger.Protocol
		speaking clocks
		after    int // seconds, within three, until a header has the new time; zero if none ever has
	}{
		"nobody's":                           {ledger.Protocol6, nil, 0},
		"nobody's, under protocol 5":         {ledger.Protocol5, nil, 0},
		"three of five agree":                {ledger.Protocol6, clocks{0: jump, 1: jump, 2: jump, 3: 0, 4: 0}, 1},
		"one agrees":                         {ledger.Protocol6, clocks{0: jump}, 15},
		"one agrees, and two contradict":     {ledger.Protocol6, clocks{0: jump, 1: 0, 2: 0}, 0},
		"one agrees, and one contradicts":    {ledger.Protocol6, clocks{0: jump, 1: 0}, 0},
		"two agree, and one contradicts":     {ledger.Protocol6, clocks{0: jump, 1: jump, 2: 0}, 15},
		"two agree, and three contradict":    {ledger.Protocol6, clocks{0: jump, 1: jump, 2: 0, 3: 0, 4: 0}, 0},
		"only the authority agrees":          {ledger.Protocol6, clocks{ledger.Authority: jump}, 0},
		"three are a little behind":          {ledger.Protocol6, clocks{0: jump - 14*time.Second, 1: jump, 2: jump}, 1},
		"three are further behind than that": {ledger.Protocol6, clocks{0: jump - 16*time.Second, 1: 0, 2: 0, 3: jump}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := withFiveProcessors(t, w.protocol)
			c.speaking = w.speaking
			c.jump(c.nodes, jump)
			took := 0
			for ; took < 40 && !c.logIsAhead(); took++ {
				c.runWithClients(1)
			}
			if w.after == 0 && c.logIsAhead() || w.after != 0 && (took < w.after || took > w.after+3) {
				t.Fatalf("after %d s, a header has the new time: %t", took, c.logIsAhead())
			}
			if wait := c.nodes[0].Status().Waits; w.after == 0 && (wait == nil || wait.For != "clock") {
				t.Errorf("it says that it waits for %+v", wait)
			}
		})
	}
}

// The jumps fall anywhere in a height, and on each validator at another moment.
func TestTheLogGoesOnAtOnceWhenClocksThatJumpedGoBack(t *testing.T) {
	for seed := range uint64(20) {
		random, c := rand.New(rand.NewPCG(seed, 104)), newCluster(t, testnet.Shape{Seed: seed, Committees: 1, Size: 4, Protocol: ledger.Protocol6})
		c.speaking, c.nodes[random.IntN(4)].dead = map[ledger.ProcessorID]time.Duration{0: 0}, seed%2 == 0
		within := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		jumpEach := func(by time.Duration) {
			spread := []time.Duration{time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond}[random.IntN(3)]
			for _, v := range c.nodes {
				c.jump([]*node{v}, by)
				c.run(within(spread))
			}
		}
		c.commit(c.payment())
		payment := c.payment()
		c.book(c.nextRound(), payment)
		c.run(within(200 * time.Millisecond))
		jumpEach(2 * time.Minute)
		c.runWithClients(18 + random.IntN(10))
		if jumpEach(-2 * time.Minute); c.logIsAhead() {
			t.Fatalf("seed %d: a header has the false time", seed)
		}
		if took := c.goesOn() + c.commit(payment) + c.commit(c.payment()); took > 5600*time.Millisecond {
			t.Errorf("seed %d: two payments took %v", seed, took)
		}
	}
}

// Clocks jump, and are put right by any steps, again and again. Knocks arrive between a correction and the step that notices it.
func TestNoJumpOfTheClocksLeavesCreditForTheNext(t *testing.T) {
	for seed := range uint64(6) {
		random, c := rand.New(rand.NewPCG(seed, 810)), withFiveProcessors(t, ledger.LatestProtocol)
		c.speaking = map[ledger.ProcessorID]time.Duration{0: 0, 1: 0, 2: 0}
		for round := range 4 {
			by := time.Duration(20+random.IntN(7200)) * time.Second
			c.jump(c.nodes, by)
			if c.runWithClients(17 + random.IntN(5)); c.logIsAhead() {
				t.Fatalf("seed %d: jump %d, of %v, is sealed", seed, round, by)
			}
			c.jump(c.nodes, -by)
			for _, v := range c.nodes {
				if random.IntN(4) != 0 {
					v.Receive(v.reads(c.now), wire.Peer{Role: wire.Processor}, &wire.Status{})
				}
			}
			c.goesOn()
		}
	}
}

// One processor of five shares the error, and the others are away.
func TestAStepOfTheClocksSoonAfterABlackoutNeedsHalfOfTheProcessors(t *testing.T) {
	for _, after := range []time.Duration{10 * time.Millisecond, time.Second, 5 * time.Second} { // the last is after they have resumed
		c := withFiveProcessors(t, ledger.LatestProtocol)
		c.mail, c.drop = nil, func(_, _ ledger.ValidatorID, m wire.Message) bool { return wire.Name(m) == "Draft" }
		for id, v := range c.nodes {
			config, state := c.config(ledger.ValidatorID(id), 2), chain.New(c.network.Roster, c.network.Scheme)
			for _, block := range c.blocks {
				if _, err := state.Replay(block); err != nil {
					t.Fatal(err)
				}
			}
			v.Validator, v.wakeAt = New(c.now, config, state, wal.Live{Floor: &wal.Floor{}, Height: state.Height()}), c.now
			v.processorsConsent(c.now, config.Nonce)
		}
		c.run(after)
		c.jump(c.nodes, time.Hour)
		c.drop, c.speaking = nil, map[ledger.ProcessorID]time.Duration{0: time.Hour}
		if c.runWithClients(40); c.logIsAhead() {
			t.Errorf("a step %v after the start is sealed", after)
		}
		c.jump(c.nodes, -time.Hour)
		c.goesOn()
	}
}

func TestAStallWithoutARestartHealsWithoutAClient(t *testing.T) {
	c := withFiveProcessors(t, ledger.Protocol6)
	c.drop = func(_, _ ledger.ValidatorID, _ wire.Message) bool { return true }
	c.run(time.Minute)
	c.drop = nil
	if took := c.goesOn() + c.commit(c.payment()); took > 5600*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

// Its peers' clocks confirm its own.
func TestAValidatorWhoseClockIsPutRightInAStallNeedsNoClient(t *testing.T) {
	c := withFiveProcessors(t, ledger.Protocol6)
	c.nodes[3].dead, c.nodes[0].jumped = true, -time.Hour
	c.run(time.Minute)
	c.nodes[0].pace.BelieveClock() // as if it had started by that clock
	c.jump(c.nodes[:1], time.Hour)
	if took := c.goesOn() + c.commit(c.payment()); took > 5600*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestClocksThatAreBrieflyFastDateNoHeader(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 1, Size: 4, Protocol: ledger.Protocol5})
	c.jump(c.nodes, 24*time.Hour)
	if c.run(10 * time.Second); time.Unix(0, c.log.Time()).After(c.now) {
		t.Fatalf("the log is %v ahead", time.Unix(0, c.log.Time()).Sub(c.now))
	}
}

func TestAValidatorWhoseClockIsPutRightVotesAtOnce(t *testing.T) {
	c := withFiveProcessors(t, ledger.Protocol6)
	c.jump(c.nodes[:1], -time.Hour)
	c.run(5 * time.Second)
	c.nodes[0].pace.BelieveClock() // as if it had started by that clock
	c.jump(c.nodes[:1], time.Hour)
	if c.run(time.Second); !c.nodes[0].Status().Voting {
		t.Error("it doubts a clock that agrees with the log")
	}
}
