//go:build long

package disasters

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const four = "--committees=1 --committee-size=4"

func TestAnOrderActsOnceAndLosesOnlyWhatItNames(t *testing.T) { draw(t, 1, 4, four, twoDisasters) }

// Validators 0 and 1 are archives, and the others prune. Validator 0 is out of reach in both disasters, and 1 loses its disk.
func twoDisasters(d *disaster) {
	survivor, struck := d.Validators[0], d.Validators[1:]
	for _, v := range struck[1:] {
		v.Stop()
		v.Settings = []string{"retention.archives=0,1", "retention.keep=1s", "segment_kib=16"}
		v.Start()
	}
	for range 2 {
		d.trade(3 + d.random.IntN(10))
		d.backUp(struck)
	}
	d.trade(1 + d.random.IntN(12))
	stop(d.Validators)
	struck[0].Wipe()
	for i, v := range struck[1:] {
		d.strike(v, i > 0)
	}
	start(struck)
	d.awaitLevel(struck)
	order := d.Order(struck[1], founding.Changes{})
	for _, v := range struck { // these backups end with the order's very header, and are marked or doubted already
		d.backups[v.ID] = append(d.backups[v.ID], v.BackUp())
		v.Start()
	}
	d.begin(struck, order)

	survivor.Start()
	d.awaitComplete(d.Validators)
	d.trade(2)
	d.Audit(audit.Options{})
	d.checkProfiles()

	stop(d.Validators)
	for i, v := range struck {
		if d.strike(v, i > 0); i == 0 {
			v.Restore(d.backups[v.ID][2])
		}
		v.LoseMachine()
	}
	for range 2 {
		start(struck)
		time.Sleep(30 * time.Second)
		if i := slices.IndexFunc(struck, func(v *memfleet.Validator) bool { return status(v).Height > order.Since.Height }); i >= 0 {
			d.t.Fatalf("validator %d has begun the order again: %+v", struck[i].ID, status(struck[i]))
		}
	}

	survivor.Start()
	d.awaitLevel(d.Validators)
	d.begin(d.Validators, d.Order(survivor, founding.Changes{}))
	d.await(d.Validators, "be complete", func(s node.Status) bool { return s.Complete })
	d.checkProfiles()
}

// checkProfiles has a new client read the whole log, and the profile of each account that was kept.
func (d *disaster) checkProfiles() {
	d.t.Helper()
	d.withClient(func(ctx context.Context, c *client.Client) {
		for position, opened := range d.profiles {
			profile, err := c.Profile(ctx, opened.account)
			if d.must(err); string(profile) != string(opened.profile) {
				d.t.Errorf("the account that was opened at position %d has the profile %q, and not %q", position, profile, opened.profile)
			}
		}
	})
}

// An earlier order has retired the founding roster, and an amendment is lost with the disks. The anchors still have it.
func TestEmptyValidatorsComeLevelWithBackupsThatLackAnAmendment(t *testing.T) {
	draw(t, 1, 2, four, func(d *disaster) {
		d.trade(2)
		d.RestartLog()
		d.trade(1 + d.random.IntN(8))
		restored := d.Validators[:1+d.random.IntN(2)]
		d.backUp(restored)
		d.Enact(founding.Changes{Suspend: []ledger.ProcessorID{0}})
		time.Sleep(10 * time.Second)
		for _, v := range d.Validators {
			v.Wipe()
		}
		for _, v := range restored {
			v.Restore(d.backups[v.ID][0])
		}
		start(d.Validators)
		d.awaitLevel(d.Validators)
	})
}

