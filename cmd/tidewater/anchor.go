package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/hsm"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func init() {
	register("anchor", "Save the present roster beside genesis, where every command finds it.", &anchorCommand{})
}

type anchorCommand struct {
	Genesis string `default:"genesis.json" placeholder:"FILE" help:"The network's genesis."`
	Status  string `placeholder:"URL" help:"The status port of a validator that you trust."`
	From    string `placeholder:"FILE" help:"An anchor or a receipt that you trust, such as your own gateway's /v1/anchor."`
	// Headers lets every old receipt and export verify offline. It is off since the validator must read its whole log for it.
	// Turn it on once validators have been replaced, if you verify older records. See journal/trust-period.md.
	Headers bool `help:"With --status, also save the hashes of the headers that former fleets have sealed, so that their receipts and exports verify."`
	// Vouch starts a network that has stood still for longer than its trust period. It is off since a roster that has in fact been replaced
	// would be believed again. Turn it on only when the operators agree that no validator has run since. See journal/trust-period.md.
	Vouch bool   `help:"Date the roster of --from now, on your own word that it has not been replaced. This is for a network in which no validator runs."`
	Out   string `placeholder:"FILE" help:"Where to write it (default: the path of genesis and \".anchor\")."`
}

func (c *anchorCommand) Run(ctx context.Context, out *output) error {
	if c.Status == "" && c.From == "" && !c.Vouch {
		return usagef("give --status, --from or --vouch")
	} else if c.Headers && c.Status == "" {
		return usagef("--headers needs --status")
	} else if c.Vouch && c.From == "" {
		return usagef("--vouch needs --from with the last roster: a validator's roster_file or, if there has been no amendment, genesis")
	}
	trust, err := c.save(ctx)
	if err == nil && c.Headers {
		err = anchors.HeadersBeside(c.Genesis).Write(trust, node.HeadersOf(ctx, c.Status))
	}
	if err != nil {
		return err
	}
	until := trust.Anchor().AsOf.Add(trust.Period())
	return out.print(map[string]any{"file": c.Out, "roster": trust.Roster.Hash, "amendments": len(trust.Roster.Amendments), "trusted_until": until},
		"%s has roster %s, with %d amendments. It is trusted until %s.", c.Out, trust.Roster.Hash, len(trust.Roster.Amendments), until.Format(time.RFC3339))
}

// save adds to what the file had, so that it never goes back to an earlier roster.
func (c *anchorCommand) save(ctx context.Context) (trust proof.Trust, err error) {
	genesis, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return trust, err
	}
	trust = proof.TrustGenesis(ledger.NewRoster(genesis))
	if c.Out == "" {
		c.Out = anchors.Beside(c.Genesis)
		trust, err = anchors.Load(trust, slog.New(slog.DiscardHandler), c.Out)
	} else if trust, err = anchors.Read(trust, c.Out); errors.Is(err, os.ErrNotExist) { // any other file is left alone
		err = nil
	}
	if err == nil && c.From != "" && filepath.Clean(c.From) != filepath.Clean(c.Genesis) {
		trust, err = anchors.Read(trust, c.From)
	}
	if err == nil && c.Status != "" {
		trust, err = withPlan(ctx, trust, c.Status)
	}
	if c.Vouch {
		trust.AsOf = time.Now()
	}
	if err := cmp.Or(err, trust.Check(time.Now())); err != nil {
		return trust, err
	}
	if err := anchors.Renew(c.Out, trust); err != nil {
		return trust, err
	}
	return anchors.Read(trust, c.Out) // which fails if the file keeps a date that is ahead of this clock
}

func withPlan(ctx context.Context, trust proof.Trust, url string) (proof.Trust, error) {
	var plan node.Plan
	if err := node.Get(ctx, url, "/plan", &plan); err != nil {
		return trust, err
	} else if plan.AsOf.IsZero() {
		return trust, fmt.Errorf("the validator at %s gives no anchor: it is catching up, or its program is too old", url)
	}
	trust, err := trust.With(keys.BLS, &plan.Anchor, time.Now())
	if err != nil {
		return trust, fmt.Errorf("the anchor of %s: %w", url, err)
	} else if len(plan.Amendments) < len(trust.Roster.Amendments) {
		return trust, fmt.Errorf("the validator at %s shows a roster that has been replaced: it is behind, or runs on former keys", url)
	}
	return trust, nil
}

// readTrust joins genesis, the anchor beside it, and one that the user has named, if any.
func readTrust(genesis *ledger.Genesis, genesisFile, named string) (proof.Trust, error) {
	trust, err := anchors.Read(proof.TrustGenesis(ledger.NewRoster(genesis)), anchors.Beside(genesisFile))
	switch {
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return trust, err
	case named != "":
		return anchors.Read(trust, named)
	}
	return trust, nil
}

// rosterFileFlag says where a gateway or a console renews its own anchor.
type rosterFileFlag struct {
	RosterFile string `env:"TIDEWATER_ROSTER_FILE" placeholder:"FILE" help:"Where to renew the anchor, so that it outlives a lost disk. Its name must end in .roster or roster.json (default: the key's path and \".roster\")."`
}

// rosterFile returns the path. The file is replaced whatever it holds, so its name must not be a key's or a token's.
func (f rosterFileFlag) rosterFile(key string) (string, error) {
	switch {
	case f.RosterFile == "" && hsm.IsURI(key):
		return "", nil
	case f.RosterFile == "":
		return config.RosterFileOf(key), nil
	case !strings.HasSuffix(f.RosterFile, ".roster") && !strings.HasSuffix(f.RosterFile, "roster.json"):
		return "", usagef("--roster-file must end in .roster or roster.json")
	}
	return f.RosterFile, nil
}
