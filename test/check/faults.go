package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// faults are what the validators go through. Each returns with everything running, honest and connected again.
// None puts more than f validators among those that lie or have forgotten votes, since nothing is promised then.
var faults = map[string]func(*fleet, context.Context) error{
	"kill":       (*fleet).killSome,
	"leaders":    (*fleet).killLeaders,
	"committee":  (*fleet).killCommittee,
	"halt":       (*fleet).killTooMany,
	"pause":      (*fleet).pauseSome,
	"wipe":       (*fleet).wipeSome,
	"rollback":   (*fleet).rollBackSome,
	"damage":     (*fleet).damageSome,
	"full":       (*fleet).fillDisks,
	"rolling":    (*fleet).restartInTurn,
	"blackout":   (*fleet).blackOut,
	"amnesia":    (*fleet).blackOutAndForget,
	"staged":     (*fleet).blackOutInStages,
	"marooned":   (*fleet).maroonGateways,
	"cut":        (*fleet).cutOffSome,
	"split":      (*fleet).split,
	"liars":      (*fleet).corruptOperators,
	"captured":   (*fleet).captureCommittee,
	"stranded":   (*fleet).strand,
	"old-folder": (*fleet).offerOldFolder,
	"overload":   (*fleet).overload,
	"scheme":     (*fleet).govern,
	"stuck":      (*fleet).stickCommittee,
}

var (
	errSkipped     = errors.New("SKIPPED")
	errNoNamespace = fmt.Errorf("%w, for want of namespaces", errSkipped)
)

func (f *fleet) tolerated() int { return (len(f.validators) - 1) / 3 }

func (f *fleet) draw(n int) []int {
	return slices.Sorted(slices.Values(f.rng.Perm(len(f.validators))[:n]))
}

func (f *fleet) processes(ids []int) (chosen []*process) {
	for _, id := range ids {
		chosen = append(chosen, f.validators[id])
	}
	return chosen
}

// those picks validators by their status, up to the number that the fleet tolerates.
func (f *fleet) those(ctx context.Context, pick func(status) bool) (ids []int) {
	for id, s := range f.net.statuses(ctx) {
		if s.Voting && pick(s) && len(ids) < f.tolerated() {
			ids = append(ids, id)
		}
	}
	return ids
}

func leads(s status) bool { return s.LeadsSeal || s.LeadsCommittee }

func (f *fleet) linger(ctx context.Context) {
	sleep(ctx, time.Duration(1000+f.rng.IntN(4000))*time.Millisecond)
}

// carryOn keeps a fault that the fleet tolerates in place until a transfer has committed in spite of it.
func (f *fleet) carryOn(ctx context.Context, despite string) {
	f.linger(ctx)
	f.awaitCommit(ctx, "despite "+despite, false)
}

func (f *fleet) killFor(ctx context.Context, what string, ids []int) error {
	f.rec.fault("kill %s: %v", what, ids)
	kill(f.processes(ids)...)
	f.carryOn(ctx, "the death of "+what)
	return each(f.validators, (*process).start)
}

// killSome takes a quarter. With a whole third gone at random, no committee need have a quorum for several epochs.
func (f *fleet) killSome(ctx context.Context) error {
	return f.killFor(ctx, "a quarter", f.draw(len(f.validators)/4))
}

func (f *fleet) killLeaders(ctx context.Context) error {
	return f.killFor(ctx, "the leaders", f.those(ctx, leads))
}

func (f *fleet) killCommittee(ctx context.Context) error {
	c := f.rng.IntN(f.committees)
	return f.killFor(ctx, "a committee", f.those(ctx, func(s status) bool { return s.Committee == c }))
}

func (f *fleet) killTooMany(ctx context.Context) error {
	ids := f.draw(len(f.validators) / 2)
	f.rec.fault("kill half: %v", ids)
	kill(f.processes(ids)...)
	f.linger(ctx)
	return each(f.validators, (*process).start)
}