// Whole machines are set back, and seal a second log. An order keeps that one, from a height that the first log may not reach.
func TestAValidatorWithTheLogThatWasGivenUpRejoins(t *testing.T) {
	draw(t, 1, 3, four, func(d *disaster) {
		astray, others := d.Validators[0], d.Validators[1:]
		d.trade(2)
		var snapshots []func()
		for _, v := range others {
			snapshots = append(snapshots, v.Snapshot())
		}
		d.trade(1 + d.random.IntN(10))
		stop(d.Validators)
		for _, setBack := range snapshots {
			setBack()
		}
		start(others)
		d.trade(6 + d.random.IntN(20))
		for _, v := range others {
			v.MarkRestored()
		}
		start(others)
		d.awaitLevel(others)
		d.begin(others, d.Order(others[0], founding.Changes{}))
		astray.Start()
		d.awaitComplete(d.Validators)
		if _, err := os.Stat(filepath.Join(astray.DataDir, "given-up-1", "log")); err != nil {
			d.t.Errorf("the first log is not kept: %v", err)
		}
		d.Audit(audit.Options{})
	})
}

// The survivor has been away for longer than the trust period, and its operator has given it a recent anchor.
func TestASurvivorThatComesVeryLateKeepsItsEarlierBlocks(t *testing.T) {
	draw(t, 1, 1, four+" --trust-period=40s", func(d *disaster) {
		survivor, struck := d.Validators[0], d.Validators[1:]
		d.trade(3)
		d.backUp(struck)
		d.trade(3)
		stop(d.Validators)
		for _, v := range struck {
			d.strike(v, false)
		}
		start(struck)
		d.awaitLevel(struck)
		d.begin(struck, d.Order(struck[0], founding.Changes{}))
		time.Sleep(time.Minute)
		anchor, err := os.ReadFile(config.RosterFileOf(d.Dir.ValidatorKey(struck[0].ID)))
		d.must(errors.Join(err, os.WriteFile(config.RosterFileOf(d.Dir.ValidatorKey(survivor.ID)), anchor, 0o600)))
		survivor.Start()
		d.awaitComplete(d.Validators)
	})
}

// After a blackout, two validators of four cannot read one of the files that vouch for their votes.
func TestAGuardThatCannotBeReadCostsTheVotesOnlyMeanwhile(t *testing.T) {
	draw(t, 1, 4, four, func(d *disaster) {
		d.trade(1)
		stop(d.Validators)
		var hidden []string
		for _, v := range d.Validators[:2] {
			pattern := []string{"voted-%d-*", "validator-%d.key.roster"}[d.random.IntN(2)]
			paths, err := filepath.Glob(filepath.Join(filepath.Dir(d.Dir.ValidatorKey(v.ID)), fmt.Sprintf(pattern, v.ID)))
			d.must(errors.Join(err, os.Rename(paths[0], paths[0]+"~"), os.Mkdir(paths[0], 0o700)))
			hidden = append(hidden, paths[0])
		}
		start(d.Validators)
		if time.Sleep(20 * time.Second); status(d.Validators[0]).Voting || status(d.Validators[1]).Voting {
			d.t.Fatal("it votes although nothing vouches for its folder")
		}
		for _, path := range hidden {
			d.must(errors.Join(os.Remove(path), os.Rename(path+"~", path)))
		}
		d.trade(1)
	})
}

// After an order, every machine is lost. The backups are from before it, and are started without the flag and then with it.
func TestAnOldOrderThatIsGivenAgainSealsNoSecondLog(t *testing.T) {
	draw(t, 1, 3, four, func(d *disaster) {
		d.trade(2)
		for _, v := range d.Validators {
			v.MarkRestored()
		}
		start(d.Validators)
		d.awaitLevel(d.Validators)
		order := d.Order(d.Validators[0], founding.Changes{})
		var backups []string
		for _, v := range d.Validators {
			backups = append(backups, v.BackUp())
			v.Start()
		}
		d.begin(d.Validators, order)
		d.trade(2)
		for i, v := range d.Validators {
			v.DropOrder()
			v.LoseMachine()
			v.Restore(backups[i])
			v.MarkRestored()
		}
		start(d.Validators)
		d.awaitLevel(d.Validators)
		if s := status(d.Validators[0]); s.Height != order.Since.Height {
			d.t.Fatalf("without the flag it has %+v", s)
		}
		for _, v := range d.Validators {
			v.Give(order)
			v.Start()
		}
		time.Sleep(30 * time.Second)
		if height := status(d.Validators[0]).Height; height > order.Since.Height {
			d.t.Fatalf("a second log, without two confirmed openings, runs from height %d to %d", order.Since.Height, height)
		}
		d.begin(d.Validators, d.Order(d.Validators[0], founding.Changes{}))
	})
}

