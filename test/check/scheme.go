package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	authorityID = 65535
	robbedID    = 1 // the processor whose key is taken to be stolen
)

// govern does what a scheme does when a processor's key is stolen, while that processor goes on sending. The authority
// freezes some accounts, and an amendment suspends the processor and replaces its key. Validators that have lost their
// disks must then learn all that from a checkpoint. One embargo stays for the faults that follow.
func (f *fleet) govern(ctx context.Context) error {
	dir, err := os.MkdirTemp(f.out, "scheme-")
	if err != nil {
		return err
	}
	authority, err := f.startAuthority(dir)
	if err != nil {
		return err
	}
	defer kill(authority.gateways[0].process)
	embargo := func(kind string, processors ...int) {
		f.expect(ctx, "the authority's order commits", func(ctx context.Context, _ *op) {
			for _, p := range processors {
				authority.settle(ctx, []transfer{{Key: authority.key(), To: fmt.Sprintf("%d:%d", p, hotAccounts-1), terms: terms{Kind: kind}}})
			}
		})
	}
	f.rec.fault("freeze accounts, and suspend processor %d and replace its key", robbedID)
	embargo("embargo", 0, robbedID, 2)
	drill := f.newDrill(authority)
	f.expect(ctx, "a closure commits", drill.closeAccount)
	if err := f.replaceKey(ctx, dir, authority.gateways[0], &drill.limits); err != nil {
		return err
	}
	f.expect(ctx, "the authority cleans up", drill.cleanUp)
	f.linger(ctx)
	if err := f.wipeSome(ctx); err != nil || !f.awaitVoters(ctx) {
		return err
	}
	f.expect(ctx, "payments meet the controls", drill.finish)
	f.rec.fault("reinstate processor %d", robbedID)
	embargo("lift", robbedID, 2)
	reinstate := &op{Kind: opAmend, Reinstated: []int{robbedID}, Limits: &limits{Processor: drill.limits.Processor}}
	if err := f.amend(ctx, dir, authority.gateways[0], reinstate, "--reinstate", strconv.Itoa(robbedID)); err != nil {
		return err
	}
	f.expect(ctx, "the authority releases the lost key's taggers", func(ctx context.Context, _ *op) {
		for ctx.Err() == nil && !authority.gateways[0].hasReleased(ctx, reinstate.Position) {
			sleep(ctx, 200*time.Millisecond)
		}
	})
	return nil
}

// isRelease reports whether an entry is the notice with which the authority follows the replacement of a key.
func (e *entry) isRelease() bool {
	return e.Kind == "" && e.From == fmt.Sprint(authorityID, ":0") && e.To == fmt.Sprint(robbedID, ":0") && e.Amount == "0" &&
		strings.HasPrefix(e.Reference, "taggers for ")
}

// hasReleased reports whether the authority's gateway shows a release after a position.
func (g *gateway) hasReleased(ctx context.Context, after uint64) bool {
	response, err := g.send(ctx, fmt.Sprintf("/v1/accounts/%d:0/statement?after=%d", authorityID, after), nil, nil)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var page struct{ Lines []struct{ Reference string } }
	_ = json.NewDecoder(response.Body).Decode(&page) // a problem has no lines
	return len(page.Lines) > 0 && strings.HasPrefix(page.Lines[0].Reference, "taggers for ")
}

func (f *fleet) startAuthority(dir string) (*client, error) {
	grants, err := os.ReadFile(grantsPath(filepath.Join(f.net.dir, "keys"), authorityID))
	if err = errors.Join(err, os.WriteFile(grantsPath(dir, authorityID), grants, 0o600)); err != nil {
		return nil, err
	}
	g, err := newGateway(f.net, f.rec, dir, authorityID, "")
	if err != nil {
		return nil, err
	}
	c := &client{processor: authorityID, gateways: [2]*gateway{g, g}, rec: f.rec, rng: f.options.rng(dir)}
	c.counter.Store(f.rec.position() << 32) // clear of the keys of an earlier round
	return c, g.start()
}

// replaceKey leaves the gateways running with the old key for a while, as a thief would, and then gives them the new one.
// Its amendment also sets limits.
func (f *fleet) replaceKey(ctx context.Context, dir string, through *gateway, set *limits) error {
	f.gatewayFaults.Lock()
	defer f.gatewayFaults.Unlock()
	name, robbed := fmt.Sprint("processor-", robbedID), f.clients[robbedID].gateways
	gateways := []*process{robbed[0].process, robbed[1].process}
	err := f.net.tidewater(ctx, new(any), "keygen", "processor", name, "--dir", dir, "--genesis", f.net.genesisPath())
	if err != nil {
		return err
	}
	o := &op{Kind: opAmend, Suspended: []int{robbedID}, Limits: set}
	err = f.amend(ctx, dir, through, o, "--suspend", strconv.Itoa(robbedID), "--rekey-processor", filepath.Join(dir, "descriptor.json"))
	if err != nil {
		return err
	}
	f.linger(ctx)
	kill(gateways...)
	f.rec.add(&op{Kind: opShutOut, Processor: robbedID, After: o.Position, Held: f.rec.position(), KeptKey: f.choices.keepsFormerKeys})
	former := filepath.Join(dir, "former.key")
	for _, g := range gateways {
		g.command = append(g.command, f.choices.afterRekey(former)...)
	}
	err = errors.Join(os.Link(f.net.keyPath(robbedID), former), os.Rename(filepath.Join(dir, "processor-"+name+".key"), f.net.keyPath(robbedID)))
	return errors.Join(err, each(gateways, (*process).start))
}

