package keys

import (
	"crypto/hkdf"
	"crypto/sha256"
	"sync"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
)

func TestAKeyedHashThatIsUsedAgainEqualsANewOne(t *testing.T) {
	k := MemoFromSeed([32]byte{1})
	var users sync.WaitGroup
	for user := range byte(4) {
		users.Go(func() {
			for i := range byte(100) {
				text := canon.Hash{user, i}
				expanded, err := hkdf.Expand(sha256.New, k.tags.secret, string(text[:]), len(text))
				if err != nil || k.tags.sum(text, 1) != canon.Hash(expanded) || k.tags.sum(text) != k.Tag(text[:]) {
					t.Errorf("the hashes of %v differ: %v", text, err)
				}
			}
		})
	}
	users.Wait()
}
