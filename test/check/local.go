package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
)

const firstGroup = 40000

// A fleet is a network on this machine whose validators are the check's children.
type fleet struct {
	*load
	validators []*process
	rng        *rand.Rand
	firewall   *firewall // nil without the privilege
	liars      []int     // in the present fault
	disks      []int     // all whose disks were wiped, rolled back or damaged
	watchers   sync.WaitGroup

	interrupted []any // keys of the opener's underWay when everything was killed
}

// runLocal founds a network, takes it through the faults under load, and collects the evidence.
func runLocal(ctx context.Context, o *options, canCut bool) (err error) {
	o.dir = filepath.Join(o.out, "network")
	// With as many operators as seats in a committee, each has one seat in each.
	members, err := found(ctx, o.binary, o.dir, append([]string{
		"--committees", strconv.Itoa(o.committees),
		"--committee-size", strconv.Itoa(o.committeeSize), "--processors", strconv.Itoa(o.committeeSize),
		"--accounts", strconv.Itoa(150000 / o.committeeSize * o.committeeSize), "--epoch", o.epoch.String(), "--checkpoint-epochs", "2",
	}, o.choices.founding...)...)
	if err != nil {
		return err
	}
	n, err := openNetwork(o.binary, o.dir)
	if err != nil {
		return err
	}
	n.pruning = o.choices.pruning
	l, err := newLoad(o, n)
	if err != nil {
		return err
	}
	fmt.Printf("rounds of %v, and a window of %d\n", n.genesis.Params.Round, n.genesis.Params.Window)
	f := &fleet{load: l, rng: o.rng("validators")}
	for id, m := range members {
		name := fmt.Sprintf("validator-%d", id)
		if !o.plain {
			m.Command = append(m.Command, o.choices.validators[id]...)
		}
		f.validators = append(f.validators, &process{
			name: name, command: m.Command, dataDir: m.DataDir, logPath: filepath.Join(o.dir, "logs", name+".log"), rec: l.rec,
		})
	}
	if canCut {
		f.firewall = new(firewall)
		for i, p := range f.all() {
			p.group = firstGroup + uint32(i)
		}
	}
	defer func() {
		kill(f.validators...)
		err = errors.Join(err, l.close())
	}()
	// This start follows the one that founded the network, and no gateway runs yet to consent to it.
	first := func(p *process) error { return p.startAs(append(slices.Clone(p.command), "--waive-silent")) }
	if err := errors.Join(each(f.validators, first), l.start(ctx)); err != nil {
		return err
	}
	if err := f.endure(ctx); err != nil {
		return err
	}
	if err := l.finish(ctx); err != nil {
		return err
	}
	l.stopAll()
	kill(l.gateways()...)
	return collectAudits(ctx, o, n, f.disks)
}

func (f *fleet) all() []*process { return append(slices.Clone(f.validators), f.gateways()...) }

// endure injects the faults one after another, in an order drawn from the seed. After each, the network must
// recover by itself; if it does not, the record says so, and there is no point in more.
func (f *fleet) endure(ctx context.Context) error {
	defer f.watchers.Wait()
	if !f.awaitCommit(ctx, "at the start", false) {
		return nil
	}
	for range f.rounds {
		for _, i := range f.rng.Perm(len(f.faults)) {
			name := f.faults[i]
			recovered := f.watchShards(ctx, name)
			if err := faults[name](f, ctx); errors.Is(err, errSkipped) {
				f.rec.say("%s: %v", name, err)
				continue
			} else if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			if !f.awaitVoters(ctx) || !f.awaitCommit(ctx, "after "+name, true) {
				return nil
			}
			f.timeProbes(ctx, "after "+name)
			if !f.awaitInterrupted(ctx) {
				return nil
			}
			recovered()
			f.collectAccusations(ctx, f.liars)
			f.liars = nil
			f.rec.say("recovered, at position %d", f.rec.position())
		}
	}
	return nil
}
