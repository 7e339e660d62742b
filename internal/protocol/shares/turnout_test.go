package shares

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var lateSeed = flag.Uint64("late-seed", 1, "draws what is late, in the tests of panels")

// busyFleet has beats of a minute and a volume in every 4 s, as at full load. It passes on no claims.
type busyFleet struct {
	*fleet
	random   *rand.Rand
	withheld func(t *tally, coder ledger.ValidatorID) bool // whether a voucher never reaches anybody
}

func newBusyFleet(t testing.TB, committees, size int) *busyFleet {
	f := &busyFleet{random: rand.New(rand.NewPCG(*lateSeed, 0))}
	f.fleet = fleetOf(t, testnet.Shape{Committees: committees, Size: size, EpochRounds: 20, Protocol: ledger.LatestProtocol})
	f.leastVouched = 1
	for _, m := range f.members {
		m.start(m.Retention)
		m.period = time.Minute
	}
	f.overheard = func(from, _ *member, m wire.Message) bool {
		if answer, ok := m.(*wire.Vouchers); ok && f.withheld != nil {
			for i, given := range answer.Tallies {
				t := from.find(given.Lot)
				answer.Tallies[i].Vouchers = slices.DeleteFunc(given.Vouchers, func(v wire.Voucher) bool { return f.withheld(t, t.coders[v.Seat]) })
			}
		}
		_, claims := m.(*wire.GetClaims)
		return claims
	}
	return f
}

// watch runs the fleet. Of the volumes that some members store meanwhile, it returns the shares that they coded alone, and that they
// did so only after waiting in vain. None may take longer than a rest, a wait and its coding.
func (f *busyFleet) watch(members []*member, length time.Duration) (alone, inVain float64) {
	f.Helper()
	var all, coded int
	count := func(sign int) {
		for _, m := range members {
			all, coded = all+sign*int(m.codedAlone+m.codedByOthers), coded+sign*int(m.codedAlone)
		}
	}
	waited := map[*draft]bool{}
	count(-1)
	for end := f.now.Add(length); f.now.Before(end); {
		f.run(ledger.DefaultRound)
		for _, m := range members {
			if len(m.drafts) == 0 {
				continue
			} else if d := m.drafts[0]; time.Duration(m.view.Time-d.volume.Time) > m.period/4+m.period/4+m.period/10 {
				f.Fatalf("validator %d has not stored volume %d in time", m.id, d.volume.Number)
			} else if d.alone && d.tally != nil && !m.drawn(d.tally) {
				waited[d] = true
			}
		}
	}
	count(1)
	return float64(coded) / float64(all), float64(len(waited)) / float64(all)
}

func (f *busyFleet) usual() float64 {
	return float64(panelOf(len(f.members)).seats) / float64(len(f.members))
}

// lateAtRandom makes one volume in so many late. Any part of its vouchers is lost, from a third to all.
func (f *busyFleet) lateAtRandom(oneIn int) {
	lost, until := map[[32]byte]map[ledger.ValidatorID]bool{}, f.random.IntN(oneIn)
	f.withheld = func(t *tally, coder ledger.ValidatorID) bool {
		if lost[t.lot] == nil {
			if lost[t.lot], until = map[ledger.ValidatorID]bool{}, until-1; until < 0 {
				n := len(f.members)
				for _, id := range f.random.Perm(n)[:n/3+f.random.IntN(n-n/3)] {
					lost[t.lot][ledger.ValidatorID(id)] = true
				}
				until = oneIn/2 + f.random.IntN(oneIn)
			}
		}
		return lost[t.lot][coder]
	}
}

// silence has some members give no voucher of their own while a condition holds, and returns the others.
func (f *busyFleet) silence(count int, silent func(*tally) bool) (others []*member) {
	order, decided := f.random.Perm(len(f.members)), map[[32]byte]bool{}
	f.withheld = func(t *tally, coder ledger.ValidatorID) bool {
		if _, known := decided[t.lot]; !known {
			decided[t.lot] = silent(t)
		}
		return decided[t.lot] && slices.Contains(order[:count], int(coder))
	}
	for _, id := range order[count:] {
		others = append(others, f.members[id])
	}
	return others
}

