package shares

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// restartLog has an order keep every block and remove some validators. Those that are up start again.
func (f *fleet) restartLog(removed ...*member) {
	a := f.Network.Order(f.State.Roster(), &f.State.Head().Header).Roster.Amendments[0]
	order := ledger.Amendment{Restart: a.Restart, LeftOut: a.LeftOut}
	for _, m := range removed {
		leaver := f.Network.Roster.Validators[m.id]
		m.down, leaver.Removed = true, true
		order.Validators = append(order.Validators, ledger.Change{ID: m.id, Validator: leaver})
	}
	slices.SortFunc(order.Validators, func(a, b ledger.Change) int { return int(a.ID) - int(b.ID) })
	if err := f.State.Obey(f.Network.Amended(f.State.Roster(), order)); err != nil {
		f.Fatal(err)
	}
	f.Begin()
	f.traffic = f.Traffic(2)
	for _, m := range f.members {
		if !m.down {
			m.start(m.Retention)
		}
	}
}

func (f *fleet) byPlace() []*member {
	return slices.SortedFunc(slices.Values(f.members), func(a, b *member) int { return a.place - b.place })
}

// loseAStretch sets some members back to backups of different ages. Nobody has some later blocks whole.
func (f *fleet) loseAStretch(random *rand.Rand, restored []*member) (lost catchup.Span) {
	f.run(6 * time.Second)
	var backups []member
	for _, m := range restored {
		f.run(time.Duration(random.IntN(400)) * time.Millisecond)
		backups = append(backups, member{volumes: maps.Clone(m.volumes), shares: maps.Clone(m.shares), marked: m.marked, gone: m.gone})
	}
	lost.First = f.State.Height() + 1 + random.Uint64N(20)
	f.run(25 * time.Second)
	lost.Last = f.members[0].gone.Last
	for i, m := range restored {
		m.volumes, m.shares, m.marked, m.gone, m.lost = backups[i].volumes, backups[i].shares, backups[i].marked, backups[i].gone, lost
	}
	return lost
}

// One validator has its disk. Three more that have theirs come late, and bring enough shares of what was lost.
func TestCodingGoesOnAboveAStretchThatAnOrderHasLost(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 4, 7)
			placed := f.byPlace()
			late, restored := placed[1:3], placed[3:]
			lost := f.loseAStretch(rand.New(rand.NewPCG(seed, 0)), restored)
			kept := f.State.Height()
			for _, m := range late {
				m.down = true
			}
			f.restartLog()
			f.run(50 * time.Second)
			for _, m := range restored {
				if s := m.Status(); s.Dropped <= kept || s.Unchecked == 0 || s.Lost.First+10 < lost.First || s.Lost.Last > lost.Last+10 {
					t.Fatalf("the blocks %v are lost, and %d is the last that was kept; validator %d has %+v", lost, kept, m.id, s)
				}
			}
			for _, m := range late {
				m.start(m.Retention)
			}
			f.run(20 * time.Second)
			for _, m := range f.members {
				if s := m.Status(); s.Unchecked > 0 || s.Lost.Last > 0 {
					t.Fatalf("once enough shares are back, validator %d has %+v", m.id, s)
				}
			}
			if !f.readsAll(restored[0], kept) {
				t.Error("some kept blocks are not served")
			}
		})
	}
}

// Only a liar has descriptors for a lost stretch. It would have the fleet take its word for blocks that are not lost.
func TestALonePeerIsBelievedOnlyAboutWhatIsLost(t *testing.T) {
	for name, forge := range map[string]func(crossing []*Volume, height uint64){
		"the truth":              nil,
		"one that runs on":       func(c []*Volume, height uint64) { c[len(c)-1].Last = height - 1 },
		"one of another chain":   func(c []*Volume, _ uint64) { c[0].Previous[0]++ },
		"one that has no hashes": func(c []*Volume, _ uint64) { c[1].Hashes = nil },
		"one that leaves a gap":  func(c []*Volume, _ uint64) { c[1].Last-- },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 4, 4)
			liar, restored := f.members[0], f.members[1:]
			lost, told := f.loseAStretch(rand.New(rand.NewPCG(1, 0)), restored), &member{f: f, volumes: maps.Clone(liar.volumes)}
			var crossing []*Volume
			for number := range liar.Volumes() {
				if v := *liar.volumes[number]; v.Last+1 >= lost.First && v.First() <= lost.Last {
					crossing, told.volumes[number] = append(crossing, &v), &v
				}
			}
			f.restartLog()
			f.run(5 * time.Second)
			if forge != nil {
				forge(crossing, f.State.Height())
				end := f.Blocks[crossing[len(crossing)-1].Last-1].Header
				crossing[len(crossing)-1].Time, crossing[len(crossing)-1].Position = end.Time, end.Position
			}
			for i, v := range crossing[1:] {
				v.Previous = crossing[i].Hash()
			}
			head := crossing[len(crossing)-1]
			liar.tell = func(m wire.Message) wire.Message {
				if _, claims := m.(*wire.Claims); claims {
					return nil
				}
				return m
			}
			f.overheard = func(from, to *member, m wire.Message) bool {
				request, asked := m.(*wire.GetShard)
				if asked = asked && to == liar; asked {
					f.deliver(to, from, f.code.Serve(told, request))
				}
				return asked
			}
			for range 30 {
				for _, m := range restored {
					m.record(wire.Claim{Validator: liar.id, Beat: m.beat, Volumes: head.Number + 1, Head: head.Hash(), Through: head.Last})
				}
				f.run(time.Second)
			}
			for _, m := range restored {
				if crossed := m.Status().Next > lost.Last; crossed != (forge == nil) {
					t.Fatalf("that validator %d has crossed is %t", m.id, crossed)
				}
			}
		})
	}
}

