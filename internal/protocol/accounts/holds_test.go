package accounts

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAListOfHoldsAgreesWithTheirSum(t *testing.T) {
	list, sum, random := holdList{}, chain.HoldSum{}, rand.New(rand.NewPCG(1, 2))
	toggle := func(position uint64) {
		h := ledger.Hold{Position: position, Amount: int64(position)}
		list.toggle(h)
		if sum.Toggle(h); random.IntN(100) > 0 && len(sum) > 1 {
			return
		}
		var want []ledger.Hold
		for _, later := range slices.Sorted(maps.Keys(sum)) {
			if later > position/2 {
				want = append(want, sum[later])
			}
		}
		if list.count != len(sum) || !slices.Equal(slices.Collect(list.after(position/2)), want) {
			t.Fatalf("they differ after hold %d, with %d and %d open", position, list.count, len(sum))
		}
	}
	for range 2 {
		for range 10_000 {
			toggle(1 + random.Uint64N(3000))
		}
		for position := range maps.Clone(sum) {
			toggle(position)
		}
	}
}

func TestAMirrorTakesLittleMemoryForAHold(t *testing.T) {
	const chunks, each = 80, 7000
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	m, before := newMirror(1, nil), live()
	for c := range chunks {
		holds := make([]ledger.Hold, each)
		for i := range holds {
			holds[i] = ledger.Hold{Position: uint64(1 + c*each + i), Amount: 1, Until: 1}
		}
		data := canon.Encode(canon.Func(func(c *canon.Codec) { canon.Values(c, &holds, each) }))
		m.missing[c] = chain.ChunkInfo{Holds: true, Hash: chain.ChunkHash(data)}
		if err := m.AddChunk(c, data); err != nil {
			t.Fatal(err)
		}
	}
	all := live() - before
	if bytes := all / (chunks * each); bytes > 48 {
		t.Errorf("each takes %d bytes", bytes)
	}
	t.Run("in all", func(t *testing.T) {
		expected.Require(t, all <= 4<<20, "another's %d holds take %d MiB", chunks*each, all>>20)
	})
	runtime.KeepAlive(m)
}
