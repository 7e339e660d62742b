package epoch_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// stumble seals headers at uneven times, and calls visit after each.
func (t *timetable) stumble(visit func()) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 5000 {
		t.seal(time.Duration(1+random.Uint64()%(4<<(random.Uint64()%11)))*time.Millisecond, random.Uint64()%24)
		visit()
	}
}

// The sum is what commit c7b185c gives.
func TestProtocol3IsPacedAsItAlwaysWas(t *testing.T) {
	table, sum := newTimetable(ledger.Protocol3), canon.Hash{}
	table.stumble(func() { sum = canon.Sum("test", sum[:], canon.Encode(table.State)) })
	if got := sum.String(); got != "48c059e8cd97b913816d7b0262d47055971b2b301c50eeae62963edff5e8dc3a" {
		t.Errorf("the states add up to %s", got)
	}
}

func TestProgramsWithDifferentTuningsVoteForEachOther(t *testing.T) {
	table := newTimetable(ledger.LatestProtocol)
	tunings := []epoch.Tuning{epoch.Tuned(table.params, ledger.Protocol5), epoch.Tuned(table.params, ledger.Protocol5)}
	tunings[1].Most, tunings[1].Span = tunings[1].Most*5/6, tunings[1].Span*5/6
	table.choose = func(h *proof.Header) proof.Pace {
		h.Pace = tunings[h.Height/50%2].Pace(table.State, h)
		for _, err := range []error{table.CheckPace(table.params, h), tunings[0].Admit(table.State, h), tunings[1].Admit(table.State, h)} {
			if err != nil {
				t.Fatalf("header %d: %v", h.Height, err)
			}
		}
		return h.Pace
	}
	table.stumble(func() {})
}

func TestALiarCannotAddUpItsSlack(t *testing.T) {
	for _, height := range []time.Duration{60 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond} {
		table := newTimetable(ledger.LatestProtocol)
		voter, origin := epoch.Tuned(table.params, ledger.Protocol5), table.Origin
		table.choose = func(h *proof.Header) proof.Pace {
			worst := voter.Pace(table.State, h)
			for _, worsen := range []func(){func() { h.Pace.Flight-- }, func() { h.Pace.Origin += int64(time.Millisecond) }} {
				for h.Pace = worst; table.CheckPace(table.params, h) == nil && voter.Admit(table.State, h) == nil; worsen() {
					worst = h.Pace
				}
			}
			return worst
		}
		for range 200 {
			table.seal(height, 100)
		}
		if uint64(table.Flight) < voter.Most*3/4 || table.Origin != origin {
			t.Errorf("with heights of %v, the flight is %d and the timetable has slipped by %d ns", height, table.Flight, table.Origin-origin)
		}
	}
}
