//go:build long

package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file bounds what each kind of failure costs at 200,000 transfers a second, under the cost model. The fleet has
// production's 32 committees, timing, regions and machines, but ten members in a committee, since thirty cost several
// times the CPU. So "nine of thirty" is three of ten here. For the full size, or another seed:
//
//	go test -tags long ./internal/lab/sim -run FaultTable -v -parallel 4 -timeout 1h -table.size 30 -table.seed 2
//
// The model charges nothing for handshakes or for the size of the state, so restarts are far quicker than real ones.

var (
	tableSize = flag.Int("table.size", 10, "the size of a committee in the table of faults")
	tableSeed = flag.Uint64("table.seed", 1, "the seed of the table of faults")
)

const (
	// faultAt is when the first fault of a row begins.
	faultAt = time.Second
	// aftermath is for how long from a fault's start transfers are held to the bound for that fault.
	aftermath = 10 * time.Second
	// asHealthy allows for the choice of leaders, whose machines differ.
	asHealthy = 1.1
)

func peakTrial(length time.Duration) Trial {
	return Trial{
		Seed: *tableSeed, Committees: 32, Size: *tableSize, PerMachine: 4, Processors: 60, Operators: 2 * *tableSize,
		Round: ledger.DefaultRound, Epoch: time.Minute, Hardware: Machines["quick"], Distance: 1,
		Rate: 200_000, Duration: length, Workers: 2,
	}
}

var healthyTrial = sync.OnceValues(func() (*Report, error) { return peakTrial(aftermath).Run() })

// settled is when the fleet of healthyUnderTenthSuccessor has long been whole again.
const settled = 7 * time.Second

// healthyUnderTenthSuccessor hands the seal to the validator that leads after tenTimes. Its region has fewer seats than the first leader's,
// so its heights are longer without any fault.
var healthyUnderTenthSuccessor = sync.OnceValues(func() (*Report, error) {
	trial := peakTrial(settled + aftermath)
	trial.Faults = once(Freeze, sealLeaders(10), blowInterval)
	return trial.Run()
})

// bounds is what a fault may cost. A zero is no bound.
type bounds struct {
	gap     time.Duration // the longest without a receipt, in the whole trial
	p99     time.Duration // of the transfers due in the aftermath of each fault
	longest time.Duration // of the same transfers
	later   float64       // the p99 of all other transfers due after the first fault, against a healthy fleet's
}

type faultRow struct {
	name          string
	faults        []Fault
	length, epoch time.Duration // if not the usual
	// worstProcessor has each p99 be that of the processor that fared worst.
	worstProcessor bool
	target         bounds
	// worst bounds the known misses of the target, since the list of expected failures would excuse any figure.
	worst bounds
	// watch looks at the fleet while it runs, and returns a check of the report.
	watch func(*testing.T, *Fleet) func(*Report)
}

func faultTable() []faultRow {
	committee := bounds{gap: 500 * ms, p99: time.Second, longest: 1500 * ms, later: asHealthy}
	seal := bounds{gap: 800 * ms, p99: 1200 * ms, later: asHealthy}
	lying := bounds{gap: time.Second, p99: 2 * time.Second, later: 1.5}
	return []faultRow{
		{
			name: "a third of every committee stays dead for five epochs", faults: once(Kill, Targets["minority"], 0),
			epoch: 10 * time.Second, length: 52 * time.Second, watch: drawsSpreadTheDead,
			target: bounds{gap: time.Second, p99: 1500 * ms, later: 1.5},
		},
		{
			name: "a region is cut off for 30 s", faults: once(CutOff, Targets["region"], 30*time.Second),
			length: 42 * time.Second, watch: allCatchUp, target: bounds{gap: time.Second, p99: 1500 * ms, later: 1.3},
		},
		{
			name: "a quarter is wiped", faults: once(Wipe, Targets["quarter"], time.Second),
			length: 32 * time.Second, watch: rateHoldsAndAllVote, target: bounds{gap: time.Second, p99: 1500 * ms},
			worst: bounds{gap: 1200 * ms, p99: 1700 * ms},
		},
		{name: "the leader of the seal dies ten times", faults: tenTimes(Kill), watch: gapsDoNotGrow, target: seal, worst: bounds{later: 1.25}},
		{name: "the leader of the seal freezes ten times", faults: tenTimes(Freeze), watch: gapsDoNotGrow, target: seal, worst: bounds{later: 1.25}},
		{name: "the leader of the seal dies with 15 successors", faults: once(Kill, sealLeaders(16), 0), target: seal},
		{
			name: "the leader of the seal freezes with 15 successors", faults: once(Freeze, sealLeaders(16), 0),
			target: seal,
		},
		{name: "a committee leader dies", faults: once(Kill, Targets["committee-leader"], 0), target: committee},
		{name: "a committee leader freezes", faults: once(Freeze, Targets["committee-leader"], 0), target: committee},
		{name: "a committee dies", faults: once(Kill, Targets["committee"], 0), target: committee},
		{name: "operators are slow", faults: operatorsLie("slow"), worstProcessor: true, target: lying},
		{name: "operators censor", faults: operatorsLie("censor"), worstProcessor: true, target: lying},
		{name: "operators fence", faults: operatorsLie("fence"), worstProcessor: true, target: lying},
		{name: "operators equivocate", faults: operatorsLie("equivocate"), worstProcessor: true, target: lying},
		{
			name: "operators lie in all four ways", faults: operatorsLie("slow", "censor", "fence", "equivocate"),
			worstProcessor: true, target: lying,
		},
	}
}

