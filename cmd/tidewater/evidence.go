package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func init() {
	register("evidence", "Verify proofs of equivocation, and name their signers.", &evidenceCommand{})
}

type evidenceCommand struct {
	rosterFlags
	Files []string `arg:"" optional:"" help:"Proofs, from the evidence folder of a validator's disk (default: those that --status holds)."`
}

// finding is what one proof shows.
type finding struct {
	Validator ledger.ValidatorID `json:"validator"`
	Operator  string             `json:"operator,omitzero"`
	Key       keys.Public        `json:"key,omitzero"`
	Slot      string             `json:"slot"`
	Error     string             `json:"error,omitzero"` // why it shows nothing
}

func (c *evidenceCommand) Run(ctx context.Context, out *output) error {
	if len(c.Files) == 0 && c.Status == "" {
		return usagef("give files of evidence, or --status")
	}
	roster, err := c.latest(ctx)
	if err != nil {
		return err
	}
	proofs, err := founding.ReadAll[validator.Equivocation](c.Files)
	if len(c.Files) == 0 {
		err = node.Get(ctx, c.Status, "/evidence", &proofs)
	}
	if err != nil {
		return err
	}
	var text strings.Builder
	var failure error
	findings := []finding{}
	for _, e := range proofs {
		if e == nil {
			return errors.New("the validator sent an empty proof")
		}
		f := finding{Validator: e.Signer, Slot: slotOf(&e.Statements[0])}
		if v, err := e.Verify(roster); err != nil {
			f.Error, failure = err.Error(), errors.New("some of the evidence proves nothing")
			fmt.Fprintf(&text, "NOT PROVEN against validator %d: %v\n", e.Signer, err)
		} else {
			f.Operator, f.Key = roster.Operators[v.Operator].Name, v.Identity
			fmt.Fprintf(&text, "validator %d of %q signed two proposals for %s, with key %x\n", e.Signer, f.Operator, f.Slot, f.Key)
		}
		findings = append(findings, f)
	}
	return errors.Join(out.print(map[string]any{"findings": findings}, "%sProofs checked: %d", text.String(), len(findings)), failure)
}

func slotOf(s *proof.Statement) string {
	if s.Committee == proof.Fleet {
		return fmt.Sprintf("seal %d in view %d", s.Sequence, s.View)
	}
	return fmt.Sprintf("round %d of committee %d, in view %d of epoch %d", s.Sequence, s.Committee, s.View, s.Term)
}
