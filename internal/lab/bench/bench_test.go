package bench

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// fakeLedger answers after a fixed time. Tests run it on synctest's clock, so waits are exact.
type fakeLedger struct {
	overloaded func() bool
	tamper     func(r *client.Result) (lost bool)

	mu        sync.Mutex
	log       []ledger.Logged
	positions map[ledger.Key]uint64
}

const fakeWait = 100 * time.Millisecond

func (f *fakeLedger) Submit(entries []ledger.Entry, answer func(int, client.Result)) error {
	if f.overloaded != nil && f.overloaded() {
		return client.ErrOverloaded
	}
	for _, e := range entries {
		if e.From == e.To {
			return client.ErrInvalid
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, e := range entries {
		if f.positions[e.Key] == 0 {
			f.positions[e.Key] = uint64(len(f.log) + 1)
			f.log = append(f.log, ledger.Logged{Entry: e, Position: f.positions[e.Key]})
		}
		r := client.Result{Key: e.Key, Status: client.Committed, Position: f.positions[e.Key], Committee: uint8(i % 2)}
		if f.tamper == nil || !f.tamper(&r) {
			time.AfterFunc(fakeWait, func() { answer(i, r) })
		}
	}
	return nil
}

// steadyTrace has a row every 10 ms for 10 s. The last 100 repeat the first.
func steadyTrace() string {
	var trace strings.Builder
	for row := range 1000 {
		fmt.Fprintf(&trace, "%d,%d,%d:0,0:1,5\n", row*10_000, 1+row%900, row%2)
	}
	return trace.String()
}

func runFake(t *testing.T, f *fakeLedger, trace string, senders ...Sender) (outcome *Outcome) {
	if f.positions == nil {
		f.positions = map[ledger.Key]uint64{}
	}
	if senders == nil {
		senders = []Sender{f, f}
	}
	synctest.Test(t, func(t *testing.T) {
		source, err := load.NewTrace(strings.NewReader(trace))
		if err != nil {
			t.Fatal(err)
		}
		if outcome, err = Run(t.Context(), Config{Source: source, Senders: senders, Drain: 5 * time.Second}); err != nil {
			t.Fatal(err)
		}
	})
	return outcome
}

func near(got result.Millis, want float64) bool {
	return float64(got) >= want-10 && float64(got) <= want*1.02+10
}

func TestBackPressureCountsAsWaiting(t *testing.T) {
	overloaded := func() bool { return time.Now().Second() >= 2 && time.Now().Second() < 5 }
	r := runFake(t, &fakeLedger{overloaded: overloaded}, steadyTrace())
	s := r.Summarize(result.Span{})
	if s.Err() != nil || s.Offered != 1000 || s.Committed != 900 || !near(s.P50, 100) || !near(s.P99, 3000) || !near(s.Max, 3100) || !near(s.LongestGap, 3010) {
		t.Errorf("%+v", s)
	}
	if s := r.Summarize(result.Span{From: 4 * time.Second, To: 6 * time.Second}); s.Offered != 200 || !near(s.Max, 1100) {
		t.Errorf("from 4 s to 6 s: %+v", s)
	}
}

func TestOnlyTheRowsOfAnOverloadAreTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeLedger{positions: map[ledger.Key]uint64{}}
		f.overloaded = func() bool { return time.Now().Second() >= 3 && time.Now().Second() < 6 }
		overload := load.Overload{Span: result.Span{From: 2 * time.Second, To: 5 * time.Second}, Rate: 1000}
		profile := load.Profile{Rate: 100, Duration: 10 * time.Second, Burst: 1, Overloads: []load.Overload{overload}}
		source := load.NewGenerator(profile, []uint32{2}, 1, []ledger.ProcessorID{0})
		r, err := Run(t.Context(), Config{Source: source, Senders: []Sender{f}, Drain: 5 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		if s := r.Summarize(result.Span{}); s.Err() != nil || s.TurnedAway < 2000 || s.TurnedAway > 2003 || s.Committed+s.TurnedAway != 3700 {
			t.Errorf("%+v", s)
		}
		if s := r.Summarize(result.Span{From: 5 * time.Second}); s.TurnedAway != 0 || !near(s.Max, 1100) {
			t.Errorf("after the overload: %+v", s)
		}
	})
}

func TestAQuietScheduleIsNoGap(t *testing.T) {
	s := runFake(t, new(fakeLedger), "0,1,0:0,0:1,5\n9000000,2,0:0,0:1,5\n").Summarize(result.Span{})
	if s.Err() != nil || !near(s.LongestGap, 100) {
		t.Errorf("%+v", s)
	}
}

func TestMissingAnswersWaitForEver(t *testing.T) {
	lost := func(r *client.Result) bool { return r.Position > 200 && r.Position <= 216 && r.Position%2 == 0 }
	const invalid = "9999999,7000,0:0,0:1,5\n9999999,7001,0:1,0:1,5\n9999999,7002,0:0,0:1,5\n"
	s := runFake(t, &fakeLedger{tamper: lost}, steadyTrace()+invalid).Summarize(result.Span{})
	if s.Err() == nil || s.Unanswered != 8+1 || !near(s.P99, 100) || s.P999 != result.Never || s.WorstProcessor != 1 || s.WorstProcessorP99 != result.Never {
		t.Errorf("%+v", s)
	}
}

func TestWrongAnswersAreFound(t *testing.T) {
	for _, c := range []struct {
		name       string
		row        int
		change     func(*client.Result)
		needsAudit bool
	}{
		{"another's position", 500, func(r *client.Result) { r.Position = 3 }, false},
		{"no position", 500, func(r *client.Result) { r.Position = 0 }, false},
		{"another key", 500, func(r *client.Result) { r.Key[0]++ }, false},
		{"a conflict", 500, func(r *client.Result) { r.Status = client.Conflict }, false},
		{"a retry with a new position", 950, func(r *client.Result) { r.Position = 5000 }, false},
		{"a retry with a new outcome", 950, func(r *client.Result) { r.Outcome++ }, false},
		{"a false outcome", 500, func(r *client.Result) { r.Outcome++ }, true},
		{"a false position", 500, func(r *client.Result) { r.Position = 5000 }, true},
	} {
		row := 0
		f := &fakeLedger{tamper: func(r *client.Result) bool {
			if row++; row == c.row {
				c.change(r)
			}
			return false
		}}
		outcome := runFake(t, f, steadyTrace())
		if c.needsAudit {
			f.audit(outcome.Result, outcome.Positions)
		}
		if s := outcome.Summarize(result.Span{}); s.Wrong != 1 || s.Err() == nil {
			t.Errorf("%s: %+v", c.name, s)
		}
	}
}

func (f *fakeLedger) audit(r *result.Result, given *Positions) {
	c := newComparison(r, given)
	for i := range f.log {
		c.see(&f.log[i])
	}
	c.conclude()
}

func TestPartsMergeIntoTheWhole(t *testing.T) {
	f, dir := new(fakeLedger), t.TempDir()
	paths := []string{filepath.Join(dir, "0"), filepath.Join(dir, "1")}
	for host, senders := range [][]Sender{{f, nil}, {nil, f}} {
		if err := runFake(t, f, steadyTrace(), senders...).Save(paths[host]); err != nil {
			t.Fatal(err)
		}
	}
	merged, err := result.Load(paths...)
	if err != nil || merged.Complete() != nil {
		t.Fatal(err)
	}
	whole := runFake(t, new(fakeLedger), steadyTrace()).Summarize(result.Span{})
	f.audit(merged, nil)
	if s := merged.Summarize(result.Span{}); s.Err() != nil || !s.Audited || s.Offered != whole.Offered || s.Committed != whole.Committed ||
		s.P99 != whole.P99 || s.Seconds != whole.Seconds {
		t.Errorf("the parts give %+v, and the whole %+v", s, whole)
	}
	f.log[10].Amount++
	if f.audit(merged, nil); merged.Wrong != 1 {
		t.Errorf("a changed amount made %d answers wrong", merged.Wrong)
	}
	if _, err := result.Load(paths[0], paths[0]); err == nil {
		t.Error("a part was counted twice")
	}
}

// instant answers at once, so that only this package's work is measured.
type instant struct{ position *uint64 }

func (s instant) Submit(entries []ledger.Entry, answer func(int, client.Result)) error {
	for i := range entries {
		*s.position++
		answer(i, client.Result{Key: entries[i].Key, Status: client.Committed, Position: *s.position})
	}
	return nil
}

// With -cpu 1, the time for an operation is the CPU that generating, sending and recording a row takes.
func BenchmarkRow(b *testing.B) {
	senders, accounts, position := make([]Sender, 60), make([]uint32, 60), new(uint64)
	for p := range senders {
		senders[p], accounts[p] = instant{position}, 2_500_000
	}
	profile := load.Profile{Rate: 10 * float64(b.N), Duration: 100 * time.Millisecond, Burst: 1}
	if _, err := Run(b.Context(), Config{Source: load.NewGenerator(profile, accounts, 60, load.Share(60, 0, 1)), Senders: senders, Drain: time.Minute}); err != nil {
		b.Fatal(err)
	}
}

func TestAConflictIsRightOnlyForOtherContents(t *testing.T) {
	const trace = "0,1,0:0,0:1,5\n1000,1,0:0,0:1,6\n2000,1,0:0,0:1,5\n"
	for conflicting, wrong := range map[int]uint64{2: 0, 0: 1, 3: 2} { // the row that is told so, from 1
		row := 0
		f := &fakeLedger{tamper: func(r *client.Result) bool {
			if row++; row == conflicting {
				r.Status = client.Conflict
			}
			return false
		}}
		if s := runFake(t, f, trace).Summarize(result.Span{}); s.Wrong != wrong || s.Unanswered != 0 {
			t.Errorf("with a conflict for row %d: %+v", conflicting, s)
		}
	}
}

func TestABurstIsRatedByItsAnswers(t *testing.T) {
	for _, last := range []string{"0", "10"} {
		s := runFake(t, new(fakeLedger), "0,1,0:0,0:1,5\n"+last+",2,0:0,0:1,5\n").Summarize(result.Span{})
		if s.CommittedPerS < 19 || s.CommittedPerS > 20 || s.OfferedPerS == 0 {
			t.Errorf("two transfers in %v: %+v", fakeWait, s)
		}
	}
}