func once(harm Harm, victims Victims, length time.Duration) []Fault {
	return []Fault{{At: faultAt, For: length, Harm: harm, Victims: victims}}
}

// blowInterval is the time between the faults of tenTimes.
const blowInterval = 1500 * ms

func tenTimes(harm Harm) (faults []Fault) {
	for i := range time.Duration(10) {
		faults = append(faults, Fault{At: faultAt + i*blowInterval, Harm: harm, Victims: sealLeaders(1)})
	}
	return faults
}

func operatorsLie(lies ...Harm) (faults []Fault) {
	for _, lie := range lies {
		faults = append(faults, once(lie, Targets["operators"], 0)...)
	}
	return faults
}

// sealLeaders chooses the leader of the seal and its next successors, n in all.
func sealLeaders(n uint32) Victims {
	return func(f *Fleet) (ids []ledger.ValidatorID) {
		at := f.logbook.blocks[len(f.logbook.blocks)-1].Epoch
		if leader := f.validators[at.SealLeader]; leader.tenant == nil || leader.frozen {
			return nil // the last fault has not been overcome, which fails the trial
		}
		for i := range n {
			ids = append(ids, at.SealLeaderAfter(i))
		}
		return ids
	}
}

func TestFaultTable(t *testing.T) {
	t.Parallel()
	go healthyTrial() // every row needs it in the end
	t.Run("nothing fails", func(t *testing.T) {
		t.Parallel()
		healthy, err := healthyTrial()
		if err != nil {
			t.Fatal(err)
		}
		// Other rows are judged against this one, so they would hide a fleet that is slow from the start.
		within(t, "p99", healthy.Wait(0.99, 0, healthy.Duration), 370*ms)
		if n := healthy.Fences + healthy.SealViewChanges + healthy.CommitteeViewChanges; n > 0 {
			t.Errorf("there were %d fences and view changes", n)
		}
	})
	t.Run("every machine loses power", powerFails)
	for _, row := range faultTable() {
		t.Run(row.name, func(t *testing.T) {
			t.Parallel()
			row.check(t)
		})
	}
}

