package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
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
	Genesis string      `required:"" placeholder:"FILE" help:"The network's genesis.json."`
	Anchor  string      `aliases:"known" placeholder:"FILE" help:"A recent anchor or receipt that you trust, besides the anchor beside genesis."`
	LogHash *canon.Hash `placeholder:"HASH" help:"The log_hash that an audit until the receipt's position gives. It takes the place of an anchor, and confirms a receipt that a former fleet sealed."`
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

// check returns the receipt if it is of the log, with the log's hash up to its position.
func (c *verifyCommand) check(trust proof.Trust) (r *proof.Receipt, logHash canon.Hash, err error) {
	if r, err = readReceipt(c.Receipt); err != nil {
		return nil, logHash, err
	}
	sealer, err := r.Sealer(keys.BLS, trust.Roster)
	if err != nil {
		return nil, logHash, err
	}
	logHash = audit.LogHash(r.Proof.Header.Hash(), r.Position)
	switch err = trust.Admits(&r.Proof.Header, sealer); {
	case err != nil:
	case c.LogHash == nil:
		err = trust.Confirms(&r.Proof.Sealed, sealer, time.Now())
	case *c.LogHash != logHash:
		err = fmt.Errorf("it contradicts --log-hash: it is of another log, or the hash is not of position %d", r.Position)
	}
	if (errors.Is(err, proof.ErrUnconfirmed) || errors.Is(err, proof.ErrExpired)) && c.anchorHas(&r.Proof.Header) {
		err = nil
	} else if errors.Is(err, proof.ErrUnconfirmed) {
		err = fmt.Errorf("%w; run `tidewater anchor --headers`, or give --log-hash from `tidewater audit --until %d`, "+
			"or --anchor with your own gateway's receipt of that position", err, r.Position)
	} else if errors.Is(err, proof.ErrExpired) {
		err = fmt.Errorf("unconfirmed: %w", err)
	}
	return r, logHash, err
}

// anchorHas reports whether the header is listed beside genesis, or the anchor is a receipt under it.
func (c *verifyCommand) anchorHas(h *proof.Header) bool {
	known, err := readReceipt(c.Anchor)
	return err == nil && known.Proof.Header == *h || anchors.HeadersBeside(c.Genesis).Has(h)
}

func readReceipt(path string) (*proof.Receipt, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(proof.Receipt)
	return r, json.Unmarshal(data, r)
}

func (c *verifyCommand) Run(out *output) error {
	genesis, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	trust, err := readTrust(genesis, c.Genesis, c.Anchor)
	if err != nil {
		return err
	}
	r, logHash, err := c.check(trust)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Receipt, err)
	}
	if err := genesis.CheckPossession(keys.BLS); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	v := verified{
		Valid: true, Kind: r.Entry.Kind, Key: r.Entry.Key, Processor: r.Processor(), Position: r.Position, Outcome: r.Outcome,
		Network: trust.Roster.Network, LogHash: logHash,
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
