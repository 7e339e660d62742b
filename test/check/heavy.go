package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The usual load makes batches of a few KiB. In a heavy run, a fifth processor opens accounts with full profiles,
// which take ten times a transfer's bytes. The others' transfers then share batches that travel as shards.
const (
	openerID      = 4
	openEvery     = 20 * time.Millisecond // one account, so that its writer uses up numbers
	burstEvery    = 25                    // of those turns
	burstEach     = 1280                  // accounts for each committee: about 340 KiB
	maxBursts     = 8                     // unanswered ones
	maxOpenings   = 1000                  // unanswered single ones
	longestCensor = 45 * time.Second
)

var heavyFaults = []string{"blackout", "captured", "kill", "leaders", "liars", "pause", "split", "stuck", "wipe"}

func profileOf(key string) string {
	return strings.Repeat(fmt.Sprintf("%x", sha256.Sum256([]byte(key))), 4)
}

// openAccounts sends until sending ends, and repeats each request whole until all of it is committed.
func (c *client) openAccounts(ctx, sending context.Context, committees int) {
	singles, bursts := make(chan struct{}, maxOpenings), make(chan struct{}, maxBursts)
	for turn := 1; sleep(sending, openEvery); turn++ {
		places, size := singles, 1
		if turn%burstEvery == 0 {
			places, size = bursts, min(burstEach*committees, maxRequest)
		}
		if len(places) == cap(places) {
			continue
		}
		places <- struct{}{}
		keys := make([]string, size)
		for i := range keys {
			keys[i] = strconv.FormatUint(c.counter.Add(1), 10)
		}
		c.underWay.Store(keys[0], true)
		c.writes.Go(func() {
			for !c.writer().openAccounts(ctx, keys) && sleep(ctx, 500*time.Millisecond) {
			}
			c.underWay.Delete(keys[0])
			<-places
		})
	}
}

func (g *gateway) openAccounts(ctx context.Context, keys []string) (answered bool) {
	o, accounts := &op{Kind: opOpen, Keys: keys}, make([]map[string]string, len(keys))
	for i, key := range keys {
		accounts[i] = map[string]string{"key": key, "profile": profileOf(key)}
	}
	body, _ := json.Marshal(map[string]any{"accounts": accounts}) // strings always encode
	g.call(ctx, o, "/v1/accounts?wait="+gatewayWait.String(), body, func(body []byte) error {
		return json.Unmarshal(body, &struct{ Results *[]result }{&o.Results})
	})
	return o.Status == http.StatusOK && !slices.ContainsFunc(o.Results, func(r result) bool { return r.Status == "pending" })
}

// noteInterrupted remembers the opener's requests that a blackout has left without an answer.
func (f *fleet) noteInterrupted() {
	if !f.heavy {
		return
	}
	for key := range f.opener.underWay.Range {
		f.interrupted = append(f.interrupted, key)
	}
}

// awaitInterrupted requires all of those to be committed. The opener's gateway may become the writer later than the
// prober's, and the recovery is not over until then. Requests made after the blackout are not waited for.
func (f *fleet) awaitInterrupted(ctx context.Context) bool {
	if len(f.interrupted) == 0 {
		return true
	}
	return f.expect(ctx, "the openings that met a blackout commit", func(ctx context.Context, o *op) {
		for {
			f.interrupted = slices.DeleteFunc(f.interrupted, func(key any) bool {
				_, unanswered := f.opener.underWay.Load(key)
				return !unanswered
			})
			o.Failure = fmt.Sprintf("for %d requests", len(f.interrupted))
			if len(f.interrupted) == 0 || !sleep(ctx, 20*time.Millisecond) {
				return
			}
		}
	})
}

// rebuilt gives each validator's count of the batches that it has put together from shards since it started.
func (n *network) rebuilt(ctx context.Context) []int {
	counts := make([]int, len(n.admin))
	inParallel(len(counts), 256, func(id int) {
		n.read(ctx, id, "/metrics", func(page io.Reader) {
			text, _ := io.ReadAll(page) // half a page may lack the count, which then is 0
			_, count, _ := strings.Cut(string(text), `tidewater_events_total{kind="batch_rebuilt"} `)
			_, _ = fmt.Sscan(count, &counts[id])
		})
	})
	return counts
}