func (row faultRow) check(t *testing.T) {
	recovered := row.faults[len(row.faults)-1].At + aftermath
	trial := peakTrial(cmp.Or(row.length, recovered+6*time.Second))
	trial.Workers = 1 + int(trial.Duration/(15*time.Second)) // so that all rows end at about the same time
	trial.Epoch, trial.Faults = cmp.Or(row.epoch, trial.Epoch), row.faults
	judge := func(*Report) {}
	if row.watch != nil {
		trial.direct = func(f *Fleet) { judge = row.watch(t, f) }
	}
	report := play(t, trial)
	healthy, err := healthyTrial()
	if err != nil {
		t.Fatal(err)
	}
	wait := (*Report).Wait
	if row.worstProcessor {
		wait = (*Report).WorstWait
	}
	got := bounds{gap: report.LongestGap(0, trial.Duration), longest: report.Wait(1, faultAt, recovered)}
	for _, fault := range row.faults {
		got.p99 = max(got.p99, wait(report, 0.99, fault.At, fault.At+aftermath))
	}
	usual, later := wait(healthy, 0.99, 0, healthy.Duration), wait(report, 0.99, recovered, trial.Duration)
	got.later = float64(later) / float64(usual)
	if len(row.faults) == len(tenTimes(Kill)) {
		control, err := healthyUnderTenthSuccessor()
		if err != nil || control.SealViewChanges != 1 {
			t.Fatal("the healthy fleet has not changed its leader just once: ", err)
		}
		underSameLeader := float64(later) / float64(control.Wait(0.99, settled, control.Duration))
		t.Logf("that is %.2f x the healthy p99 under the same leader", underSameLeader)
		within(t, "later under the same leader", underSameLeader, row.target.later)
	}
	t.Logf("gap %s, p99 %s, longest wait %s, later p99 %s (%.2f x the healthy %s)", inMilliseconds(got.gap),
		inMilliseconds(got.p99), inMilliseconds(got.longest), inMilliseconds(later), got.later, inMilliseconds(usual))
	t.Log(bySecond(report))

	within(t, "gap", got.gap, row.target.gap)
	within(t, "p99", got.p99, row.target.p99)
	within(t, "longest", got.longest, row.target.longest)
	within(t, "later", got.later, row.target.later)
	within(t, "gap at worst", got.gap, row.worst.gap)
	within(t, "p99 at worst", got.p99, row.worst.p99)
	within(t, "later at worst", got.later, row.worst.later)
	if report.Wait(1, 0, trial.Duration) == Forever {
		t.Error("some transfers had no answer")
	}
	judge(report)
}

// within judges one limit, in a subtest of its own so that a known miss can be listed. A zero is no limit.
func within[T time.Duration | float64 | int](t *testing.T, what string, got, target T) {
	if target != 0 {
		t.Run(what, func(t *testing.T) { expected.Require(t, got <= target, "it is %v, and the target is %v", got, target) })
	}
}

// bySecond shows how a trial went, for whoever must find out why it failed.
func bySecond(r *Report) string {
	var out strings.Builder
	out.WriteString("p99 in ms, by the second:")
	for at := time.Duration(0); at < r.Duration; at += time.Second {
		fmt.Fprint(&out, " ", int64(r.Wait(0.99, at, at+time.Second)/ms))
	}
	out.WriteString("\n")
	r.Print(&out)
	return out.String()
}

// every calls look ten times a second until the trial ends.
func (f *Fleet) every(look func()) {
	f.after(100*ms, func() {
		look()
		f.every(look)
	})
}

func (f *Fleet) voters() int {
	return len(f.running(func(v *costedValidator) bool { return v.core.Status().Voting }))
}

// allCatchUp requires that all vote in the end. Short of that, each must still have the right to, and have replayed two thirds of the 30 s that it missed.
func allCatchUp(t *testing.T, f *Fleet) func(*Report) {
	return func(*Report) {
		head := f.logbook.blocks[len(f.logbook.blocks)-1].Block.Header
		var most time.Duration
		for _, v := range f.validators {
			status := v.core.Status()
			if most = max(most, time.Duration(head.Round-status.Round)*f.trial.Round); !status.Current {
				t.Errorf("validator %d has to rejoin", v.id)
			}
			if !status.Voting && status.Height+4 >= head.Height {
				t.Errorf("validator %d has caught up, and does not vote", v.id)
			}
		}
		t.Logf("the last is %v behind", most)
		within(t, "behind", most, 10*time.Second)
		t.Run("all vote", func(t *testing.T) {
			expected.Require(t, f.voters() == len(f.validators), "%d of %d validators vote", f.voters(), len(f.validators))
		})
	}
}

func allVoteInTheEnd(t *testing.T, f *Fleet) func(*Report) {
	var lastShort time.Duration
	f.every(func() {
		if f.voters() < len(f.validators) {
			lastShort = f.now - f.logbook.from
		}
	})
	return func(r *Report) {
		t.Logf("all have voted since %v", lastShort)
		if lastShort >= r.Duration {
			t.Errorf("only %d of %d validators vote", f.voters(), len(f.validators))
		}
	}
}

