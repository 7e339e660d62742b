package shares

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func (f *fleet) allShares() map[*member]map[uint64]Share {
	all := map[*member]map[uint64]Share{}
	for _, m := range f.members {
		all[m] = maps.Clone(m.shares)
	}
	return all
}

// checkWhole fails unless every member is complete, has the shares that it had, and gives every block that it has dropped.
func (f *fleet) checkWhole(had map[*member]map[uint64]Share) {
	f.Helper()
	for _, m := range f.members {
		if m.Status().Unchecked > 0 || !m.holdsAll(had[m]) || !f.readsAll(m, m.gone.Last) {
			f.Fatalf("validator %d has %+v, and the events %v", m.id, m.Status(), m.events)
		}
	}
}

func TestReadsThatFailForAWhileCostNoShare(t *testing.T) {
	for name, fails := range map[string]func(volume uint64, read int) bool{
		"an old volume":     func(volume uint64, _ int) bool { return volume == 2 },
		"the newer volumes": func(volume uint64, _ int) bool { return volume > 2 },
		"all":               func(uint64, int) bool { return true },
		"every other read":  func(_ uint64, read int) bool { return read%2 == 0 },
		"most reads":        func(_ uint64, read int) bool { return read%3 != 0 },
	} {
		for _, restart := range []bool{false, true} {
			for spared := range 2 {
				t.Run(fmt.Sprint(name, ", restart ", restart, ", spared ", spared), func(t *testing.T) {
					t.Parallel()
					f := newFleet(t, 4, 4)
					f.run(2 * settling)
					had := f.allShares()
					for _, m := range f.members[spared:] {
						reads := 0
						if m.fails = func(volume uint64) bool { reads++; return fails(volume, reads) }; restart {
							m.start(m.Retention)
						}
					}
					f.run(settling)
					for _, m := range f.members {
						m.fails = nil
					}
					f.run(2 * settling)
					f.checkWhole(had)
				})
			}
		}
	}
}

func TestARottenDescriptorDoesNotCostTheShareBehindIt(t *testing.T) {
	f := newFleet(t, 4, 4)
	f.run(2 * settling)
	had := f.allShares()
	for _, m := range f.members[1:] {
		delete(m.volumes, 2)
	}
	f.run(settling)
	f.checkWhole(had)
}

func TestALostDescriptorDropsNoYoungBlockAndHidesNoOther(t *testing.T) {
	f := newFleet(t, 4, 4)
	m := f.members[0]
	m.start(catchup.Retention{})
	f.run(settling)
	for lost := range m.Volumes() {
		m.fails = func(volume uint64) bool { return volume == lost }
		for number, want := range m.volumes {
			if _, v := search(m, func(v *Volume) bool { return v.Last >= want.Last }); number != lost && v != want {
				t.Fatalf("without volume %d, volume %d is not found", lost, number)
			}
		}
	}
	m.fails = func(volume uint64) bool { return volume == m.Volumes()/2 }
	if f.run(settling); m.Status().Dropped > 0 {
		t.Errorf("it keeps blocks for a day, and has %+v", m.Status())
	}
}

// The fleet goes back to an earlier block, and seals others. Some keep their volumes of the abandoned log.
func TestVolumesOfAnAbandonedLogReplaceNoBlock(t *testing.T) {
	for _, keeping := range []int{3, 6, 15, 16} {
		for _, before := range []time.Duration{0, 2 * settling} { // the keepers start
			t.Run(fmt.Sprint(keeping, " after ", before), func(t *testing.T) {
				t.Parallel()
				f := restoredFleet(t, keeping, before)
				f.run(4 * settling)
				if f.checkWhole(nil); f.members[0].gone.Last < f.State.Height()*3/4 {
					t.Errorf("it has stopped dropping: %+v", f.members[0].Status())
				}
			})
		}
	}
}

func restoredFleet(t *testing.T, keeping int, before time.Duration) *fleet {
	abandoned, f := newFleet(t, 4, 4), newFleet(t, 4, 4)
	abandoned.run(2 * settling)
	f.run(settling)
	for _, m := range f.members {
		m.down = true
	}
	f.Seal()
	f.run(before)
	for i, m := range f.members {
		if old := abandoned.members[i]; i < keeping {
			m.volumes, m.shares, m.marked = old.volumes, old.shares, old.marked
		}
		m.start(m.Retention)
	}
	return f
}

