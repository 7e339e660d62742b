package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func roughTrial(t *testing.T, faults ...string) Trial {
	trial := smallTrial(t, faults...)
	trial.Hardware = Machines["rougher"]
	return trial
}

func TestARoughTrialDoesNotDependOnItsWorkers(t *testing.T) {
	trial := roughTrial(t, "wipe:any-quarter@0s+100ms", "freeze:committee-leader@500ms+1s")
	trial.Size, trial.PerMachine, trial.Listed = 7, 1, []string{"seal_view"}
	var texts [2]bytes.Buffer
	for i, workers := range []int{1, 4} {
		trial.Workers = workers
		report := play(t, trial)
		report.Print(&texts[i])
		report.Explain(&texts[i])
	}
	if texts[0].String() != texts[1].String() {
		t.Errorf("one worker reported\n%s\nand four reported\n%s", &texts[0], &texts[1])
	}
}

func TestCausesCoverEveryHeightAndNameASilentLeader(t *testing.T) {
	var f *Fleet
	trial := roughTrial(t, "freeze:seal-leader@500ms")
	trial.direct = func(fleet *Fleet) { f = fleet }
	play(t, trial)
	blocks, silent := f.logbook.blocks, time.Duration(0)
	for i := 1; i < len(blocks); i++ {
		left := blocks[i].at - blocks[i-1].at
		for _, s := range f.tracer.spells(&blocks[i-1], &blocks[i]) {
			if left -= s.end - s.from; s.cause == causeSilent {
				silent += s.end - s.from
			}
		}
		if left != 0 {
			t.Errorf("%v of height %d has no cause", left, i+1)
		}
	}
	if silent < 100*ms {
		t.Errorf("the frozen leader is blamed for only %v", silent)
	}
}

func TestRandomVictimsAreWhatEachCommitteeCanSpare(t *testing.T) {
	trial := smallTrial(t)
	trial.Size, trial.WarmUp, trial.Duration = 7, 100*ms, 100*ms
	trial.direct = func(f *Fleet) {
		victims, taken := Targets["nine"](f), make([]int, trial.Committees)
		for _, id := range victims {
			taken[f.validators[id].core.Status().Committee]++
		}
		if !slices.Equal(taken, []int{2, 2, 2, 2}) || !slices.Contains(victims, Targets["seal-leader"](f)[0]) {
			t.Errorf("the victims are %v, and by committee %v", victims, taken)
		}
	}
	play(t, trial)
}

func TestAWipedValidatorTakesTimeToStartOnRoughMachines(t *testing.T) {
	const victim = 5
	trial := roughTrial(t)
	trial.Duration = 3 * time.Second
	trial.Faults = []Fault{{For: ms, Harm: Wipe, Victims: func(*Fleet) []ledger.ValidatorID { return []ledger.ValidatorID{victim} }}}
	var up []bool
	trial.direct = func(f *Fleet) {
		for _, at := range []time.Duration{priceOfStart / 2, 4 * priceOfStart} {
			f.after(at, func() { up = append(up, f.validators[victim].tenant != nil) })
		}
	}
	if play(t, trial); !slices.Equal(up, []bool{false, true}) {
		t.Errorf("it was up, early and late: %v", up)
	}
}

func TestAThawDropsWhatIsStaleAndTakesSendersInTurn(t *testing.T) {
	frozen, busy, quiet := &task{computer: &computer{now: 20 * time.Second}}, new(task), new(task)
	buffered, stale := &packet{from: busy, bytes: socketBytes + 1}, &packet{from: busy, arrives: 14 * time.Second}
	recent, other := &packet{from: busy, arrives: 16 * time.Second}, &packet{from: quiet, arrives: 19 * time.Second}
	frozen.inbox = []*packet{buffered, stale, recent, other}
	if frozen.thaw(); !slices.Equal(frozen.inbox, []*packet{buffered, other, recent}) {
		t.Errorf("the inbox has %v", frozen.inbox)
	}
}

func TestAScanCostsWhatItsChunksDo(t *testing.T) {
	trial := smallTrial(t)
	usual := play(t, trial).ValidatorCores
	trial.Scan = 60
	want := trial.Scan * trial.Hardware.Slowness * (priceOfChunk + priceOfChunkWritten).Seconds()
	if added := play(t, trial).ValidatorCores - usual; added < 0.8*want || added > 1.2*want {
		t.Errorf("the scan took %.4f core, not %.4f", added, want)
	}
}

func TestQuantilesAreThoseOfTheSortedWaits(t *testing.T) {
	const from, to = -20, 60
	random := rand.New(rand.NewPCG(1, 1))
	var groups []group
	var waits []time.Duration
	for range 50 {
		first, gap := time.Duration(random.IntN(100)-50), time.Duration(random.IntN(4))
		g := group{first: first, count: 1 + random.IntN(9)}
		g.last = first + gap*time.Duration(g.count-1)
		g.answered = g.last + time.Duration(random.IntN(100))
		groups = append(groups, g)
		for i := range time.Duration(g.count) {
			if due := first + i*gap; due >= from && due < to {
				waits = append(waits, g.answered-due)
			}
		}
	}
	slices.Sort(waits)
	for i, want := range waits {
		if got := waitOf(groups, (float64(i)+0.5)/float64(len(waits)), from, to); got != want {
			t.Fatalf("wait %d of %d is %v, not %v", i, len(waits), got, want)
		}
	}
}

func TestOnlyLiesCanBeJoinedInOneHarm(t *testing.T) {
	for text, good := range map[string]bool{"idle/swallow:nine@0s": true, "kill/slow:all@0s": false, "slow/maim:all@0s": false} {
		if _, err := ParseFault(text); (err == nil) != good {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestLiarsThatDoNoWorkDelayTransfersAndLoseNone(t *testing.T) {
	usual := play(t, smallTrial(t))
	for _, fault := range []string{"idle:seal-leader@0s", "swallow:committee-leader@0s"} {
		report := play(t, smallTrial(t, fault))
		if wait := report.Wait(1, 0, report.Duration); wait == Forever || wait <= usual.Wait(1, 0, usual.Duration) {
			t.Errorf("after %s, the longest wait was %v", fault, wait)
		}
	}
}
