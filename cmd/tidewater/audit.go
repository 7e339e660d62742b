package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/garbage"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("audit", "Check the whole log against genesis, and export what it says.", &auditCommand{})
}

type auditCommand struct {
	Dir       devnet.Dir                    `group:"What to audit" placeholder:"D" help:"A network made by dev; it gives --genesis and --key-file (default: .tidewater)."`
	Genesis   string                        `group:"What to audit" placeholder:"FILE" help:"The network's genesis.json."`
	KeyFile   string                        `group:"What to audit" placeholder:"FILE" help:"An auditor's key. Validators do not give the whole log to a processor's."`
	Validator []ledger.ValidatorID          `group:"What to audit" placeholder:"ID" help:"Read this validator's log only; with several, compare them (default: whoever has the blocks)."`
	Address   map[ledger.ValidatorID]string `group:"What to audit" placeholder:"ID=HOST:PORT" mapsep:"," help:"Reach a validator at another address than the roster's."`
	Anchor    string                        `group:"What to audit" nonempty:"" placeholder:"FILE" help:"A recent anchor that you trust, besides the one beside genesis."`
	LogHash   *canon.Hash                   `group:"What to audit" placeholder:"HASH" help:"The true log's hash where this audit ends. It takes the place of an anchor, and confirms a file that a former fleet sealed."`
	File      []string                      `group:"What to audit" placeholder:"RAW" sep:"none" help:"Read an exported --raw file, offline; with --validator, compare the two."`

	Until *uint64 `group:"How far" placeholder:"POSITION" help:"Stop at exactly this position."`
	// Following checks each block as it comes, and outlasts outages; the gain was not measured. It is off so that an audit ends,
	// with a verdict. Turn it on for a standing auditor. No journal entry is about the default;
	// journal/bugs/bug-t5-an-outage-at-the-start-of-follow.md has the outages.
	Follow bool `group:"How far" help:"Keep up with the live log until interrupted."`
	// With a state, the next audit goes on from where this one stopped; the time saved was not measured. It is off since it needs
	// a folder, and a resumed audit does not ask validators for the earlier blocks again. Turn it on to audit a long log
	// repeatedly. See journal/audit.md and journal/bugs/bug-w7-resumed-audits.md.
	State    string        `group:"How far" placeholder:"FOLDER" help:"Save progress here, and resume from it."`
	Patience time.Duration `group:"How far" default:"1m" help:"How long to wait for a validator that is down or restoring, or for --until."`

	History  string `group:"Exports" placeholder:"FILE" help:"Write every transfer as CSV."`
	Entries  string `group:"Exports" placeholder:"FILE" help:"Write every entry as CSV, with its time and reference: answers to holds and lapses too."`
	Changes  string `group:"Exports" placeholder:"FILE" help:"Write each opened account, and what each amendment changes, as CSV."`
	Balances string `group:"Exports" placeholder:"FILE" help:"Write every balance as CSV."`
	Flows    string `group:"Exports" placeholder:"FILE" help:"Write what processors have paid one another, from which settlement answers for any period."`
	Raw      string `group:"Exports" placeholder:"FILE" help:"Write the log's canonical bytes, and their seals to FILE.seals."`

	From            string        `group:"Stretches" placeholder:"CHECKPOINT" help:"Start at this checkpoint's file, in place of genesis."`
	To              string        `group:"Stretches" placeholder:"CHECKPOINT" help:"Stop at this checkpoint's file."`
	Result          string        `group:"Stretches" placeholder:"FILE" help:"Write a result for --join, signed by the auditor's key."`
	Join            bool          `group:"Stretches" help:"Join the results that are given as arguments into one audit from genesis. It reads no log."`
	Results         []string      `arg:"" optional:"" name:"result" help:"With --join, the results of the stretches, in any order."`
	Checkpoints     string        `group:"Stretches" placeholder:"FOLDER" help:"Save checkpoints here as the audit passes them."`
	CheckpointEvery time.Duration `group:"Stretches" default:"24h" help:"How much of the log's time lies between those checkpoints; 0s saves all."`

	Net       bool      `group:"Net positions" help:"Print what processors owe one another. The flags below imply it."`
	NetFrom   uint64    `group:"Net positions" placeholder:"POSITION" help:"The first position to count."`
	NetTo     uint64    `group:"Net positions" placeholder:"POSITION" help:"The last position to count."`
	NetSince  dayOrTime `group:"Net positions" placeholder:"TIME" help:"The first time to count: a date in UTC, or a time such as 2030-01-31T17:00:00Z."`
	NetBefore dayOrTime `group:"Net positions" placeholder:"TIME" help:"The first time to leave out."`
}

// dayOrTime is an RFC 3339 time, or a date that stands for its start in UTC.
type dayOrTime struct{ time.Time }

func (d *dayOrTime) UnmarshalText(text []byte) (err error) {
	if d.Time, err = time.Parse(time.DateOnly, string(text)); err != nil && d.Time.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is neither a date such as 2030-01-31 nor a time such as 2030-01-31T17:00:00Z", text)
	}
	return nil
}

