package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/stamp"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Options describe a network on this machine.
type Options struct {
	Dir   Dir
	Shape Shape
	// Gateways is how many of the first processors get one. Nil means all, up to four.
	Gateways *int64
	// Directory, if not empty, is the file by which those route ISO 20022 payments.
	Directory string
	// Bare leaves out the console and the authority's gateway.
	Bare bool
	// Progress hears of slow starts and of children that end.
	Progress io.Writer
}

const usualGateways = 4

// Local is a network whose processes are children of this one. It restarts none of them.
type Local struct {
	Manifest
	Dir     Dir
	Genesis *ledger.Genesis
	Resumed bool

	console  *Process
	progress io.Writer
	lock     *flock.Flock
	stopping atomic.Bool
	ended    map[*Process]*atomic.Bool // of every child

	renewing   sync.WaitGroup // see keepAnchor
	endRenewal context.CancelFunc
}

// Start founds a network, or resumes the one in the folder, and returns when transfers can commit. It switches one of a protocol
// that takes none, unless the Shape asks for that protocol.
func Start(ctx context.Context, options Options) (*Local, error) {
	if err := options.Shape.check(); err != nil && !exists(options.Dir.Genesis()) {
		return nil, err
	}
	if exists(options.Dir.Genesis()) && !exists(options.Dir.unfinished()) {
		if _, err := options.Dir.ReadGenesis(); err != nil { // before anything is written: it may be an older program's
			return nil, err
		}
	}
	if err := os.MkdirAll(string(options.Dir), 0o755); err != nil {
		return nil, err
	}
	d, err := options.Dir.absolute()
	if err != nil {
		return nil, err
	}
	l := &Local{Dir: d, progress: options.Progress, lock: flock.New(d.path("", "dev.lock")), ended: map[*Process]*atomic.Bool{}}
	patience, cancel := context.WithTimeout(ctx, 2*time.Second) // for a predecessor that was only just killed
	defer cancel()
	if locked, _ := l.lock.TryLockContext(patience, 50*time.Millisecond); !locked {
		return nil, fmt.Errorf("the network in %s is running already", d)
	}
	if err := l.start(ctx, options); err != nil {
		return nil, errors.Join(err, l.Stop())
	}
	return l, nil
}

func (l *Local) start(ctx context.Context, options Options) error {
	if err := os.RemoveAll(l.Dir.manifest()); err != nil {
		return err
	}
	if err := l.foundOrResume(options.Shape); err != nil {
		return err
	}
	if err := l.describe(options); err != nil {
		return err
	}
	if err := l.endLeftovers(); err != nil {
		return err
	}
	if err := l.vouch(); err != nil {
		return err
	}
	for i := range l.Validators {
		// A copy of the whole network has its trails with it, and those still tell an old data folder.
		if err := stamp.Adopt(l.Validators[i].DataDir, l.Validators[i].ID); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err := errors.Join(ctx.Err(), l.spawn(&l.Validators[i].Process)); err != nil {
			return err
		}
	}
	if err := l.awaitValidators(ctx); err != nil {
		return err
	}
	l.keepAnchor()
	if err := l.startServices(ctx); err != nil {
		return err
	}
	if options.Shape.Protocol == nil && !options.Bare {
		if err := l.switchIfOld(ctx); err != nil {
			return err
		}
	}
	return durable.WriteJSON(l.Dir.manifest(), &l.Manifest, 0o600)
}

func (l *Local) foundOrResume(shape Shape) (err error) {
	if l.Resumed, err = l.Dir.founded(); err != nil {
		return err
	}
	if !l.Resumed {
		if err := foundLocal(l.Dir, shape); err != nil {
			return err
		}
	}
	if l.Genesis, err = l.Dir.ReadGenesis(); err != nil {
		return err
	}
	if err := errors.Join(shape.Matches(l.Genesis), shape.checkKeep()); err != nil || !l.Resumed || shape.Keep == nil {
		return err
	}
	return each(len(l.Genesis.Validators), func(id int) error {
		return config.Change(l.Dir.ValidatorConfig(ledger.ValidatorID(id)), "retention.keep", shape.keep().String())
	})
}

func foundLocal(d Dir, shape Shape) error {
	if err := shape.check(); err != nil {
		return err
	}
	params, err := shape.params(paceFor(shape.validators(), runtime.GOMAXPROCS(0)))
	if err != nil {
		return err
	}
	validators := int(shape.validators())
	ports, err := ClaimPorts(d, 2+2*validators+int(or(shape.Processors, 4)))
	if err != nil {
		return err
	}
	f := founding{name: "local test network", seed: rand.Text() + rand.Text(), shape: shape, params: params, date: time.Now()}
	f.plan = Plan{Console: ports[0], Authority: ports[1], Gateways: ports[2+2*validators:]}
	for id := range validators {
		f.sites = append(f.sites, site{region: "local", address: ports[2+2*id]})
		f.plan.Validators = append(f.plan.Validators, Placement{Admin: ports[3+2*id]})
	}
	return f.write(d)
}