// Some operators restore their validators only after the proposal. If the others are no quorum, those follow the guide.
func TestOperatorsWhoComeLateHoldUpNoOrder(t *testing.T) {
	draw(t, 1, 3, four, func(d *disaster) {
		d.trade(2)
		stop(d.Validators)
		count := 1 + d.random.IntN(3)
		early, late := d.Validators[count:], d.Validators[:count]
		restore := func(some validators) {
			for _, v := range some {
				v.LoseMachine()
				v.MarkRestored()
			}
			start(some)
			time.Sleep(5 * time.Second)
		}
		restore(early)
		order := d.Order(early[0], founding.Changes{})
		stop(early)
		time.Sleep(time.Minute)
		restore(late)
		for _, v := range d.Validators {
			v.Give(order)
		}
		start(d.Validators)
		if time.Sleep(20 * time.Second); (status(early[0]).Height > order.Since.Height) != (count == 1) {
			d.t.Fatalf("with %d late, it has %+v", count, status(early[0]))
		}
		for _, v := range late[1:] {
			marks, err := filepath.Glob(filepath.Join(filepath.Dir(d.Dir.ValidatorKey(v.ID)), fmt.Sprintf("validator-%d-%x.used", v.ID, order.Roster.Hash[:8])))
			d.must(errors.Join(err, os.Remove(marks[0])))
			v.Start()
		}
		d.awaitComplete(d.Validators)
	})
}

// Validator 0 is the only archive. The others are set back and seal a second log, and an order keeps that one.
func TestAnArchiveWhoseLogPartedFromAnOrdersServesTheBlocksThatBothHave(t *testing.T) {
	draw(t, 1, 1, four, func(d *disaster) {
		archive, others := d.Validators[0], d.Validators[1:]
		for _, v := range others {
			v.Stop()
			v.Settings = []string{"retention.archives=0", "retention.copies=1", "retention.accept_risk_of_loss=true", "retention.keep=1s", "segment_kib=16"}
			v.Start()
		}
		d.trade(3)
		time.Sleep(30 * time.Second)
		var snapshots []func()
		for _, v := range others {
			snapshots = append(snapshots, v.Snapshot())
		}
		time.Sleep(3 * time.Second)
		d.awaitComplete(validators{archive})
		d.Audit(audit.Options{})
		stop(d.Validators)
		for _, setBack := range snapshots {
			setBack()
		}
		start(others)
		time.Sleep(20 * time.Second)
		for _, v := range others {
			v.MarkRestored()
		}
		start(others)
		d.awaitLevel(others)
		d.begin(others, d.Order(others[0], founding.Changes{}))
		archive.Start()
		d.await(validators{archive}, "vote", func(s node.Status) bool { return s.Voting })
		time.Sleep(time.Minute)
		if s := status(archive); !s.Complete {
			d.t.Errorf("a minute after it has rejoined, it lacks %d blocks that the others have pruned", s.MissingBlocks)
		}
	})
}

// Only validator 0 has the profiles that the order keeps, and those of lost accounts lie beside them. It is a survivor, or a backup whose
// profiles are newer than its log. The order may leave out so few numbers that later accounts are in the same page.
func TestTheProfilesOfLostAccountsSpoilNoKeptOnes(t *testing.T) {
	draw(t, 1, 6, four, func(d *disaster) {
		holder, others, lost := d.Validators[0], d.Validators[1:], 1+d.random.IntN(5)
		d.trade(1 + d.random.IntN(5))
		time.Sleep(10 * time.Second)
		d.backUp(d.Validators)
		d.trade(lost)
		time.Sleep(10 * time.Second)
		stop(d.Validators)
		for _, v := range others {
			v.Restore(d.backups[v.ID][0])
			v.MarkRestored()
			d.must(os.RemoveAll(filepath.Join(v.DataDir, "profiles")))
		}
		if d.maybe() {
			profiles := filepath.Join(d.backups[holder.ID][0], "profiles")
			d.must(errors.Join(os.RemoveAll(profiles), os.CopyFS(profiles, os.DirFS(filepath.Join(holder.DataDir, "profiles")))))
			holder.Restore(d.backups[holder.ID][0])
			holder.MarkRestored()
		}
		restart := new(founding.Restart)
		if d.maybe() {
			restart.Opened = map[ledger.ProcessorID]uint32{0: uint32(lost + d.random.IntN(3))}
		}
		start(others)
		d.awaitLevel(others)
		d.begin(others, d.Order(others[0], founding.Changes{Restart: restart}))
		d.trade(d.random.IntN(4))
		time.Sleep(10 * time.Second)
		holder.Start()
		d.awaitComplete(d.Validators)
		d.checkProfiles()
	})
}

