package shares

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var (
	stockVolumes = flag.Int("volumes", 218, "in BenchmarkRepair960; the profiles of 150 million accounts make 1743")
	stockShard   = flag.Int("shard", 4096, "bytes in each of their shards; a real one has 262144")
	repairing    = flag.Int("repairing", 240, "how many of the 240 that are wiped there are then repaired")
)

func falseShardsOfTrueSize(m wire.Message) wire.Message {
	if shard, ok := m.(*wire.Shard); ok {
		return &wire.Shard{Request: shard.Request, Data: make([]byte, len(shard.Data))}
	}
	return m
}

// harm has three tenths of the fleet lie, and empties a quarter, which it returns.
func (s *stocked) harm(seed uint64, lie func(wire.Message) wire.Message) (wiped []*member) {
	n := len(s.members)
	for i, id := range rand.New(rand.NewPCG(seed, 0)).Perm(n) {
		if m := s.members[id]; i < n*3/10 {
			m.tell = lie
		} else if i >= n-n/4 {
			s.empty(m)
			wiped = append(wiped, m)
		}
	}
	return wiped
}

// withoutTwins has one volume. One holder of a parity shard is emptied, and its twins lie.
func withoutTwins(t *testing.T, protocol ledger.Protocol) (s *stocked, lost *member, menders []*member) {
	t.Parallel()
	s = fleetOf(t, testnet.Shape{Committees: 4, Size: 30, Protocol: protocol}).stock(1, 256)
	for _, id := range s.members[0].mendersOf(0) {
		menders = append(menders, s.members[id])
	}
	for holders := range slices.Chunk(s.byShard(), twins) {
		if holders[0].indexOf(0) >= s.code.Needed && !slices.ContainsFunc(holders, func(m *member) bool { return slices.Contains(menders, m) }) {
			for _, m := range holders {
				m.tell = falseShardsOfTrueSize
			}
			lost, holders[0].tell = holders[0], nil
			break
		}
	}
	s.empty(lost)
	return s, lost, menders
}

func TestAMenderSparesARepairTheWholeVolume(t *testing.T) {
	s, lost, _ := withoutTwins(t, ledger.LatestProtocol)
	if s.repair([]*member{lost}, time.Minute); s.shelves[lost.id].received != twins {
		t.Errorf("it received %d shards, where its twins lie and one mender should do", s.shelves[lost.id].received)
	}
}

func TestARepairSucceedsWhenEveryTwinAndEveryMenderLies(t *testing.T) {
	for name, lie := range map[string]func(wire.Message) wire.Message{"false": falseShardsOfTrueSize, "silent": noShards} {
		t.Run(name, func(t *testing.T) {
			s, lost, menders := withoutTwins(t, ledger.LatestProtocol)
			for _, m := range menders {
				m.tell = lie
			}
			s.repair([]*member{lost}, 5*time.Minute)
		})
	}
}

// Programs that speak only protocol 5 could not decode the request.
func TestNoMenderIsAskedUnderProtocol5(t *testing.T) {
	s, lost, _ := withoutTwins(t, ledger.Protocol5)
	s.heard = func(_, _ *member, m wire.Message) {
		if _, asks := m.(*wire.GetMended); asks {
			t.Error("a mender is asked")
		}
	}
	s.repair([]*member{lost}, time.Minute)
}

// One mender is the first for more volumes than it can hold. Validators that no twin helps come for those, one after the other.
func TestAMenderThatIsFullLeavesFurtherVolumesToTheNext(t *testing.T) {
	t.Parallel()
	const askers = 6
	s := newFleet(t, 4, 30).stock(5000, 64)
	order := rand.New(rand.NewPCG(*crowdSeed, 116)).Perm(len(s.members))
	busy, lacks, lost := s.members[order[0]], make([]bool, len(s.volumes)), 0
	for number := range lacks {
		if lacks[number] = busy.mendersOf(uint64(number))[0] == busy.id; lacks[number] {
			lost++
		}
	}
	if lost*s.code.volumeBytes() <= maxMendingBytes {
		t.Fatalf("it can hold all %d volumes", lost)
	}
	var wiped []*member
	for i, id := range order[1:][:askers] {
		m := s.members[id]
		s.empty(m)
		s.shelves[id].lacks, m.pass.next, wiped = slices.Clone(lacks), s.now.Add(time.Duration(i)*15*time.Second), append(wiped, m)
		m.tell = func(message wire.Message) wire.Message {
			if ask, ok := message.(*wire.GetShard); ok && !isDescriptor(int(ask.Index)) {
				return &wire.GetShard{Request: ask.Request, Volume: ask.Volume + 1<<40} // so that its twins have nothing
			}
			return message
		}
	}
	if s.repair(wiped, 10*time.Minute); s.decodings() > lost*3/2 {
		t.Errorf("%d volumes were decoded %d times", lost, s.decodings())
	}
}

