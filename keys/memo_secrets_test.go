package keys

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
)

func TestAllKeysOfOneProcessorNeedOneAgreementEach(t *testing.T) {
	const count = 4096 + 1 // its rotations, and its first
	own := MemoFromSeed([32]byte{1})
	for i := range count {
		_, _ = own.Decrypt(MemoPublic{9, byte(i), byte(i >> 8)}, canon.Hash{}, nil) // it is unreadable
	}
	if len(own.secrets) != count {
		t.Errorf("%d of %d secrets are remembered", len(own.secrets), count)
	}
}
