package validator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// drift moves every validator's clock ahead, with its monotonic one or by small steps. Clients object as real ones do.
func (c *cluster) drift(seconds int, each time.Duration, stepped bool) {
	for range seconds {
		for _, v := range c.nodes {
			if stepped {
				v.jumped += each
			} else {
				v.clock += each
			}
		}
		c.runWithClients(1)
		for _, p := range slices.Sorted(maps.Keys(c.speaking)) {
			if clock := c.now.Add(c.speaking[p]); time.Unix(0, c.log.Time()).Sub(clock) > wire.ClockGap {
				for _, v := range c.nodes {
					v.Receive(v.reads(c.now), wire.Peer{Role: wire.Processor, ID: uint16(p)}, &wire.Observation{Clock: clock.UnixNano()})
					v.wakeAt = c.now
				}
			}
		}
	}
}

// The seed draws the processors, which of them are silent or lie, and how the clocks drift.
func TestClocksThatDriftAheadTogetherAreDoubted(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1360))
		all, each, stepped := 2+random.IntN(8), time.Duration(400+random.IntN(500))*time.Millisecond, seed%2 == 0
		c := newCluster(t, testnet.Shape{Seed: seed, Committees: 1, Size: 4, Processors: all})
		c.speaking = map[ledger.ProcessorID]time.Duration{}
		for i, p := range random.Perm(all) {
			if i <= all/2 {
				c.speaking[ledger.ProcessorID(p)] = 0
			} else if random.IntN(2) == 0 {
				c.speaking[ledger.ProcessorID(p)] = time.Hour
			}
		}
		c.drift(130, each, stepped) // objections outlast a long stall
		lead, wait := time.Unix(0, c.log.Time()).Sub(c.now), c.nodes[0].Status().Waits
		if lead > wire.ClockGap || wait == nil || wait.For != "clock" || len(wait.Dissenting) != all/2+1 {
			t.Fatalf("seed %d: the log is %v ahead, and a validator waits for %+v", seed, lead, wait)
		}
		for _, v := range c.nodes {
			v.jumped = -v.clock
		}
		height := c.log.Height()
		if c.drift(5, 0, false); c.log.Height() == height {
			t.Errorf("seed %d: with true clocks, a validator waits for %+v", seed, c.nodes[0].Status().Waits)
		}
	}
}

func TestWhoseObjectionsStopAValidator(t *testing.T) {
	object := func(s *trial, from, until uint16) {
		s.say(from, until, &wire.Observation{Clock: s.now.Add(-time.Hour).UnixNano()})
	}
	for name, c := range map[string]struct {
		all           int
		words         func(s *trial)
		waived, stops bool
	}{
		"19 of 60":        {all: 60, words: func(s *trial) { object(s, 0, 19) }},
		"30 of 60":        {all: 60, words: func(s *trial) { object(s, 0, 30) }},
		"31 of 60":        {all: 60, words: func(s *trial) { object(s, 0, 31) }, stops: true},
		"60, but waived":  {all: 60, words: func(s *trial) { object(s, 0, 60) }, waived: true},
		"one of two":      {all: 2, words: func(s *trial) { object(s, 0, 1) }},
		"the only one":    {all: 1, words: func(s *trial) { object(s, 0, 1) }},
		"31 late answers": {all: 60, words: func(s *trial) { s.say(0, 31, &wire.Observation{Nonce: s.config.Nonce}) }},
		"30, the authority and an auditor": {all: 60, words: func(s *trial) {
			object(s, 0, 30)
			for _, peer := range []wire.Peer{{Role: wire.Auditor, ID: 30}, {Role: wire.Processor, ID: uint16(ledger.Authority)}} {
				s.Receive(s.now, peer, &wire.Observation{})
			}
		}},
		"31, of which one has another gateway that agrees": {all: 60, words: func(s *trial) {
			object(s, 0, 31)
			s.say(0, 1, s.word(0))
			object(s, 0, 31)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := unheard(t, usedBy(c.all, c.all, ledger.LatestProtocol))
			s.config.WaiveSilent = c.waived
			s.start()
			if s.say(0, uint16(c.all), s.word(0)); !s.resumes() {
				t.Fatal("it does not resume")
			}
			c.words(s)
			if s.run(time.Second); s.Status().Voting == c.stops {
				t.Errorf("it votes: %t, and waits for %+v", c.stops, s.Status().Waits)
			}
		})
	}
}

// Three processors of five have slow clocks, one after another.
func TestObjectionsThatAreNotRepeatedDoNotAddUp(t *testing.T) {
	c := withFiveProcessors(t, ledger.LatestProtocol)
	for p := range ledger.ProcessorID(3) {
		c.speaking = map[ledger.ProcessorID]time.Duration{p: -time.Hour}
		c.drift(65, 0, false)
	}
	if c.events["waiting_for_processors"] > 0 {
		t.Errorf("the validators have logged %v", c.events)
	}
}

// Every validator has the true time, and three processors of five have lost a minute.
func TestSlowClocksOfMostProcessorsDoNotStopTheLog(t *testing.T) {
	c := withFiveProcessors(t, ledger.LatestProtocol)
	c.speaking = map[ledger.ProcessorID]time.Duration{0: -time.Minute, 1: -time.Minute, 2: -time.Minute, 3: 0, 4: 0}
	c.drift(5, 0, false)
	height := c.log.Height()
	c.drift(60, 0, false)
	expected.Require(t, c.log.Height() > height, "for a minute, a validator waits for %+v", c.nodes[0].Status().Waits)
	for p := range c.speaking {
		c.speaking[p] = 0
	}
	for _, v := range c.nodes {
		for p := range ledger.ProcessorID(3) {
			v.Receive(v.reads(c.now), wire.Peer{Role: wire.Processor, ID: uint16(p)}, &wire.Observation{Clock: c.now.UnixNano()})
		}
	}
	height = c.log.Height()
	if c.drift(10, 0, false); c.log.Height() == height {
		t.Errorf("with true clocks, a validator waits for %+v", c.nodes[0].Status().Waits)
	}
}
