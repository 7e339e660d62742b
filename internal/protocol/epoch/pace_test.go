package epoch_test

import (
	"errors"
	"fmt"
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

// underEachTuning runs a test under the last protocol of each tuning that headers state.
func underEachTuning(t *testing.T, test func(*testing.T, ledger.Protocol)) {
	for _, protocol := range []ledger.Protocol{ledger.Protocol5, ledger.LatestProtocol} {
		t.Run(fmt.Sprint("protocol ", protocol), func(t *testing.T) { test(t, protocol) })
	}
}

func TestProgramsWithDifferentTuningsVoteForEachOther(t *testing.T) {
	underEachTuning(t, voteForEachOther)
}

func voteForEachOther(t *testing.T, protocol ledger.Protocol) {
	table := newTimetable(protocol)
	tunings := []epoch.Tuning{table.tuning(), table.tuning()}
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

func TestALiarCannotAddUpItsSlack(t *testing.T) { underEachTuning(t, addUpSlack) }

func addUpSlack(t *testing.T, protocol ledger.Protocol) {
	for _, height := range []time.Duration{60 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond} {
		table := newTimetable(protocol)
		voter, origin := table.tuning(), table.Origin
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

// Honest leaders take turns with liars, who choose any pace that voters admit. Genesis may have any window.
func TestNoAdmittedPaceKeepsAnHonestLeaderFromTheNextHeader(t *testing.T) {
	underEachTuning(t, func(t *testing.T, protocol ledger.Protocol) {
		for _, window := range []uint64{4, 5, 8, 12, 24, 48, ledger.MaxWindow} {
			table, random := newTimetable(protocol, func(p *ledger.Params) { p.Window = window }), rand.New(rand.NewPCG(window, 7))
			voter, lies := table.tuning(), 0
			admit := func(h *proof.Header) error {
				return errors.Join(table.CheckPace(table.params, h), voter.Admit(table.State, h))
			}
			table.choose = func(h *proof.Header) proof.Pace {
				if h.Pace = voter.Stretched(table.State, h, max(3*random.Float64(), 1)).Pace(table.State, h); admit(h) != nil {
					t.Fatalf("with a window of %d, header %d is refused for its span: %v", window, h.Height, admit(h))
				}
				honest := voter.Pace(table.State, h)
				if h.Pace = honest; admit(h) != nil {
					t.Fatalf("with a window of %d, honest header %d is refused: %v", window, h.Height, admit(h))
				}
				h.Pace.Flight = uint8(random.Uint64N(window + 2))
				h.Pace.Origin += random.Int64N(3) * int64(voter.Span) / 4 * (1 - 2*random.Int64N(2))
				if h.Pace == honest || admit(h) != nil {
					return honest
				}
				if off := time.Duration(h.Pace.Origin - honest.Origin).Abs(); off > voter.Span/4 || h.Pace.Flight < honest.Flight/4*3 {
					t.Fatalf("with a window of %d, %+v is admitted in place of %+v", window, h.Pace, honest)
				}
				lies++
				return h.Pace
			}
			if table.stumble(func() {}); lies == 0 {
				t.Errorf("with a window of %d no lie was admitted, so this shows nothing", window)
			}
		}
	})
}
