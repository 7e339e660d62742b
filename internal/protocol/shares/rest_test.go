package shares

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestCodingRestsWhileTheLogFaltersButNeverFallsFarBehind(t *testing.T) {
	now := time.Unix(1e9, 0)
	k := newFleet(t, 4, 4).members[0].Keeper
	k.period, k.Timing, k.rest, k.before = time.Minute, validator.DefaultTiming(ledger.DefaultRound), rest{}, new(proof.Block)
	// run seals a block at intervals, and codes all whenever it may.
	run := func(length, interval time.Duration) (rested, mostBehind time.Duration) {
		const step = 50 * time.Millisecond
		for at := time.Duration(0); at < length; at, now = at+step, now.Add(step) {
			if at%interval == 0 {
				k.view.Time = now.Add(-200 * time.Millisecond).UnixNano()
			}
			if k.watchPulse(now); k.rests(now) {
				rested, mostBehind = rested+step, max(mostBehind, time.Duration(k.view.Time-k.before.Header.Time))
			} else {
				k.before.Header.Time = k.view.Time
			}
		}
		return rested, mostBehind
	}
	const brisk = 150 * time.Millisecond
	if rested, _ := run(time.Minute, brisk); rested > 0 {
		t.Errorf("beside a steady log it rested for %v", rested)
	}
	run(time.Second, time.Second)
	if rested, _ := run(time.Minute, brisk); rested < 2*time.Second || rested > 8*time.Second {
		t.Errorf("after a stall it rested for %v", rested)
	}
	var worst time.Duration
	for range 30 {
		_, stalled := run(1500*time.Millisecond, 1500*time.Millisecond)
		_, after := run(2*time.Second, brisk)
		worst = max(worst, stalled, after)
	}
	if worst < 10*time.Second || worst > 15*time.Second {
		t.Errorf("among stalls it fell %v behind", worst)
	}
}
