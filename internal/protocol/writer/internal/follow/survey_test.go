package follow

import (
	"encoding/binary"
	"testing"

	"github.com/tidewater-ledger/tidewater/keys"
)

type allPossessed struct{ keys.Scheme }

func (allPossessed) Possessed(keys.VoteKey, keys.VoteSignature) bool { return true }

// A watch lasts as long as its Writer, and a liar with former operators' keys can show it new vote keys for ever.
func TestASurveyRemembersOnlySoManyKeys(t *testing.T) {
	p := provenKeys{allPossessed{}, map[keys.VoteKey]keys.VoteSignature{}}
	for i := range uint32(2 * maxProvenKeys) {
		var key keys.VoteKey
		binary.BigEndian.PutUint32(key[:], i)
		if !p.Possessed(key, keys.VoteSignature{}) {
			t.Fatalf("key %d is refused", i)
		}
	}
	if len(p.known) > maxProvenKeys {
		t.Errorf("it remembers %d keys", len(p.known))
	}
}