// The order removes half of the fleet, so that every other validator is moved.
func TestValidatorsThatAnOrderMovesGiveTheSharesThatTheyHad(t *testing.T) {
	f := fleetOf(t, testnet.Shape{Committees: 4, Size: 4, Reserves: 16, EpochRounds: 10, Protocol: ledger.LatestProtocol})
	f.run(40 * time.Second)
	placed, kept := f.byPlace(), f.members[0].gone.Last
	f.restartLog(placed[:16]...)
	f.run(15 * time.Second)
	for _, m := range placed[16:] {
		if s := m.Status(); s.Unchecked > 0 || kept == 0 {
			t.Fatalf("validator %d has %+v", m.id, s)
		}
	}
	if !f.readsAll(placed[16], kept) {
		t.Error("some kept blocks are not served")
	}
}

// counted is a disk that counts the shares that are read.
type counted struct {
	*member
	reads *int
}

func (c counted) Share(v *Volume) (Share, error) {
	*c.reads++
	return c.member.Share(v)
}

func TestASalvageReadsAndDecodesEachVolumeOnceForAllDisks(t *testing.T) {
	f, reads := newFleet(t, 4, 7), 0
	f.run(10 * time.Second)
	var disks []Disk
	for _, m := range f.byPlace() {
		disks = append(disks, counted{m, &reads})
	}
	salvage, last := f.code.NewSalvage(disks), f.members[0].volumes[2]
	for _, want := range f.Blocks[:last.Last] {
		for disk := range disks {
			if b, err := salvage.Block(disk, want.Header.Height); err != nil || b.Header != want.Header {
				t.Fatalf("block %d comes back otherwise: %v", want.Header.Height, err)
			}
		}
	}
	if reads != 3*f.code.Needed {
		t.Errorf("it has read %d shares for three volumes, each of which needs %d", reads, f.code.Needed)
	}
}

func TestOnlySafeAndOldBlocksWhoseSharesAreHeldAreExpendable(t *testing.T) {
	f := newFleet(t, 4, 4)
	m := f.members[0]
	m.start(catchup.Retention{Keep: time.Hour})
	f.run(25 * time.Second)
	v := m.volumes
	check := func(until int64, first, last uint64) {
		t.Helper()
		if got := Expendable(m, until); got != (catchup.Span{First: first, Last: last}) {
			t.Errorf("it would drop %v, and not %d to %d", got, first, last)
		}
	}
	check(v[4].Time, 1, v[4].Last)
	check(v[0].Time-1, 1, 0)
	m.marked = v[3].Last
	check(v[4].Time, 1, v[3].Last)
	m.shares[1] = Share{}
	check(v[4].Time, v[2].First(), v[3].Last)
}

// Every validator comes back from a backup, so no disk has the descriptors of the lost stretch.
func TestCodingGoesOnAboveAStretchThatIsLostWithItsDescriptors(t *testing.T) {
	f := newFleet(t, 4, 4)
	lost := f.loseAStretch(rand.New(rand.NewPCG(0, 0)), f.members)
	kept := f.State.Height()
	f.restartLog()
	f.run(50 * time.Second)
	s := f.members[0].Status()
	expected.Require(t, s.Dropped > kept, "the blocks %v are lost; of %d blocks, none from %d on is coded", lost, f.State.Height(), s.Next)
}

