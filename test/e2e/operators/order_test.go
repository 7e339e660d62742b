//go:build long

package operators

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func processesOf(validators []devnet.Validator) (all []*devnet.Process) {
	for i := range validators {
		all = append(all, &validators[i].Process)
	}
	return all
}

// order goes through the guide up to the order's file, for the log as validator 0 has it.
func (c *changer) order(name string, changes ...string) (file string) {
	file = c.path("%s-order.json", name)
	submit := c.approve(name, append(changes, "--restart")...)
	if refused := c.run(submit...); !strings.Contains(refused.Stderr, "amend order") {
		c.t.Errorf("submitting an order gives %+v", refused)
	}
	c.run(slices.Concat([]string{"amend", "order", "--out", file}, submit[6:])...).Must(c.t)
	return file
}

func (c *changer) awaitLevel(validators []devnet.Validator) {
	c.t.Helper()
	c.awaitAll(validators, "have the newest backup's blocks", func(s node.Status) bool {
		return s.Height > 0 && !slices.ContainsFunc(validators, func(v devnet.Validator) bool { return c.standing(int(v.ID)).Height != s.Height })
	})
}

// awaitExit returns all that a process has logged.
func (c *changer) awaitExit(p *devnet.Process) string {
	c.t.Helper()
	e2e.Eventually(c.t, fmt.Sprint("the exit of ", p.Command), func() bool { return !p.Runs() })
	said, err := os.ReadFile(p.Log)
	check(c.t, err)
	return string(said)
}

// Five of seven validators lose their disks, and four of those have backups. The blocks since then hold a payment and a suspension.
func TestOperatorsRestartALogFromBackups(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "7", "--processors", "3", "--accounts", "300", "--epoch", "3s")
	c := &changer{Network: n, t: t, dir: t.TempDir()}
	all, witness, absent := processesOf(n.Validators), &n.Gateways[0], &n.Gateways[1]
	pay := func(g *devnet.Gateway, key int, to string) string {
		return e2e.Run(t, "transfer", "--key", fmt.Sprint(key), fmt.Sprintf("%d:1", g.Processor), to, "5", "--url", g.URL, "--token="+g.Token, "--wait", "2m").Stdout
	}
	positionOf := func(answer string) (position uint64) {
		_, err := fmt.Sscanf(answer, "posted at position %d", &position)
		check(t, err)
		return position
	}
	kept := pay(absent, 1, "0:2")
	n.Kill(&absent.Process)
	height := n.Status(0).Height + 3
	c.awaitAll(n.Validators, "go on", func(s node.Status) bool { return s.Height > height })
	n.Kill(all...)
	for id := range 4 {
		check(t, os.CopyFS(c.path("backup-%d", id), os.DirFS(n.Validators[id].DataDir)))
	}
	n.Restart(all...)
	awaitReady(t, n.Validators[0].StatusURL)
	c.enact(c.approve("suspension", "--suspend", "2"), func() {})
	lost := pay(witness, 2, "1:2")
	check(t, os.WriteFile(c.path("lost.json"), c.receipt(positionOf(lost)), 0o600))

	n.Kill(all...)
	n.Wipe(all[:5]...)
	for id := range 4 {
		check(t, os.CopyFS(n.Validators[id].DataDir, os.DirFS(c.path("backup-%d", id))))
	}
	n.Restart(all[:4]...)
	c.awaitLevel(n.Validators[:4])
	e2e.Eventually(t, "validator 0 to hear of the lost amendment", func() bool { return len(c.plan().Later) > 0 })
	file := c.order("restart")

	t.Log("A survivor refuses the order. The others begin it, one of them on an empty disk.")
	plain := slices.Clone(all[5].Command)
	for _, p := range all[:6] {
		p.Command = append(p.Command, "--restart", file)
	}
	if n.Restart(all[5]); !strings.Contains(c.awaitExit(all[5]), "the restart order gives up all after") {
		t.Error("the survivor does not say why it has stopped")
	}
	all[5].Command = plain
	n.Restart(all[:5]...)
	c.awaitAll(n.Validators[:5], "be ready", func(s node.Status) bool { return s.Voting && s.Height > height+20 })

	t.Log("The survivors return with the log that was given up.")
	n.Restart(all[5:]...)
	c.awaitAll(n.Validators, "be complete", isComplete)
	for id := 5; id < 7; id++ {
		if len(c.stored(id, "given-up-1/log/*")) == 0 {
			t.Errorf("validator %d has not kept the log that was given up", id)
		}
	}
	if said := c.awaitExit(&witness.Process); !strings.Contains(said, "contradicts the one that this client has stored") {
		t.Errorf("the gateway that had seen the lost payment says:\n%s", said)
	}
	n.Wipe(&witness.Process)
	n.Restart(&witness.Process, &absent.Process)
	awaitReady(t, witness.URL)
	awaitReady(t, absent.URL)
	again, refused := pay(witness, 2, "1:2"), pay(witness, 3, "2:2")
	if retried := pay(absent, 1, "0:2"); retried != kept || positionOf(again) <= positionOf(lost) || !strings.Contains(refused, "suspended") {
		t.Errorf("the kept payment was %q, and is %q; the lost one gives %q, and one to the suspended %q", kept, retried, again, refused)
	}
	var none proof.Receipt
	err := (&api.Caller{URL: witness.URL, Token: witness.Token}).Get(t.Context(), fmt.Sprintf("/v1/receipts/%d?wait=1m", positionOf(lost)), &none)
	if p := new(api.Problem); !errors.As(err, &p) || p.Status != http.StatusNotFound {
		t.Errorf("the lost payment's position gives %v", err)
	}
	if ended := n.Run("audit", "--until", fmt.Sprint(positionOf(lost))); !strings.Contains(ended.Stderr, "given up") {
		t.Errorf("an audit up to it gives %+v", ended)
	}
	c.run("anchor", "--from", file).Must(t)
	c.verifyReceipt(positionOf(kept))
	c.verifyReceipt(positionOf(again))
	if verdict := c.run("verify", c.path("lost.json")); !strings.Contains(verdict.Stdout+verdict.Stderr, "given up") {
		t.Errorf("the lost payment's receipt gives %+v", verdict)
	}

	t.Log("After a blackout it resumes, with the order still among the flags, and every copy of the log replays.")
	n.Restart(all...)
	last := positionOf(pay(absent, 4, "0:2"))
	var report struct{ Transfers int }
	n.Run("audit", "--validator", "0", "--validator", "4", "--validator", "6", "--until", fmt.Sprint(last), "--raw", c.path("log"), "--json").Must(t).JSON(t, &report)
	if c.run("audit", "--file", c.path("log")).Must(t); report.Transfers != 4 {
		t.Errorf("the log has %d transfers", report.Transfers)
	}
}

