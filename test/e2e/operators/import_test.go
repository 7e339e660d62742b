//go:build long

package operators

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

type imported struct{ Imported, Missing uint64 }

func (c *changer) importing(id ledger.ValidatorID, args ...string) e2e.Result {
	return e2e.Run(c.t, append([]string{"node", "import", "--json", "--config", c.Dir.ValidatorConfig(id)}, args...)...)
}

func (c *changer) imports(id ledger.ValidatorID, args ...string) (done imported) {
	c.t.Helper()
	c.importing(id, args...).Must(c.t).JSON(c.t, &done)
	return done
}

// Validators 0 to 3 prune on the word of the other twelve, which one amendment then removes.
func TestTheDisksOfTwelveRemovedValidatorsRefillTheOtherFour(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--reserves", "12", "--processors", "2", "--gateways", "1", "--accounts", "100",
		"--round", "100ms", "--epoch", "2s", "--checkpoint-epochs", "1")
	c := &changer{Network: n, t: t, dir: t.TempDir()}
	stayers, leavers := c.Validators[:4], c.Validators[4:]
	var ids, removal, disks []string
	for _, v := range leavers {
		ids, removal, disks = append(ids, fmt.Sprint(v.ID)), append(removal, "--remove", fmt.Sprint(v.ID)), append(disks, v.DataDir)
	}
	var paid struct{ Position uint64 }
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m", "--json").Must(t).JSON(t, &paid)
	for id := range stayers {
		stayers[id].Command = append(stayers[id].Command, "--set", "segment_kib=16")
		c.restartWith(stayers[id].ID, "retention.archives="+strings.Join(ids, ","))
	}
	c.awaitAll(stayers, "vote", isComplete)
	c.awaitDropping(stayers)
	c.Run("audit", "--validator", "4", "--raw", c.path("log.raw")).Must(t)
	submit := append(c.approveWith([]string{"--accept-risk-of-loss"}, "removal", removal...), "--accept-risk-of-loss", "--accept-risk-of-stall")
	c.run(submit...).Must(t)
	e2e.Eventually(t, "the removal", func() bool { return len(c.plan().Amendments) == 1 })
	for id := range leavers {
		c.Kill(&leavers[id].Process)
	}
	c.awaitAll(stayers, "miss blocks", func(s node.Status) bool { return s.MissingBlocks > 0 })

	if running := c.importing(0, disks...); running.Code == 0 || !strings.Contains(running.Stderr, "is another validator using it?") {
		t.Errorf("a running validator gives %+v", running)
	}
	c.End(syscall.SIGTERM, &stayers[0].Process)
	for _, wrong := range []string{c.dir, c.Dir.ValidatorConfig(0), c.path("absent")} {
		if result := c.importing(0, wrong); result.Code == 0 || !strings.Contains(result.Stderr, wrong) {
			t.Errorf("%s gives %+v", wrong, result)
		}
	}
	if empty := c.importing(0, "--set", "data_dir="+t.TempDir(), "--set", "roster_file="+filepath.Join(t.TempDir(), "roster"), stayers[0].DataDir); empty.Code == 0 || !strings.Contains(empty.Stderr, "once it has caught up") {
		t.Errorf("an empty validator and a pruned folder give %+v", empty)
	}
	seals, err := os.ReadFile(c.path("log.raw.seals"))
	check(t, err)
	raw, err := os.ReadFile(c.path("log.raw"))
	check(t, err)
	second := 4 + binary.BigEndian.Uint32(raw)
	raw = raw[:second+4+binary.BigEndian.Uint32(raw[second:])] // a third block would have the second's votes
	check(t, cmp.Or(os.WriteFile(c.path("cut.raw"), raw, 0o600), os.WriteFile(c.path("cut.raw.seals"), seals[:4+binary.BigEndian.Uint32(seals)+9], 0o600)))
	if cut := c.importing(0, "--first", "2", c.path("cut.raw")); cut.Code == 0 || !strings.Contains(cut.Stderr, "its seal is missing") {
		t.Errorf("an export of two blocks with only its first seal gives %+v", cut)
	}
	if done := c.imports(0, "--first", "2", "--last", "3", c.path("log.raw")); done != (imported{Imported: 2}) {
		t.Errorf("two blocks of the export give %+v", done)
	}
	if done := c.imports(0, disks...); done.Imported == 0 || done.Missing > 0 {
		t.Errorf("the disks give %+v", done)
	}
	for _, disk := range disks {
		check(t, os.RemoveAll(disk))
	}
	c.Restart(&stayers[0].Process)
	c.awaitAll(stayers, "be complete", isComplete)
	c.Run("audit", "--validator", "3").Must(t)
	c.verifyReceipt(paid.Position)
}

