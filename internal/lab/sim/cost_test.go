package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func smallTrial(t *testing.T, faults ...string) Trial {
	trial := Trial{
		Seed: 1, Committees: 4, Size: 4, PerMachine: 2, Processors: 4, Round: 200 * ms, Epoch: time.Minute,
		Hardware: Machines["quick"], Distance: 1, Rate: 20_000, Duration: 2 * time.Second, Workers: 1,
	}
	for _, text := range faults {
		fault, err := ParseFault(text)
		if err != nil {
			t.Fatal(err)
		}
		trial.Faults = append(trial.Faults, fault)
	}
	return trial
}

func play(t *testing.T, trial Trial) *Report {
	t.Helper()
	report, err := trial.Run()
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestThreadsShareTheCoresEvenly(t *testing.T) {
	c := &computer{hardware: Hardware{Cores: 2}, slowness: 2}
	var finished []time.Duration
	for _, price := range []time.Duration{ms, ms, 2 * ms, 5 * ms} {
		c.spend(new(thread), price, func() { finished = append(finished, c.now) })
	}
	c.advance(time.Second)
	// All four have half a core until two are done. The others then have one each, and never more.
	if want := []time.Duration{4 * ms, 4 * ms, 6 * ms, 12 * ms}; !slices.Equal(finished, want) {
		t.Errorf("the jobs finished at %v, not %v", finished, want)
	}
}

func TestOnlyTrafficBetweenMachinesPaysForTheTunnel(t *testing.T) {
	trial := smallTrial(t)
	trial.Committees, trial.PerMachine = 1, 4
	f := newFleet(trial)
	from := f.validators[0].task
	(&packet{from: from, to: f.validators[1].task, bytes: 1 << 20}).leave()
	if len(from.tunnel.jobs) != 0 || len(f.validators[1].inbox) != 1 {
		t.Error("a packet for a validator of the same machine did not go straight there")
	}
	(&packet{from: from, to: f.writers[0].task, bytes: 1 << 20}).leave()
	if len(from.tunnel.jobs) != 1 || len(f.writers[0].inbox) != 0 {
		t.Error("a packet for another machine did not go through the tunnel")
	}
}

func TestATrialDoesNotDependOnItsWorkers(t *testing.T) {
	trial := smallTrial(t, "kill:committee-leader@500ms+500ms")
	trial.Size, trial.PerMachine = 7, 1
	var alone, together bytes.Buffer
	play(t, trial).Print(&alone)
	trial.Workers = 4
	play(t, trial).Print(&together)
	if alone.String() != together.String() {
		t.Errorf("one worker reported\n%s\nand four reported\n%s", &alone, &together)
	}
}

func TestEachKindOfCostShowsInATrial(t *testing.T) {
	usual := play(t, smallTrial(t))
	if wait := usual.Wait(1, 0, usual.Duration); wait > time.Second || usual.Fences > 0 {
		t.Fatalf("a healthy trial had a wait of %v and %d fences", wait, usual.Fences)
	}
	for name, worsen := range map[string]func(*Trial){
		"cores":    func(t *Trial) { t.Hardware.Slowness *= 6 },
		"tunnel":   func(t *Trial) { t.Hardware.Packet = 3 * ms },
		"disk":     func(t *Trial) { t.Hardware.Sync = 15 * ms },
		"distance": func(t *Trial) { t.Distance = 2 },
	} {
		trial := smallTrial(t)
		worsen(&trial)
		before, after := usual.Wait(0.5, 0, trial.Duration), play(t, trial).Wait(0.5, 0, trial.Duration)
		if after < before+20*ms {
			t.Errorf("with worse %s, the median wait went from %v to %v", name, before, after)
		}
	}
	busier := smallTrial(t)
	busier.Rate *= 10
	// Executing the further 180,000 transfers a second is worth 0.02 core by itself.
	if cores := play(t, busier).ValidatorCores; cores < usual.ValidatorCores+0.02 {
		t.Errorf("ten times the load took %.3f core, against %.3f", cores, usual.ValidatorCores)
	}
}

func TestAFaultShowsInItsRangeOfTime(t *testing.T) {
	trial := smallTrial(t, "freeze:all@2s+1500ms")
	trial.Duration = 8 * time.Second
	report := play(t, trial)
	if gap := report.LongestGap(0, time.Second); gap > 500*ms {
		t.Errorf("before the fault there was a gap of %v", gap)
	}
	if gap := report.LongestGap(2*time.Second, 3*time.Second); gap < 1400*ms || gap > 4*time.Second {
		t.Errorf("a freeze of 1.5 s left a gap of %v", gap)
	}
	before, during := report.Wait(0.99, 0, time.Second), report.Wait(0.99, 2*time.Second, 3*time.Second)
	if before > time.Second || during < 1400*ms {
		t.Errorf("the p99 was %v before the freeze, and %v in it", before, during)
	}
}

func TestEveryTransferIsAnsweredAfterEachHarm(t *testing.T) {
	for _, fault := range []string{
		"kill:seal-leader@500ms", "cut:region@500ms+1s", "wipe:committee-leader@500ms+100ms", "power-loss:all@500ms+1s",
		"slow:operators@500ms",
	} {
		report := play(t, smallTrial(t, fault))
		if report.Wait(1, 0, report.Duration) == Forever {
			t.Errorf("after %s, some transfers had no answer", fault)
		}
	}
}

func TestAFleetThatNeverReturnsLeavesWaitsForEver(t *testing.T) {
	report := play(t, smallTrial(t, "kill:all@1s"))
	if report.Wait(0.99, 0, report.Duration) != Forever || report.LongestGap(0, report.Duration) != Forever {
		t.Error("transfers that had no answer were left out of the report")
	}
}

func TestGapsCountOnlyWhileAReceiptIsAwaited(t *testing.T) {
	report := Report{groups: [][]group{
		{{first: 0, last: 100 * ms, count: 2, answered: 300 * ms}},
		{{first: 5000 * ms, last: 5000 * ms, count: 1, answered: 5200 * ms}},
	}}
	if gap := report.LongestGap(0, time.Minute); gap != 300*ms {
		t.Errorf("the longest gap is %v, not 300ms", gap)
	}
	if gap := report.LongestGap(time.Second, time.Minute); gap != 200*ms {
		t.Errorf("the longest gap after 1s is %v, not 200ms", gap)
	}
}

func TestMalformedFaultsAreRefused(t *testing.T) {
	for _, text := range []string{"", "kill", "kill:all", "maim:all@1s", "kill:nobody@1s", "kill:all@1s+", "kill:all@-1s"} {
		if _, err := ParseFault(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
