package docs

import (
	"encoding/json"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The founding fleet seals another payment at a position of its own time, which is before the receipt that the verifier knows.
func TestAFormerFleetCannotForgeAReceiptOfItsOwnTime(t *testing.T) {
	var known proof.Receipt
	must(0, json.Unmarshal(vector("receipt-amended.json"), &known))
	s := testnet.New(testnet.Shape{Accounts: 3, EpochRounds: 4, BLS: true}).Sealer()
	b := s.Seal(s.Writer(0).Bundle(testnet.Transfer(1, "0:0", "1:0", 999)))
	forged := must(proof.NewProver(b).Receipt(b.Header.Position, nil))
	must(0, known.Verify(keys.BLS, s.Network.Roster))
	must(0, forged.Verify(keys.BLS, s.Network.Roster))
	expected.Require(t, known.Landmark().Agrees(forged.Landmark()) != nil, "the forgery is accepted")
}