func (c *auditCommand) check() error {
	switch {
	case c.Dir != "" && c.Genesis != "":
		return usagef("give --dir or --genesis, not both")
	case c.Join && len(c.Results) == 0:
		return usagef("--join needs the files of results as arguments")
	case !c.Join && len(c.Results) > 0:
		return usagef("unexpected argument %s: only --join takes any", c.Results[0])
	case c.Join && c.readsLog():
		return usagef("--join reads no log: it takes only --dir, --genesis, --key-file, --anchor, --log-hash and --balances")
	case c.Genesis != "" && c.KeyFile == "" && c.signs():
		return usagef("--genesis needs --key-file to sign or join results")
	case c.CheckpointEvery < 0:
		return usagef("--checkpoint-every must not be negative")
	case c.Genesis != "" && c.KeyFile == "" && c.online():
		return usagef("--genesis needs --key-file to ask validators, or --file to work offline")
	case c.Follow && len(c.File) > 0:
		return usagef("--follow reads from validators, not from --file")
	case c.NetTo > 0 && c.NetFrom > c.NetTo || !c.NetBefore.IsZero() && c.NetSince.After(c.NetBefore.Time):
		return usagef("the range for net positions ends before it starts")
	case c.LogHash != nil && c.online() && c.Until == nil && c.To == "":
		return usagef("--log-hash needs --until, or only --file")
	case c.Patience <= 0:
		return usagef("--patience must be positive")
	}
	return nil
}

// redirected names the standard streams that go to files. An export there and the report would write over each other.
func redirected() (names []string) {
	for _, name := range []string{"/dev/stdout", "/dev/stderr"} {
		if info, err := os.Stat(name); err == nil && info.Mode().IsRegular() {
			names = append(names, name)
		}
	}
	return names
}

func (c *auditCommand) online() bool { return !c.Join && (len(c.File) == 0 || len(c.Validator) > 0) }

func (c *auditCommand) signs() bool { return c.Join || c.Result != "" }

// readsLog reports whether a flag is set that --join has no use for.
func (c *auditCommand) readsLog() bool {
	return len(c.Validator)+len(c.Address)+len(c.File) > 0 || c.Until != nil || c.Follow || c.netRange() != nil ||
		cmp.Or(c.State, c.History, c.Entries, c.Changes, c.Flows, c.Raw, c.From, c.To, c.Result, c.Checkpoints) != ""
}

func (c *auditCommand) netRange() *audit.Range {
	if r := (audit.Range{From: c.NetFrom, To: c.NetTo, Since: c.NetSince.Time, Before: c.NetBefore.Time}); c.Net || r != (audit.Range{}) {
		return &r
	}
	return nil
}

func (c *auditCommand) Run(ctx context.Context, out *output) error {
	if err := c.check(); err != nil {
		return err
	}
	dir := cmp.Or(c.Dir, devnet.DefaultDir)
	genesisFile, keyFile := cmp.Or(c.Genesis, dir.Genesis()), cmp.Or(c.KeyFile, dir.AuditorKey())
	genesis, err := config.LoadGenesis(genesisFile)
	if err != nil {
		return err
	}
	headers := anchors.HeadersBeside(genesisFile)
	o := audit.Options{
		Genesis: genesis, LogHash: c.LogHash, Listed: headers.Has, Until: c.Until, Follow: c.Follow, State: c.State, Patience: c.Patience,
		Files:    audit.Files{History: c.History, Entries: c.Entries, Changes: c.Changes, Balances: c.Balances, Flows: c.Flows, Raw: c.Raw, Result: c.Result},
		Spare:    append(redirected(), genesisFile, anchors.Beside(genesisFile), string(headers), keyFile),
		Progress: auditProgress(), Net: c.netRange(), From: c.From, To: c.To, Checkpoints: c.Checkpoints, CheckpointEvery: c.CheckpointEvery,
	}
	if c.Follow {
		o.Repeated = func(err error) {
			fmt.Fprintln(stderr, err)
			stderr.Flush() // a reader that is only slow misses no finding
		}
		o.CutOff = o.Repeated
	}
	if c.Anchor != "" {
		o.Spare = append(o.Spare, c.Anchor)
	}
	for _, path := range c.File {
		o.Spare = append(o.Spare, path, audit.SealsOf(path))
	}
	if err := cmp.Or(o.CheckStretch(), o.CheckNames()); err != nil { // a mistake of usage, whether or not the inputs can be opened
		return usageError{err}
	}
	if o.Trust, err = readTrust(genesis, genesisFile, c.Anchor); err != nil {
		return err
	}
	for _, path := range c.File {
		file, err := audit.OpenFile(path)
		if err != nil {
			return err
		}
		defer file.Close()
		o.Sources = append(o.Sources, file)
	}
	run := audit.Run
	if c.online() || c.signs() {
		key, err := config.LoadKey(keyFile, config.Auditor)
		if err != nil && c.signs() {
			return fmt.Errorf("results are signed and joined with an auditor's key: %w", err)
		} else if err != nil {
			return fmt.Errorf("an audit needs an auditor's key, or an exported --file: %w", err)
		}
		o.Key = key.Private()
	}
	if c.Join {
		run = func(ctx context.Context, o audit.Options) (*audit.Report, error) {
			return audit.Join(ctx, o, c.Results)
		}
	} else if c.online() {
		network := audit.Dial(genesis, o.Key, c.Address)
		defer network.Close()
		network.Patience = c.Patience
		o.Sources, run = append(o.Sources, network.Sources(c.Validator...)...), network.Audit
	}
	go garbage.Limit(ctx, 0)
	report, err := run(ctx, o)
	if fault := new(audit.Fault); errors.As(err, &fault) && out.JSON {
		return errors.Join(err, out.print(map[string]any{"error": err.Error(), "first_bad_position": fault.Position, "fault": fault}, ""))
	} else if errors.Is(err, audit.ErrNoLink) && c.Anchor == "" {
		return fmt.Errorf("%w; if no validator has its founding key any more, give --anchor", err)
	} else if report == nil {
		return err
	}
	return errors.Join(out.print(report, "%s", auditText(report)), err) // repeated keys fail an audit, but do not end it
}

