// Command check holds a running network to the promises in its documents. It shares no code with the ledger: it
// drives the tidewater binary and HTTP, records all that clients send and get back while processes fail, and then
// judges the record. PROMISES.md lists the promises, and README.md the commands.
package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

const usage = `Usage: check [run|record|judge] [flags]

  run     Found a network on this machine, fault it under load, and judge the record (the default).
  record  Start gateways for the network in -dir, whose validators run elsewhere, and record into -out.
  judge   Judge the record in -out. Unless it has audits already, take them from the network in -dir.

`

const (
	module  = "github.com/tidewater-ledger/tidewater"
	allLies = "censor,equivocate,false-answers,fence,forge,slow,withhold"
)

type options struct {
	binary, liar, dir, out    string
	seed                      uint64
	rate, audits, rounds      int
	committees, committeeSize int
	epoch, duration, patience time.Duration
	horizon                   time.Duration
	faults, lies              []string
	validators                []int
	heavy, plain              bool
	choices                   choices
}

func (o *options) recordPath() string { return filepath.Join(o.out, "record.jsonl") }
func (o *options) stopPath() string   { return filepath.Join(o.out, "stop") }

// rng gives each purpose its own stream from the seed, so that timing in one does not change the draws of another.
func (o *options) rng(purpose string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, o.seed, " ", purpose))))
}

func main() {
	mode, args := "run", os.Args[1:]
	if len(args) > 0 && !strings.HasPrefix(args[0], "-") {
		mode, args = args[0], args[1:]
	}
	o, err := parse(mode, args)
	if err != nil {
		fmt.Fprintln(os.Stderr, "check:", err)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = modes[mode](ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "check:", err)
		os.Exit(1)
	}
}

var modes = map[string]func(context.Context, *options) error{"run": run, "record": record, "judge": judgeFolder}

func parse(mode string, args []string) (*options, error) {
	o := new(options)
	flags := flag.NewFlagSet("check", flag.ExitOnError)
	flags.Usage = func() {
		fmt.Fprint(flags.Output(), usage)
		flags.PrintDefaults()
	}
	flags.StringVar(&o.binary, "binary", "", "the tidewater `program` (run builds it by default)")
	flags.StringVar(&o.liar, "liar", "", "run: the tidewater-liar `program` (built unless -binary is given)")
	flags.StringVar(&o.dir, "dir", "", "record, judge: the network's `folder`")
	flags.StringVar(&o.out, "out", "", "the `folder` for the record, audits and logs (run: a temporary one, kept on failure)")
	flags.Uint64Var(&o.seed, "seed", rand.Uint64N(1e9), "decides the faults and the load, though not their timing; random if not given")
	flags.IntVar(&o.rate, "rate", 2000, "new transfers a second")
	flags.IntVar(&o.audits, "audits", 12, "how many validators to audit")
	flags.IntVar(&o.rounds, "rounds", 2, "run: how often to go through the faults")
	flags.IntVar(&o.committees, "committees", 4, "run: the number of committees")
	flags.IntVar(&o.committeeSize, "committee-size", 7, "run: validators in each")
	flags.DurationVar(&o.epoch, "epoch", 5*time.Second, "run: the length of an epoch")
	flags.DurationVar(&o.horizon, "horizon", 10*time.Second, "of one gateway of processor 2, and half the other's; or 0")
	flags.DurationVar(&o.duration, "duration", 5*time.Minute, "record: how long to send")
	flags.DurationVar(&o.patience, "patience", 2*time.Minute, "how long to wait for what is promised to happen")
	flags.Func("validators", "judge: `IDs` to audit first, with commas between them", func(list string) error {
		return json.Unmarshal([]byte("["+list+"]"), &o.validators)
	})
	all := slices.Sorted(maps.Keys(faults))
	usual := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == "stuck" })
	names := flags.String("faults", "", "run: which of "+strings.Join(all, ",")+" (by default all but stuck)")
	// This tries shards under faults: one such run had 464 large batches, where the usual load makes 29 to 40, and only in
	// overload. No reason is recorded for its being off. Turn it on after a change to how large batches travel. See
	// journal/independent-check.md.
	flags.BoolVar(&o.heavy, "heavy", false, "run: add a load that makes large batches; the default faults are then "+strings.Join(heavyFaults, ","))
	flags.BoolVar(&o.plain, "plain", false, "draw no option from the seed, except --forward and --access-log")
	lies := flags.String("lies", allLies, "run: what liars choose from")
	short := flags.Bool("short", false, "run: one round of every fault but overload, on 3 × 4")
	half := flags.Int("half", 0, "run: 1 or 2, to share the faults with another run")
	if err := flags.Parse(args); err != nil {
		return nil, err
	}
	o.faults, o.lies = strings.Split(*names, ","), strings.Split(*lies, ",")
	if *names == "" && o.heavy {
		o.faults = heavyFaults
	} else if *names == "" {
		o.faults = usual
	}
	if *short {
		o.faults = slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == "overload" })
		o.rounds, o.committees, o.committeeSize, o.rate, o.audits = 1, 3, 4, 600, 6
	}
	if *half == 1 {
		o.faults = o.faults[:len(o.faults)/2]
	} else if *half == 2 {
		o.faults = o.faults[len(o.faults)/2:]
	}
	switch {
	case modes[mode] == nil || flags.NArg() > 0:
		return nil, errors.New("the modes are run, record and judge, and come before the flags")
	case slices.ContainsFunc(o.faults, func(name string) bool { return faults[name] == nil }):
		return nil, fmt.Errorf("the faults are %s", strings.Join(all, ","))
	case *half < 0 || *half > 2:
		return nil, errors.New("the halves are 1 and 2")
	case o.audits < 2 || o.committeeSize < 4:
		return nil, errors.New("it takes at least two audits, and committees of four")
	case o.heavy && (mode != "run" || o.committeeSize <= openerID):
		return nil, errors.New("-heavy is for a run with committees of five or more")
	case mode != "run" && (o.binary == "" || o.dir == "" || o.out == ""):
		return nil, fmt.Errorf("%s needs -binary, -dir and -out", mode)
	}
	o.choices = o.choose()
	return o, nil
}