// No validator has the profiles. The founding ones are only in a folder that is out of the fleet, and the last ones only in their blocks.
func TestAnImportBringsBackProfiles(t *testing.T) {
	draw(t, 1, 4, four+" --profile-bytes=16", func(d *disaster) {
		d.trade(1 + d.random.IntN(5))
		time.Sleep(10 * time.Second)
		folder, v := d.Validators[0].BackUp(), d.Validators[1+d.random.IntN(3)]
		d.Validators[0].Start()
		d.trade(d.random.IntN(3))
		time.Sleep(10 * time.Second)
		stop(d.Validators)
		for _, v := range d.Validators {
			d.must(os.RemoveAll(filepath.Join(v.DataDir, "profiles")))
		}
		settings, err := config.Load(d.Dir.ValidatorConfig(v.ID))
		d.must(err)
		setup, err := settings.Resolve()
		d.must(err)
		done, err := node.Import(d.t.Context(), setup, slog.New(slog.DiscardHandler), store.Import{Folders: []string{folder}, Heights: catchup.Span{First: 1, Last: 1 << 40}})
		if err != nil || done.Pages == 0 {
			d.t.Fatalf("it imported %+v: %v", done, err)
		}
		start(d.Validators)
		d.awaitComplete(d.Validators)
		d.checkProfiles()
	})
}

// The machines come back from snapshots that are older than the order. All but one have new data disks, and the flag has stayed.
func TestAMachineThatIsMarkedWithAnEmptyFolderBeginsNoOldOrder(t *testing.T) {
	giveAnOldOrderToEmptied(t, func(v *memfleet.Validator) { v.Wipe(); v.MarkRestored() })
}

func TestAMachineWhoseFolderIsEmptiedAfterItsMarkBeginsNoOldOrder(t *testing.T) {
	giveAnOldOrderToEmptied(t, func(v *memfleet.Validator) { v.MarkRestored(); v.Wipe() })
}

func giveAnOldOrderToEmptied(t *testing.T, markAndEmpty func(*memfleet.Validator)) {
	draw(t, 1, 1, four, func(d *disaster) {
		d.trade(2)
		for _, v := range d.Validators {
			v.MarkRestored()
		}
		start(d.Validators)
		d.awaitLevel(d.Validators)
		order := d.Order(d.Validators[0], founding.Changes{})
		var snapshots []func()
		for _, v := range d.Validators {
			snapshots = append(snapshots, v.Snapshot())
		}
		d.begin(d.Validators, order)
		d.trade(2)
		stop(d.Validators)
		for i, v := range d.Validators {
			marks, err := filepath.Glob(filepath.Join(filepath.Dir(d.Dir.ValidatorKey(v.ID)), fmt.Sprintf("validator-%d-%x.used", v.ID, order.Roster.Hash[:8])))
			d.must(errors.Join(err, os.Remove(marks[0])))
			if snapshots[i](); i > 0 {
				markAndEmpty(v)
			} else {
				v.MarkRestored()
			}
		}
		start(d.Validators)
		if time.Sleep(30 * time.Second); status(d.Validators[0]).Height > order.Since.Height {
			d.t.Errorf("a second log runs from height %d: %+v", order.Since.Height, status(d.Validators[0]))
		}
	})
}
