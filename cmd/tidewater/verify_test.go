package main

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	gateways "github.com/go-json-experiment/json"

	"github.com/tidewater-ledger/tidewater/proof"
)

// The vectors have fixed dates, so this needs a clock of its own.
func TestAReceiptStillVerifiesAfterTwoOfItsSignersHaveNewKeys(t *testing.T) {
	t.Chdir("../../docs/vectors")
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)))
		words := strings.Fields("verify --genesis genesis.json --anchor receipt-transfer.json --anchor rekeyed-two.json receipt-transfer.json")
		if err := run(t.Context(), &output{stdout: io.Discard}, words); err != nil {
			t.Error(err)
		}
	})
}

func TestSharedReceiptsHaveOneEncoding(t *testing.T) {
	file := filepath.Join(t.TempDir(), "answer.json")
	reads := func(text string) bool {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := readReceipts(file)
		return err == nil
	}
	for _, name := range []string{"receipt-transfer", "receipt-lapse", "receipt-balance", "switch/receipt-reissued", "switch/receipt-abridged", "protocol-5/growth-receipt", "protocol-5/draws-receipt"} {
		r, err := readReceipt("../../docs/vectors/" + name + ".json")
		if err != nil {
			t.Fatal(err)
		}
		shared := proof.Share([]proof.Proved{r.Proved()})
		indented, _ := json.MarshalIndent(shared, "", " ") // an empty text is not read
		text, _ := gateways.Marshal(shared)
		for _, form := range []string{"BLOCKS", `{"results":[],"shared":BLOCKS}`} {
			answer := strings.Replace(form, "BLOCKS", string(text), 1)
			if !reads(answer) || !reads(strings.Replace(form, "BLOCKS", string(indented), 1)) {
				t.Errorf("%s is refused in the form %s", name, form)
			}
			for _, change := range [][2]string{{`"stalled":"0",`, ``}, {`"stalled":"0"`, `"stalled":null`}, {`"view":0,`, ``}} {
				if reads(strings.Replace(answer, change[0], change[1], 1)) {
					t.Errorf("%s is read with %q in place of %s", name, change[1], change[0])
				}
			}
		}
	}
}