func (f *fleet) pauseSome(ctx context.Context) error {
	for _, ids := range [][]int{f.those(ctx, leads), f.draw(len(f.validators) / 2)} {
		f.rec.fault("pause %v", ids)
		err := each(f.processes(ids), (*process).pause)
		f.linger(ctx)
		if err = errors.Join(err, each(f.processes(ids), (*process).resume)); err != nil {
			return err
		}
	}
	return nil
}

// restart kills validators, changes their disks, and starts them.
func (f *fleet) restart(what string, ids []int, change func(*process) error) error {
	f.rec.fault("%s %v", what, ids)
	kill(f.processes(ids)...)
	f.disks = append(f.disks, ids...)
	return errors.Join(each(f.processes(ids), change), each(f.processes(ids), (*process).start))
}

// forget is a restart after which the validators have much to catch up on, and the others go on sealing.
func (f *fleet) forget(ctx context.Context, what string, ids []int, change func(*process) error) error {
	kill(f.processes(ids)...)
	f.watchRejoin(ctx, ids)
	return f.restart(what, ids, change)
}

// wipeSome also kills the wiped validators once more while they catch up.
func (f *fleet) wipeSome(ctx context.Context) error {
	ids := f.draw(len(f.validators) / 4)
	err := f.forget(ctx, "wipe", ids, (*process).wipe)
	sleep(ctx, time.Duration(f.rng.IntN(1500))*time.Millisecond)
	return errors.Join(err, f.restart("interrupt", ids[:len(ids)/2], leaveAlone))
}

// takeBackups returns once the validators vote again, and the backups have grown old.
func (f *fleet) takeBackups(ctx context.Context, ids []int) error {
	err := f.restart("back up", ids, (*process).backUp)
	f.awaitVoters(ctx)
	f.linger(ctx)
	return err
}

func (f *fleet) rollBackSome(ctx context.Context) error {
	ids := f.draw(f.tolerated())
	return errors.Join(f.takeBackups(ctx, ids), f.forget(ctx, "roll back", ids, (*process).rollBack))
}

func (f *fleet) damageSome(ctx context.Context) error {
	rng := f.options.rng(fmt.Sprint("damage", f.rng.Uint64())) // the number of files must not change later draws
	return f.forget(ctx, "damage", f.draw(len(f.validators)/4), func(p *process) error { return p.damage(rng) })
}

// fillDisks requires a clean stop, and then starts the validators on what they had written.
func (f *fleet) fillDisks(ctx context.Context) error {
	if f.firewall == nil {
		return errNoNamespace
	}
	ids := f.draw(len(f.validators) / 4)
	if err := f.restart("give small disks to", ids, (*process).moveToMemory); err != nil {
		return err
	}
	f.awaitVoters(ctx)
	f.rec.fault("fill the disks of %v", ids)
	if err := each(f.processes(ids), (*process).fillDisk); err != nil {
		return err
	}
	if err := f.awaitStop(ctx, ids, "on a full disk", (*process).keepFull); err != nil {
		return err
	}
	f.carryOn(ctx, "full disks")
	return f.restart("make room for", ids, (*process).moveBack)
}

// awaitStop expects validators to end, and calls meanwhile for each until they all have.
func (f *fleet) awaitStop(ctx context.Context, ids []int, why string, meanwhile func(*process) error) (err error) {
	f.expect(ctx, "validators stop "+why, func(ctx context.Context, o *op) {
		for running := ids; err == nil && len(running) > 0 && sleep(ctx, 50*time.Millisecond); {
			err = each(f.processes(ids), meanwhile)
			running = slices.DeleteFunc(slices.Clone(running), func(id int) bool { return !f.validators[id].isRunning() })
			o.Failure = fmt.Sprint("for ", running)
		}
	})
	return err
}

func leaveAlone(*process) error { return nil }

