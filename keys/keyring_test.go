package keys

import (
	"math/rand/v2"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

// One party can hold a key and its negative, so a subset may add up to infinity, and two subsets to one point.
func TestTablesNeverChangeASum(t *testing.T) {
	var all []*VoteKey
	for i := range 20 {
		key := voter(i).Key()
		all = append(all, &key)
		if i%2 == 0 {
			negative := VoteKey(new(blst.P2).SubAssign(new(blst.P2Affine).Uncompress(key[:])).Compress())
			all = append(all, &negative)
		}
	}
	var ring keyring
	ring.sum(all)
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var named []*VoteKey
		var want blst.P2
		for range random.IntN(2 * len(all)) {
			key := all[random.IntN(len(all))]
			named = append(named, key)
			want.AddAssign(ring.points[ring.places[*key]])
		}
		if !ring.sum(named).Equals(want.ToAffine()) {
			t.Fatalf("the sum of %d keys is wrong", len(named))
		}
	}
	if slices.Contains(ring.tables, nil) {
		t.Error("a table was never built")
	}
}

func TestASumOfNearlyAllKeysIsRightWhileTheKeyringGrows(t *testing.T) {
	var ring keyring
	var all []*VoteKey
	for i := range 3*groupSize + 2 {
		key := voter(i / 2).Key()
		key[0] ^= byte(i%2) * negativeBit // so every other total is infinity
		all = append(all, &key)
		for missing := range len(all) + 1 {
			named := slices.Concat(all[:missing], all[min(missing+1, len(all)):])
			if !ring.sum(named).Equals(plainSum(named)) {
				t.Fatalf("the sum of %d keys without number %d is wrong", len(all), missing)
			}
		}
	}
}
