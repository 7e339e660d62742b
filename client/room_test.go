package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A log answers so many entries a second, each no sooner than its transit.
func TestALoadThatTheLogCarriesIsAcceptedAndAnOverloadIsNot(t *testing.T) {
	const step, steps = 100 * time.Millisecond, 600
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		transit, each := step*time.Duration(1+random.IntN(70)), 2000+random.IntN(10_000)
		offered := 1 + int(seed%2)*2
		l := &loop{Client: new(Client), open: map[uint64]*submission{}}
		l.inbox.most = 1 << 20
		l.inbox.follow(room{transit: transit})
		now, answers, answered := time.Unix(1000, 0), make([]writer.Answer, each), uint64(0)
		for range steps {
			if now = now.Add(step); answered < l.submitted && now.Sub(l.open[answered+1].at) >= transit {
				answered++
				for i := range answers {
					answers[i].Request = answered
				}
				l.answer(answers)
			}
			l.answer(nil)
			for range offered {
				s := &submission{count: each, at: now, of: &l.inbox.shared, answer: func(int, Result) {}}
				late := l.inbox.pending >= l.inbox.most/8 && now.Sub(l.open[answered+1].at) > max(2*time.Second, 2*transit)
				if err := l.inbox.accept(s); err == nil && late || err != nil && offered == 1 {
					t.Fatalf("seed %d: with a transit of %v and %d pending: %v", seed, transit, l.inbox.pending, err)
				} else if err == nil {
					l.submitted++
					l.open[l.submitted] = s
				}
			}
		}
	}
}

// The log keeps up, but now and then a bundle misses its slot twice, and so takes three transits.
func TestStragglersDoNotLetASlowLogRunDry(t *testing.T) {
	const step, steps = 100 * time.Millisecond, 900
	least := uint64(100)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		transit, each := 20+random.IntN(30), 7000+random.IntN(3000) // in steps
		l := &loop{Client: new(Client), open: map[uint64]*submission{}}
		l.inbox.most = 1 << 20
		l.inbox.follow(room{transit: step * time.Duration(transit)})
		now, due := time.Unix(1000, 0), map[int][]uint64{}
		for i := range steps {
			now = now.Add(step)
			for _, request := range due[i] {
				l.answer(slices.Repeat([]writer.Answer{{Request: request}}, each))
			}
			l.answer(nil)
			s := &submission{count: each, at: now, of: &l.inbox.shared, answer: func(int, Result) {}}
			if l.inbox.accept(s) != nil {
				continue
			}
			takes := transit
			if random.IntN(20) == 0 {
				takes *= 3
			}
			l.submitted++
			l.open[l.submitted], due[i+takes] = s, append(due[i+takes], l.submitted)
		}
		least = min(least, 100*l.submitted/steps)
	}
	if least < 95 {
		t.Errorf("it accepts %d%% of the load", least)
	}
}

func TestTheRoomForMemosFollowsTheQuotaAndTheTransitWithinLimits(t *testing.T) {
	const usual = 80 * 240 << 10
	memos := slices.Repeat([]ledger.Entry{{Memo: ledger.Memo(make([]byte, 1<<10))}}, 1<<10)
	for _, c := range []struct {
		room
		mib int
	}{{room{0, usual}, 16}, {room{time.Hour, usual}, 32}, {room{0, 80 << 20}, 40}, {room{time.Second, 4 * usual}, 75}, {room{time.Hour, 1 << 40}, 128}} {
		b, backlogs := inbox{most: 1 << 20, room: c.room}, new([3]Backlog)
		for i, want := range []int{c.mib, c.mib, 0} {
			taken := 0
			for b.accept(&submission{count: len(memos), bulk: bulkOf(memos), of: &backlogs[i]}) == nil {
				taken++
			}
			if taken != want {
				t.Errorf("%+v: backlog %d took %d MiB", c, i, taken)
			}
		}
	}
	if longest := (room{transit: time.Hour}).patience(); longest != 16*time.Second {
		t.Errorf("slow validators can stretch the patience to %v", longest)
	}
}

func TestARefusedSubmissionIsNotPrepared(t *testing.T) {
	b := inbox{most: 1}
	prepare := func() bool { t.Error("it is prepared"); return true }
	if err := b.putPrepared(time.Time{}, nil, nil, make([]ledger.Entry, 2), nil, prepare, prepare); !errors.Is(err, ErrOverloaded) {
		t.Errorf("it gets %v", err)
	}
}

func TestOnlyMissedBeatsAreAPause(t *testing.T) {
	now := time.Unix(1000, 0)
	p := pulse{last: now}
	for _, c := range []struct {
		taken     bool
		gap, want time.Duration
	}{{false, time.Second, 0}, {true, beat * 3 / 2, 0}, {true, time.Second, time.Second - beat}, {true, 0, 0}} {
		now, p.taken = now.Add(c.gap), c.taken
		if got := p.missed(now); got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