func run(ctx context.Context, o *options) (err error) {
	cannotCut := isolate()
	if cannotCut != nil {
		fmt.Printf("Nothing will be cut off, and no disk filled. Those take Linux, root, unshare, ip and nft: %v\n", cannotCut)
	}
	temporary := o.out == ""
	if temporary {
		if o.out, err = os.MkdirTemp("", "tidewater-check-"); err != nil {
			return err
		}
	}
	fmt.Printf("seed %d, %d × %d, in %s\n", o.seed, o.committees, o.committeeSize, o.out)
	if !o.plain {
		fmt.Println("options:", &o.choices)
	}
	if o.binary == "" {
		o.binary, o.liar = filepath.Join(o.out, "tidewater"), filepath.Join(o.out, "tidewater-liar")
		build := exec.CommandContext(ctx, "go", "build", "-o", o.out+"/", module+"/cmd/tidewater", module+"/cmd/tidewater-liar")
		if err := quietly(build); err != nil {
			return err
		}
	}
	if err = runLocal(ctx, o, cannotCut == nil); err == nil {
		err = judgeFolder(ctx, o)
	}
	if err != nil {
		return fmt.Errorf("seed %d, kept in %s: %w", o.seed, o.out, err)
	}
	if temporary {
		return os.RemoveAll(o.out)
	}
	return nil
}

func judgeFolder(ctx context.Context, o *options) error {
	n, err := openNetwork(o.binary, o.dir)
	if err != nil {
		return err
	}
	ops, err := readRecord(o.recordPath())
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(o.out, "audits", "audits.json")); err != nil {
		if err := collectAudits(ctx, o, n, o.validators); err != nil {
			return err
		}
	}
	e, err := readEvidence(ctx, o, n, ops)
	if err != nil {
		return err
	}
	j := judgeRecord(ops, e)
	j.known = func(rule string, met bool, verdict string) (string, error) {
		return expected.Judge("check/"+rule, met, verdict)
	}
	if !j.report(os.Stdout) {
		return errors.New("the record does not show the promises kept")
	}
	return nil
}
