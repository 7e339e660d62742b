package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var disasterSeeds = flag.Int("disaster.seeds", 6, "runs of the test of blackouts and snapshots")

// disaster is a network that waits for its processors as in production.
type disaster struct {
	*memfleet.Fleet
	t             *testing.T
	random        *rand.Rand
	mains, spares []*memfleet.Gateway // by processor
}

// The seed draws the protocol, who has gone live by when, each machine's age, and which gateways survive and speak first.
// Whole disks must go on by themselves. Snapshots must seal nothing, until operators give an order.
func TestOnlyWholeDisksGoOnWithoutAnOrder(t *testing.T) {
	for seed := range uint64(*disasterSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 801))
			processors, protocol := 2+random.IntN(4), ledger.Protocol5+ledger.Protocol(random.IntN(int(ledger.LatestProtocol-ledger.Protocol5)+1))
			flags := fmt.Sprintf("--committees=1 --committee-size=4 --processors=%d --accounts=100 --protocol=%d", processors, protocol)
			memfleet.Test(t, flags, func(t *testing.T, f *memfleet.Fleet) {
				d := &disaster{Fleet: f, t: t, random: random}
				snapshots := d.live(processors)
				d.blackout()
				d.setBack(snapshots)
				d.restartByOrder()
			})
		})
	}
}

func (d *disaster) pays(p int, g *memfleet.Gateway) bool {
	ctx, cancel := context.WithTimeout(d.t.Context(), 30*time.Second)
	defer cancel()
	from := ledger.Account{Processor: ledger.ProcessorID(p)}
	request := api.Transfers{Transfers: []api.Transfer{{Key: client.NewKey(), From: from, To: ledger.Account{Index: 1}, Amount: 1}}}
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		var answer api.Results
		if g.Caller.Post(ctx, "/v1/transfers?wait=2s", request, &answer) == nil && answer.Results[0].Posted() {
			return true
		}
	}
	return false
}

func (d *disaster) mustPay(when string, p int) {
	d.t.Helper()
	if !d.pays(p, d.mains[p]) {
		d.t.Fatalf("%s, processor %d cannot pay; a validator waits for %+v", when, p, d.statuses()[0].Waits)
	}
}

func (d *disaster) statuses() []node.Status {
	all := make([]node.Status, len(d.Validators))
	for i, v := range d.Validators {
		if err := v.Get("/status", &all[i]); err != nil {
			d.t.Fatal(err)
		}
	}
	return all
}

// live has processors go live before and after the snapshots, and returns those. The standbys stop as the snapshots are taken.
func (d *disaster) live(processors int) (snapshots []func()) {
	goLive := func(until int) {
		for p := len(d.mains); p < until; p++ {
			d.mains = append(d.mains, d.Gateway(ledger.ProcessorID(p), gateway.Config{}))
			d.mustPay("at first", p)
		}
	}
	goLive(1 + d.random.IntN(processors))
	for p := range processors {
		d.spares = append(d.spares, d.Gateway(ledger.ProcessorID(p), gateway.Config{Standby: true}))
		if p >= len(d.mains) || d.random.IntN(2) == 0 {
			d.spares[p].Wipe()
		}
	}
	time.Sleep(3 * time.Second)
	for _, v := range d.Validators {
		if d.random.IntN(4) == 0 {
			time.Sleep(time.Duration(d.random.IntN(3000)) * time.Millisecond)
		}
		snapshots = append(snapshots, v.Snapshot())
	}
	for _, g := range d.spares {
		g.Kill()
	}
	goLive(processors)
	for p := range d.mains {
		d.mustPay("after the snapshots", p)
	}
	time.Sleep(3 * time.Second)
	return snapshots
}

func (d *disaster) stopAll() {
	for _, g := range slices.Concat(d.mains, d.spares) {
		g.Kill()
	}
	for _, v := range d.Validators {
		v.Kill()
		v.Settings = []string{"waive_silent=false"}
	}
	time.Sleep(time.Duration(d.random.IntN(3)) * time.Hour)
}

func (d *disaster) startValidators() {
	for _, v := range d.Validators {
		v.Start()
	}
}

// blackout brings back just half of the processors, and then the rest.
func (d *disaster) blackout() {
	d.stopAll()
	d.startValidators()
	order := d.random.Perm(len(d.mains))
	for _, p := range order[:(len(order)+1)/2] {
		d.mains[p].Start()
	}
	d.mustPay("after a blackout", order[0])
	for _, p := range order {
		d.mains[p].Start()
		d.mustPay("later", p)
	}
}

