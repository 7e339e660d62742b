package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Spread describes a test network on several machines. Every key derives from Seed, so each machine can
// found its own part with no word from the others, and anyone who knows the seed owns the network.
type Spread struct {
	// Hosts has a line "name region" or "name:port region" for each machine. # starts a comment.
	Hosts   string
	PerHost int
	Seed    string
	Shape   Shape // validators beyond its seats are reserves
	// Founded dates genesis. If it is zero, the clock is rounded down to half a trust period: machines then agree unless
	// such a boundary falls between them, and at least half of the period is left.
	Founded time.Time
}

// usualPort is the first of a host's ports. Each validator takes two.
const usualPort = 7400

// Found writes this machine's part of the network into d. A machine that only sends load or audits has
// no name.
func (s Spread) Found(d Dir, host string) error {
	f := founding{name: fmt.Sprintf("TEST ONLY: all keys derive from the seed %.64q", s.Seed), seed: s.Seed, shape: s.Shape}
	f.plan.Host = host
	if err := s.Shape.check(); err != nil {
		return err
	}
	f.date = cmp.Or(s.Founded, time.Now().Truncate(s.Shape.trustPeriod()/2))
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(s.Hosts), "\n") {
		if err := f.addHost(line, s.PerHost); err != nil {
			return fmt.Errorf("%w: hosts, line %d: %w", ErrShape, i+1, err)
		}
	}
	if host != "" && !f.plan.lists(host) {
		return fmt.Errorf("%w: %q is not one of the hosts", ErrShape, host)
	}
	if reserves := int64(len(f.sites)) - s.Shape.seats(); reserves < 0 || or(s.Shape.Reserves, reserves) != reserves {
		return fmt.Errorf("%w: the hosts have room for %d validators, not %d", ErrShape, len(f.sites), s.Shape.validators())
	}
	var err error
	if f.params, err = s.Shape.params(ledger.DefaultRound); err != nil {
		return err
	}
	if founded, err := d.founded(); err != nil {
		return err
	} else if founded {
		return fmt.Errorf("%s holds a network already", d)
	}
	return f.write(d)
}

func (p *Plan) lists(host string) bool {
	return slices.ContainsFunc(p.Validators, func(v Placement) bool { return v.Host == host })
}

func (f *founding) addHost(line string, validators int) error {
	line, _, _ = strings.Cut(line, "#")
	fields := strings.Fields(line)
	switch {
	case len(fields) == 0:
		return nil
	case len(fields) != 2:
		return errors.New("expected a name and a region")
	case f.plan.lists(fields[0]):
		return fmt.Errorf("%s is listed twice", fields[0])
	case len(f.sites)+validators > ledger.MaxValidators:
		return errors.New("too many validators")
	}
	name, port := fields[0], usualPort
	if host, text, err := net.SplitHostPort(name); err == nil {
		name = host
		if port, err = strconv.Atoi(text); err != nil || port < 1 || port+2*validators > 1<<16 {
			return fmt.Errorf("%q cannot be the first of %d ports", text, 2*validators)
		}
	}
	for i := range validators {
		f.sites = append(f.sites, site{region: fields[1], address: net.JoinHostPort(name, strconv.Itoa(port+2*i))})
		f.plan.Validators = append(f.plan.Validators, Placement{Host: fields[0], Admin: net.JoinHostPort(name, strconv.Itoa(port+2*i+1))})
	}
	return nil
}

// Group is some of the validators on this machine. They run in the background, with no parent to watch
// them, and are found again by their arguments.
type Group []Validator

// Group returns all of this machine's validators.
func (d Dir) Group() (Group, error) {
	plan, err := d.ReadPlan()
	if err != nil {
		return nil, fmt.Errorf("%s holds no network: %w", d, err)
	}
	if d, err = d.absolute(); err != nil {
		return nil, err
	}
	program, err := os.Executable()
	return d.validators(program, plan), err
}

