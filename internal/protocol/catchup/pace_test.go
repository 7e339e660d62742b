package catchup

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

// machine is a pacer beside a log of 200,000 transfers a second, on processors of which others use a share.
type machine struct {
	pacer
	now     time.Time
	others  float64
	fetched int // the latest pace
}

const (
	logRate = 5_500_000
	// wholeMachine is the pace that would take all of the processors.
	wholeMachine = 200 << 20
)

func newMachine(others float64) *machine {
	m := &machine{now: time.Unix(1e9, 0), others: others}
	m.pacer = newPacer(m.now, &Config{Busy: func() float64 { return min(m.others+float64(m.fetched)/wholeMachine, 1) }})
	return m
}

func (m *machine) pass(d time.Duration, fetching bool) {
	const steps = 20 // in a second
	for end := m.now.Add(d); m.now.Before(end); m.now = m.now.Add(time.Second / steps) {
		if m.traffic.add(m.now, logRate/steps); fetching {
			m.fetched = m.pace(m.now)
		}
	}
}

func TestPaceTakesWhatTheMachineCanSpare(t *testing.T) {
	m := newMachine(0.25)
	m.pass(5*time.Second, true)
	if want := int((busiest - m.others) * wholeMachine); m.fetched < want*9/10 || m.fetched > want*11/10 {
		t.Errorf("with time to spare the pace is %d, not %d", m.fetched, want)
	}
	m.others = 0.9
	if m.pass(2*time.Second, true); m.fetched != m.allowance(m.now) || m.fetched < overtaking*logRate {
		t.Errorf("on a busy machine the pace is %d, and the allowance %d", m.fetched, m.allowance(m.now))
	}
}

func TestPaceStartsFromTheAllowanceAfterARest(t *testing.T) {
	m := newMachine(0)
	m.pass(5*time.Second, true)
	m.fetched = 0
	if m.pass(time.Minute, false); m.pace(m.now) != m.allowance(m.now) {
		t.Errorf("the pace is %d, and the allowance %d", m.pace(m.now), m.allowance(m.now))
	}
}

func TestPaceKeepsItsLimitOnAMachineThatSeemsIdle(t *testing.T) {
	m := newMachine(0)
	m.busy = func() float64 { return 0 }
	if m.pass(time.Minute, true); m.fetched < DefaultMaxPace-1 || m.fetched > DefaultMaxPace {
		t.Errorf("the pace is %d", m.fetched)
	}
	m.busy = func() float64 { return 1 }
	if m.pass(4*time.Second, true); m.fetched != m.allowance(m.now) {
		t.Errorf("the pace has only fallen to %d", m.fetched)
	}
}

func TestPaceYieldsToVotersAndStillOvertakesTheLog(t *testing.T) {
	m, busy := newMachine(0), 1.3
	m.busy = func() float64 { return busy }
	if m.pass(5*time.Second, true); m.fetched > m.allowance(m.now)/2 || m.fetched < logRate*3/2 {
		t.Errorf("on a crowded machine the pace is %d, and the allowance %d", m.fetched, m.allowance(m.now))
	}
	busy = 0.9
	if m.pass(2*time.Second, true); m.fetched != m.allowance(m.now) {
		t.Errorf("the pace has only come back to %d", m.fetched)
	}
}

// Before it votes it needs the balances of 150 million accounts, and the log since their scan began. This is the best case: the
// scan has just ended, and nothing but the pace holds it up.
func TestAWipedValidatorOfFullSizeVotesInTimeOnABusyMachine(t *testing.T) {
	m, took := newMachine(0.9), time.Duration(0)
	for lacking := 8*150_000_000 + 150*logRate; lacking > 0 && took < time.Hour; took += time.Second {
		m.pass(time.Second, true)
		lacking += logRate - m.fetched
	}
	if expected.Require(t, took <= 90*time.Second, "it takes %v", took); took > 3*time.Minute {
		t.Errorf("%v is worse than the known miss", took)
	}
}
