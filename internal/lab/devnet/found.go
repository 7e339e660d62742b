package devnet

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// founding is everything that fixes a test network. The same founding gives the same genesis anywhere.
type founding struct {
	name   string
	seed   string // of every key
	date   time.Time
	shape  Shape
	params ledger.Params
	sites  []site // by validator
	plan   Plan
}

// site is where a validator can be reached.
type site struct{ region, address string }

func (f *founding) key(role config.Role, n int) *config.Key {
	derive := func(use string) canon.Hex {
		seed := canon.Sum("test key", fmt.Appendf(nil, "%q %s %d %s", f.seed, role, n, use))
		return seed[:]
	}
	key := config.NewKey(role)
	if key.Seed = derive("identity"); role == config.Validator {
		key.VoteSeed = derive("vote")
	}
	return key
}

func (f *founding) party(name string, role config.Role, n int) ledger.Party {
	key := f.key(role, n)
	party := ledger.Party{Name: name, Key: key.Public()}
	if role == config.Processor {
		memo, _ := key.LongTerm().Memo() // a key in memory cannot fail to sign
		party.MemoKey = memo.Public()
	}
	return party
}

// operators deals validators to operators one region after another, so that every operator has the same
// number in all, and in each region, give or take one.
func operators(sites []site, count int) []uint16 {
	order := make([]int, len(sites))
	for id := range order {
		order[id] = id
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(sites[a].region, sites[b].region) })
	operatorOf := make([]uint16, len(sites))
	for i, id := range order {
		operatorOf[id] = uint16(i % count)
	}
	return operatorOf
}

func (f *founding) genesis() (*ledger.Genesis, error) {
	processors, accounts := int(or(f.shape.Processors, 4)), or(f.shape.Accounts, 100_000)
	g := &ledger.Genesis{
		Version: ledger.GenesisVersion, Name: f.name, Params: f.params, Threshold: uint16(2*min(processors, len(f.sites))/3 + 1),
		Currency: or(f.shape.Currency, "EUR:2"), TimeLimit: or(f.shape.TimeLimit, ledger.DefaultTimeLimit),
		Protocol: or(f.shape.Protocol, ledger.LatestProtocol), Founded: f.date.UnixNano(), TrustPeriod: f.shape.trustPeriod(),
		Quota:      f.shape.quota(f.params),
		Authority:  f.party("authority", config.Processor, int(ledger.Authority)),
		Auditors:   []ledger.Party{f.party("auditor", config.Auditor, 0)},
		Validators: make([]ledger.Validator, len(f.sites)),
	}
	for p := range processors {
		g.Operators = append(g.Operators, f.party(fmt.Sprint("operator-", p), config.Operator, p))
		g.Processors = append(g.Processors, ledger.Processor{
			Party:          f.party(fmt.Sprint("processor-", p), config.Processor, p),
			Accounts:       uint32((accounts + int64(processors-1-p)) / int64(processors)), // the first get any remainder
			OpeningBalance: or(f.shape.OpeningBalance, 100_000),
		})
	}
	operatorOf := operators(f.sites, processors)
	err := each(len(f.sites), func(id int) error {
		g.Validators[id] = f.key(config.Validator, id).Describe(operatorOf[id], f.sites[id].region, f.sites[id].address)
		return nil
	})
	return g, cmp.Or(err, g.Check())
}

// unfinished is present while a network is being founded. Nothing in such a folder has ever run.
func (d Dir) unfinished() string { return d.path("", "founding") }