// setBack starts spares first, and then the main gateways, of which fewer than half have lost their folders.
func (d *disaster) setBack(snapshots []func()) {
	d.stopAll()
	for _, restore := range snapshots {
		restore()
	}
	d.startValidators()
	mustWait := func(when string, what ...string) {
		time.Sleep(20 * time.Second)
		for id, s := range d.statuses() {
			if s.Current || s.Waits == nil || !slices.Contains(what, s.Waits.For) {
				d.t.Fatalf("%s, validator %d has resumed: %t, and waits for %+v", when, id, s.Current, s.Waits)
			}
		}
	}
	anyone := []string{"processors", "validators"} // an older snapshot finds votes in a newer one that it has forgotten
	for range 2 {                                  // the second time, they have what they have learnt from the snapshots
		for _, g := range d.spares {
			g.Start()
		}
		mustWait("with only spares", anyone...)
	}
	order := d.random.Perm(len(d.mains))
	for _, p := range order[:(len(order)-1)/2] {
		d.mains[p].Wipe()
		d.mains[p].Start()
	}
	mustWait("with empty gateways too", anyone...)
	d.mains[order[len(order)-1]].Start()
	mustWait("with a lost seal", "operators")
}

func (d *disaster) restartByOrder() {
	for _, g := range slices.Concat(d.mains, d.spares) {
		g.Wipe()
	}
	order := d.RestartLog()
	for p, g := range d.mains {
		if err := anchors.Write(config.RosterFileOf(d.Dir.ProcessorKey(ledger.ProcessorID(p))), order); err != nil {
			d.t.Fatal(err)
		}
		g.Start()
	}
	d.mustPay("after the order", 0)
}

// An order ends every generation, and gives none to another client.
func TestGatewaysThatHaveNotPaidSinceAnOrderKeepTheirSay(t *testing.T) {
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=3 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
		d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(0, 1062))}
		for p := range 3 {
			d.mains = append(d.mains, f.Gateway(ledger.ProcessorID(p), gateway.Config{}))
			d.mustPay("at first", p)
		}
		f.RestartLog()
		time.Sleep(3 * time.Minute)
		d.blackout()
	})
}

// The processor's writer dies as the snapshots are taken, and a standby takes its payments. To that folder, the snapshots are a blackout.
func TestAWriterThatDiedAsTheSnapshotsWereTakenDoesNotConsent(t *testing.T) {
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
		d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(0, 1061))}
		d.mains = []*memfleet.Gateway{f.Gateway(0, gateway.Config{})}
		d.spares = []*memfleet.Gateway{f.Gateway(0, gateway.Config{Standby: true})}
		d.mustPay("at first", 0)
		time.Sleep(time.Second)
		d.mains[0].Kill()
		var snapshots []func()
		for _, v := range f.Validators {
			snapshots = append(snapshots, v.Snapshot())
		}
		if !d.pays(0, d.spares[0]) {
			t.Fatal("the standby cannot pay")
		}
		d.stopAll()
		for _, restore := range snapshots {
			restore()
		}
		d.startValidators()
		d.mains[0].Start()
		time.Sleep(20 * time.Second)
		if s := d.statuses()[0]; s.Current || s.Waits == nil || !strings.Contains(s.Waits.Advice, "[0] have a standby") {
			t.Errorf("the snapshots have resumed, or do not wait for the standby: %+v", s)
		}
	})
}

// The standby's folder is a copy of the running main gateway's. It stops as the snapshots are taken, and the main one pays on.
func TestAStandbyOnACopyOfTheWritersFolderDoesNotConsent(t *testing.T) {
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
		d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(0, 1220))}
		d.mains = []*memfleet.Gateway{f.Gateway(0, gateway.Config{})}
		d.spares = []*memfleet.Gateway{f.Gateway(0, gateway.Config{Standby: true})}
		d.mustPay("at first", 0)
		d.spares[0].Wipe()
		synctest.Wait()
		if err := os.CopyFS(d.spares[0].DataDir, os.DirFS(d.mains[0].DataDir)); err != nil {
			t.Fatal(err)
		}
		d.spares[0].Start()
		time.Sleep(10 * time.Second)
		d.spares[0].Kill()
		var snapshots []func()
		for _, v := range f.Validators {
			snapshots = append(snapshots, v.Snapshot())
		}
		d.mustPay("after the snapshots", 0)
		d.stopAll()
		for _, restore := range snapshots {
			restore()
		}
		d.startValidators()
		d.spares[0].Start()
		time.Sleep(20 * time.Second)
		if s := d.statuses()[0]; s.Current || s.Waits == nil {
			t.Errorf("the snapshots have resumed, or wait for nobody: %+v", s)
		}
	})
}

func TestABlackoutNeedsNoOperatorOnceAStandbyHasPaidAndGone(t *testing.T) {
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100 --round=200ms", func(t *testing.T, f *memfleet.Fleet) {
		d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(0, 1143))}
		d.mains = []*memfleet.Gateway{f.Gateway(0, gateway.Config{})}
		d.mustPay("at first", 0)
		standby := f.Gateway(0, gateway.Config{Standby: true})
		if !d.pays(0, standby) {
			t.Fatal("the standby cannot pay")
		}
		standby.Stop()
		time.Sleep(2 * time.Minute)
		for _, v := range f.Validators {
			v.Kill()
			v.Settings = []string{"waive_silent=false"}
		}
		d.startValidators()
		d.mustPay("after the blackout", 0)
	})
}

