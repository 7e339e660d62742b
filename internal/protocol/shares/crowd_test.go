package shares

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var crowdSeed = flag.Uint64("crowd-seed", 1, "draws the liars, the empty disks and the delays of crowded machines")

// crowd gives a stocked fleet the processors of crowded machines. Work is charged as if shards had their real size.
type crowd struct {
	*stocked
	random          *rand.Rand
	threads         float64       // for a keeper, and as many for serving shards
	storing         time.Duration // a share
	working, served map[*member]time.Time
	decoded         map[weak.Pointer[mending]]bool
	volumeBytes     int // for which menders' quotas are charged besides
	begun           map[weak.Pointer[mending]]bool
}

func (c *crowd) chargeQuotas(m *member) {
	for _, work := range m.mender.mendings {
		if !c.begun[weak.Make(work)] {
			paid := m.mender.paidBy[work.served[0]]
			spend(&m.mender.paidUntil, c.now, c.volumeBytes, mendPace)
			spend(&paid, c.now, c.volumeBytes, mendPace/4)
			c.begun[weak.Make(work)], m.mender.paidBy[work.served[0]] = true, paid
		}
	}
}

func (c *crowd) isNewlyDecoded(work *mending) bool {
	if work.decoded == 0 || c.decoded[weak.Make(work)] {
		return false
	}
	c.decoded[weak.Make(work)] = true
	return true
}

func (c *crowd) paid(m *member, took time.Duration) time.Duration {
	const spread = 7 // some machines are twice as slow as others
	return time.Duration(float64(took) / c.threads * (0.7 + float64(m.id%spread)/10) * (0.5 + c.random.ExpFloat64()/2))
}

// nextSlice puts a keeper's next slice off until it has paid for the last.
func (c *crowd) nextSlice(m *member, worked bool, wanted time.Time) time.Time {
	if c == nil {
		return wanted
	}
	if worked && !wanted.After(c.now) {
		took := 100 * time.Microsecond
		switch m.turn {
		case 1:
			c.chargeQuotas(m)
		case 2: // a mender decodes 16 stripes, or works out a shard in two steps
			if took = 2 * 5 * time.Millisecond; slices.ContainsFunc(m.mender.mendings, c.isNewlyDecoded) {
				took += 16 * 3 * time.Millisecond
			}
		case 11: // a share is stored
			took = c.storing
		}
		c.working[m] = c.now.Add(c.paid(m, took))
	}
	return slices.MaxFunc([]time.Time{wanted, c.working[m]}, time.Time.Compare)
}

// leaves returns when a message leaves: a mended shard does so only once its work has been paid for.
func (c *crowd) leaves(from *member, m wire.Message, now time.Time) time.Time {
	if shard, ok := m.(*wire.Shard); c != nil && ok && len(shard.Data) > 0 && c.working[from].After(now) {
		return c.working[from]
	}
	return now
}

// serve has a holder give shards one at a time. Its process is held up now and then, and a liar crawls.
func (c *crowd) serve(holder *member, answer func()) {
	if c == nil {
		answer()
		return
	}
	at := slices.MaxFunc([]time.Time{c.now, c.served[holder]}, time.Time.Compare)
	c.served[holder] = at.Add(c.paid(holder, 1500*time.Microsecond))
	if at = at.Add(time.Duration(c.random.ExpFloat64() * float64(40*time.Millisecond))); c.random.IntN(30) == 0 {
		at = at.Add(time.Duration(c.random.Int64N(int64(time.Second))))
	}
	if holder.tell != nil {
		at = at.Add(200 * time.Millisecond)
	}
	c.at(at, answer)
}

type crowdedRepair struct {
	apart   time.Duration // from the first that begins to the last
	threads float64       // zero for free processors
	lie     func(wire.Message) wire.Message
	urgent  bool // those who repair have several times as much for that, so that the menders are the slowest
}

// run wipes a quarter of a fleet among liars. For each shard that was lost, it returns how many the fleet has received, liars too, and
// how many requests menders have had. It also returns the longest that one repair took.
func (r crowdedRepair) run(t testing.TB, committees, volumes int) (shards, errands float64, longest time.Duration) {
	s := newFleet(t, committees, 30).stock(volumes, 64)
	if r.threads > 0 {
		s.crowd = &crowd{s, rand.New(rand.NewPCG(*crowdSeed, 1)), r.threads, 4 * time.Millisecond, map[*member]time.Time{}, map[*member]time.Time{}, map[weak.Pointer[mending]]bool{}, 0, map[weak.Pointer[mending]]bool{}}
	}
	if committees > 8 {
		s.crowd.volumeBytes = s.code.volumeBytes()
		for _, m := range s.members {
			m.view.Neighbours = nil // claims reach nobody anyway, and asking for them would take most of the time
		}
	}
	if r.urgent {
		s.crowd.storing = 600 * time.Microsecond
	}
	wiped, began, last := s.harm(*crowdSeed, r.lie), map[*member]time.Time{}, map[*member]time.Time{}
	for i, m := range wiped {
		began[m] = s.now.Add(r.apart * time.Duration(i) / time.Duration(len(wiped)))
		m.pass.next = began[m]
	}
	s.heard = func(_, to *member, m wire.Message) {
		if _, errand := m.(*wire.GetMended); errand {
			errands++
		} else if _, shard := m.(*wire.Shard); shard && len(to.pass.repairs) > 0 {
			last[to] = s.now
		}
	}
	s.repair(wiped, 24*time.Hour)
	for _, h := range s.shelves {
		shards += float64(h.received)
	}
	for m, at := range last {
		longest = max(longest, at.Sub(began[m]))
	}
	if b, ok := t.(*testing.B); ok {
		var took []float64
		for m, at := range last {
			took = append(took, at.Sub(began[m]).Seconds())
		}
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2], "median-s")
		b.ReportMetric(float64(s.decodings())/float64(volumes), "decodings/volume")
	}
	lost := float64(len(wiped) * volumes)
	return shards / lost, errands / lost, longest
}