// Nobody has the early blocks whole, and all lose their shares. Twelve disks are left from before that.
func TestSharesOnTwelveOldDisksRefillAFleet(t *testing.T) {
	t.Parallel()
	c := &changer{Network: e2e.Start(t, append([]string{"--keep", "1s"}, sixteen...)...), t: t, dir: t.TempDir()}
	var paid struct{ Position uint64 }
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m", "--json").Must(t).JSON(t, &paid)
	c.awaitDropping(c.Validators)
	c.Stop()
	var disks []string
	for _, v := range c.Validators {
		if v.ID >= 4 {
			disks = append(disks, c.path("disk-%d", v.ID))
			check(t, os.CopyFS(c.path("disk-%d", v.ID), os.DirFS(v.DataDir)))
		}
		check(t, os.RemoveAll(filepath.Join(v.DataDir, "volumes")))
	}
	if done := c.imports(0, disks[0]); done.Missing == 0 {
		t.Errorf("one share gives %+v", done)
	}
	if done := c.imports(0, disks...); done.Imported == 0 || done.Missing > 0 {
		t.Errorf("twelve shares give %+v", done)
	}
	check(t, config.Change(c.Dir.ValidatorConfig(0), "retention.whole", "true"))
	c.Resume()
	c.awaitAll(c.Validators, "be complete", isComplete)
	c.Wipe(&c.Validators[0].Process)
	c.Run("audit", "--validator", "9").Must(t)
	c.verifyReceipt(paid.Position)
}

// Only an auditor's export is left.
func TestAFleetThatHasLostEveryDiskComesBackFromOneExport(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--epoch", "2s", "--checkpoint-epochs", "1")
	c, l, all := &changer{Network: n, t: t, dir: t.TempDir()}, startLoad(t, n), processesOf(n.Validators)
	l.awaitProgress()
	early := l.position()
	c.enact(c.approve("quota", "--quota", "0=new_accounts:500"), func() {})
	l.awaitProgress()
	l.stopped.Store(true)
	l.senders.Wait()
	gateways := []*devnet.Process{&n.Gateways[0].Process, &n.Gateways[1].Process}
	var exported struct{ Position uint64 }
	n.Run("audit", "--raw", c.path("log.raw"), "--json").Must(t).JSON(t, &exported)
	n.Wipe(append(gateways, all...)...)

	if done := c.imports(0, c.path("log.raw")); done.Imported == 0 || done.Missing > 0 {
		t.Fatalf("the export gives %+v", done)
	}
	n.Restart(all...)
	c.awaitLevel(n.Validators)
	for id := range n.Validators {
		if s := c.standing(id); s.Voting || s.Position != exported.Position {
			t.Errorf("after an export up to position %d, and without an order, validator %d says %+v", exported.Position, id, s)
		}
	}
	file := c.order("restart")
	for _, p := range all {
		p.Command = append(p.Command, "--restart", file)
	}
	n.Restart(all...)
	n.Restart(gateways...)
	l.stopped.Store(false)
	l.start().awaitProgress()
	c.awaitAll(n.Validators, "be complete", isComplete)
	c.verifyReceipt(early)
	l.finish(0, 3)

	t.Log("An export that crosses the order fills an empty validator too.")
	n.Run("audit", "--raw", c.path("later.raw")).Must(t)
	n.Wipe(all[2])
	if done := c.imports(2, c.path("later.raw")); done.Imported == 0 || done.Missing > 0 {
		t.Errorf("it gives %+v", done)
	}
	n.Restart(all[2])
	c.awaitAll(n.Validators, "be complete", isComplete)
}
