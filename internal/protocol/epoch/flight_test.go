package epoch_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// timetable seals headers without slots, at times of the test's choice.
type timetable struct {
	*epoch.State
	roster *ledger.Roster
	params ledger.Params
	height uint64
	now    time.Time
	// choose gives each header its pace, under protocol 4.
	choose func(*proof.Header) proof.Pace
}

func newTimetable(protocol ledger.Protocol, edits ...func(*ledger.Params)) *timetable {
	roster := testnet.New(testnet.Shape{Protocol: protocol, Edit: func(g *ledger.Genesis) {
		g.Params.Round, g.Params.Window, g.Params.EpochRounds = 50*time.Millisecond, 48, 1<<16
		for _, edit := range edits {
			edit(&g.Params)
		}
	}}).Roster
	t := &timetable{State: epoch.New(roster), roster: roster, params: roster.Genesis.Params, now: testnet.Start}
	t.choose = func(h *proof.Header) proof.Pace { return t.tuning().Pace(t.State, h) }
	t.seal(0, 0)
	return t
}

func (t *timetable) tuning() epoch.Tuning { return epoch.Tuned(t.params, t.roster.Protocol) }

// seal lets time pass, and then closes so many rounds, as far as they are open and due.
func (t *timetable) seal(after time.Duration, rounds uint64) {
	t.now, t.height = t.now.Add(after), t.height+1
	last := min(t.Round+rounds, t.Gate(t.Round), t.RoundAt(t.params, t.now))
	h := &proof.Header{Version: t.roster.Protocol, Height: t.height, Round: last, Time: t.now.UnixNano(), Proposer: t.SealLeader}
	if h.Version >= ledger.Protocol4 {
		h.Pace = t.choose(h)
	}
	t.State = t.After(t.roster, h, nil)
}

func TestTheScheduleOfAFleetThatKeepsUpNeverChanges(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		table, random := newTimetable(protocol), rand.New(rand.NewPCG(1, 2))
		first := table.Schedule
		for range 1000 {
			table.seal(time.Duration(1+random.IntN(900))*time.Millisecond, 100)
			if !table.Same(&first) {
				t.Fatalf("at height %d the flight is %d, and the timetable has slipped by %d ns", table.height, table.Flight, table.Origin-first.Origin)
			}
		}
	})
}

func TestTheFlightIsWhatTheFleetHasLatelySealed(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		for _, roundsPerSecond := range []uint64{2, 6, 10} {
			table := newTimetable(protocol)
			for range 100 {
				table.seal(500*time.Millisecond, roundsPerSecond/2)
			}
			span, most := 700*time.Millisecond, uint8(20) // as docs/internals/protocol.md has them
			if protocol >= ledger.Protocol6 {
				span, most = 1800*time.Millisecond, 36
			}
			if flight, want := uint64(table.Flight), roundsPerSecond*uint64(span)/uint64(time.Second)+2; flight > want+1 || flight < want-1 {
				t.Errorf("at %d rounds a second, the flight is %d, and not about %d", roundsPerSecond, flight, want)
			}
			if late := table.now.Sub(table.Due(table.params, table.Gate(table.Round))); late > 0 {
				t.Errorf("at %d rounds a second, the last round to open is %v overdue already", roundsPerSecond, late)
			}
			began := table.now
			for table.Flight < most {
				allowed := 3 * time.Second
				if uint64(table.Flight) >= epoch.AmpleFlight(table.params) {
					allowed = 2 * span
				}
				if table.seal(150*time.Millisecond, 100); table.now.Sub(began) > allowed {
					t.Fatalf("%v after %d rounds a second, the flight is still %d", allowed, roundsPerSecond, table.Flight)
				}
			}
		}
	})
}

// A leader that has filled a slot must be able to count on its being closed, and a writer on a round's not coming sooner.
func TestNoHeaderClosesTheGateOrAdvancesTheTimetable(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		table, random := newTimetable(protocol), rand.New(rand.NewPCG(3, 4))
		for range 20000 {
			before := table.State
			table.seal(1<<random.IntN(42), uint64(random.IntN(1<<random.IntN(6))))
			if table.Gate(table.Round) < before.Gate(before.Round) || table.Origin < before.Origin || table.Flight < 2 ||
				uint64(table.Flight) > table.tuning().Most || table.Gate(table.Round) > table.Horizon(table.params) {
				t.Fatalf("round %d with a flight of %d follows round %d with %d", table.Round, table.Flight, before.Round, before.Flight)
			}
		}
	})
}

// Each header closes what the one before the last has opened. Only a queue is a reason for fewer rounds, and every voter admits that choice.
func TestSlowHeightsShrinkTheFlightOnlyUnderStrain(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 200 {
		protocol := [...]ledger.Protocol{ledger.Protocol6, ledger.Protocol7}[random.IntN(2)]
		height, strain := time.Duration(1300+random.IntN(700))*time.Millisecond, [...]float64{1, 2.5 + random.Float64()}[random.IntN(2)]
		table := newTimetable(protocol)
		table.choose = func(h *proof.Header) proof.Pace {
			h.Pace = table.tuning().Stretched(table.State, h, strain).Pace(table.State, h)
			if err := table.tuning().Admit(table.State, h); err != nil {
				t.Fatalf("protocol %d, heights of %v, strain %v: %v", protocol, height, strain, err)
			}
			return h.Pace
		}
		for range 40 {
			table.seal(height, uint64(table.Flight+1)/2)
		}
		if whole := uint64(table.Flight) == table.tuning().Most; whole != (protocol == ledger.Protocol7 && strain == 1) {
			t.Errorf("protocol %d, heights of %v, strain %v: the flight is %d", protocol, height, strain, table.Flight)
		}
	}
}