func TestAMenderThatConfirmsIsAwaitedThoughItIsSlow(t *testing.T) {
	s, lost, menders := withoutTwins(t, ledger.LatestProtocol)
	menders[0].due = s.now.Add(40 * time.Second)
	s.crowd = &crowd{stocked: s, random: rand.New(rand.NewPCG(1, 1)), threads: 1, working: map[*member]time.Time{menders[0]: menders[0].due},
		served: map[*member]time.Time{}, decoded: map[weak.Pointer[mending]]bool{}, begun: map[weak.Pointer[mending]]bool{}}
	if s.repair([]*member{lost}, time.Minute); s.decodings() != 1 || menders[0].Status().Mending.Given != 1 || lost.Status().Mending.Asked != 1 {
		t.Errorf("the volume was decoded %d times, and the asker has %+v", s.decodings(), lost.Status().Mending)
	}
}

func TestAMenderThatDoesNotConfirmIsSoonPassedOver(t *testing.T) {
	s, lost, menders := withoutTwins(t, ledger.LatestProtocol)
	menders[0].tell = noAnswers
	s.repair([]*member{lost}, 5*time.Second)
}

// The first mender confirms every request, and gives nothing. The same share is lost again and again.
func TestAMenderThatHasConfirmedInVainIsNotBelievedAgain(t *testing.T) {
	s, lost, menders := withoutTwins(t, ledger.LatestProtocol)
	menders[0].tell = noShards
	s.repair([]*member{lost}, time.Minute)
	for range 2 {
		s.empty(lost)
		s.repair([]*member{lost}, 5*time.Second)
	}
}

// Each liar is of a kind that is drawn at random. Some confirm again and again, in place of every answer.
func TestAQuarterIsRepairedAmongLiarsThatAbuseConfirmations(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s, random := newFleet(t, 4, 30).stock(40, 64), rand.New(rand.NewPCG(*crowdSeed, seed))
		wiped := s.harm(random.Uint64(), noShards)
		confirmsAgain := func(m *member) func(wire.Message) wire.Message {
			return func(message wire.Message) wire.Message {
				if shard, ok := message.(*wire.Shard); ok {
					for i := range 20 {
						s.at(s.now.Add(time.Duration(i)*15*time.Second), func() {
							for _, asker := range wiped {
								asker.Receive(s.now, m.id, &wire.Mending{Request: shard.Request})
							}
						})
					}
				}
				return noShards(message)
			}
		}
		for _, m := range s.members {
			if kinds := []func(wire.Message) wire.Message{noAnswers, garbledShards, stallingMenders(), confirmsAgain(m)}; m.tell != nil {
				m.tell = kinds[random.IntN(len(kinds))]
			}
		}
		s.repair(wiped, 5*time.Minute)
	}
}

// Programs that speak only protocol 6 neither confirm, nor could they decode that.
func TestUnderProtocol6NoMenderConfirmsAndEachIsAwaited(t *testing.T) {
	s, lost, menders := withoutTwins(t, ledger.Protocol6)
	s.heard = func(_, _ *member, m wire.Message) {
		if _, confirms := m.(*wire.Mending); confirms {
			t.Error("a mender confirms")
		}
	}
	menders[0].tell = noShards
	if took, _ := s.repair([]*member{lost}, time.Minute); took < mendPatience*lost.Timing.Seal {
		t.Errorf("it left the first mender after %v", took)
	}
}

func TestMendersMakeAQuartersRepairAmongLiarsCheaper(t *testing.T) {
	t.Parallel()
	const volumes = 40
	fetched := map[ledger.Protocol]float64{}
	for _, protocol := range []ledger.Protocol{ledger.Protocol5, ledger.LatestProtocol} {
		s := fleetOf(t, testnet.Shape{Committees: 8, Size: 30, Protocol: protocol}).stock(volumes, 256)
		wiped := s.harm(1, noShards)
		s.heard = func(from, _ *member, _ wire.Message) {
			if len(from.decodings) > maxDecodings {
				t.Fatalf("validator %d gathers %d volumes at once", from.id, len(from.decodings))
			}
		}
		_, received := s.repair(wiped, 5*time.Minute)
		fetched[protocol] = float64(received) / float64(volumes*len(wiped))
	}
	if fetched[ledger.LatestProtocol] > 1.8 || fetched[ledger.Protocol5] < 2.5 {
		t.Errorf("by protocol, the fleet received %v shards for each that was lost", fetched)
	}
}

