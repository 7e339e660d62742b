package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The heights are drawn from the seed. Volume n ends with block n+1.
func TestPowerLossAtEveryWriteOfCuttingALogBack(t *testing.T) {
	s, c, random := told(), someVolumes(), rand.New(rand.NewPCG(1, 0))
	for _, kept := range []uint64{1 + random.Uint64N(8), 9 + random.Uint64N(14), 23 + random.Uint64N(s.height()-23)} {
		t.Run(fmt.Sprint("to height ", kept), func(t *testing.T) {
			t.Parallel()
			fs := s.written(t)
			store := s.start(t, fs)
			for _, v := range c.volumes[:kept+1] {
				must(t, store.PutVolume(v, c.share(v.Number, 0)))
			}
			must(t, errors.Join(store.SetSafe(kept+1), store.Close()))
			var found []crash
			disk := crashes(fs, kept, new(progress), func(c crash) { found = append(found, c) })
			store = s.start(t, disk)
			must(t, errors.Join(store.GiveUp(kept), store.Close()))
			promised := len(found)
			must(t, s.start(t, disk).Close())
			for i, crash := range append(found, crash{fs: fs}) {
				must(t, s.start(t, crash.fs).Close())
				store := s.start(t, crash.fs)
				holes, profiles := s.checkTruth(t, store)
				if must(t, store.Flush()); holes+profiles > 0 || store.state.Height() != store.Height() {
					t.Fatalf("after crash %d, it lacks %d blocks and %d pages, and comes to height %d", i, holes, profiles, store.state.Height())
				}
				if i >= promised || store.Height() != s.height() {
					s.checkCut(t, store, kept)
					aside, err := store.inspect(dir+"/given-up-1", s.network.Roster)
					must(t, err)
					for height := kept + 1; height <= s.height(); height++ {
						if b, err := aside.Block(height); err != nil || !bytes.Equal(canon.Encode(b), canon.Encode(s.blocks[height])) {
							t.Fatalf("after crash %d, block %d is not put aside: %v", i, height, err)
						}
					}
				}
				must(t, store.Close())
			}
			t.Logf("%d crashes", len(found))
		})
	}
}

func (s *story) checkCut(t *testing.T, store started, kept uint64) {
	t.Helper()
	if live := store.live; store.Height() != kept || live.Height != kept || live.Floor != nil || len(live.Records) > 0 {
		t.Fatalf("it has %d blocks, and its write-ahead log says %s", store.Height(), describe(live))
	}
	if store.Volumes() != kept-1 || store.Safe() != kept-1 {
		t.Fatalf("it has %d volumes, which are safe up to block %d", store.Volumes(), store.Safe())
	}
	book := ledger.ProcessorID(0).Book()
	for number, hash := range store.state.Books().Books[book].Profiles {
		if store.PageHash(wire.PageID{Book: uint16(book), Number: uint32(number)}) != hash {
			t.Fatalf("page %d has profiles that were given up", number)
		}
	}
}