// watchShards records, when its result is called, what shows that large batches met a fault and the recovery from it.
// A restart loses a validator's count, so the sum is a lower bound.
func (f *fleet) watchShards(ctx context.Context, fault string) (done func()) {
	if !f.heavy {
		return func() {}
	}
	o, before := &op{Kind: opShards, Start: f.rec.now(), Note: fault, After: f.rec.position()}, f.net.rebuilt(ctx)
	return func() {
		for id, count := range f.net.rebuilt(ctx) {
			if count >= before[id] {
				count -= before[id]
			}
			o.Rebuilt += count
		}
		o.Held = f.rec.position()
		f.rec.add(o)
	}
}

// stickCommittee has a whole committee censor everything for an epoch. Its members turn a few at a time, so that it is
// never fenced. Writers must then take their bundles to other committees.
func (f *fleet) stickCommittee(ctx context.Context) error {
	if f.liar == "" {
		return fmt.Errorf("%w, for want of a liar", errSkipped)
	}
	c := f.rng.IntN(f.committees)
	ids := f.those(ctx, func(s status) bool { return s.Committee == c })
	f.rec.fault("committee %d censors: %v", c, ids)
	f.liars = append(f.liars, ids...)
	for few := range slices.Chunk(f.processes(ids), (f.committeeSize-1)/3) {
		kill(few...)
		if err := each(few, func(v *process) error { return f.startLiar(v, []string{"censor"}) }); err != nil {
			return err
		}
		f.awaitVoters(ctx)
		sleep(ctx, time.Duration(f.net.genesis.Params.Window)*f.net.genesis.Params.Round)
	}
	sleep(ctx, min(f.epoch, longestCensor))
	f.awaitCommit(ctx, "despite a committee that censors", false)
	f.rec.fault("the liars turn honest")
	kill(f.processes(ids)...)
	return each(f.validators, (*process).start)
}

// indexOpenings requires each processor's new accounts to be numbered on from its last, each under a key of its own.
func (j *judge) indexOpenings() {
	j.opened, j.openedAt = map[name]opened{}, map[string]uint64{}
	counts := map[int]int{}
	for _, s := range j.slots {
		for _, b := range s.bundles {
			for _, a := range b.opened {
				first, repeated := j.opened[name{b.processor, a.key}]
				j.check(ruleOnce, nil, !repeated, "key %s opened both %s and %s", a.key, first.account, a.account)
				if b.processor < len(j.openings) {
					due := fmt.Sprintf("%d:%d", b.processor, j.openings[b.processor].Accounts+counts[b.processor])
					j.check(ruleOpened, nil, a.account == due, "position %d opens %s, where %s was due", a.position, a.account, due)
				}
				counts[b.processor]++
				j.opened[name{b.processor, a.key}], j.openedAt[a.account] = a, a.position
			}
		}
	}
}

func (j *judge) judgeOpenings(o *op) {
	j.check(ruleAnswers, o, len(o.Results) == len(o.Keys), "%d results for %d accounts", len(o.Results), len(o.Keys))
	for i, r := range o.Results[:min(len(o.Results), len(o.Keys))] {
		key := o.Keys[i]
		if r == (result{Key: key, Status: "pending"}) {
			continue
		}
		if r.Outcome == "over_quota" {
			e := j.log.byName[name{o.Processor, key}]
			want := result{Key: key, Status: "committed", Position: e.Position, Outcome: e.Outcome, Time: e.Time}
			j.check(ruleOpened, o, e.Kind == "open" && r == want, "key %s got %v, but the log has %v", key, r, e)
			continue
		}
		a := j.opened[name{o.Processor, key}]
		logged := r == result{key, "committed", a.position, "posted", a.account, j.log.byPosition[a.position].Time, ""} && a.profile == sha256.Sum256([]byte(profileOf(key)))
		j.check(ruleOpened, o, logged, "key %s got %v, but the log has %s at %d, with the profile %x", key, r, a.account, a.position, a.profile)
	}
}

func (j *judge) judgeShards(o *op) {
	sealed := j.largeBatches(o.After, o.Held)
	j.check(ruleShards, o, sealed > 0 && o.Rebuilt > 0, "no large batch met %s, so it shows nothing about them", o.Note)
	j.notes = append(j.notes, fmt.Sprintf("%s: %d large batches sealed, and at least %d rebuilt by validators", o.Note, sealed, o.Rebuilt))
}