// amend goes through the operators' guide, and records o with the position at which the amendment was posted.
func (f *fleet) amend(ctx context.Context, dir string, through *gateway, o *op, changes ...string) error {
	run := func(answer any, args ...string) error {
		return f.net.tidewater(ctx, answer, slices.Concat([]string{"amend"}, args, []string{"--genesis", f.net.genesisPath()})...)
	}
	proposal := filepath.Join(dir, "proposal"+changes[0])
	err := run(new(any), append([]string{"propose", "--status", "http://" + f.net.admin[0], "--out", proposal, "--limit", o.Limits.flag()}, changes...)...)
	submit := []string{"submit", "--url", through.address, "--token", through.token, "--wait", "2m", proposal}
	for operator := range f.net.genesis.Threshold {
		key := filepath.Join(f.net.dir, "keys", fmt.Sprintf("operator-%d.key", operator))
		submit = append(submit, fmt.Sprint(proposal, "-", operator))
		err = errors.Join(err, run(new(any), "approve", proposal, "--key", key, "--out", submit[len(submit)-1]))
	}
	var r result
	o.Start = f.rec.now()
	if err = errors.Join(err, run(&r, submit...)); err != nil {
		return err
	}
	o.Position = r.Position
	f.rec.add(o)
	return nil
}

func (g *gateway) totals(ctx context.Context, minPosition uint64) {
	o := &op{Kind: opTotals, MinPosition: minPosition}
	g.call(ctx, o, fmt.Sprintf("/v1/position?min_position=%d&wait=%v", minPosition, gatewayWait), nil, func(body []byte) error {
		var answer struct {
			Total, Held string
			Position    uint64
		}
		err := json.Unmarshal(body, &answer)
		o.Position, o.Balances = answer.Position, []balance{{Balance: answer.Total, Held: answer.Held}}
		return err
	})
}

func (g *gateway) holds(ctx context.Context, after uint64, limit int) {
	o := &op{Kind: opHolds, After: after}
	g.call(ctx, o, fmt.Sprintf("/v1/holds?after=%d&limit=%d&wait=%v", after, limit, gatewayWait), nil, func(body []byte) error {
		return json.Unmarshal(body, &struct {
			Holds    *[]entry
			More     *bool
			Position *uint64
		}{&o.Entries, &o.More, &o.Position})
	})
}

// totals is a processor's money, as of a position.
type totals struct {
	available, held *big.Int
	position        uint64
}

func (r *replay) totalsAt(processor int, position uint64) totals {
	all := r.totals[processor]
	n, _ := slices.BinarySearchFunc(all, position+1, func(t totals, position uint64) int { return int(int64(t.position - position)) })
	if n > 0 {
		return all[n-1]
	}
	opening := r.openings[processor]
	return totals{available: new(big.Int).Mul(big.NewInt(int64(opening.Accounts)), big.NewInt(opening.Balance)), held: new(big.Int)}
}

func (r *replay) addToTotals(processor int, position uint64, change, heldChange int64) {
	if processor >= len(r.openings) {
		return
	}
	was := r.totalsAt(processor, position)
	available, held := big.NewInt(change), big.NewInt(heldChange)
	r.totals[processor] = append(r.totals[processor], totals{available.Add(available, was.available), held.Add(held, was.held), position})
}

func (j *judge) judgeTotals(o *op) {
	j.judgeFreshness(o)
	t := j.log.totalsAt(o.Processor, o.Position)
	want := []balance{{Balance: t.available.String(), Held: t.held.String()}}
	j.check(ruleTotals, o, slices.Equal(o.Balances, want), "it gave %v, but the replay gives %v", o.Balances, want)
}

// judgeHolds requires the first of the holds that were open at the position, and the truth about whether more follow.
func (j *judge) judgeHolds(o *op) {
	j.judgeFreshness(o)
	open := map[uint64]entry{}
	for _, e := range beyond(j.log.holdEvents[o.Processor], o.After) {
		if e.Position > o.Position {
			break
		}
		if delete(open, e.Hold); e.Outcome == "held" {
			open[e.Position] = entry{transfer: transfer{"", e.From, e.To, e.Amount, terms{HoldUntil: e.HoldUntil}}, Position: e.Position}
		}
	}
	var want []entry
	for _, position := range slices.Sorted(maps.Keys(open)) {
		want = append(want, open[position])
	}
	j.judgeEntries(ruleHolds, o, want)
	j.check(ruleHolds, o, o.More == (len(want) > len(o.Entries)), "it gave %d of %d open holds, and more is %t", len(o.Entries), len(want), o.More)
}

// judgeShutOut requires that nothing of a processor's was logged from the change of its key until it had the new one.
func (j *judge) judgeShutOut(o *op) {
	rest := beyond(j.history, o.After)
	i := slices.IndexFunc(rest, func(e entry) bool { return e.processor == o.Processor && e.Kind != "lapse" })
	if i >= 0 {
		e := rest[i]
		j.check(ruleScheme, o, e.Kind == "generation" && e.Position > o.Held, "%v is logged after its key was replaced at %d", e, o.After)
	}
}
