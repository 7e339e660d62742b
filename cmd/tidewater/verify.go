package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func init() {
	register("verify", "Check a receipt or the proof of a balance offline.", &verifyCommand{})
}

type verifyCommand struct {
	Genesis string `required:"" placeholder:"FILE" help:"The network's genesis.json."`
	// This refuses receipts that retired keys have forged, which genesis alone cannot; the gain is in safety, and was not
	// measured. It is off since only you can supply a receipt that you trust. Give one whenever the roster has been amended. See
	// journal/bug-w13-verifiers-and-former-keys.md.
	Known string `placeholder:"FILE" help:"A recent receipt that you trust, from your own gateway. Keys that have left the roster cannot contradict it."`
	// This lets a true receipt pass that --known leaves unconfirmed; the gain was not measured. It is off since the hash must come
	// from someone whom you trust. Give it when a receipt is refused as unconfirmed. See
	// journal/bug-w13-verifiers-and-former-keys.md.
	LogHash *canon.Hash `placeholder:"HASH" help:"The log_hash that an audit until the receipt's position gives. It confirms a receipt whose signers' keys have been retired."`
	Receipt string      `arg:"" help:"The receipt's JSON file."`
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
	Time      time.Time          `json:"time"`
	Reference string             `json:"reference,omitempty"`
	Hold      uint64             `json:"hold,omitempty"`
	Account   *ledger.Account    `json:"account,omitempty"`
	Balance   *int64             `json:"balance,string,omitempty"`
	Held      *int64             `json:"held,string,omitempty"`
	Frozen    *bool              `json:"frozen,omitempty"`
	Network   canon.Hash         `json:"network"`
	LogHash   canon.Hash         `json:"log_hash"`
}

// readReceipt returns a receipt that is valid from genesis.
func readReceipt(path string, founding *ledger.Roster) (*proof.Receipt, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(proof.Receipt)
	if err = json.Unmarshal(data, r); err == nil {
		err = r.Verify(keys.BLS, founding)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// compare refuses a receipt that the known one contradicts, or shows to rest on retired keys alone.
func (c *verifyCommand) compare(r *proof.Receipt, founding *ledger.Roster) error {
	known, err := readReceipt(c.Known, founding)
	if err != nil {
		return err
	}
	if err := known.Landmark().Agrees(r.Landmark()); err != nil {
		return fmt.Errorf("%s contradicts %s: %w", c.Receipt, c.Known, err)
	}
	if c.LogHash != nil || len(r.Proof.Amendments) >= len(known.Proof.Amendments) {
		return nil
	}
	later, err := founding.Follow(keys.BLS, known.Proof.Amendments)
	if err == nil && !r.Proof.StandsUnder(later) {
		err = fmt.Errorf("%s is unconfirmed: keys that have since been retired sealed it, and could have forged it; "+
			"give --log-hash from `tidewater audit --until %d`, or from your own gateway's receipt of that position", c.Receipt, r.Position)
	}
	return err
}

func (c *verifyCommand) Run(out *output) error {
	genesis, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	founding := ledger.NewRoster(genesis)
	r, err := readReceipt(c.Receipt, founding)
	if err != nil {
		return err
	}
	logHash := audit.LogHash(r.Proof.Header.Hash(), r.Position)
	if c.LogHash != nil && *c.LogHash != logHash {
		return fmt.Errorf("%s contradicts --log-hash: it is of another log, or the hash is not of position %d", c.Receipt, r.Position)
	}
	if c.Known != "" {
		if err := c.compare(r, founding); err != nil {
			return err
		}
	}
	if err := genesis.CheckPossession(keys.BLS); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	v := verified{
		Valid: true, Kind: r.Entry.Kind, Key: r.Entry.Key, Processor: r.Processor(), Position: r.Position, Outcome: r.Outcome,
		Network: founding.Network, LogHash: logHash,
	}
	v.Time, v.Reference = time.Unix(0, r.Time).UTC(), r.Entry.Reference
	when := v.Time.Format(time.RFC3339)
	if v.Kind == ledger.Attest && v.Outcome == ledger.Posted {
		v.Account, v.Balance, v.Held, v.Frozen = &r.Entry.From, &r.Balance.Available, &r.Balance.Held, &r.Balance.Frozen
		state := fmt.Sprintf("%s had %d to spend and %d held", v.Account, *v.Balance, *v.Held)
		if r.Balance.Frozen {
			state += ", and was frozen"
		}
		return out.print(v, "valid: at position %d (%s), account %s", v.Position, when, state)
	}
	what := fmt.Sprintf("%s by processor %d", v.Kind, v.Processor)
	switch {
	case v.Kind.Moves():
		v.From, v.To, v.Amount = &r.Entry.From, &r.Entry.To, r.Entry.Amount
		what = fmt.Sprintf("%s of %d from %s to %s", v.Kind, v.Amount, v.From, v.To)
	case r.Hold.Position != 0:
		v.From, v.To, v.Amount, v.Hold = &r.Hold.From, &r.Hold.To, r.Hold.Amount, r.Hold.Position
		what = fmt.Sprintf("%s of the hold at %d, of %d from %s to %s", v.Kind, v.Hold, v.Amount, v.From, v.To)
	case v.Kind.Resolves(): // an answer that came too late, or from another processor than the payee's
		v.Hold = r.Entry.Resolves
		what = fmt.Sprintf("%s of the hold at %d, by processor %d", v.Kind, v.Hold, v.Processor)
	case v.Kind.NamesAccount():
		v.Account = &r.Entry.From
		what = fmt.Sprintf("%s of %s", v.Kind, v.Account)
	case v.Kind.Embargoes():
		v.Account = &r.Entry.To
		what = fmt.Sprintf("%s of %s, by processor %d", v.Kind, v.Account, v.Processor)
	}
	if v.Reference != "" {
		what += fmt.Sprintf(", %q", v.Reference)
	}
	if v.Kind != ledger.Lapse {
		what = fmt.Sprintf("key %s, %s", v.Key, what)
	}
	return out.print(v, "valid: position %d holds %s: %s\nexecuted at %s", v.Position, what, v.Outcome, when)
}