// Earlier programs built on such volumes, and named them.
func TestAChainThatLeadsThroughAnAbandonedLogDropsNoneOfItsHeights(t *testing.T) {
	f := restoredFleet(t, 16, 0)
	fork := f.State.Height()
	for _, m := range f.members {
		m.untied, m.Retention.Keep = false, time.Hour
	}
	f.run(2 * settling)
	for _, m := range f.members {
		m.start(catchup.Retention{Keep: time.Millisecond})
	}
	f.run(2 * settling)
	for _, m := range f.members {
		if m.gone.Last >= fork || m.Status().Unchecked == 0 || m.events["volume_differs"] == 0 {
			t.Fatalf("the logs part at block %d, and validator %d has %+v", fork, m.id, m.Status())
		}
	}
}

func TestAKeeperIsNotCompleteBeforeItHasCodedItsSharesAgain(t *testing.T) {
	for _, safeIsLost := range []bool{false, true} {
		f := newFleet(t, 4, 4)
		m := f.members[0]
		m.start(catchup.Retention{})
		f.run(settling)
		had := m.shares
		if m.volumes, m.shares = map[uint64]*Volume{}, map[uint64]Share{}; safeIsLost {
			m.marked = 0
		}
		for m.start(m.Retention); m.Status().Unchecked > 0 && f.State.Height() < 1000; {
			f.run(time.Millisecond)
		}
		if m.Status().Unchecked > 0 || !m.holdsAll(had) {
			t.Errorf("it has %d of %d shares, and says %+v", len(m.shares), len(had), m.Status())
		}
	}
}

func TestAWholeCopyCodesAgainWhatAllHaveLost(t *testing.T) {
	for _, lost := range [][]uint64{{0}, {3}, {1, 2, 5}} {
		f := newFleet(t, 4, 4)
		f.members[0].start(catchup.Retention{Whole: true})
		f.run(2 * settling)
		had := f.allShares()
		for _, m := range f.members {
			for _, number := range lost {
				delete(m.volumes, number)
				delete(m.shares, number)
			}
		}
		f.run(3 * settling)
		f.checkWhole(had)
	}
}

func TestShardsOfProfilesAreCutFromWholePages(t *testing.T) {
	f := newFleet(t, 4, 4)
	var pages []*wire.Page
	for number := range uint32(3) {
		pages = append(pages, &wire.Page{ID: wire.PageID{Number: number}, Profiles: [][]byte{fmt.Appendf(nil, "%200d", number)}})
	}
	v, _, err := f.code.CodePages(0, 1, pages, nil)
	if err != nil {
		t.Fatal(err)
	}
	f.members[0].volumes[0] = v
	disk := ProfileDisk{Shelf: f.members[0], Whole: func(height uint64) (*wire.Page, error) { return pages[height-1], nil }}
	for index := range uint16(f.code.Needed) {
		if answer := f.code.Serve(disk, &wire.GetShard{Volume: ofProfiles, Index: index}); !v.names(Share{index, answer.Data}) {
			t.Errorf("shard %d is not cut", index)
		}
	}
}

func TestVolumesOfProfilesThatAllHaveLostAreCodedAgain(t *testing.T) {
	var pages []*wire.Page
	for number := range uint32(9) {
		pages = append(pages, &wire.Page{ID: wire.PageID{Number: number}, Profiles: [][]byte{fmt.Appendf(nil, "%256d", number)}})
	}
	for _, lost := range [][]uint64{{0}, {0, 1}, {2}, {1, 2}} {
		f := newFleet(t, 4, 4)
		var places []int
		for _, m := range f.members {
			places = append(places, m.place)
		}
		last := new(Volume)
		for number, some := range slices.Collect(slices.Chunk(pages, f.code.PagesInVolume(256))) {
			v, shares, err := f.code.CodePages(uint64(number), last.Last+1, some, places)
			if err != nil {
				t.Fatal(err)
			} else if number > 0 {
				v.Previous = last.Hash()
			}
			for i, m := range f.members {
				last, m.volumes[v.Number], m.shares[v.Number] = v, v, shares[i]
			}
		}
		had := f.allShares()
		for _, m := range f.members {
			for _, number := range lost {
				delete(m.volumes, number)
				delete(m.shares, number)
			}
			m.pages = &ProfileDisk{Shelf: m, Pages: last.Last, Whole: func(height uint64) (*wire.Page, error) {
				if m.id != 0 && height <= m.Status().Safe { // a replica fetches the rest from the whole copy
					return nil, catchup.ErrGone
				}
				return pages[height-1], nil
			}}
			m.start(catchup.Retention{Whole: m.id == 0})
		}
		f.run(3 * settling)
		for _, m := range f.members {
			if status := m.Status(); status.Unchecked > 0 || status.Safe != last.Last || !m.holdsAll(had[m]) {
				t.Fatalf("without the volumes %v, validator %d has %+v, and the events %v", lost, m.id, status, m.events)
			}
		}
	}
}