// takeOver has a standby pay for processor 0, and then sets the fleet back to snapshots from before that payment. It reports whether
// the former writer's word lets those resume.
func (d *disaster) takeOver(standby *memfleet.Gateway) (resumed bool) {
	var snapshots []func()
	for _, v := range d.Validators {
		snapshots = append(snapshots, v.Snapshot())
	}
	if d.spares = append(d.spares, standby); !d.pays(0, standby) {
		d.t.Fatal("the standby cannot pay")
	}
	time.Sleep(3 * time.Second)
	d.stopAll()
	for _, restore := range snapshots {
		restore()
	}
	d.startValidators()
	d.mains[0].Start()
	time.Sleep(20 * time.Second)
	return d.statuses()[0].Current
}

// The writer never hears of this spare, which starts only once it has died.
func TestAWriterThatASpareReplacedDoesNotConsent(t *testing.T) {
	for name, before := range map[string]bool{"before the snapshots": true, "after them": false} {
		t.Run(name, func(t *testing.T) {
			memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
				d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(0, 1361))}
				d.mains = []*memfleet.Gateway{f.Gateway(0, gateway.Config{})}
				d.mustPay("at first", 0)
				d.mains[0].Kill()
				spare := f.Gateway(0, gateway.Config{Standby: true})
				if before && !d.pays(0, spare) {
					t.Fatal("the spare cannot pay")
				}
				time.Sleep(time.Second)
				expected.Require(t, !d.takeOver(spare), "the snapshots have resumed")
			})
		})
	}
}

// The seed draws how many standbys run, which of them takes over, when the writer dies, and who is started first.
func TestAWritersWordCountsOnceItsStandbysAreHeard(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
				d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(seed, 1361))}
				d.mains = []*memfleet.Gateway{f.Gateway(0, gateway.Config{})}
				for range 1 + d.random.IntN(3) {
					d.spares = append(d.spares, f.Gateway(0, gateway.Config{Standby: true}))
				}
				d.mustPay("at first", 0)
				time.Sleep(time.Duration(3000+d.random.IntN(5000)) * time.Millisecond)
				d.stopAll()
				d.startValidators()
				all := slices.Concat(d.mains, d.spares)
				for _, i := range d.random.Perm(len(all)) {
					all[i].Start()
				}
				d.mustPay("after a blackout", 0)
				time.Sleep(time.Duration(3000+d.random.IntN(5000)) * time.Millisecond)
				d.mains[0].Kill()
				time.Sleep(time.Duration(d.random.IntN(20000)) * time.Millisecond)
				if d.takeOver(d.spares[d.random.IntN(len(d.spares))]) {
					t.Error("the snapshots have resumed")
				}
			})
		})
	}
}

// Only the last processor's gateway outlasts the disaster. Each other rotates before the backups, after them, or never.
func TestAnotherProcessorsGatewayTellsOfALostRotation(t *testing.T) {
	for seed := range uint64(2) {
		memfleet.Test(t, "--committees=1 --committee-size=4 --processors=4 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
			d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(seed, 545))}
			for p := range 4 {
				d.mains = append(d.mains, f.Gateway(ledger.ProcessorID(p), gateway.Config{}))
				d.mustPay("at first", p)
			}
			rotate := func(p int) {
				if err := d.mains[p].Caller.Post(t.Context(), "/v1/rotations?wait=1m", api.Rotation{Key: client.NewKey()}, new(any)); err != nil {
					t.Fatal(err)
				}
				time.Sleep(3 * time.Second)
			}
			order := d.random.Perm(3)
			rotate(order[0])
			var snapshots []func()
			for _, v := range f.Validators {
				snapshots = append(snapshots, v.Snapshot())
			}
			rotate(order[1])
			for _, g := range d.mains[:3] {
				g.Kill()
			}
			for _, restore := range snapshots {
				restore()
			}
			roster := f.RestartLog().Roster
			for p := range 4 {
				if suspended := roster.Suspended(ledger.ProcessorID(p)); suspended != (p == order[1]) {
					t.Errorf("processor %d rotated in the lost blocks, and that the order suspends %d is %t", order[1], p, suspended)
				}
			}
		})
	}
}

// The standby is away for the writer's last seconds, and then takes over.
func TestAWriterThatHasLostSightOfItsStandbyDoesNotConsent(t *testing.T) {
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100", func(t *testing.T, f *memfleet.Fleet) {
		d := &disaster{Fleet: f, t: t, random: rand.New(rand.NewPCG(0, 1361))}
		d.mains = []*memfleet.Gateway{f.Gateway(0, gateway.Config{})}
		standby := f.Gateway(0, gateway.Config{Standby: true})
		d.mustPay("at first", 0)
		time.Sleep(3 * time.Second)
		standby.Kill()
		time.Sleep(8 * time.Second)
		d.mains[0].Kill()
		standby.Start()
		expected.Require(t, !d.takeOver(standby), "the snapshots have resumed")
	})
}
