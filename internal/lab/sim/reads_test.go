package sim

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestNoReadIsForged(t *testing.T) {
	summary := sweep(t, *seeds/10, under(ledger.FirstProtocol, only(t, "forged-reads")))
	requireReached(t, summary, "forged Update", "forged Updates", "forged Manifest", "forged Chunk", "forged Page",
		"writer: false_answer", "answer to balances", "answer to profile")
}