// restartInTurn is the operators' guide's upgrade, a quarter at a time.
func (f *fleet) restartInTurn(ctx context.Context) error {
	for ids := range slices.Chunk(f.rng.Perm(len(f.validators)), len(f.validators)/4) {
		f.rec.fault("stop and start %v", ids)
		err := each(f.processes(ids), (*process).terminate)
		err = errors.Join(err, f.awaitStop(ctx, ids, "on SIGTERM", leaveAlone))
		if err = errors.Join(err, each(f.validators, (*process).start)); err != nil || !f.awaitVoters(ctx) {
			return err
		}
	}
	return nil
}

// outage kills every validator and gateway at once, and starts them in a random order.
func (f *fleet) outage(meanwhile func() error) error {
	f.gatewayFaults.Lock()
	defer f.gatewayFaults.Unlock()
	f.rec.fault("kill everything")
	all := f.all()
	kill(all...)
	f.noteInterrupted()
	f.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return errors.Join(meanwhile(), each(all, (*process).start))
}

// blackOut strikes a second time during the recovery.
func (f *fleet) blackOut(ctx context.Context) error {
	nothing := func() error { return nil }
	err := f.outage(nothing)
	f.linger(ctx)
	return errors.Join(err, f.outage(nothing))
}

// blackOutAndForget brings f validators back from a blackout with old or empty disks.
func (f *fleet) blackOutAndForget(ctx context.Context) error {
	ids := f.draw(f.tolerated())
	old, empty := ids[:len(ids)/2], ids[len(ids)/2:]
	return errors.Join(f.takeBackups(ctx, old), f.outage(func() error {
		f.rec.fault("roll back %v, and wipe %v", old, empty)
		f.disks = append(f.disks, ids...)
		f.liars = append(f.liars, old...) // an undetected rollback counts as lying
		return errors.Join(each(f.processes(old), (*process).rollBack), each(f.processes(empty), (*process).wipe))
	}))
}

// blackOutInStages stops the log, and then kills the survivors in two more steps, so that three groups stop in three views
// of the seal. A quorum returns, but of no group the f+1 that could leave its view by themselves.
func (f *fleet) blackOutInStages(ctx context.Context) error {
	const stage = 15 * time.Second // after 5 s, the groups are still near enough to meet by complaining
	ids, tolerated := f.rng.Perm(len(f.validators)), f.tolerated()
	first, last := len(ids)-(len(ids)+tolerated)/2, len(ids)-tolerated-1
	var returning []int
	for i, group := range [][]int{ids[:first], ids[first:last], ids[last:]} {
		if i > 0 {
			sleep(ctx, stage)
		}
		f.rec.fault("kill, in stages: %v", group)
		kill(f.processes(group)...)
		returning = append(returning, group[:min(len(group), tolerated)]...)
	}
	f.rec.fault("start only %v", returning)
	if err := each(f.processes(returning), (*process).start); err != nil {
		return err
	}
	f.awaitCommit(ctx, "after a blackout in stages, before the last return", false)
	return each(f.validators, (*process).start)
}

// maroonGateways cuts one gateway of each processor off from every validator, while clients go on reading from it and the
// log grows. No other fault lasts long enough to show a gateway that passes off the past as the present.
func (f *fleet) maroonGateways(ctx context.Context) error {
	if f.firewall == nil {
		return errNoNamespace
	}
	f.gatewayFaults.Lock() // a gateway that is started meanwhile knows that it is behind
	defer f.gatewayFaults.Unlock()
	var gateways, validators side
	for id, v := range f.validators {
		validators.add(v, f.net.genesis.Validators[id].Address)
	}
	for _, c := range f.clients {
		gateways.add(c.gateways[1-c.current.Load()].process, "")
	}
	f.rec.fault("cut one gateway of each processor off from all validators")
	return f.whileCut(gateways, validators, false, func() { sleep(ctx, maxLag+4*time.Second) })
}

