package expected

import (
	"fmt"
	"slices"
)

// Seed is a run of the simulator that shows an open bug by missing a bound on waits. The run goes on past the miss, and
// whatever else it breaks still fails it. So no promise of safety can be excused here.
type Seed struct {
	Scenario string
	Number   uint64
	Bug      string // its ID, which has a file in the journal
	// Stalls also excuses a step of the recovery that outlasts the simulator's patience, which ends the run.
	Stalls bool
}

// Seeds is the list. Any change to the protocol makes a seed play another run, so one that passes is reported, and fails nothing.
var Seeds = []Seed{
	{Scenario: "everything", Number: 56701344, Bug: "562"},
	{Scenario: "options", Number: 880460, Bug: "562"},
}

// ListedSeed returns the entry for a run, if it has one.
func ListedSeed(scenario string, number uint64) (Seed, bool) {
	i := slices.IndexFunc(Seeds, func(s Seed) bool { return s.Scenario == scenario && s.Number == number })
	if i < 0 {
		return Seed{}, false
	}
	return Seeds[i], true
}

// Note reports what a listed run has missed, which may be nothing, and returns the report.
func (s Seed) Note(missed string) (note string, err error) {
	note = fmt.Sprintf("expected failure: seed %s %d: %s. Bug: %s.", s.Scenario, s.Number, missed, s.Bug)
	if missed == "" {
		note = fmt.Sprintf("passed this time: seed %s %d. Bug: %s.", s.Scenario, s.Number, s.Bug)
	}
	return note, report(note)
}