// describe fills in the manifest, but for the PIDs.
func (l *Local) describe(options Options) error {
	plan, err := l.Dir.ReadPlan()
	if err != nil {
		return err
	}
	if plan.Console == "" {
		return fmt.Errorf("the network in %s spans several hosts: run it with tidewater host", l.Dir)
	}
	gateways := or(options.Gateways, int64(min(usualGateways, len(plan.Gateways))))
	if gateways < 0 || gateways > int64(len(plan.Gateways)) {
		return fmt.Errorf("%w: --gateways must be from 0 to %d, the number of processors", ErrShape, len(plan.Gateways))
	}
	program, err := l.Dir.program()
	if err != nil {
		return err
	}
	l.Validators, l.Gateways = l.Dir.validators(program, plan), make([]Gateway, gateways)
	if l.Genesis.Protocol < ledger.Protocol6 { // 537f0ad may run here again, and could not read a file that had this setting
		for i := range l.Validators {
			l.Validators[i].Env = append(l.Validators[i].Env, "TIDEWATER_WAIVE_SILENT=true")
		}
	}
	for p := range l.Gateways {
		if l.Gateways[p], err = l.Dir.gateway(program, ledger.ProcessorID(p), plan.Gateways[p]); err != nil {
			return err
		}
		l.Gateways[p].Env = gatewayThreads(len(l.Gateways))
		if options.Directory != "" {
			l.Gateways[p].Command = append(l.Gateways[p].Command, "--directory", options.Directory)
		}
	}
	if options.Bare {
		return nil
	}
	authority, err := l.Dir.gateway(program, ledger.Authority, plan.Authority)
	if err != nil {
		return err
	}
	l.Authority, l.ConsoleURL, l.console = &authority, "http://"+plan.Console, l.describeConsole(program, plan.Console)
	l.ConsoleToken, err = readToken(l.Dir.ConsoleToken())
	return err
}

func (l *Local) describeConsole(program, address string) *Process {
	d := l.Dir
	command := []string{program, "console", "--genesis", d.Genesis(), "--listen", address,
		"--key-file", d.AuditorKey(), "--token-file", d.ConsoleToken()}
	for _, g := range l.Gateways {
		command = append(command, "--gateway", g.URL, "--search", g.URL+"="+d.GatewayToken(g.Processor))
	}
	for _, v := range l.Validators {
		command = append(command, fmt.Sprint(v.ID, "=", v.StatusURL))
	}
	return &Process{Command: command, Log: d.path("logs", "console.log")}
}

func (d Dir) gateway(program string, p ledger.ProcessorID, address string) (Gateway, error) {
	token, err := readToken(d.GatewayToken(p))
	return Gateway{Processor: p, URL: "http://" + address, Token: token, Process: Process{
		DataDir: d.GatewayData(p), Log: d.log("gateway", int(p)),
		Command: []string{program, "gateway", "--genesis", d.Genesis(), "--processor", strconv.Itoa(int(p)),
			fmt.Sprintf("--settlement-account=%d:0-%d", p, ledger.MaxAccounts-1), // a trial's accounts have no other owner
			"--key-file", d.ProcessorKey(p), "--token-file", d.GatewayGrants(p), "--data-dir", d.GatewayData(p), "--listen", address},
	}}, err
}

func readToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	token, _, _ := strings.Cut(string(text), "\n")
	return token, err
}

func (l *Local) everything() []*Process {
	if l.console == nil {
		return l.Processes()
	}
	return append(l.Processes(), l.console)
}

// endLeftovers stops what is left of an earlier run, such as a validator that was restarted by hand.
func (l *Local) endLeftovers() error {
	left := l.everything()
	locate(left)
	if left = slices.DeleteFunc(left, func(p *Process) bool { return p.PID == 0 }); len(left) > 0 {
		fmt.Fprintf(l.progress, "Stopping %d processes of an earlier run, such as %s.\n", len(left), left[0].name())
	}
	return end(left, syscall.SIGTERM)
}

func (l *Local) spawn(p *Process) error {
	ended := new(atomic.Bool)
	err := p.start(DieWithParent(), func(state *os.ProcessState) {
		ended.Store(true)
		time.Sleep(time.Second) // Ctrl-C reaches the children too, and some before Stop is called
		if !l.stopping.Load() {
			fmt.Fprintf(l.progress, "%s ended (%v), and stays down; its log is %s\n", p.name(), state, p.Log)
		}
	})
	if err == nil {
		l.ended[p] = ended
	}
	return err
}

// awaitValidators waits for enough validators to vote. A resumed network may do without some, whose
// disks may be damaged; in a new one, any that ends shows a mistake.
func (l *Local) awaitValidators(ctx context.Context) error {
	spare := 0
	if l.Resumed {
		spare = len(l.Validators) - ledger.Quorum(len(l.Validators))
	}
	lastWord := time.Now()
	return AwaitVoting(ctx, l.Validators, func(census Census) error {
		down := 0
		for i := range l.Validators {
			if p := &l.Validators[i].Process; l.ended[p].Load() {
				if down++; down > spare {
					return p.lastWords()
				}
			}
		}
		if time.Since(lastWord) > 5*time.Second {
			lastWord = time.Now()
			fmt.Fprintf(l.progress, "Waiting: %v.\n", census)
		}
		return nil
	})
}

func (l *Local) startServices(ctx context.Context) error {
	probes := map[*Process]string{}
	for _, g := range l.allGateways() {
		probes[&g.Process] = g.URL + "/readyz"
	}
	if l.console != nil {
		probes[l.console] = l.ConsoleURL
	}
	for p := range probes {
		if err := l.spawn(p); err != nil {
			return err
		}
	}
	return poll(ctx, 50*time.Millisecond, func() (bool, error) {
		for p, url := range probes {
			ended := l.ended[p].Load()
			if ended && p != l.console { // the ledger can do without that
				return false, p.lastWords()
			}
			if _, err := get(ctx, url); err == nil || ended {
				delete(probes, p)
			}
		}
		return len(probes) == 0, nil
	})
}

// Stop ends the children that still run. The ledger stays, and can be resumed.
func (l *Local) Stop() error {
	l.stopping.Store(true)
	if l.endRenewal != nil {
		l.endRenewal()
		l.renewing.Wait()
	}
	var running []*Process
	for p, ended := range l.ended {
		if !ended.Load() { // otherwise its PID may be another's by now
			running = append(running, p)
		}
	}
	return errors.Join(end(running, syscall.SIGTERM), l.lock.Close())
}
