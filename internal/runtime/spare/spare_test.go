package spare

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// work runs jobs with slices of some lengths for ten seconds on one thread, and returns the share of the time that each had.
func work(t *testing.T, b *Budget, floor float64, slices ...time.Duration) []float64 {
	const length = 10 * time.Second
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	shares := make([]float64, len(slices))
	var jobs sync.WaitGroup
	for i, slice := range slices {
		jobs.Go(func() {
			for job := b.JobWithFloor(floor); job.Await(ctx) == nil; shares[i] += float64(slice) / float64(length) {
				began := time.Now()
				time.Sleep(slice)
				job.Did(began, time.Now())
			}
		})
	}
	jobs.Wait()
	return shares
}

func TestJobsShareWhatLiveWorkLeavesAndNeverGetNothing(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		idle, lateness, floor float64
		live                  bool
		slices                []time.Duration
		each                  float64
	}{
		"an idle machine":        {idle: 2, slices: []time.Duration{2 * ms}, each: mostShare},
		"a busy one":             {idle: 0.5, slices: []time.Duration{2 * ms}, each: 0.25},
		"a full one":             {slices: []time.Duration{2 * ms}, each: leastShare},
		"a late log":             {idle: 2, lateness: 1, slices: []time.Duration{2 * ms}, each: leastShare},
		"live work without end":  {idle: 2, live: true, slices: []time.Duration{2 * ms}, each: leastShare},
		"long and short slices":  {idle: 0.5, slices: []time.Duration{ms / 10, 2 * ms, 20 * ms}, each: 0.25 / 3},
		"a floor of their own":   {floor: 0.25, lateness: 1, live: true, slices: []time.Duration{ms, 5 * ms}, each: 0.25},
		"several that get least": {live: true, slices: []time.Duration{ms, 5 * ms}, each: leastShare / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := Measuring(func() float64 { return c.idle })
				b.SetLateness(c.lateness)
				b.SetLive(c.live)
				for _, share := range work(t, b, c.floor, c.slices...) {
					if math.Abs(share-c.each) > c.each/10 {
						t.Errorf("a job had %.3f of the time, and not %.3f", share, c.each)
					}
				}
			})
		})
	}
}

func TestTheBudgetFollowsTheMachineWithinSeconds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	now, cores := time.Unix(1e9, 0), 2.0
	job := Measuring(func() float64 { return cores }).Job()
	after := func(d time.Duration) (share float64) {
		for end := now.Add(d); now.Before(end); now = now.Add(50 * time.Millisecond) {
			share = job.Share(now)
		}
		return share
	}
	idle := after(time.Second)
	cores = 0
	full := after(time.Second)
	cores = 2
	if again := after(2 * time.Second); idle != mostShare || full != leastShare || again < mostShare*0.99 {
		t.Errorf("the budget was %v, then %v, and then %v", idle, full, again)
	}
	now, cores = now.Add(time.Minute), 0
	if share := job.Share(now); share != leastShare {
		t.Errorf("after a rest it begins with %v on a full machine", share)
	}
}

func TestNoCoreIsIdleForAProcessThatHasMetItsQuota(t *testing.T) {
	before := usage{at: time.Unix(100, 0), idle: 50, throttled: "3"}
	for name, c := range map[string]struct{ got, want float64 }{
		"its machine":       {usage{time.Unix(102, 0), 56, "3"}.idleSince(before), 3},
		"its container":     {usage{time.Unix(102, 0), 56, "4"}.idleSince(before), 0},
		"the first measure": {before.idleSince(usage{}), unmeasured},
		"no measure":        {usage{}.idleSince(before), unmeasured},
		"no time between":   {before.idleSince(before), unmeasured},
	} {
		if c.got != c.want {
			t.Errorf("%s: %v, not %v", name, c.got, c.want)
		}
	}
}

// Each comes back as soon as it has been served, as a liar would.
func TestThoseWhoShareAJobTakeTurns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		job, turns := Measuring(func() float64 { return 0 }).Job(), make([]int, 16)
		var callers sync.WaitGroup
		for i := range turns {
			callers.Go(func() {
				for ; job.Await(ctx) == nil; turns[i]++ {
					job.Did(time.Now().Add(-maxSlice), time.Now())
				}
			})
		}
		if callers.Wait(); slices.Max(turns)-slices.Min(turns) > 2 {
			t.Errorf("they had %v turns", turns)
		}
	})
}

// Some jobs have a little work all the time, and the others want all that they can get. Each asks for its share, as a keeper does.
func TestWhatOneJobLeavesGoesToTheOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			const length = 20 * time.Second
			random := rand.New(rand.NewPCG(seed, 0))
			whole, greedy, modest := leastShare+random.Float64()/2, 1+random.IntN(3), 1+random.IntN(4)
			b, had := Measuring(func() float64 { return whole / takenIdle }), make([]float64, greedy+modest)
			ctx, cancel := context.WithTimeout(t.Context(), length)
			defer cancel()
			var jobs sync.WaitGroup
			for i := range had {
				slice, pause := time.Duration(1+random.IntN(5))*time.Millisecond, time.Duration(0)
				if i >= greedy {
					slice, pause = slice/20, 50*slice
				}
				jobs.Go(func() {
					for job := b.Job(); job.Await(ctx) == nil; time.Sleep(pause) {
						began := time.Now()
						time.Sleep(slice)
						job.Did(began, time.Now())
						job.Share(time.Now())
						had[i] += float64(slice) / float64(length)
					}
				})
			}
			jobs.Wait()
			all := 0.0
			for _, share := range had {
				all += share
			}
			if math.Abs(all-whole) > whole/10 || slices.Min(had[:greedy]) < 0.9*whole/float64(len(had)) {
				t.Errorf("of %.3f, %d greedy jobs and the others had %.3f", whole, greedy, had)
			}
		})
	}
}

func TestAJobLeavesAnEqualPartToOneThatPacesItself(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	now, b := time.Unix(1e9, 0), Measuring(func() float64 { return 1 })
	first, second := b.Job(), b.Job()
	if alone, beside := first.Share(now), second.Share(now); alone != 0.5 || beside != 0.25 {
		t.Errorf("one has %v, and the other then %v", alone, beside)
	}
}

func TestAnUrgentJobHasTheLeastBudgetToItselfUntilBlocksComeLate(t *testing.T) {
	for lateness, want := range map[float64]float64{0: leastShare, 1: leastShare / 4} {
		b, now := Measuring(func() float64 { return 0 }), time.Unix(1e9, 0)
		b.SetLateness(lateness)
		jobs, slices := []*Job{b.Job(), b.Job(), b.Job(), b.Job()}, 0
		jobs[0].SetUrgent(true)
		for range 20_000 {
			now = now.Add(time.Millisecond)
			for i, job := range jobs {
				if job.Due(now).After(now) {
					continue
				} else if job.Did(now.Add(-time.Millisecond), now); i == 0 {
					slices++
				}
			}
		}
		if share := float64(slices) / 20_000; math.Abs(share-want) > want/5 {
			t.Errorf("with a lateness of %v it had %.3f of the time, and not %.3f", lateness, share, want)
		}
	}
}