// Where keeps the validators that answer with a status that matches.
func (g Group) Where(ctx context.Context, match func(*validator.Status) bool) (kept Group) {
	for i, status := range Statuses(ctx, g) {
		if status != nil && match(status) {
			kept = append(kept, g[i])
		}
	}
	return kept
}

// Running brings the PIDs up to date, and returns the processes that run.
func (g Group) Running() []*Process {
	processes := (&Manifest{Validators: g}).Processes()
	locate(processes)
	return slices.DeleteFunc(processes, func(p *Process) bool { return p.PID == 0 })
}

// With returns the group as run by another program, unless that is empty, and with further arguments.
func (g Group) With(program string, arguments []string) Group {
	g = slices.Clone(g)
	for i := range g {
		g[i].Command = slices.Concat([]string{cmp.Or(program, g[i].Command[0])}, g[i].Command[1:], arguments)
	}
	return g
}

// Start starts those that do not run, and returns when each answers for its status.
func (g Group) Start(ctx context.Context) error {
	g.Running()
	return each(len(g), func(i int) error {
		v := &g[i]
		if v.PID != 0 {
			return nil
		}
		if err := v.start(&syscall.SysProcAttr{Setsid: true}, func(*os.ProcessState) {}); err != nil {
			return err
		}
		return poll(ctx, 100*time.Millisecond, func() (bool, error) {
			_, err := Status(ctx, v.StatusURL)
			if !Alive(v.PID) {
				return false, v.lastWords()
			}
			return err == nil, nil
		})
	})
}

// End signals the validators, and waits until they are gone.
func (g Group) End(signal syscall.Signal) error { return end(g.Running(), signal) }

// Wipe kills the validators and empties their disks.
func (g Group) Wipe() error {
	if err := g.End(syscall.SIGKILL); err != nil {
		return err
	}
	return each(len(g), func(i int) error { return g[i].Wipe() })
}

// Pause freezes the validators for a time, or until ctx ends.
func (g Group) Pause(ctx context.Context, duration time.Duration) {
	running := g.Running()
	signalAll(running, syscall.SIGSTOP)
	defer signalAll(running, syscall.SIGCONT)
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// OperatedBy lists the founding validators of the first few operators. Unlike those that Choose draws,
// they stay evenly spread over the committees however the members move.
func OperatedBy(g *ledger.Genesis, operators int) (ids []ledger.ValidatorID, err error) {
	if operators < 1 || operators > len(g.Operators) {
		return nil, fmt.Errorf("there are %d operators, so %d cannot be chosen", len(g.Operators), operators)
	}
	for id, v := range g.Validators {
		if int(v.Operator) < operators {
			ids = append(ids, ledger.ValidatorID(id))
		}
	}
	return ids, nil
}

// Choose draws validators for a fault, from those that answer: perCommittee from each committee as it
// sits now, or else count from all.
func Choose(ctx context.Context, fleet []Validator, perCommittee, count int) ([]ledger.ValidatorID, error) {
	statuses := Statuses(ctx, fleet)
	epoch := Count(statuses).Epoch
	var chosen []ledger.ValidatorID
	taken := map[int]int{} // by committee
	for _, i := range rand.Perm(len(fleet)) {
		switch s := statuses[i]; {
		case s == nil:
		case perCommittee > 0 && s.Epoch != epoch:
			return nil, fmt.Errorf("validator %d is in epoch %d, not %d: try again", fleet[i].ID, s.Epoch, epoch)
		case len(chosen) < count || s.Committee >= 0 && taken[s.Committee] < perCommittee:
			chosen = append(chosen, fleet[i].ID)
			taken[s.Committee]++
		}
	}
	if len(chosen) < max(1, count, perCommittee*len(taken)) {
		return nil, fmt.Errorf("only %d validators could be chosen", len(chosen))
	}
	slices.Sort(chosen)
	return chosen, nil
}