func rateHoldsAndAllVote(t *testing.T, f *Fleet) func(*Report) {
	allVote := allVoteInTheEnd(t, f)
	return func(r *Report) {
		allVote(r)
		const span = 30 * time.Second
		for from := time.Duration(0); from+span <= r.Duration; from += time.Second {
			due, answered := 0, 0
			for _, g := range slices.Concat(r.groups...) {
				if g.first >= from && g.first < from+span {
					due += g.count
				}
				if g.answered >= from && g.answered < from+span {
					answered += g.count
				}
			}
			if 100*answered < 98*due {
				t.Errorf("in the %v from %v, %d transfers fell due and %d were answered", span, from, due, answered)
			}
		}
	}
}

// gapsDoNotGrow compares the last three of ten faults with the first three. A doubled timeout would add far more than
// the margin, which is for the moment in a height at which each fault strikes.
func gapsDoNotGrow(t *testing.T, _ *Fleet) func(*Report) {
	return func(r *Report) {
		var gaps []time.Duration
		for _, fault := range tenTimes(Kill) {
			gaps = append(gaps, r.LongestGap(fault.At, fault.At+blowInterval).Round(ms))
		}
		t.Log("gaps:", gaps)
		if slices.Max(gaps[7:]) > slices.Max(gaps[:3])+100*ms {
			t.Error("the gaps grow")
		}
	}
}

// No draw may seat more than f of the dead together.
func drawsSpreadTheDead(t *testing.T, f *Fleet) func(*Report) {
	return func(*Report) {
		mostDead := map[uint64]int{} // in one committee, by epoch
		for _, block := range f.logbook.blocks {
			plan := block.Epoch.Plan
			for _, committee := range plan.Committees {
				dead := slices.DeleteFunc(slices.Clone(committee.Members), func(id ledger.ValidatorID) bool {
					return f.validators[id].tenant != nil
				})
				mostDead[plan.Epoch] = max(mostDead[plan.Epoch], len(dead))
			}
		}
		t.Log("the most dead in one committee, by epoch:", mostDead)
		if len(mostDead) < 6 {
			t.Fatal("five epochs have not begun")
		}
		spare := faults(f.trial.Size)
		within(t, "most dead together", slices.Max(slices.Collect(maps.Values(mostDead))), spare)
		within(t, "most dead together at worst", slices.Max(slices.Collect(maps.Values(mostDead))), spare+1)
		within(t, "most dead together in the end", mostDead[5], spare)
	}
}

// powerFails cuts the power when nine tenths of a checkpoint have been copied, and starts every machine 5 s later.
func powerFails(t *testing.T) {
	t.Parallel()
	const outage, allowed = 5 * time.Second, 20 * time.Second
	trial := peakTrial(42 * time.Second)
	trial.Workers = 4
	trial.Epoch = 4 * time.Second // the first checkpoint begins after four epochs
	var restart time.Duration
	var allVote func(*Report)
	trial.direct = func(f *Fleet) {
		allVote = allVoteInTheEnd(t, f)
		f.every(func() {
			disk := f.validators[0].disk // each processor's accounts make one chunk
			if restart == 0 && len(disk.manifests) == 0 && len(disk.chunks) >= trial.Processors*9/10 {
				restart = f.now - f.logbook.from + outage
				f.inflict(Fault{For: outage, Harm: PowerLoss, Victims: Targets["all"]})
			}
		})
	}
	report := play(t, trial)
	healthy, err := healthyTrial()
	if err != nil {
		t.Fatal(err)
	}
	if restart == 0 {
		t.Fatal("no checkpoint was caught under way")
	}
	allVote(report)
	// The backlog is gone once no transfer waits twice as long as the healthy p99.
	firstReceipt, drained := Forever, time.Duration(0)
	groups := slices.Concat(report.groups...)
	for _, g := range groups {
		if g.first > restart-outage { // an earlier one may have been sealed before the power failed
			firstReceipt = min(firstReceipt, g.answered)
		}
	}
	usual := healthy.Wait(0.99, 0, healthy.Duration)
	for _, g := range groups {
		if g.answered-g.first > 2*usual {
			drained = max(drained, g.answered)
		}
	}
	t.Logf("restart at %v; first receipt %s later; backlog gone %s after that", restart,
		inMilliseconds(firstReceipt-restart), inMilliseconds(drained-firstReceipt))
	t.Log(bySecond(report))
	within(t, "first receipt", firstReceipt-restart, allowed)
	within(t, "backlog", drained-firstReceipt, allowed)
	if drained > trial.Duration-2*time.Second {
		t.Error("the backlog lasted as long as the load")
	}
}
