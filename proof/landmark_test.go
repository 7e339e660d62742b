package proof_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Of four validators, only 0 voted to commit a header that was prepared and then abandoned. Validator 1 lies, and has the key that 2 has since retired.
func TestAFewRetiredKeysCannotFinishAnAbandonedSeal(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4})
	sealer := n.Sealer()
	sealer.Begin()
	logged := sealer.Seal().Header
	abandoned := proof.Sealed{Header: logged}
	abandoned.Header.Time--
	abandoned.Seal = *without(n, abandoned.Header.Statement(proof.Commit, 0), 3)
	abandoned.Endorsement = without(n, abandoned.Header.Statement(proof.Prepare, 0))

	rekeyed, _, _ := n.Validator(4)
	rekeyed.Operator = n.Roster.Validators[2].Operator
	amendment := &ledger.Amendment{Validators: []ledger.Change{{ID: 2, Validator: rekeyed}}}
	n.Approve(n.Roster, ledger.KeyOf(1), amendment)
	later, err := n.Roster.Amend(n.Scheme, amendment)
	if err != nil {
		t.Fatal(err)
	}
	if err := abandoned.Verify(n.Scheme, n.Roster); err != nil {
		t.Fatal(err)
	}
	stands := abandoned.StandsUnder(later)
	expected.Require(t, !stands, "a verifier that knows the later roster believes it: %t", stands)
}
