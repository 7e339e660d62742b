package blocksync

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// replayed returns how much of the log a validator replays in some time, beside a fleet whose heights take so long.
func replayed(height, length time.Duration) (log time.Duration) {
	const made, usual = 200 * time.Millisecond, 100 * time.Millisecond
	began := time.Unix(1e9, 0)
	e := &env.Env{Now: began, Timing: env.Deadlines{Timing: env.DefaultTiming(ledger.DefaultRound)}}
	var p pulse
	for rested := began; e.Now.Sub(began) < length; e.Now = e.Now.Add(time.Millisecond) {
		p.hear(e, 100+uint64(e.Now.Sub(began)/height))
		if !e.Now.Before(rested) {
			rested, log = e.Now.Add(p.shorten(e, usual)), log+made
		}
	}
	return log
}

func TestAReplayGainsOnTheLogAndFasterBesideBriskHeights(t *testing.T) {
	for name, c := range map[string]struct{ height, length, least, most time.Duration }{
		"brisk":         {100 * time.Millisecond, 10 * time.Second, 38 * time.Second, 41 * time.Second},
		"usual":         {250 * time.Millisecond, 10 * time.Second, 19 * time.Second, 21 * time.Second},
		"slow":          {600 * time.Millisecond, 10 * time.Second, 19 * time.Second, 21 * time.Second},
		"slow for long": {600 * time.Millisecond, 5 * time.Minute, 590 * time.Second, 610 * time.Second},
		"stopped":       {time.Hour, 10 * time.Second, 16 * time.Second, 20 * time.Second},
	} {
		if got := replayed(c.height, c.length); got < c.least || got > c.most {
			t.Errorf("%s: it replayed %v in %v, and not %v to %v", name, got, c.length, c.least, c.most)
		}
	}
}

func TestAReplayEasesOffAsSoonAsAHeightIsNotBrisk(t *testing.T) {
	e := &env.Env{Now: time.Unix(1e9, 0), Timing: env.Deadlines{Timing: env.DefaultTiming(ledger.DefaultRound)}}
	var p pulse
	for range 2 {
		for brisk := range nearBlocks + 2 {
			e.Now = e.Now.Add(100 * time.Millisecond)
			if p.hear(e, p.height+1); (p.shorten(e, time.Second) < time.Second) != (brisk >= nearBlocks) {
				t.Errorf("after %d brisk heights it pauses for %v", brisk, p.shorten(e, time.Second))
			}
		}
		if e.Now = e.Now.Add(250 * time.Millisecond); p.shorten(e, time.Second) != time.Second {
			t.Error("it hurries on while a height is overdue")
		}
	}
}