// falter has the log stall for a second in every three, so that keepers rest.
func (f *busyFleet) falter(length time.Duration) {
	for end := f.now.Add(length); f.now.Before(end); f.run(2 * time.Second) {
		for resumes := f.now.Add(time.Second); f.now.Before(resumes); f.now = f.now.Add(ledger.DefaultRound) {
			f.exchange()
		}
	}
}

func TestALateVolumeWidensOnlyTheNextFewPanels(t *testing.T) {
	t.Parallel()
	f := newBusyFleet(t, 4, 12)
	f.lateAtRandom(30)
	alone, inVain := f.watch(f.members, 5*time.Minute)
	if inVain == 0 || alone > f.usual()+0.12 {
		t.Errorf("%.0f%% were coded alone, %.0f%% after a wait, where panels code %.0f%%", 100*alone, 100*inVain, 100*f.usual())
	}
	f.withheld = nil
	f.run(30 * time.Second)
	f.checkVolumes(f.members)
}

func TestPanelsStayAsWideAsAnOutageNeedsAndNoWider(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{25, 55} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			t.Parallel()
			f, out := newBusyFleet(t, 4, 12), true
			others := f.silence(len(f.members)*percent/100, func(*tally) bool { return out })
			f.watch(others, 90*time.Second)
			if alone, inVain := f.watch(others, time.Minute); inVain > 0.02 || alone > f.usual()*100/float64(100-percent)+0.08 {
				t.Errorf("%.0f%% were coded alone, %.0f%% after a wait", 100*alone, 100*inVain)
			}
			out = false
			f.watch(others, time.Minute)
			if alone, _ := f.watch(f.members, 30*time.Second); alone > f.usual()+0.05 {
				t.Errorf("a minute after the outage, %.0f%% were coded alone", 100*alone)
			}
		})
	}
}

func TestAPanelIsAwaitedWhileTheFleetRests(t *testing.T) {
	t.Parallel()
	f := newBusyFleet(t, 4, 12)
	f.run(20 * time.Second)
	f.falter(time.Minute)
	f.run(30 * time.Second)
	if alone, byOthers := f.checkVolumes(f.members); float64(alone) > (f.usual()+0.02)*float64(alone+byOthers) {
		t.Errorf("%d of %d were coded alone", alone, alone+byOthers)
	}
}

// work is in nanoseconds for each transfer, by BenchmarkCoding960: 10.5 for one who takes vouchers, 31 for a coder, and 36.5 for one
// who has waited in vain. Coding every volume, as liars could always bring about, is 31.
func work(alone, inVain float64) float64 { return 10.5*(1-alone) + 31*alone + 5.5*inVain }

// The liars vouch until the panels are narrow enough to fall short without them, and are silent until they have widened.
func (f *busyFleet) comeAndGo(narrow float64) (honest []*member) {
	return f.silence(ledger.Faults(len(f.members)), func(t *tally) bool { return float64(t.seats) < narrow*float64(t.panel.needed) })
}

func TestLiarsWhoComeAndGoCostNoMoreThanCodingEveryVolume(t *testing.T) {
	t.Parallel()
	f := newBusyFleet(t, 4, 12)
	if alone, inVain := f.watch(f.comeAndGo(1.2+0.3*f.random.Float64()), 4*time.Minute); inVain == 0 || work(alone, inVain) > work(1, 0) {
		t.Errorf("%.0f%% were coded alone, %.0f%% after a wait", 100*alone, 100*inVain)
	}
}

func BenchmarkPanels240(b *testing.B) {
	for name, harm := range map[string]func(*busyFleet) []*member{
		"one in 30 is late":   func(f *busyFleet) []*member { f.lateAtRandom(30); return f.members },
		"one in 100 is late":  func(f *busyFleet) []*member { f.lateAtRandom(100); return f.members },
		"a quarter is silent": func(f *busyFleet) []*member { return f.silence(60, func(*tally) bool { return true }) },
		"liars come and go":   func(f *busyFleet) []*member { return f.comeAndGo(1.5) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f := newBusyFleet(b, 8, 30)
				alone, inVain := f.watch(harm(f), 7*time.Minute)
				b.ReportMetric(100*alone, "%alone")
				b.ReportMetric(100*inVain, "%in-vain")
				b.ReportMetric(work(alone, inVain), "work")
			}
		})
	}
}
