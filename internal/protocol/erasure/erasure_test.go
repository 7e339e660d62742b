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
		fragments, err := cut(whole, n)
		if err != nil {
			t.Fatal(err)
		}
		order := rand.New(random).Perm(n)
		for _, lost := range order[Needed(n):] {
			fragments[lost] = nil
		}
		if got, err := rebuild(fragments, len(whole)); err != nil || !bytes.Equal(got, whole) {
			t.Errorf("%d of %d fragments gave other bytes, or the error %v", Needed(n), n, err)
		}
		for _, size := range []int{0, -1, 2 * len(whole)} {
			if _, err := rebuild(fragments, size); err == nil {
				t.Errorf("fragments of %d bytes passed for those of %d", len(whole), size)
			}
		}
		fragments[order[0]] = nil
		if _, err := rebuild(fragments, len(whole)); err == nil {
			t.Errorf("%d of %d fragments were enough", Needed(n)-1, n)
		}
	}
}