// The lost blocks have been coded and checkpointed, and the order's own block is then coded too.
func TestCodedHistoryIsRestartedFromBackups(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, append(slices.Clip(sixteen), "--keep", "1s")...)
	c, l := &changer{Network: n, t: t, dir: t.TempDir()}, startLoad(t, n)
	all, restored := processesOf(n.Validators), n.Validators[:12]
	early := l.position()
	c.awaitDropping(n.Validators)
	l.stopped.Store(true)
	l.senders.Wait()
	for i := range n.Gateways {
		n.Kill(&n.Gateways[i].Process)
	}
	height := n.Status(0).Height + 3
	c.awaitAll(n.Validators, "go on", func(s node.Status) bool { return s.Height > height })
	n.Kill(all...)
	for _, v := range restored {
		check(t, os.CopyFS(c.path("backup-%d", v.ID), os.DirFS(v.DataDir)))
	}
	n.Restart(all...)
	c.awaitDropping(n.Validators[12:])
	n.Wipe(all[:12]...)
	n.Kill(all...)
	for _, v := range restored {
		check(t, os.CopyFS(v.DataDir, os.DirFS(c.path("backup-%d", v.ID))))
	}
	n.Restart(all[:12]...)
	c.awaitLevel(restored)
	file := c.order("restart")
	for _, p := range all[:12] {
		p.Command = append(p.Command, "--restart", file)
	}
	n.Restart(all[:12]...)
	c.awaitAll(restored, "vote", func(s node.Status) bool { return s.Voting })
	for i := range n.Gateways {
		n.Restart(&n.Gateways[i].Process)
	}
	l.stopped.Store(false)
	l.start().awaitProgress()
	n.Restart(all[12:]...)
	c.awaitAll(n.Validators, "be complete", isComplete)
	c.awaitDropping(restored)
	n.Wipe(all[1])
	n.Restart(all[1])
	c.awaitAll(n.Validators, "be complete", isComplete)
	c.verifyReceipt(early)
	l.finish(1, 15)
}

// The lost blocks hold two rotations. One gateway keeps running, with the former key in its memory, and the other is started again.
func TestAnOrderSuspendsTheProcessorsWhoseRotationsAreLost(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "4", "--gateways", "3", "--accounts", "400")
	c := &changer{Network: n, t: t, dir: t.TempDir()}
	all := processesOf(n.Validators)
	n.Kill(all...)
	for id, v := range n.Validators {
		check(t, os.CopyFS(c.path("backup-%d", id), os.DirFS(v.DataDir)))
	}
	n.Restart(all...)
	for _, g := range n.Gateways[:2] {
		awaitReady(t, g.URL)
		e2e.Run(t, "rotate-key", "--url", g.URL, "--token="+g.Token, "--wait", "2m").Must(t)
	}
	n.Kill(append(all, &n.Gateways[1].Process)...)
	n.Wipe(all...)
	for id, v := range n.Validators {
		check(t, os.CopyFS(v.DataDir, os.DirFS(c.path("backup-%d", id))))
	}
	n.Restart(append(all, &n.Gateways[1].Process)...)
	c.awaitLevel(n.Validators)
	e2e.Eventually(t, "validator 0 to hear of both keys", func() bool { return len(c.plan().LostKeys) >= 2 })
	submit := c.approve("restart", "--restart")
	proposal, approvals := submit[6], submit[7:]
	shown := c.run("amend", "show", proposal).Must(t).Stdout
	if !strings.Contains(shown, "suspend processor 0") || !strings.Contains(shown, "suspend processor 1") || strings.Count(shown, "suspend") != 2 {
		t.Errorf("the order is to do this: %s", shown)
	}

	t.Log("Once the proposal has made an order, other approvals make no second one.")
	order := []string{"amend", "order", "--out", c.path("order.json"), proposal}
	c.run(slices.Concat(order, approvals)...).Must(t)
	c.run("amend", "approve", proposal, "--key", c.Dir.OperatorKey(len(approvals)), "--out", c.path("late.json")).Must(t)
	if second := c.run(slices.Concat(order, approvals[1:], []string{c.path("late.json")})...); !strings.Contains(second.Stderr, "second order") {
		t.Errorf("other approvals give %+v", second)
	}
}
