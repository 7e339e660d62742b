package sim

import (
	"math/rand/v2"
	"time"
)

// Scenarios lists every family of runs.
var Scenarios = []Scenario{
	{"healthy", 10, small, func(*world) {}},
	{"crash", 100, small, func(w *world) { w.storm(processFaults) }},
	{"network", 100, small, func(w *world) { w.storm(networkFaults) }},
	{"disks", 100, small, func(w *world) { w.storm(diskFaults); w.storm(processFaults, networkFaults) }},
	{"amendments", 40, small, func(w *world) { w.amendments(); w.storm(diskFaults, processFaults, networkFaults) }},
	{"duel", 40, small, func(w *world) { w.duel(); w.storm(processFaults, networkFaults) }},
	{"thirty", 2, thirty, func(w *world) { w.storm(diskFaults, processFaults, networkFaults) }},
	{"full-healthy", 0, full, func(*world) {}},
}

// Named returns the scenario with a name.
func Named(name string) (Scenario, bool) {
	for _, s := range Scenarios {
		if s.Name == name {
			return s, true
		}
	}
	return Scenario{}, false
}

// Mixed returns the scenario that a seed gets when none is asked for.
func Mixed(seed uint64) Scenario {
	total := 0
	for _, s := range Scenarios {
		total += s.Weight
	}
	draw := rand.New(rand.NewPCG(seed, 1)).IntN(total)
	for _, s := range Scenarios {
		if draw -= s.Weight; draw < 0 {
			return s
		}
	}
	panic("unreachable")
}

// duel gives the client's processor a second writer.
func (w *world) duel() {
	first, second := w.clients[0], w.addClient(w.clients[0].processor)
	first.rival, second.rival = second, first
}

// small includes sizes that are not 3f+1, where a quorum of 2f+1 would be too few.
func small(random *rand.Rand) Shape {
	grid := pick(random, [][2]int{{1, 4}, {1, 4}, {1, 5}, {1, 6}, {1, 7}, {2, 4}, {2, 4}, {2, 4}, {2, 5}, {2, 6}, {3, 4}, {2, 7}, {4, 4}}...)
	return Shape{
		Committees: grid[0], Size: grid[1], Reserves: pick(random, 0, 0, 0, 1, 2),
		Window: pick[uint64](random, 4, 4, 8), EpochRounds: pick[uint64](random, 4, 15, 15, 30, 300),
		Storm: time.Duration(pick(random, 4, 8, 14)) * time.Second, Encoded: random.IntN(20) == 0,
	}
}

func thirty(random *rand.Rand) Shape {
	shape := small(random)
	shape.Committees, shape.Size, shape.Window = pick(random, 1, 2, 2, 4), 30, 8
	return shape
}

func full(*rand.Rand) Shape {
	return Shape{Committees: 32, Size: 30, Window: 8, EpochRounds: 25, Storm: 8 * time.Second}
}