// auditProgress returns a callback that writes a line to standard error every few seconds.
func auditProgress() func(audit.Progress) {
	var last audit.Progress
	var at time.Time
	return func(p audit.Progress) {
		if at.IsZero() || p.Position-last.Position >= ledger.PositionStep { // which a restart order has left out
			last, at = p, time.Now()
		} else if passed := time.Since(at); passed >= 2*time.Second {
			goal := ""
			if p.Goal >= p.Height {
				goal = fmt.Sprintf(" of %d (%d%%)", p.Goal, 100*p.Height/p.Goal)
			}
			fmt.Fprintf(stderr, "block %d%s, position %d, %.0f entries/s\n",
				p.Height, goal, p.Position, float64(p.Position-last.Position)/passed.Seconds())
			last, at = p, time.Now()
		}
	}
}

func auditText(r *audit.Report) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	verdict := "is correct"
	if len(r.Repeats) > 0 {
		verdict = "is sealed and adds up, but has repeated keys"
	}
	fmt.Fprintf(w, "The log of %s %s.\n", strings.Join(r.Sources, " and "), verdict)
	fmt.Fprintf(w, "position\t%d (block %d, epoch %d)\n", r.Position, r.Height, r.Epoch)
	if r.From != nil {
		fmt.Fprintf(w, "after\t%d (a checkpoint at block %d: nothing before it was checked or is counted)\n", r.From.Position, r.From.Height)
	}
	if r.ResumedAt > 0 {
		fmt.Fprintf(w, "resumed at\t%d (validators were not asked again for what came before)\n", r.ResumedAt)
	}
	fmt.Fprintf(w, "transfers\t%d, of which %d posted\n", r.Transfers, r.Posted)
	fmt.Fprintf(w, "outstanding\t%s (issued %s, redeemed %s)\n", r.Outstanding, r.Issued, r.Redeemed)
	if r.Held != (ledger.Money{}) {
		fmt.Fprintf(w, "of which held\t%s\n", r.Held)
	}
	if len(r.Suspended) > 0 {
		fmt.Fprintf(w, "suspended\t%s\n", strings.Trim(fmt.Sprint(r.Suspended), "[]"))
	}
	if r.Embargoed > 0 {
		fmt.Fprintf(w, "embargoes\t%d\n", r.Embargoed)
	}
	if r.LogHash != (canon.Hash{}) {
		fmt.Fprintf(w, "log hash\t%s\n", r.LogHash)
	}
	fmt.Fprintf(w, "network\t%s\n", r.Network)
	for _, warning := range r.Warnings {
		fmt.Fprintf(w, "warning\t%s\n", warning)
	}
	for _, repeats := range r.Repeats {
		fmt.Fprintf(w, "\nKeys that processor %d used again (%d of %d)\n\nposition\tfirst at\tkey\n", repeats.Processor, len(repeats.Listed), repeats.Count)
		for _, repeat := range repeats.Listed {
			fmt.Fprintf(w, "%d\t%d\t%s\n", repeat.Position, repeat.First, repeat.Key)
		}
	}
	if n := r.Net; n != nil {
		standing := "so far"
		if n.Closed {
			standing = "final"
		}
		fmt.Fprintf(w, "\nNet positions over positions %d to %d (%s)\n\npayer\tpayee\tsent\treturned\tnet\n", n.First, n.Last, standing)
		for _, p := range n.Pairs {
			fmt.Fprintf(w, "%d\t%d\t%s\t%s\t%s\n", p.Payer, p.Payee, p.Sent, p.Returned, p.Net)
		}
		fmt.Fprint(w, "\nprocessor\tsent\treceived\tnet\n")
		for _, p := range n.Processors {
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\n", p.Processor, p.Sent, p.Received, p.Net)
		}
	}
	_ = w.Flush() // a strings.Builder cannot fail
	return text.String()
}
