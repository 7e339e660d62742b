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

// silence takes so many members down, at random, and returns those and the others.
func (f *fleet) silence(random *rand.Rand, count int) (silent, others []*member) {
	all := slices.Clone(f.members)
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, m := range all[:count] {
		m.down = true
	}
	return all[:count], all[count:]
}

// refuseExtras leaves the shares alone to make blocks safe.
func (f *fleet) refuseExtras() {
	for _, m := range f.members {
		m.refuses = true
	}
}

// poorest returns so many of some holders, who have as few different shards as a greedy search finds.
func poorest(held [][]int, count, first int) (chosen []int, shards int) {
	have := map[int]bool{}
	adds := func(holder int) (n int) {
		for _, index := range held[holder] {
			if !have[index] {
				n++
			}
		}
		return n
	}
	for next := first; len(chosen) < count; {
		for _, index := range held[next] {
			have[index] = true
		}
		chosen, next = append(chosen, next), -1
		for holder := range held {
			if (next < 0 || adds(holder) < adds(next)) && !slices.Contains(chosen, holder) {
				next = holder
			}
		}
	}
	return chosen, len(have)
}

func TestAnyTwelfthOfAFleetHasEnoughShardsWithItsExtras(t *testing.T) {
	for fleet, want := range map[int]int{16: 1, 28: 2, 30: 2, 64: 5, 120: 6, 240: 5, 960: 5} {
		code := Code{Shards: ceil(fleet, twins), Needed: ceil(ledger.Quorum(fleet)-ledger.Faults(fleet), twins)}
		count, liars := code.ExtraCount(fleet), ledger.Faults(fleet)
		left := code.enoughWith(count, fleet) - liars
		if count != want || left+liars+fleet/4 > fleet-liars {
			t.Errorf("among %d, each keeps %d extra shards, and it takes %d claims", fleet, count, left+liars+fleet/4)
		}
		for range 5 {
			volume, held := rand.Uint64(), [][]int(nil)
			for id, own := range code.Deal(volume, fleet) {
				held = append(held, append(code.Extras(volume, ledger.ValidatorID(id), own, count), own))
			}
			if chosen, shards := poorest(held, left, rand.IntN(fleet)); shards < code.Needed {
				t.Errorf("among %d, validators %v have only %d shards of volume %d", fleet, chosen, shards, volume)
			}
		}
	}
	if got := (Code{240, 81}).Extras(7, 5, 100, 5); !slices.Equal(got, []int{153, 92, 104, 86, 27}) {
		t.Errorf("the lot has changed, to %v", got)
	}
}

// The silent have nothing. Of the others, all lie or are lost but for those with the fewest shards of the first volume.
func TestHistoryOutlivesTheSilentAllLiarsAndAQuarter(t *testing.T) {
	for seed, grid := range [][2]int{{4, 4}, {4, 5}, {4, 7}, {4, 10}, {12, 7}} {
		t.Run(fmt.Sprint(grid[0]*grid[1]), func(t *testing.T) {
			random, f := rand.New(rand.NewPCG(uint64(seed), 139)), newFleet(t, grid[0], grid[1])
			liars := ledger.Faults(len(f.members))
			_, others := f.silence(random, liars)
			f.run(3 * settling)
			var held [][]int
			for i, m := range others {
				if held = append(held, []int{m.indexOf(0)}); m.gone.Last == 0 || m.early > 0 || m.Status().Unchecked > 0 {
					t.Fatalf("validator %d has %+v", m.id, m.Status())
				}
				for _, share := range m.extras[0] {
					held[i] = append(held[i], int(share.Index))
				}
			}
			left, _ := poorest(held, len(others)-liars-len(f.members)/4, random.IntN(len(others)))
			var disks []Disk
			for i, m := range others {
				switch {
				case slices.Contains(left, i):
					disks = append(disks, m)
				case liars > 0:
					m.tell, liars = []func(wire.Message) wire.Message{falseShards, noShards}[random.IntN(2)], liars-1
				default:
					m.down = true
				}
			}
			reader := others[left[0]]
			last := reader.volumes[2].Last
			if !f.readsAll(reader, last) {
				t.Errorf("the first %d blocks cannot be read", last)
			}
			for salvage, height := f.code.NewSalvage(disks), uint64(1); height <= last; height++ {
				if b, err := salvage.Block(0, height); err != nil || b.Header.Hash() != f.Blocks[height-1].Header.Hash() {
					t.Fatalf("block %d cannot be salvaged: %v", height, err)
				}
			}
		})
	}
}

