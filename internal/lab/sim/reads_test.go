package sim

import "testing"

func TestNoReadIsForged(t *testing.T) {
	summary := sweep(t, *seeds/10, only(t, "forged-reads"))
	requireReached(t, summary, "forged Update", "forged Updates", "forged Manifest", "forged Chunk", "forged Page",
		"writer: false_answer", "answer to balances", "answer to profile")
}
