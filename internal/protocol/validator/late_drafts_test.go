package validator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Each draft has this validator's own time, and is on its way when a cut begins. A wrong clock would make both equally old.
func TestDraftsThatCutsHeldUpAreNotBlamedOnTheClock(t *testing.T) {
	s, block := voter(t, testnet.Content{})
	s.run(s.timing().Skew)
	for _, cut := range []time.Duration{3 * time.Second, 7 * time.Second} {
		drafted := s.now.UnixNano()
		leader, draft := s.draft(s.rewritten(block, func(h *proof.Header, _ proof.Closings) { h.Time = drafted }))
		s.run(cut)
		s.hear(leader, draft)
		if s.run(0); s.preparedHeader() {
			t.Fatalf("it has prepared a header that is %v old", cut)
		}
		s.enterSealView(s.nextTurn(), nil)
	}
	if n := s.count("clock_skew"); n > 0 {
		t.Errorf("it has logged clock_skew %d times", n)
	}
}

// However often it is cut off, a true clock is not named. A wrong one is, although drafts take different times to come.
func TestOnlyAWrongClockIsWarnedOf(t *testing.T) {
	for seed := range uint64(40) {
		random, wrong := rand.New(rand.NewPCG(seed, 889)), seed%2 == 0
		s, block := voter(t, testnet.Content{})
		skew := s.timing().Skew
		between := func(least, most time.Duration) time.Duration {
			return least + time.Duration(random.Int64N(int64(most-least)))
		}
		s.run(11 * skew)
		offset, backlog := between(2*skew, 10*skew), time.Duration(0)
		for range 12 {
			age := offset + between(0, skew/4)
			if !wrong { // what a cut has held up comes at once, so each draft is younger than the last
				if backlog -= between(skew/10, skew); backlog <= skew {
					backlog = between(2*skew, 10*skew)
				}
				age = backlog
			}
			s.hear(s.draft(s.rewritten(block, func(h *proof.Header, _ proof.Closings) { h.Time = s.now.Add(-age).UnixNano() })))
			s.run(0)
			s.enterSealView(s.nextTurn(), nil)
		}
		if warned := s.count("clock_skew") > 0; warned != wrong {
			t.Errorf("seed %d: its clock is wrong: %t, and it has warned: %t", seed, wrong, warned)
		}
	}
}