func TestAVolumeIsNotTakenForTheLogsOwnWhileABlockOfItCannotBeRead(t *testing.T) {
	f := newFleet(t, 4, 4)
	m := f.members[0]
	m.start(catchup.Retention{})
	f.run(settling)
	other := *m.last // it ends at the same height, time and position
	other.Hashes = make([]canon.Hash, len(other.Hashes))
	m.volumes[other.Number], m.gone = &other, catchup.Span{First: 1, Last: other.Last - 1}
	m.start(m.Retention)
	if m.tie(f.now); !m.untied || m.Status().Safe >= other.First() {
		t.Fatalf("it does not wait for the blocks: %+v", m.Status())
	}
	m.gone = catchup.Span{}
	if m.tie(f.now.Add(time.Minute)); m.volumes[other.Number] != nil {
		t.Error("with the blocks, it keeps the volume")
	}
}

func TestABlockOfAnUnreadableVolumeIsNotGone(t *testing.T) {
	f := newFleet(t, 4, 4)
	f.run(settling)
	m := f.members[0]
	library := &Library{Code: f.code, Disk: m}
	if _, _, err := library.Block(m.last.Last+1, nil); !errors.Is(err, catchup.ErrGone) {
		t.Errorf("a block that is not coded gives %v", err)
	}
	for number, v := range m.volumes {
		m.fails = func(volume uint64) bool { return volume == number }
		if _, _, err := library.Block(v.Last, nil); err == nil || errors.Is(err, catchup.ErrGone) {
			t.Errorf("a block of volume %d gives %v", number, err)
		}
	}
}

func TestAThirdOfTheFleetCannotStopDroppingBySilence(t *testing.T) {
	f := newFleet(t, 4, 4)
	for _, m := range f.members[1:][:ledger.Faults(len(f.members))] {
		m.down = true
	}
	f.run(2 * settling)
	if status := f.members[0].Status(); status.Dropped == 0 {
		t.Errorf("it has %+v", status)
	}
}

// Three of 16 are silent. Before protocol 7 nothing is dropped. Since then, the extra shards of so small a fleet are as large as the blocks.
func TestSilenceDoesNotMakeEveryDiskGrowWithTheWholeLog(t *testing.T) {
	for name, protocol := range map[string]ledger.Protocol{"a small fleet": ledger.LatestProtocol, "protocol 6": ledger.Protocol6} {
		t.Run(name, func(t *testing.T) {
			f := fleetOf(t, testnet.Shape{Committees: 4, Size: 4, EpochRounds: 10, Protocol: protocol})
			for _, m := range f.members[1:4] {
				m.down = true
			}
			f.run(2 * settling)
			m, kept, coded := f.members[0], 0, 0
			for number, v := range m.volumes {
				size := len(m.shares[number].Data)
				for _, extra := range m.extras[number] {
					size += len(extra.Data)
				}
				if v.Last > m.gone.Last { // its blocks are still whole
					size += int(v.Size)
				}
				if v.Last <= m.gone.Last || m.gone.Last == 0 { // the newest are whole in any case
					kept, coded = kept+size, coded+int(v.Size)
				}
			}
			if coded == 0 {
				t.Fatal("nothing is coded")
			}
			expected.Require(t, kept < coded, "it keeps %d bytes for %d of old blocks, and has dropped %d", kept, coded, m.gone.Last)
		})
	}
}
