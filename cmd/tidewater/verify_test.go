package main

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// The vectors have fixed dates, so this needs a clock of its own.
func TestAReceiptStillVerifiesAfterTwoOfItsSignersHaveNewKeys(t *testing.T) {
	t.Chdir("../../docs/vectors")
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)))
		words := strings.Fields("verify --genesis genesis.json --anchor receipt-transfer.json --known rekeyed-two.json receipt-transfer.json")
		if err := run(t.Context(), &output{stdout: io.Discard}, words); err != nil {
			t.Error(err)
		}
	})
}