// Of those that stay, only as many have their shares as a volume needs.
func TestAnOrderThatMovesValidatorsWritesOverNoLastShard(t *testing.T) {
	var lost []int
	for seed := range uint64(4) {
		f := fleetOf(t, testnet.Shape{Committees: 4, Size: 4, Reserves: 16, EpochRounds: 10, Protocol: ledger.LatestProtocol})
		f.run(20 * time.Second)
		placed, kept := f.byPlace(), f.members[0].gone.Last
		stay := placed[16:]
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(stay), func(i, j int) { stay[i], stay[j] = stay[j], stay[i] })
		var disks []Disk
		for i, m := range stay {
			if disks = append(disks, m); i >= f.code.Needed {
				clear(m.shares)
			}
		}
		salvageable := func() (blocks int) {
			salvage := f.code.NewSalvage(disks)
			for height := range kept {
				if b, err := salvage.Block(0, height+1); err == nil && b != nil {
					blocks++
				}
			}
			return blocks
		}
		before := salvageable()
		f.restartLog(placed[:16]...)
		f.run(15 * time.Second)
		lost = append(lost, before-salvageable())
		for _, m := range stay {
			if s := m.Status(); before == int(kept) && s.Unchecked > 0 {
				t.Errorf("seed %d: no block was lost, and validator %d is still incomplete: %+v", seed, m.id, s)
			}
		}
	}
	if slices.Max(lost) > 0 {
		t.Errorf("in four runs, %v blocks that the disks had before the order are gone", lost)
	}
}

// The fleet shrinks below half of its founding size, so that some shards have only one place.
func TestMovedValidatorsOfAShrunkenFleetBecomeComplete(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := fleetOf(t, testnet.Shape{Committees: 4, Size: 4, Reserves: 24, EpochRounds: 10, Protocol: ledger.LatestProtocol})
			f.run(20 * time.Second)
			stay, kept, random := slices.Clone(f.members), f.members[0].gone.Last, rand.New(rand.NewPCG(seed, 1241))
			random.Shuffle(len(stay), func(i, j int) { stay[i], stay[j] = stay[j], stay[i] })
			f.restartLog(stay[20:]...)
			f.run(20 * time.Second)
			first := f.code.Shards - 1 - int(seed) // the leavers' places go round the end of a layer, so those who take them may swap shards
			leaves := func(m *member) bool {
				return !m.down && m.place < f.code.Shards && (m.place-first+f.code.Shards)%f.code.Shards < 4
			}
			removal := new(ledger.Amendment)
			for _, m := range f.members {
				if leaver := f.Network.Roster.Validators[m.id]; leaves(m) {
					m.down, leaver.Removed = true, true
					removal.Validators = append(removal.Validators, ledger.Change{ID: m.id, Validator: leaver})
				}
			}
			f.Enact(f.traffic.Writer(0), removal)
			f.run(30 * time.Second)
			stay = slices.DeleteFunc(stay, func(m *member) bool { return m.down })
			for _, m := range stay {
				if s := m.Status(); s.Unchecked > 0 || kept == 0 {
					t.Fatalf("validator %d has %+v", m.id, s)
				}
			}
			if !f.readsAll(stay[0], kept) {
				t.Error("some kept blocks are not served")
			}
		})
	}
}

// An order leaves a few validators with their shares, in a fleet so much smaller that most are moved. A third give no shard.
func TestMovedValidatorsThatHaveTheLastShardsDoNotWaitForEachOther(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := fleetOf(t, testnet.Shape{Committees: 4, Size: 4, Reserves: 24, EpochRounds: 10, Protocol: ledger.LatestProtocol})
			f.run(20 * time.Second)
			placed, kept, random := f.byPlace(), f.members[0].gone.Last, rand.New(rand.NewPCG(seed, 1241))
			random.Shuffle(len(placed), func(i, j int) { placed[i], placed[j] = placed[j], placed[i] })
			liars, stay := placed[:6], placed[6:20]
			for _, m := range liars {
				m.tell = noShards
			}
			for number := range stay[0].Volumes() {
				held, left := map[uint16]bool{}, f.code.Needed+random.IntN(2)*random.IntN(f.code.Shards)
				for _, i := range random.Perm(len(stay)) {
					if index := stay[i].shares[number].Index; held[index] || len(held) == left {
						delete(stay[i].shares, number)
					} else {
						held[index] = true
					}
				}
			}
			f.restartLog(placed[20:]...)
			f.run(30 * time.Second)
			for _, m := range stay {
				if s := m.Status(); s.Unchecked > 0 || kept == 0 {
					t.Fatalf("validator %d has %+v", m.id, s)
				}
			}
			if !f.readsAll(stay[0], kept) {
				t.Error("some kept blocks are not served")
			}
		})
	}
}