// Of 28, it takes 17 claims of extra shards: one to decode, nine liars and a quarter.
func TestNothingIsDroppedOnExtraShardsWithoutRoomToLoseARegion(t *testing.T) {
	f := newFleet(t, 4, 7)
	_, others := f.silence(rand.New(rand.NewPCG(1, 139)), 9)
	for _, m := range others[:3] {
		m.refuses = true
	}
	f.run(3 * settling)
	for _, m := range others {
		if m.gone.Last > 0 || m.Status().Safe > 0 {
			t.Fatalf("with 16 claims, validator %d has %+v", m.id, m.Status())
		}
	}
	others[0].refuses = false
	f.run(settling)
	for _, m := range others {
		if dropped := m.gone.Last > 0; dropped == m.refuses {
			t.Errorf("with 17 claims, validator %d, which has %d extras, has %+v", m.id, len(m.extras), m.Status())
		}
	}
}

func TestExtraShardsAreRepairedAndGoOnceTheSilentReturn(t *testing.T) {
	for seed := range uint64(3) {
		random, f := rand.New(rand.NewPCG(seed, 139)), newFleet(t, 4, 7)
		silent, others := f.silence(random, 4+random.IntN(3))
		f.run(3 * settling)
		wiped, rotten, restarted := others[0], others[1], others[2]
		before := map[*member]map[uint64][]Share{wiped: maps.Clone(wiped.extras), rotten: maps.Clone(rotten.extras)}
		wiped.wipe()
		restarted.start(restarted.Retention)
		number := random.Uint64N(4)
		rotten.extras[number] = []Share{rotten.extras[number][0], {Index: rotten.extras[number][1].Index}}
		for end := f.now.Add(settling); f.now.Before(end); f.run(ledger.DefaultRound) {
			if status := wiped.Status(); status.Safe > 0 && status.Unchecked == 0 && len(wiped.extras) == 0 {
				t.Fatalf("seed %d: it is complete without extra shards: %+v", seed, status)
			}
		}
		for m, extras := range before {
			for number, want := range extras {
				if fmt.Sprint(m.extras[number]) != fmt.Sprint(want) {
					t.Fatalf("seed %d: validator %d has other extra shards of volume %d: %+v, %v", seed, m.id, number, m.Status(), m.events)
				}
			}
		}
		for _, m := range others {
			if status := m.Status(); status.Unchecked > 0 || status.ExtraFrom != 1 || status.Dropped == 0 {
				t.Fatalf("seed %d: validator %d has %+v", seed, m.id, status)
			}
		}
		for _, m := range silent {
			m.gone = others[3].gone
			m.start(m.Retention)
		}
		f.run(2 * settling)
		for _, m := range f.members {
			if status := m.Status(); len(m.extras) > 0 || status.Unchecked > 0 || status.ExtraFrom > 0 || status.Dropped == 0 {
				t.Fatalf("seed %d: validator %d has %d extras, and %+v", seed, m.id, len(m.extras), status)
			}
		}
		if !f.readsAll(silent[0], silent[0].gone.Last) {
			t.Errorf("seed %d: blocks are lost", seed)
		}
	}
}

