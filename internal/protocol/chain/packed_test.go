package chain_test

import (
	"bytes"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
)

func TestADamagedPackedChunkIsRefusedOrGivesOtherBalances(t *testing.T) {
	balances := make([]int64, 200)
	for i := range balances {
		balances[i] = int64(i) << (i / 4)
	}
	data := chain.EncodeBalances(balances)
	packed := chain.AppendPacked(nil, data)
	if got, err := chain.UnpackChunk(packed); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the balances do not come back: %v", err)
	}
	for at := range packed {
		if _, err := chain.UnpackChunk(packed[:at]); err == nil {
			t.Errorf("its first %d bytes pass for a chunk", at)
		}
		for _, value := range []byte{0, 58, 64, 65, 0x7f, 0x80, 0xff} {
			spoilt := bytes.Clone(packed)
			spoilt[at] = value
			if got, _ := chain.UnpackChunk(spoilt); len(got) > 8*chain.ChunkAccounts {
				t.Fatalf("with %d at %d it unpacks to %d bytes", value, at, len(got))
			}
		}
	}
}