// partition puts ids and every second gateway on one side, and calls during. Clients still reach all gateways.
func (f *fleet) partition(ids []int, both bool, during func()) error {
	var these, others side
	for id, v := range f.validators {
		s := &others
		if slices.Contains(ids, id) {
			s = &these
		}
		s.add(v, f.net.genesis.Validators[id].Address)
	}
	for _, c := range f.clients {
		which := f.rng.IntN(2)
		these.add(c.gateways[which].process, "")
		others.add(c.gateways[1-which].process, "")
	}
	f.rec.fault("cut off %v (both ways: %t)", ids, both)
	return f.whileCut(these, others, both, during)
}

// whileCut keeps a cut in place for as long as a call lasts.
func (f *fleet) whileCut(these, others side, both bool, call func()) error {
	if err := f.firewall.cut(these, others, both); err != nil {
		return err
	}
	call()
	if !f.firewall.dropped() {
		return errors.New("the firewall dropped nothing")
	}
	return f.firewall.heal()
}

func (f *fleet) cutOffSome(ctx context.Context) error {
	if f.firewall == nil {
		return errNoNamespace
	}
	return f.partition(f.draw(len(f.validators)/4), true, func() { f.carryOn(ctx, "a cut") })
}

// split moves through three partitions without a pause.
func (f *fleet) split(ctx context.Context) error {
	if f.firewall == nil {
		return errNoNamespace
	}
	linger := func() { f.linger(ctx) }
	return errors.Join(
		f.partition(f.draw(len(f.validators)/2), true, linger),
		f.partition(f.draw(f.tolerated()), false, linger),
		f.partition(f.draw(f.tolerated()+1), true, linger))
}

// corruptOperators has as many operators lie as a committee tolerates.
func (f *fleet) corruptOperators(ctx context.Context) error {
	operators := f.rng.Perm(f.committeeSize)[:(f.committeeSize-1)/3]
	var ids []int
	for id, v := range f.net.genesis.Validators {
		if slices.Contains(operators, v.Operator) {
			ids = append(ids, id)
		}
	}
	return f.lie(ctx, ids, f.lies, true)
}

// captureCommittee has a whole committee lie.
func (f *fleet) captureCommittee(ctx context.Context) error {
	c := f.rng.IntN(f.committees)
	return f.lie(ctx, f.those(ctx, func(s status) bool { return s.Committee == c }), f.lies, false)
}

func (f *fleet) startLiar(v *process, lies []string) error {
	return v.startAs(slices.Concat([]string{f.liar}, v.command[1:], []string{"--lie", strings.Join(lies, ",")}))
}

// lie replaces validators with liars. It kills honest leaders, so that liars get to lead, and splits the network.
// If the liars are few enough in each committee, transfers must keep to the bound.
func (f *fleet) lie(ctx context.Context, ids []int, lies []string, bounded bool) error {
	if f.liar == "" {
		return fmt.Errorf("%w, for want of a liar", errSkipped)
	}
	f.rec.fault("liars: %v", ids)
	f.liars = append(f.liars, ids...)
	kill(f.processes(ids)...)
	for _, v := range f.processes(ids) {
		own := slices.Clone(lies)
		f.rng.Shuffle(len(own), func(i, j int) { own[i], own[j] = own[j], own[i] })
		own = own[:1+f.rng.IntN(min(3, len(own)))]
		if err := f.startLiar(v, own); err != nil {
			return err
		}
	}
	f.carryOn(ctx, "liars")
	for range 2 {
		honest := f.processes(slices.DeleteFunc(f.those(ctx, leads), func(id int) bool { return slices.Contains(ids, id) }))
		f.rec.fault("restart %d honest leaders", len(honest))
		kill(honest...)
		if err := each(honest, (*process).start); err != nil {
			return err
		}
		f.carryOn(ctx, "liars that may lead")
		if bounded && f.awaitVoters(ctx, ids...) {
			f.timeProbes(ctx, "among liars")
		}
	}
	if f.firewall != nil {
		if err := f.partition(f.draw(len(f.validators)/2), true, func() { f.linger(ctx) }); err != nil {
			return err
		}
		f.carryOn(ctx, "liars, after a split")
	}
	f.rec.fault("the liars turn honest")
	kill(f.processes(ids)...)
	return each(f.validators, (*process).start)
}