// While a third is silent, so many others lose their disks that only a third remembers what has been coded.
func TestWipedValidatorsNeedNoWholeBlocksOfAnOutageThatFewRemember(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 7)
	_, others := f.silence(rand.New(rand.NewPCG(1, 1420)), 9)
	f.run(3 * settling)
	survivor, wiped := others[0], others[9:]
	for _, m := range wiped {
		m.down = true
	}
	f.run(2 * settling) // so that their own claims are stale
	for _, m := range wiped {
		m.wipe()
	}
	if f.run(3 * settling); survivor.gone.Last == 0 || !f.readsAll(survivor, survivor.gone.Last) {
		t.Fatalf("the first %d blocks are not served from shards", survivor.gone.Last)
	}
	safe := wiped[0].Status().Safe
	expected.Require(t, safe >= survivor.gone.Last, "it wants whole blocks from %d on, of which %d are dropped", safe+1, survivor.gone.Last)
}

func TestHearsayDeletesNoExtraShard(t *testing.T) {
	f := newFleet(t, 4, 4)
	_, others := f.silence(rand.New(rand.NewPCG(2, 139)), 3)
	f.run(3 * settling)
	for _, m := range others {
		m.marked = m.widened
	}
	f.run(settling)
	for _, m := range others {
		if m.extras[0] == nil {
			t.Fatalf("validator %d has deleted them, while only 13 of 16 claim their shares", m.id)
		}
	}
}

func TestExtraShardsAreMadeOnlyIfBlocksWouldGo(t *testing.T) {
	for name, c := range map[string]struct {
		protocol ledger.Protocol
		hasty    int // members that keep no block whole for long
		made     bool
	}{
		"a short outage":                 {ledger.LatestProtocol, 5, false},
		"an honest validator would drop": {ledger.LatestProtocol, 6, true},
		"protocol 6":                     {ledger.Protocol6, 11, false},
	} {
		f := fleetOf(t, testnet.Shape{Committees: 4, Size: 4, EpochRounds: 10, Protocol: c.protocol})
		_, others := f.silence(rand.New(rand.NewPCG(3, 139)), 5)
		for _, m := range others[c.hasty:] {
			m.start(catchup.Retention{Keep: time.Hour})
		}
		f.run(3 * settling)
		if last := others[10]; len(last.extras) > 0 != c.made || others[0].gone.Last > 0 != c.made {
			t.Errorf("%s: one has %d extras, and another %+v", name, len(last.extras), others[0].Status())
		}
	}
}

// Blocks are dropped on extra shards. All but a few then go back to backups from before, and an order keeps the survivors' log.
func TestASurvivorsExtraShardsAreFoundAfterAnOrder(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, f := rand.New(rand.NewPCG(seed, 1303)), newFleet(t, 4, 4+3*int(seed%2))
			f.run(settling)
			var backups []member
			for _, m := range f.members {
				backups = append(backups, member{volumes: maps.Clone(m.volumes), shares: maps.Clone(m.shares), marked: m.marked, gone: m.gone})
			}
			lost := catchup.Span{First: f.State.Height() + 1}
			_, others := f.silence(random, ledger.Faults(len(f.members)))
			f.run(4 * settling)
			survivor := others[0]
			lost.Last = survivor.Status().Safe
			survivor.gone.Last = lost.Last
			for i, m := range f.members {
				if b := &backups[i]; m != survivor {
					m.volumes, m.shares, m.marked, m.gone, m.lost, m.annex, m.down = b.volumes, b.shares, b.marked, b.gone, lost, annex{}, false
				}
			}
			f.restartLog()
			f.run(60 * time.Second)
			for _, m := range f.members {
				if s := m.Status(); s.Unchecked > 0 || s.Lost.Last > 0 || lost.Last < lost.First {
					t.Fatalf("only validator %d had the blocks %v, and validator %d has %+v", survivor.id, lost, m.id, s)
				}
			}
			if !f.readsAll(others[1], lost.Last) {
				t.Error("some kept blocks are not served")
			}
		})
	}
}
