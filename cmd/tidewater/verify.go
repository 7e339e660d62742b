package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func init() { register("verify", "Check a receipt offline.", &verifyCommand{}) }

type verifyCommand struct {
	Genesis string `required:"" placeholder:"FILE" help:"The network's genesis.json."`
	Receipt string `arg:"" help:"The receipt's JSON file."`
}

// verified is what a good receipt proves.
type verified struct {
	Valid     bool               `json:"valid"`
	Kind      ledger.Kind        `json:"kind"`
	Key       ledger.Key         `json:"key"`
	From      *ledger.Account    `json:"from,omitempty"`
	To        *ledger.Account    `json:"to,omitempty"`
	Amount    int64              `json:"amount,string,omitzero"`
	Processor ledger.ProcessorID `json:"processor"`
	Position  uint64             `json:"position"`
	Outcome   ledger.Outcome     `json:"outcome"`
	Network   canon.Hash         `json:"network"`
	LogHash   canon.Hash         `json:"log_hash"`
}

func (c *verifyCommand) Run(out *output) error {
	genesis, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(c.Receipt)
	if err != nil {
		return err
	}
	var r proof.Receipt
	if err := json.Unmarshal(data, &r); err != nil {
		return fmt.Errorf("%s: %w", c.Receipt, err)
	}
	founding := ledger.NewRoster(genesis)
	if err := r.Verify(keys.BLS, founding); err != nil {
		return fmt.Errorf("%s: %w", c.Receipt, err)
	}
	if err := genesis.CheckPossession(keys.BLS); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	v := verified{
		Valid: true, Kind: r.Entry.Kind, Key: r.Entry.Key, Processor: r.Processor(), Position: r.Position, Outcome: r.Outcome,
		Network: founding.Network, LogHash: audit.LogHash(r.Proof.Header.Hash(), r.Position),
	}
	what := fmt.Sprintf("%s by processor %d", v.Kind, v.Processor)
	if v.Kind.Moves() {
		v.From, v.To, v.Amount = &r.Entry.From, &r.Entry.To, r.Entry.Amount
		what = fmt.Sprintf("%s of %d from %s to %s", v.Kind, v.Amount, v.From, v.To)
	}
	return out.print(v, "valid: position %d holds key %s, %s: %s", v.Position, v.Key, what, v.Outcome)
}
