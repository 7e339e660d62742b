//go:build long

package disasters

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Too few of the keys that the survivor knows are left for it to hear the order. It takes a checkpoint of the new log, far above its
// lost blocks. Or the two logs are of about one height, and its operator has given it an anchor.
func TestASurvivorThatKnowsTooFewKeysGivesUpItsLostBlocks(t *testing.T) {
	var drawn int
	for _, anchored := range []bool{false, true} {
		drawn += 2
		draw(t, uint64(drawn-1), uint64(drawn), "--committees=1 --committee-size=7", func(d *disaster) {
			survivor, struck := d.Validators[0], d.Validators[1:]
			d.trade(3)
			d.backUp(struck)
			d.trade(map[bool]int{false: 3, true: 150}[anchored] + d.random.IntN(5))
			stop(d.Validators)
			for _, v := range struck {
				d.strike(v, false)
			}
			start(struck)
			d.awaitLevel(struck)
			d.begin(struck, d.Order(struck[0], founding.Changes{}))
			for _, v := range struck[2:] {
				v.DropOrder()
				d.Enact(founding.Changes{Rekey: map[ledger.ValidatorID]founding.Member{v.ID: v.NewKey()}})
				time.Sleep(5 * time.Second)
				v.Start()
				d.await(struck, "vote", func(s node.Status) bool { return s.Voting })
			}
			d.trade(1 + d.random.IntN(10))
			if anchored {
				anchor, err := os.ReadFile(config.RosterFileOf(d.Dir.ValidatorKey(struck[0].ID)))
				d.must(errors.Join(err, os.WriteFile(config.RosterFileOf(d.Dir.ValidatorKey(survivor.ID)), anchor, 0o600)))
			}
			survivor.Start()
			d.awaitComplete(d.Validators)
			d.await(d.Validators, "vote", func(s node.Status) bool { return s.Voting })
			if _, err := os.Stat(filepath.Join(survivor.DataDir, "given-up-1", "log")); err != nil {
				d.t.Errorf("the lost blocks are not kept: %v", err)
			}
			d.Audit(audit.Options{})
		})
	}
}

// A validator runs on without the order for a while, so that its votes look forged. Then the quorum needs it.
func TestAValidatorThatTakesAnOrderLateIsHeardAtOnce(t *testing.T) {
	draw(t, 1, 3, four, func(d *disaster) {
		late, early, absent := d.Validators[0], d.Validators[1:3], d.Validators[3]
		d.trade(2)
		for _, v := range d.Validators[1:] {
			v.MarkRestored()
		}
		start(d.Validators[1:])
		d.awaitLevel(d.Validators)
		order := d.Order(late, founding.Changes{})
		absent.Stop()
		for _, v := range early {
			v.Give(order)
			v.Start()
		}
		time.Sleep(4 * time.Second)
		d.pause(4 * time.Second)
		late.Give(order)
		late.Start()
		if time.Sleep(10 * time.Second); status(early[0]).Height <= order.Since.Height {
			d.t.Error("nothing is sealed 10 s after a quorum has the order")
		}
	})
}

func TestAnOrderBeginsThoughMostValidatorsAreRestoredAfterItsProposal(t *testing.T) {
	draw(t, 1, 1, four, func(d *disaster) {
		d.trade(2)
		first := d.Validators[0]
		stop(d.Validators)
		first.MarkRestored()
		first.Start()
		time.Sleep(5 * time.Second)
		order := d.Order(first, founding.Changes{})
		time.Sleep(time.Minute)
		for _, v := range d.Validators[1:] {
			v.LoseMachine()
			v.MarkRestored()
		}
		for _, v := range d.Validators {
			v.Give(order)
		}
		start(d.Validators)
		time.Sleep(20 * time.Second)
		expected.Require(d.t, status(first).Height > order.Since.Height, "nothing is sealed")
	})
}

// The two logs are of about one height, most keys that the survivor knows are replaced, and it has no anchor.
func TestASurvivorWithoutAnAnchorGivesUpALostLogThatIsAsHighAsTheNewOne(t *testing.T) {
	draw(t, 1, 1, four, func(d *disaster) {
		survivor, struck := d.Validators[0], d.Validators[1:]
		d.trade(1)
		d.backUp(struck)
		d.trade(60)
		stop(d.Validators)
		for _, v := range struck {
			v.Restore(d.backups[v.ID][0])
			v.MarkRestored()
		}
		start(struck)
		d.awaitLevel(struck)
		d.beginAtOnce(struck, d.Order(struck[0], founding.Changes{}))
		for _, v := range struck[1:] {
			d.await(struck, "vote", func(s node.Status) bool { return s.Voting })
			v.DropOrder()
			v.Start()
			d.await(struck, "vote", func(s node.Status) bool { return s.Voting }) // so it has read its key before that is replaced
			d.Enact(founding.Changes{Rekey: map[ledger.ValidatorID]founding.Member{v.ID: v.NewKey()}})
			time.Sleep(5 * time.Second)
			v.Start()
		}
		d.await(struck, "vote", func(s node.Status) bool { return s.Voting })
		ended := make(chan error, 1)
		survivor.Ended = func(err error) { ended <- err }
		survivor.Start()
		select {
		case err := <-ended:
			expected.Require(d.t, false, "it stops: %v", err)
		case <-time.After(20 * time.Second):
			expected.Require(d.t, status(survivor).Voting, "it does not vote")
		}
	})
}

// One validator shows a true seal of a block that no other has, and then gives that block to nobody.
func TestAnOrderBeginsThoughItsLastBlockIsWithheld(t *testing.T) {
	draw(t, 1, 1, four, func(d *disaster) {
		liar, honest := d.Validators[0], d.Validators[1:]
		d.trade(1)
		d.backUp(honest)
		d.trade(2)
		stop(d.Validators)
		for _, v := range honest {
			v.Restore(d.backups[v.ID][0])
			v.MarkRestored()
		}
		start(honest)
		d.awaitLevel(honest)
		stop(honest)
		liar.Start()
		time.Sleep(5 * time.Second)
		order := d.Order(liar, founding.Changes{})
		liar.Stop()
		d.beginAtOnce(honest, order)
		time.Sleep(20 * time.Second)
		begun := status(honest[0]).Height > order.Since.Height
		expected.Require(d.t, begun, "nothing is sealed")
		liar.Give(order)
		liar.Start()
		d.await(honest, "seal, once the block is served", func(s node.Status) bool { return s.Height > order.Since.Height })
	})
}

func (d *disaster) beginAtOnce(some validators, order proof.Trust) {
	for _, v := range some {
		v.Give(order)
	}
	start(some)
}
