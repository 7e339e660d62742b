package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A logged rejection of ISO 20022 is a transfer of nothing.
func TestVerifyStatesAnAmountOfZero(t *testing.T) {
	for kind, stated := range map[ledger.Kind]bool{ledger.Transfer: true, ledger.Attest: false} {
		var receipt proof.Receipt
		receipt.Entry.Kind = kind
		v, _ := describeReceipt(&receipt, canon.Hash{})
		text, err := json.Marshal(v)
		if err != nil || strings.Contains(string(text), `"amount":"0"`) != stated {
			t.Errorf("of a %v, verify says %s: %v", kind, text, err)
		}
	}
}
