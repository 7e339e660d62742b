package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("host", "Run this machine's part of a test network that spans many.", &hostCommand{})
}

type hostCommand struct {
	Dir devnet.Dir `default:".tidewater" help:"The network's folder on this machine."`

	Found   hostFoundCommand   `cmd:"" help:"Derive the network from a list of hosts and a seed. For tests only."`
	Start   hostStartCommand   `cmd:"" help:"Start validators in the background."`
	Stop    hostStopCommand    `cmd:"" help:"Stop validators cleanly."`
	Kill    hostKillCommand    `cmd:"" help:"End validators with SIGKILL."`
	Wipe    hostWipeCommand    `cmd:"" help:"Kill validators and empty their disks."`
	Pause   hostPauseCommand   `cmd:"" help:"Freeze validators for a time."`
	Status  hostStatusCommand  `cmd:"" help:"Count the voting validators on all hosts."`
	Choose  hostChooseCommand  `cmd:"" help:"Draw validators from every committee, as a list for --ids."`
	Sample  hostSampleCommand  `cmd:"" help:"Record the CPU, memory and traffic of this machine's validators."`
	Began   hostBeganCommand   `cmd:"" help:"Wait for the network's first blocks, and print their Unix time."`
	Profile hostProfileCommand `cmd:"" help:"Record a CPU profile of one of this machine's validators."`
}

type hostFoundCommand struct {
	Hosts   []byte `required:"" type:"filecontent" placeholder:"FILE" help:"A line 'name[:port] region' for each machine."`
	Name    string `help:"Which of them this is. Leave it out on a machine that only sends load."`
	Seed    string `required:"" help:"Every key derives from it: whoever knows it owns the network."`
	PerHost int    `default:"4" help:"Validators on each machine."`
	Founded moment `placeholder:"TIME" help:"The date of genesis, the same on every machine: Unix seconds or RFC 3339. Default: now, rounded down to half a trust period."`

	devnet.Shape `group:"Network"`
}

func (c *hostFoundCommand) Run(host *hostCommand, out *output) error {
	if err := checkFounded(c.Founded.Time); err != nil {
		return usageError{err}
	}
	spread := devnet.Spread{Hosts: string(c.Hosts), PerHost: c.PerHost, Seed: c.Seed, Shape: c.Shape, Founded: c.Founded.Time}
	if err := spread.Found(host.Dir, c.Name); err != nil {
		return shapeAsUsage(err)
	}
	g, err := host.Dir.ReadGenesis()
	if err != nil {
		return err
	}
	return out.print(map[string]any{"network": g.Hash(), "validators": len(g.Validators)},
		"Founded test network %v, of %d validators. Its keys are not secret.", g.Hash(), len(g.Validators))
}

// selection chooses some of this machine's validators, and a time to act on them. Every machine can be
// given the same one.
type selection struct {
	IDs        []ledger.ValidatorID `name:"ids" placeholder:"ID" xor:"which" help:"Only these validators, if they are here. Default: all here."`
	Except     []ledger.ValidatorID `placeholder:"ID" xor:"which" help:"All here but these."`
	LeaderOf   *int                 `placeholder:"COMMITTEE" xor:"which" help:"Only that committee's leader, if it is here."`
	SealLeader bool                 `xor:"which" help:"Only the seal's leader, if it is here."`
	At         moment               `placeholder:"TIME" help:"Wait until then: Unix seconds or RFC 3339."`
}

func (s *selection) act(ctx context.Context, host *hostCommand, out *output, verb string, action func(devnet.Group) error) error {
	group, err := host.Dir.Group()
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(s.At.Time)):
	}
	switch {
	case s.IDs != nil:
		group = slices.DeleteFunc(group, func(v devnet.Validator) bool { return !slices.Contains(s.IDs, v.ID) })
	case s.Except != nil:
		group = slices.DeleteFunc(group, func(v devnet.Validator) bool { return slices.Contains(s.Except, v.ID) })
	case s.LeaderOf != nil:
		group = group.Where(ctx, func(v *validator.Status) bool { return v.LeadsCommittee && v.Committee == *s.LeaderOf })
	case s.SealLeader:
		group = group.Where(ctx, func(v *validator.Status) bool { return v.LeadsSeal })
	}
	ids, at := []ledger.ValidatorID{}, time.Now()
	for _, v := range group {
		ids = append(ids, v.ID)
	}
	if err := action(group); err != nil {
		return err
	}
	return out.print(map[string]any{"validators": ids, "time": at}, "%s validators %v at %s.", verb, ids, at.Format("15:04:05.000"))
}

type hostStartCommand struct {
	selection
	Program   string   `type:"existingfile" placeholder:"PATH" help:"Run this in place of tidewater: another version, say."`
	Arguments []string `arg:"" optional:"" help:"Further arguments for each validator, after --."`
}

func (c *hostStartCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	return c.act(ctx, host, out, "Started", func(g devnet.Group) error { return g.With(c.Program, c.Arguments).Start(ctx) })
}

type hostStopCommand struct{ selection }

func (c *hostStopCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	return c.act(ctx, host, out, "Stopped", func(g devnet.Group) error { return g.End(syscall.SIGTERM) })
}

type hostKillCommand struct{ selection }

func (c *hostKillCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	return c.act(ctx, host, out, "Killed", func(g devnet.Group) error { return g.End(syscall.SIGKILL) })
}

type hostWipeCommand struct {
	selection
	Restart bool `help:"Start them again at once."`
}

func (c *hostWipeCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	return c.act(ctx, host, out, "Wiped", func(g devnet.Group) error {
		if err := g.Wipe(); err != nil || !c.Restart {
			return err
		}
		return g.Start(ctx)
	})
}

