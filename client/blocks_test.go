package client

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Questions returns how many reads the client has begun.
func (c *Client) Questions() uint64 { return c.requests.Load() }

func TestKeptBlocksAreBoundedInSizeAndAge(t *testing.T) {
	var bs blocks
	credits := make([]byte, blockBytes/64)
	add := func(last uint64, time int64, salts int) {
		u := &proof.Update{Credits: credits, Salts: credits[:salts]}
		u.Header.Position, u.Header.Time = last, time
		bs.add(u, nil, new(ledger.Roster))
	}
	for i := range uint64(200) {
		last := 1 + i*37%101 // in no order, and some twice
		if add(last, 1, 1); bs.bytes > blockBytes || bs.find(last) == nil || len(bs.byAge) != len(bs.byPosition) {
			t.Fatalf("after %d blocks, %d are kept in %d bytes", i+1, len(bs.byAge), bs.bytes)
		}
	}
	if add(200, 1+int64(blockAge), 0); bs.bytes < blockBytes/2 {
		t.Errorf("only %d bytes are kept to the end of their time", bs.bytes)
	}
	if add(200, 2+int64(blockAge), 0); bs.bytes != 0 || bs.find(1) != nil {
		t.Errorf("%d bytes are kept beyond their time", bs.bytes)
	}
}