// founded reports whether the folder holds a network. It clears away one that was left unfinished, and
// refuses to touch anything else that is in the way.
func (d Dir) founded() (bool, error) {
	parts := []string{d.Genesis(), d.plan(), d.path("keys", ""), d.path("config", ""), d.path("data", "")}
	if exists(d.unfinished()) {
		var err error
		for _, part := range parts {
			err = errors.Join(err, os.RemoveAll(part))
		}
		return false, err
	}
	if exists(d.Genesis()) {
		return true, nil
	}
	if i := slices.IndexFunc(parts, exists); i >= 0 {
		return false, fmt.Errorf("%s exists, but %s does not: restore it, or name another folder", parts[i], d.Genesis())
	}
	return false, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// write founds the network in an empty folder. Of the validators, it creates those of the plan's own host.
func (f *founding) write(d Dir) error {
	g, err := f.genesis()
	if err != nil {
		return err
	}
	err = errors.Join(os.MkdirAll(string(d), 0o755), os.WriteFile(d.unfinished(), nil, 0o644),
		os.MkdirAll(d.path("keys", ""), 0o700), os.MkdirAll(d.path("config", ""), 0o755), os.MkdirAll(d.path("logs", ""), 0o755),
		durable.WriteJSON(d.plan(), &f.plan, 0o644),
		f.key(config.Auditor, 0).Write(d.AuditorKey()), writeToken(d.ConsoleToken()), f.writeProcessor(d, ledger.Authority))
	if err != nil {
		return err
	}
	err = each(len(g.Processors), func(p int) error {
		return errors.Join(f.writeProcessor(d, ledger.ProcessorID(p)), f.key(config.Operator, p).Write(d.OperatorKey(p)))
	})
	if err != nil {
		return err
	}
	if err := f.writeValidators(d, g); err != nil {
		return err
	}
	if err := config.WriteGenesis(d.Genesis(), g); err != nil {
		return err
	}
	if err := os.Remove(d.unfinished()); err != nil {
		return err
	}
	return d.sync()
}

// sync makes the founding durable. Were the mark of an unfinished one to come back after a power loss,
// the next start would clear away a live ledger.
func (d Dir) sync() error {
	paths := []string{d.Genesis(), d.plan(), string(d)}
	for _, folder := range []string{"keys", "config"} {
		files, _ := os.ReadDir(d.path(folder, ""))
		for _, file := range files {
			paths = append(paths, filepath.Join(d.path(folder, ""), file.Name()))
		}
		paths = append(paths, d.path(folder, ""))
	}
	return each(len(paths), func(i int) error {
		file, err := os.Open(paths[i])
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}

func (f *founding) writeProcessor(d Dir, p ledger.ProcessorID) error {
	token, grant, err := tokens.New("dev", tokens.AllScopes...)
	return errors.Join(err, f.key(config.Processor, int(p)).Write(d.ProcessorKey(p)),
		os.WriteFile(d.GatewayGrants(p), []byte(grant.Line()), 0o600), os.WriteFile(d.GatewayToken(p), []byte(token+"\n"), 0o600))
}

func writeToken(path string) error { return os.WriteFile(path, []byte(rand.Text()+"\n"), 0o600) }

// writeValidators creates this host's validators, and completes genesis with the hashes of the profiles on their disks.
func (f *founding) writeValidators(d Dir, g *ledger.Genesis) error {
	var own []ledger.ValidatorID
	var disks []string
	for i, placement := range f.plan.Validators {
		if id := ledger.ValidatorID(i); placement.Host == f.plan.Host {
			own, disks = append(own, id), append(disks, d.ValidatorData(id))
		}
	}
	if err := each(len(own), func(i int) error { return f.writeValidator(d, own[i]) }); err != nil {
		return err
	}
	_, codable := shares.CodeOf(g)
	return importProfiles(g, int(or(f.shape.ProfileBytes, 0)), codable && f.shape.Keep != nil && g.Protocol >= ledger.Protocol4, own, disks)
}

func (f *founding) writeValidator(d Dir, id ledger.ValidatorID) error {
	const up = Dir("..") // paths are relative to the configuration, so the folder can be moved
	settings := config.Node{
		ID: id, Genesis: up.Genesis(), Key: up.ValidatorKey(id), DataDir: up.ValidatorData(id),
		Listen: listenOn(f.sites[id].address), HTTP: listenOn(f.plan.Validators[id].Admin),
		WaiveSilent: or(f.shape.Protocol, ledger.LatestProtocol) >= ledger.Protocol6, // a trial's processors come and go with each bench
	}
	settings.Retention.Keep = f.shape.keep()
	return errors.Join(f.key(config.Validator, int(id)).Write(d.ValidatorKey(id)), settings.Write(d.ValidatorConfig(id)),
		store.Create(d.ValidatorData(id), store.Options{Owner: &id}))
}

// listenOn widens a named host to all interfaces, since on the host itself its name may mean loopback.
func listenOn(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && host != "localhost" && net.ParseIP(host) == nil {
		return ":" + port
	}
	return address
}

// each does n jobs, several at a time, and returns the first error.
func each(n int, job func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for i := range n {
		group.Go(func() error { return job(i) })
	}
	return group.Wait()
}
