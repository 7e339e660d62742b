package env

import (
	"errors"
	"fmt"
	"time"
)

// Timing is a validator's patience. No value of it can cause a wrong answer.
type Timing struct {
	Heartbeat  time.Duration // the most between seals when the network is idle
	Grace      time.Duration // for a slot, beyond what batches usually take, before it is fenced
	Seal       time.Duration // for a seal that is owed, or a view that was called, before complaining
	Skip       time.Duration // for a successor to answer complaints, before trying the next
	Aggregator time.Duration // for a row that is later than the others, before going round its aggregator
	Fetch      time.Duration // for a batch that should have come, before asking for it
	Resume     time.Duration // for the fleet to move without this validator, before trusting its own disk
	Skew       time.Duration // between a header's time and this validator's clock, beyond which it does not vote
}

// DefaultTiming suits a wide-area network. Rounds of over 100 ms are for crowded machines, and stretch it.
func DefaultTiming(round time.Duration) Timing {
	unit := max(round/2, 50*time.Millisecond)
	return Timing{
		Heartbeat: 20 * unit, Grace: 2 * unit, Seal: 5 * unit, Skip: unit * 8 / 5, Aggregator: unit * 6 / 5,
		Fetch: unit / 2, Resume: 40 * unit, Skew: max(1500*time.Millisecond, 4*round),
	}
}

// Retry is how long a question may go unanswered before it is asked again.
func (t Timing) Retry() time.Duration { return 2 * t.Aggregator }

// Check reports timers that would work against each other.
func (t Timing) Check(round time.Duration) error {
	switch {
	case min(t.Grace, t.Skip, t.Aggregator, t.Fetch, t.Skew) <= 0:
		return errors.New("the grace, the skew and the skip, aggregator and fetch timeouts must be positive")
	case t.Heartbeat < round:
		return fmt.Errorf("the heartbeat (%v) is shorter than a round (%v)", t.Heartbeat, round)
	case t.Seal <= t.Aggregator+t.Fetch:
		return fmt.Errorf("the seal timeout (%v) leaves no time to replace an aggregator and fetch a batch", t.Seal)
	case t.Resume < t.Seal:
		return fmt.Errorf("resuming (%v) must wait at least for the seal timeout (%v)", t.Resume, t.Seal)
	}
	return nil
}