// One share in nine has no useful twin, and a volume is 20 shards. So without menders each lost shard would cost over three.
func TestMendersSaveMuchOnCrowdedMachines(t *testing.T) {
	for name, r := range map[string]crowdedRepair{
		"false": {3 * time.Minute, 0.025, falseShardsOfTrueSize, false}, "silent": {3 * time.Minute, 0.12, noShards, false},
		"slow menders": {30 * time.Second, 0.025, noShards, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if shards, _, _ := r.run(t, 8, 400); shards > 2.3 {
				t.Errorf("the fleet received %.2f shards for each that was lost", shards)
			}
		})
	}
}

// decodings counts the volumes that menders have taken on.
func (s *stocked) decodings() (count int) {
	for _, m := range s.members {
		count += int(m.Status().Mending.Volumes)
	}
	return count
}

// Every holder gives false shards for a time, as after a restart order. Then a third, drawn at random, are silent.
func TestThoseWhoHaveMisledAreAskedBeforeARepairFails(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newFleet(t, 4, 7).stock(6, 64)
		order := rand.New(rand.NewPCG(*crowdSeed, seed)).Perm(len(s.members))
		lost, others := s.members[order[0]], order[1:]
		for _, id := range others {
			s.members[id].tell = falseShardsOfTrueSize
		}
		s.empty(lost)
		for s.step(lost); lost.pass.left > 0 || len(lost.pass.repairs) > 0; {
			s.next()
		}
		if lost.events["false_source"] == 0 {
			t.Fatal("nobody has misled it")
		}
		for i, id := range others {
			if s.members[id].tell = nil; i < ledger.Faults(len(s.members)) {
				s.members[id].tell = noShards
			}
		}
		s.repair([]*member{lost}, 5*time.Minute)
	}
}

func BenchmarkCrowdedRepair240(b *testing.B) {
	for _, lie := range []string{"false", "silent"} {
		for _, apart := range []time.Duration{4 * time.Second, 2 * time.Minute} {
			for _, threads := range []float64{0.025, 0.12} {
				b.Run(fmt.Sprintf("%s/%v apart/%v thread", lie, apart, threads), func(b *testing.B) {
					r := crowdedRepair{apart, threads, falseShardsOfTrueSize, true}
					if lie == "silent" {
						r.lie = noShards
					}
					for b.Loop() {
						shards, errands, longest := r.run(b, 8, *stockVolumes)
						b.ReportMetric(shards, "shards/lost")
						b.ReportMetric(errands, "errands/lost")
						b.ReportMetric(longest.Seconds(), "simulated-s")
					}
				})
			}
		}
	}
}

// noAnswers does not even say that it mends, as noShards does.
func noAnswers(m wire.Message) wire.Message {
	if _, ok := m.(*wire.Mending); ok {
		return nil
	}
	return noShards(m)
}

// garbledShards is the lie "false-answers" of real validators, which drops an answer that has nothing to alter. So a mender that
// confirms a request, and would decline it, keeps its asker waiting.
func garbledShards(m wire.Message) wire.Message {
	if shard, ok := m.(*wire.Shard); ok && len(shard.Data) == 0 {
		return nil
	}
	return falseShardsOfTrueSize(m)
}

// stallingMenders serve truly as twins, so that nobody suspects them. As menders they confirm each request, and never answer it.
func stallingMenders() func(wire.Message) wire.Message {
	confirmed := map[uint64]bool{}
	return func(m wire.Message) wire.Message {
		if confirmation, ok := m.(*wire.Mending); ok {
			confirmed[confirmation.Request] = true
		} else if shard, ok := m.(*wire.Shard); ok && confirmed[shard.Request] {
			return nil
		}
		return m
	}
}

// The holders' and the askers' paces are those of the run of 40 GB, which had 1,850 volumes. With so many, each case takes five minutes or more.
func BenchmarkCrowdedRepair960(b *testing.B) {
	for name, lie := range map[string]func(wire.Message) wire.Message{"false": falseShardsOfTrueSize, "silent": noAnswers, "garbling": garbledShards, "stalling": stallingMenders()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				shards, errands, longest := crowdedRepair{2 * time.Minute, 1.0 / 60, lie, true}.run(b, 32, *stockVolumes)
				b.ReportMetric(shards, "shards/lost")
				b.ReportMetric(errands, "errands/lost")
				b.ReportMetric(longest.Seconds(), "simulated-s")
			}
		})
	}
}
