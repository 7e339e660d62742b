package keytable

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Few keys keep the table small, so that runs of cells often wrap around its end. Many make tags collide.
func TestMapAgreesWithGosOwn(t *testing.T) {
	for seed, keys := range []uint64{15, 16, 31, 100, 400_000} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		got, want := NewMap[uint64]([32]byte{byte(seed)}), map[ledger.Key]uint64{}
		most := 0
		for step := range uint64(600_000) {
			var key ledger.Key
			binary.BigEndian.PutUint64(key[8:], random.Uint64N(keys))
			wanted, there := want[key]
			if a, found := got.Get(key); found != there || a != wanted {
				t.Fatalf("%d keys, step %d: got %v, %v, not %v, %v", keys, step, a, found, wanted, there)
			}
			if random.IntN(4) == 0 {
				got.Remove([]ledger.Key{key, key})
				delete(want, key)
			} else if !there {
				want[key] = step
				got.Add(key, want[key])
			}
			most = max(most, len(want))
		}
		if !maps.Equal(maps.Collect(got.All), want) || int(got.slots) != most {
			t.Errorf("%d keys: the contents differ, or %d slots were made for at most %d at once", keys, got.slots, most)
		}
	}
}
