//go:build long

// Package disasters draws from a seed what becomes of each validator's disk, and then restarts the log. It runs in simulated time.
package disasters

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

type validators = []*memfleet.Validator

type disaster struct {
	*memfleet.Fleet
	t       *testing.T
	random  *rand.Rand
	backups map[ledger.ValidatorID][]string // oldest first
	// profiles has those of the accounts that were opened, by the position of each opening.
	profiles map[uint64]opening
}

type opening struct {
	account ledger.Account
	profile []byte
}

// draw runs a test for each of some seeds.
func draw(t *testing.T, first, last uint64, flags string, test func(*disaster)) {
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			memfleet.Test(t, flags+" --processors=2 --accounts=20 --round=200ms --epoch=2s --checkpoint-epochs=1", func(t *testing.T, f *memfleet.Fleet) {
				test(&disaster{f, t, rand.New(rand.NewPCG(seed, 0)), map[ledger.ValidatorID][]string{}, map[uint64]opening{}})
			})
		})
	}
}

func (d *disaster) must(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *disaster) maybe() bool { return d.random.IntN(2) == 0 }

func (d *disaster) pause(most time.Duration) { time.Sleep(time.Duration(d.random.Int64N(int64(most)))) }

func stop(some validators) {
	for _, v := range some {
		v.Stop()
	}
}

func start(some validators) {
	for _, v := range some {
		v.Start()
	}
}

// status is zero if the validator does not answer.
func status(v *memfleet.Validator) (s node.Status) {
	_ = v.Get("/status", &s)
	return s
}

func (d *disaster) await(some validators, what string, holds func(node.Status) bool) {
	d.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		i := slices.IndexFunc(some, func(v *memfleet.Validator) bool { return !holds(status(v)) })
		if i < 0 {
			return
		} else if time.Now().After(deadline) {
			d.t.Fatalf("validator %d does not come to %s: %+v", some[i].ID, what, status(some[i]))
		}
	}
}

// awaitLevel is step 3 of the guide.
func (d *disaster) awaitLevel(some validators) {
	d.t.Helper()
	time.Sleep(5 * time.Second)
	d.await(some, "the others' height", func(s node.Status) bool {
		return s.Height > 0 && !slices.ContainsFunc(some, func(v *memfleet.Validator) bool { return status(v).Height != s.Height })
	})
}

func (d *disaster) awaitComplete(some validators) {
	d.t.Helper()
	d.await(some, "vote and be complete", func(s node.Status) bool { return s.Voting && s.Complete })
}

// withClient gives a new client some time.
func (d *disaster) withClient(use func(context.Context, *client.Client)) {
	c := d.Client(0, client.Options{})
	ctx, cancel := context.WithTimeout(d.t.Context(), 2*time.Minute)
	defer cancel()
	use(ctx, c)
	d.must(c.Close())
}

// trade opens accounts for a while.
func (d *disaster) trade(accounts int) {
	d.t.Helper()
	d.withClient(func(ctx context.Context, c *client.Client) {
		for range accounts {
			profile := fmt.Appendf(nil, "customer %d", d.random.Uint64())
			results, err := c.Commit(ctx, ledger.Entry{Kind: ledger.Open, Key: client.NewKey(), Body: profile})
			d.must(err)
			d.profiles[results[0].Position] = opening{ledger.Account{Index: results[0].Opened}, profile}
			d.pause(time.Second)
		}
	})
}

// backUp copies one validator at a time, so that the log goes on.
func (d *disaster) backUp(some validators) {
	for _, v := range some {
		d.backups[v.ID] = append(d.backups[v.ID], v.BackUp())
		v.Start()
		d.await(validators{v}, "vote", func(s node.Status) bool { return s.Voting })
	}
}

// strike gives a validator one of its backups or, if that may be, nothing. Its machine may be lost too, and its operator may not mark it.
func (d *disaster) strike(v *memfleet.Validator, mayBeEmpty bool) {
	lost, marked, age := d.maybe(), d.maybe(), d.random.IntN(len(d.backups[v.ID]))
	if lost {
		v.LoseMachine()
	}
	if mayBeEmpty && d.random.IntN(3) == 0 {
		d.t.Logf("validator %d is empty; that its machine is lost is %t", v.ID, lost)
		v.Wipe()
		return
	}
	d.t.Logf("validator %d has backup %d; that its machine is lost is %t, and that it is marked is %t", v.ID, age, lost, marked)
	if v.Restore(d.backups[v.ID][age]); marked {
		v.MarkRestored()
	}
}

// begin is step 5 of the guide, with operators who take their time, and machines that crash.
func (d *disaster) begin(some validators, order proof.Trust) {
	d.t.Helper()
	for _, v := range some {
		v.Give(order)
		for v.Start(); d.random.IntN(3) == 0; v.Start() {
			d.pause(time.Second)
			v.Kill()
		}
		d.pause(5 * time.Second)
	}
	d.await(some, "vote under the order", func(s node.Status) bool { return s.Voting })
	for position := range d.profiles {
		if position > order.Since.Position {
			delete(d.profiles, position)
		}
	}
}