// askMender has a liar ask, and returns how many shards the mender has then given it.
func (s *stocked) askMender(liar, mender *member, volume uint64, index int) (given int) {
	before := s.shelves[liar.id].received
	s.send(liar, mender, &wire.GetMended{GetShard: wire.GetShard{Volume: ofProfiles | volume, Index: uint16(index)}})
	for end := s.now.Add(time.Second); s.now.Before(end); {
		s.next()
	}
	return s.shelves[liar.id].received - before
}

func TestAMenderGivesOnlyTheAskersOwnShareAndOnlyOnce(t *testing.T) {
	s, liar, menders := withoutTwins(t, ledger.LatestProtocol)
	liar.pass.next = s.now.Add(time.Hour)
	own := liar.indexOf(0)
	stranger := s.members[slices.IndexFunc(s.members, func(m *member) bool { return m != liar && !slices.Contains(menders, m) })]
	s.empty(menders[1])
	s.shelves[menders[1].id].lacks[0], menders[1].pass.next = false, s.now.Add(time.Hour)
	for name, given := range map[string]int{
		"another's share":           s.askMender(liar, menders[0], 0, own-1),
		"a descriptor":              s.askMender(liar, menders[0], 0, wire.Descriptor),
		"a volume that there isn't": s.askMender(liar, menders[0], 1<<40, own),
		"of one who is no mender":   s.askMender(liar, stranger, 0, own),
		"of one under repair":       s.askMender(liar, menders[1], 0, own),
	} {
		if given > 0 || len(menders[0].mender.mendings)+len(stranger.mender.mendings)+len(menders[1].mender.mendings) > 0 {
			t.Errorf("asking %s made it work", name)
		}
	}
	if first, second := s.askMender(liar, menders[0], 0, own), s.askMender(liar, menders[0], 0, own); first != 1 || second != 0 {
		t.Errorf("it gave %d shards, and then %d", first, second)
	}
}

// Each liar asks for its own share of volume after volume. The mender takes the volumes for ones of 20 MiB, and gets none of them.
func TestLiarsCannotMakeAMenderFetchOrHoldMuch(t *testing.T) {
	const volumeBytes, length = 20 << 20, 5 * time.Minute
	for liars, pace := range map[int]int{1: mendPace / 4, 39: mendPace} {
		s := newFleet(t, 4, 30).stock(1500, 64)
		m, begun := s.members[119], map[*mending]bool{}
		for _, other := range s.members[:119] {
			other.pages = &ProfileDisk{Shelf: &member{}, Whole: other.pages.Whole}
		}
		var mine []uint64
		for _, v := range s.volumes {
			if v.Size = volumeBytes; slices.Contains(m.mendersOf(v.Number), m.id) {
				mine = append(mine, v.Number)
			}
		}
		for i := range int(length / (100 * time.Millisecond)) {
			liar, number := s.members[i%liars], mine[i%len(mine)]
			s.at(s.now.Add(time.Duration(i)*100*time.Millisecond), func() {
				for range 2 * maxErrands {
					m.Receive(s.now, liar.id, &wire.GetMended{GetShard: wire.GetShard{Volume: ofProfiles | number, Index: uint16(liar.indexOf(number))}})
				}
				if len(m.mender.errands) > maxErrands || len(m.mender.mendings) > maxMendings {
					t.Fatalf("it has %d errands, and holds %d volumes", len(m.mender.errands), len(m.mender.mendings))
				}
				s.step(m)
				for _, work := range m.mender.mendings {
					if begun[work] = true; len(m.mender.mendings) == maxMendings && i%10 == 0 { // or it would be full for long
						work.err = errTooFew
						m.release(work.Gathering)
					}
				}
			})
		}
		for end := s.now.Add(length); s.now.Before(end); {
			s.next()
		}
		if most := pace*int((length+mendBurst)/time.Second)/volumeBytes + 1; len(begun) > most || len(begun) < most/2 {
			t.Errorf("%d liars made it begin %d volumes, where it may begin %d", liars, len(begun), most)
		}
	}
}

func BenchmarkRepair960(b *testing.B) {
	for name, lie := range map[string]func(wire.Message) wire.Message{"honest": nil, "false": falseShardsOfTrueSize, "silent": noShards} {
		b.Run(name, func(b *testing.B) {
			for seed := uint64(1); b.Loop(); seed++ {
				s := newFleet(b, 32, 30).stock(*stockVolumes, *stockShard)
				wiped := s.harm(seed, lie)
				for _, m := range wiped[*repairing:] {
					m.place = -1 // so that it only answers
				}
				took, received := s.repair(wiped[:*repairing], 24*time.Hour)
				b.ReportMetric(took.Seconds(), "simulated-s")
				b.ReportMetric(float64(received)/float64(*repairing**stockVolumes), "shards/lost")
			}
		})
	}
}