type hostPauseCommand struct {
	selection
	For time.Duration `default:"3s" help:"How long."`
}

func (c *hostPauseCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	return c.act(ctx, host, out, "Paused", func(g devnet.Group) error {
		g.Pause(ctx, c.For)
		return nil
	})
}

type hostStatusCommand struct {
	Wait time.Duration `help:"Wait up to this long for transfers to be able to commit."`
}

func (c *hostStatusCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	plan, err := host.Dir.ReadPlan()
	if err != nil {
		return err
	}
	if c.Wait > 0 {
		waiting, cancel := context.WithTimeout(ctx, c.Wait)
		defer cancel()
		err = devnet.AwaitVoting(waiting, plan.Fleet(), func(census devnet.Census) error {
			fmt.Fprintln(stderr, census)
			return nil
		})
		if err != nil {
			return fmt.Errorf("too few validators vote: %w", err)
		}
	}
	census := devnet.Count(devnet.Statuses(ctx, plan.Fleet()))
	return out.print(census, "%v", census)
}

type hostChooseCommand struct {
	PerCommittee int    `required:"" xor:"how" help:"This many at random from each committee, as they sit now."`
	Count        int    `required:"" xor:"how" help:"This many at random from all."`
	Operators    int    `required:"" xor:"how" help:"All of the first N operators. The network need not run."`
	Minority     bool   `required:"" xor:"how" help:"As many as each committee tolerates, with the seal's leader. Every validators' machine gives the same list."`
	Quarter      bool   `required:"" xor:"how" help:"A quarter of all, in the same way."`
	SealLeader   bool   `required:"" xor:"how" help:"The seal's leader alone."`
	Region       string `required:"" xor:"how" help:"All of this region. The network need not run."`

	Draw uint64 `help:"With --minority or --quarter, each number gives another list."`
}

func (c *hostChooseCommand) choose(ctx context.Context, dir devnet.Dir) ([]ledger.ValidatorID, error) {
	if c.Operators != 0 || c.Region != "" {
		g, err := dir.ReadGenesis()
		if err != nil {
			return nil, err
		}
		if c.Region != "" {
			return devnet.InRegion(g, c.Region)
		}
		return devnet.OperatedBy(g, c.Operators)
	}
	if c.Minority || c.Quarter || c.SealLeader {
		return c.chooseByPlan(ctx, dir)
	}
	plan, err := dir.ReadPlan()
	if err != nil {
		return nil, err
	}
	return devnet.Choose(ctx, plan.Fleet(), c.PerCommittee, c.Count)
}

func (c *hostChooseCommand) chooseByPlan(ctx context.Context, dir devnet.Dir) ([]ledger.ValidatorID, error) {
	group, err := dir.Group()
	if err != nil {
		return nil, err
	}
	placed, err := dir.ReadPlan()
	if err != nil {
		return nil, err
	}
	const others = 3 // since all on this machine may be catching up
	for fleet, i := placed.Fleet(), 0; i < others; i++ {
		group = append(group, fleet[rand.IntN(len(fleet))])
	}
	switch plan, err := group.Plan(ctx); {
	case err != nil:
		return nil, err
	case c.SealLeader:
		return []ledger.ValidatorID{plan.SealLeader}, nil
	case c.Quarter:
		return devnet.Quarter(&plan, c.Draw), nil
	default:
		return devnet.Minority(&plan, c.Draw), nil
	}
}

func (c *hostChooseCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	ids, err := c.choose(ctx, host.Dir)
	if err != nil {
		return err
	}
	return out.print(map[string]any{"validators": ids}, "%s", strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ","))
}

type hostSampleCommand struct {
	Out      string        `required:"" placeholder:"FILE" help:"Where to save the samples, for bench merge."`
	For      time.Duration `default:"24h" help:"How long. SIGINT and SIGTERM end it sooner."`
	Interval time.Duration `default:"2s" help:"The time between samples."`
}

func (c *hostSampleCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	if c.Interval <= 0 {
		return usagef("--interval must be positive")
	}
	g, err := host.Dir.ReadGenesis()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.For)
	defer cancel()
	samples, err := bench.Sample(ctx, host.Dir, c.Interval)
	if err != nil {
		return err
	}
	r := &result.Result{Network: g.Hash(), Hosts: []*result.Host{samples}}
	if err := r.Save(c.Out); err != nil {
		return err
	}
	cost := r.Summarize(result.Span{}).Cost
	return out.print(map[string]any{"validator_cost": cost}, "A validator: %v", cost)
}

type hostBeganCommand struct {
	Wait time.Duration `default:"90s" help:"How long to wait."`
}

func (c *hostBeganCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	plan, err := host.Dir.ReadPlan()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Wait)
	defer cancel()
	began, err := devnet.Began(ctx, plan.Fleet())
	if err != nil {
		return fmt.Errorf("no validator shows the network's first blocks: %w", err)
	}
	return out.print(map[string]any{"time": began}, "%d", began.Unix())
}

type hostProfileCommand struct {
	selection
	For time.Duration `default:"8s" help:"How long, from 1s to 9s."`
	Out string        `required:"" placeholder:"PREFIX" help:"The file is PREFIX-ID.pprof."`
}

func (c *hostProfileCommand) Run(ctx context.Context, host *hostCommand, out *output) error {
	if c.For < time.Second || c.For > 9*time.Second {
		return usagef("--for must be from 1s to 9s")
	}
	return c.act(ctx, host, out, "Profiled the first of", func(g devnet.Group) error {
		if len(g) == 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, c.For+3*time.Second)
		defer cancel()
		profile, err := g[0].Profile(ctx, c.For)
		if err != nil {
			return err
		}
		return os.WriteFile(fmt.Sprintf("%s-%d.pprof", c.Out, g[0].ID), profile, 0o644)
	})
}
