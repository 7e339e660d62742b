package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestATrickleOfReturnsKeepsFewVerdictsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var v verdicts
		for position := range uint64(36_000) {
			l := &ledger.Logged{Position: position + 2, Entry: ledger.Entry{Returns: 1}}
			v.keepAhead([]*ledger.Logged{l}, []bool{true})
			time.Sleep(time.Second / 10)
			if _, judged := v.reachedAhead(l); !judged || len(v.ahead[0])+len(v.ahead[1]) > 1300 {
				t.Fatalf("after %d returns, %d verdicts are kept; the last: %t", position, len(v.ahead[0])+len(v.ahead[1]), judged)
			}
		}
	})
}
