package sim

import (
	"math/rand/v2"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Scenarios lists every family of runs.
var Scenarios = []Scenario{
	{"healthy", 10, small, func(*world) {}},
	{"crash", 100, small, func(w *world) { w.storm(processFaults) }},
	{"network", 100, small, func(w *world) { w.storm(networkFaults) }},
	{"disks", 100, small, unlucky},
	{"mass-wipe", 20, small, massWipe},
	{"catch-up", 40, shortEpochs, catchUp},
	{"amendments", 40, small, func(w *world) { w.amendments(); w.storm(diskFaults, processFaults, networkFaults) }},
	{"duel", 40, small, func(w *world) { w.duel(); w.storm(processFaults, networkFaults) }},
	{"twins", 80, small, func(w *world) { w.twins(w.anywhere()); w.perhapsStorm() }},
	{"forkers", 120, small, func(w *world) { w.corrupt(w.anywhere(), w.someWays(forkers)...); w.perhapsStorm() }},
	{"split-brain", 60, small, splitBrain},
	{"spoilers", 80, small, func(w *world) { w.corrupt(w.columns(), w.someWays(spoilers)...) }},
	{"censors", 40, longEpochs, censoring},
	{"seal-liars", 100, small, lyingSeal},
	{"withheld", 30, capturable, withheldCommits},
	{"captured", 40, capturable, captured},
	{"everything", 100, small, everything},
	{"many-committees", 140, wide, anything},
	{"no-slack", 10, medium, withoutSlack},
	{"outages", 15, longOutage, stagedOutage},
	{"aggregators", 10, manyRows, lyingAggregators},
	{"narrow-link", 15, withUsualWindow, narrowLink},
	{"narrow-downlinks", 5, withUsualWindow, narrowDownlinks},
	{"bls", 1, withBLS, everything},
	{"thirty", 2, thirty, everything},
	{"shards", 12, cuttable, sharded},
	{"thirty-shards", 0, thirtyCuttable, sharded},
	{"switch", 0, outdated(shortEpochs), switchAmongLiars},
	{"switch-crash", 0, outdated(briefStorm), anyCrashInSwitch},
	{"coded-history", 0, codable, codedHistory},
	{"coded-silence", 0, codable, codedSilence},
	{"forged-reads", 0, readable, forgedReads},
	{"payments", 0, payable, payments},
	{"controls", 0, controllable, controls},
	{"stuck", 0, stickable, sticking},
	{"stale-report", 0, ambushable, staleReport},
	{"counterfeit", 0, small, counterfeit},
	{"two-locks", 0, lasting, twoLocks},
	{"lost-endorsement", 0, lasting, lostEndorsement},
	{"swapped-lock", 0, committeeOfSeven, swappedLock},
	{"stallers", 0, longEpochs, func(w *world) { w.corrupt(w.sealLeaders(), liar{"staller", staller}) }},
	{"overreachers", 0, shortEpochs, overreaching},
	{"hidden-seals", 0, longEpochs, hiddenSeals},
	{"left-views", 20, small, leftViews},
	{"flapping-views", 0, small, flappingViews},
	{"options", 0, configurable, anyOptions},
	{"two-batches", 0, committeeOfSeven, twoBatches},
	{"succession", 0, func(r *rand.Rand) Shape { return pick(r, small, lasting, lasting, raceable)(r) }, succession},
	{"races", 0, raceable, racing},
	{"swallowers", 0, longEpochs, func(w *world) { w.corrupt(w.columns(), liar{"swallower", swallower}) }},
	{"late-forgeries", 0, lasting, lateForgeries},
	{"hailed", 0, lasting, hailed},
	{"perjurers", 0, withClerks, perjurers},
	{"long-blackout", 0, observable, longBlackout},
	{"fast-clocks", 0, observable, fastClocks},
	{"snapshots", 0, observable, snapshots},
	{"rigged-draw", 0, riggable, riggedDraw},
	{"cut-epochs", 0, starvable, starvedLanes},
	{"lost-quorums", 0, wideLanes, lostQuorums},
	{"off-timetable", 0, longEpochs, offTimetable},
	{"freezer", 0, longEpochs, func(w *world) { w.corrupt(w.sealLeaders()[:1], liar{"freezer", freezer}) }},
	{"stuffers", 0, longEpochs, func(w *world) { w.corrupt(w.columns(), liar{"stuffer", stuffer}) }},
	{"slow", 40, slow(small), func(w *world) { pick(w.random, everything, everything, splitBrain, unlucky)(w) }},
	{"slow-censors", 0, slow(longEpochs), censoring},
	{"slow-healthy", 0, slow(small), func(*world) {}},
	{"thirty-censors", 0, func(r *rand.Rand) Shape { return widened(longEpochs(r), r) }, censoring},
	{"cartel", 5, consortium(7, 8, 16), adaptingCartel},
	{"nine-operators", 0, consortium(30, 8), adaptingCartel},
	{"full-nine-operators", 0, consortium(30, 32), adaptingCartel},
	{"full", 0, full, everything},
	{"full-healthy", 0, full, func(*world) {}},
	{"full-dead", 0, full, func(w *world) { w.corrupt(w.columns(), liar{"dead", dead}) }},
}

func (w *world) perhapsStorm() {
	if w.chance(0.8) {
		w.storm(diskFaults, processFaults, networkFaults)
	}
}

// unlucky has every kind of fault, and no liars.
func unlucky(w *world) {
	w.storm(diskFaults)
	w.storm(processFaults, networkFaults)
}

// splitBrain aims straight at a fork: rival proposals while the steps of agreement go missing.
func splitBrain(w *world) {
	w.corrupt(w.anywhere(), liar{"equivocator", equivocator}, liar{"forgetful", forgetful})
	w.storm([]fault{{"lost phase", lostPhase}})
	w.storm(diskFaults, processFaults)
}

// catchUp keeps validators away for so long that they restore checkpoints, from sources that may lie, and
// interrupts them while they do.
func catchUp(w *world) {
	if faults(len(w.byID)) > 1 {
		w.corrupt(w.anywhere()[:1], liar{"false source", falseSource})
	}
	if w.chance(0.3) {
		w.amendments()
	}
	w.every(20*beat, func() bool {
		if w.stormy {
			w.inflict(pick(w.random, diskFaults...), w.between(beat, 20*beat))
		}
		return w.stormy
	})
	for _, m := range w.machines {
		m.ignore(func(message wire.Message) bool {
			if _, chunk := message.(*wire.Chunk); chunk && w.stormy && w.chance(0.05) {
				w.after(w.between(0, 20*ms), func() { w.after(beat, w.stopping([]*machine{m}, (*machine).losePower)) })
				w.note(m.host, "fault: power loss while restoring", "")
			}
			return false
		})
	}
	if w.chance(0.5) {
		w.storm(networkFaults[:1])
	}
}

// massWipe empties more disks than the fleet can do without. It may halt for good, but not go wrong.
func massWipe(w *world) {
	w.mayHalt = true
	w.storm([]fault{{"wipe", wipe}, {"damaged journal", damage}})
	w.storm(processFaults, networkFaults)
}

func censoring(w *world) { w.corrupt(w.columns(), pick(w.random, censors...)) }

func lyingSeal(w *world) {
	w.corrupt(pick(w.random, w.sealLeaders, w.sealLeaders, w.anywhere, w.columns)(), w.someWays(sealLiars)...)
	if w.chance(0.5) {
		w.storm(diskFaults, processFaults, networkFaults)
	}
}

// withoutSlack leaves every committee just its quorum, so that one member that lags spoils a header. The network must
// still settle after a storm.
func withoutSlack(w *world) {
	w.corrupt(w.lastColumns(), pick(w.random, liar{"commit withholder", commitWithholder}, liar{"dead", dead}))
	w.storm(processFaults, networkFaults)
}

// anything is one of the plots that suit any shape.
func anything(w *world) {
	pick(w.random, everything, everything, everything, splitBrain, unlucky, lyingSeal, captured, withheldCommits, censoring)(w)
}

func captured(w *world) {
	w.corrupt(w.withSealLeader(w.wholeCommittee()), append(w.someWays(forkers, spoilers, sealLiars, censors[:1]), liar{"equivocator", equivocator})...)
	w.perhapsStorm()
}

func everything(w *world) {
	w.corrupt(pick(w.random, w.anywhere, w.columns)(), w.someWays(forkers, spoilers, sealLiars, censors[:1])...)
	if w.chance(0.3) {
		w.amendments()
	}
	if w.chance(0.3) {
		w.duel()
	}
	w.storm(diskFaults, processFaults, networkFaults)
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
	grid := pick(random, [][2]int{{1, 4}, {1, 4}, {1, 5}, {1, 6}, {1, 7}, {2, 4}, {2, 4}, {2, 4}, {2, 5}, {2, 6}, {3, 4}, {2, 7}, {4, 4}, {5, 4}}...)
	return Shape{
		Committees: grid[0], Size: grid[1], Reserves: pick(random, 0, 0, 0, 1, 2),
		Window: pick[uint64](random, 16, 16, 32, 48), EpochRounds: pick[uint64](random, 16, 60, 60, 120, 1200),
		Storm: time.Duration(pick(random, 4, 8, 14)) * time.Second, Encoded: random.IntN(20) == 0,
	}
}

// slow has the longer rounds of a crowded machine, and so few of them in a window that its end is often met.
func slow(usual func(*rand.Rand) Shape) func(*rand.Rand) Shape {
	return func(random *rand.Rand) Shape {
		shape, times := usual(random), pick[uint64](random, 2, 4)
		shape.Round = time.Duration(times) * ledger.DefaultRound
		shape.Window, shape.EpochRounds = shape.Window/times, shape.EpochRounds/times
		return shape
	}
}

func shortEpochs(random *rand.Rand) Shape {
	shape := small(random)
	shape.EpochRounds, shape.Storm = pick[uint64](random, 16, 24), 12*time.Second
	return shape
}

// longEpochs leaves a censor to its committee: rotating the buckets would soon end its power anyway.
func longEpochs(random *rand.Rand) Shape {
	shape := small(random)
	shape.EpochRounds, shape.Reserves, shape.Storm = pick(random, 1200, 1200, shape.EpochRounds), 0, time.Second
	return shape
}

// lasting can do without two validators, and has a storm in which a plot of several steps can run its course.
func lasting(random *rand.Rand) Shape {
	shape := small(random)
	shape.Committees, shape.Size, shape.EpochRounds, shape.Storm = pick(random, 2, 3), pick(random, 4, 5), 1200, 20*time.Second
	return shape
}

// capturable has so many committees that the fleet can bear to lose a quorum of one.
func capturable(random *rand.Rand) Shape {
	shape := small(random)
	shape.Committees, shape.Size, shape.EpochRounds = pick(random, 3, 4, 5), 4, pick[uint64](random, 60, 120)
	return shape
}

// wide takes the paths that 32 committees of 30 take. It has waves of four with stand-ins, rows enough for all votes to
// be aggregated, validators that share computers, and more successors to the seal than stay connected. The largest
// also have more validators than a restart asks to witness it.
func wide(random *rand.Rand) Shape {
	shape := small(random)
	shape.Committees, shape.Size, shape.Storm = pick(random, 24, 24, 32), 4, 6*time.Second
	shape.Computers, shape.Window = shape.Committees/4, 48
	return shape
}

// medium has a cycle of four rounds, at a fraction of wide's cost.
func medium(*rand.Rand) Shape {
	return Shape{Committees: 16, Size: 4, Window: 48, EpochRounds: 1200, Storm: 6 * time.Second}
}

func withBLS(random *rand.Rand) Shape {
	shape := small(random)
	shape.Committees, shape.Size, shape.Storm = pick(random, 1, 2), 4, 3*time.Second
	shape.BLS, shape.Encoded = true, true
	return shape
}

func thirty(random *rand.Rand) Shape { return widened(small(random), random) }

func widened(shape Shape, random *rand.Rand) Shape {
	shape.Committees, shape.Size, shape.Window = pick(random, 1, 2, 2, 4), 30, 48
	return shape
}

func full(*rand.Rand) Shape {
	return Shape{Committees: 32, Size: 30, Operators: 60, Computers: 60, Window: 48, EpochRounds: 100, Storm: 8 * time.Second}
}
