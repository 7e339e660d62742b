package erasure

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAnyHalfGivesTheWholeBack(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for n := 2; n <= 64; n++ {
		whole := make([]byte, 1000+n)
		_, _ = random.Read(whole)
		shards, err := Cut(whole, n)
		if err != nil {
			t.Fatal(err)
		}
		order := rand.New(random).Perm(n)
		for _, lost := range order[Needed(n):] {
			shards[lost] = nil
		}
		if got, err := Rebuild(shards, len(whole)); err != nil || !bytes.Equal(got, whole) {
			t.Errorf("%d of %d shards gave other bytes, or the error %v", Needed(n), n, err)
		}
		for _, size := range []int{0, -1, 2 * len(whole)} {
			if _, err := Rebuild(shards, size); err == nil {
				t.Errorf("shards of %d bytes passed for those of %d", len(whole), size)
			}
		}
		shards[order[0]] = nil
		if _, err := Rebuild(shards, len(whole)); err == nil {
			t.Errorf("%d of %d shards were enough", Needed(n)-1, n)
		}
	}
}
