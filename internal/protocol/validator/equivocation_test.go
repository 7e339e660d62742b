package validator_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestEquivocationConvictsOnlyTheGuilty(t *testing.T) {
	n := testnet.New(testnet.Shape{})
	sign := func(e *validator.Equivocation) {
		for i := range e.Statements {
			e.Signatures[i] = n.Identities[3].Sign(e.Statements[i].ProposalMessage(n.Roster.Network))
		}
	}
	guilty := validator.Equivocation{Signer: 3, Statements: [2]proof.Statement{
		{Phase: proof.Prepare, Sequence: 7, Digest: canon.Hash{1}}, {Phase: proof.Prepare, Sequence: 7, Digest: canon.Hash{2}},
	}}
	sign(&guilty)

	fresh, _, _ := n.Validator(99)
	rekeyed, err := n.Roster.Preview(n.Scheme, &ledger.Amendment{Validators: []ledger.Change{{ID: 3, Validator: fresh}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, roster := range []*ledger.Roster{n.Roster, rekeyed} {
		if v, err := guilty.Verify(roster); err != nil || v.Identity != n.Identities[3].Public() {
			t.Errorf("after %d amendments: %v, %v", len(roster.Amendments), v, err)
		}
	}
	for name, spoil := range map[string]func(*validator.Equivocation){
		"another signer":   func(e *validator.Equivocation) { e.Signer = 2 },
		"an unknown one":   func(e *validator.Equivocation) { e.Signer = 4000 },
		"a forged digest":  func(e *validator.Equivocation) { e.Statements[1].Digest[0] = 3 },
		"the same digest":  func(e *validator.Equivocation) { e.Statements[1].Digest[0] = 1; sign(e) },
		"another view":     func(e *validator.Equivocation) { e.Statements[1].View++; sign(e) },
		"another round":    func(e *validator.Equivocation) { e.Statements[1].Sequence++; sign(e) },
		"another instance": func(e *validator.Equivocation) { e.Statements[1].Term++; sign(e) },
		// An honest successor signs a lasting call and a plain one for the same view.
		"two calls": func(e *validator.Equivocation) {
			e.Statements[0].Phase, e.Statements[1].Phase = proof.Complaint, proof.Complaint
			sign(e)
		},
		"a call and a proposal": func(e *validator.Equivocation) { e.Statements[0].Phase = proof.Complaint; sign(e) },
		"a proposal and a call": func(e *validator.Equivocation) { e.Statements[1].Phase = proof.Complaint; sign(e) },
	} {
		spoilt := guilty
		spoil(&spoilt)
		if _, err := spoilt.Verify(n.Roster); err == nil {
			t.Errorf("%s convicted", name)
		}
	}
}
