//go:build long

package operators

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func (f *founder) value(expression string) string {
	return strings.TrimSpace(f.run("echo " + expression))
}

// kill ends the process that has written its ID to NAME.pid.
func (f *founder) kill(name string) {
	pid, err := strconv.Atoi(f.value("$(cat " + name + ".pid)"))
	check(f.t, err)
	check(f.t, syscall.Kill(pid, syscall.SIGKILL))
	e2e.Eventually(f.t, "the end of a "+name, func() bool { return !devnet.Alive(pid) })
}

func (f *founder) loseValidator() {
	f.kill("validator")
	f.run("rm -r data first.toml validator-* genesis.json*")
}

func (f *founder) status() (status *validator.Status) {
	address := f.value("http://$STATUS/status")
	e2e.Eventually(f.t, "the status at "+address, func() bool {
		status, _ = devnet.Status(f.t.Context(), address)
		return status != nil
	})
	return status
}

func TestTheGuideRestoresFromBackups(t *testing.T) {
	if _, err := exec.LookPath("rsync"); err != nil {
		t.Skip("rsync is not on the PATH")
	}
	t.Parallel()
	steps, guide := foundingSteps(t), commandsOf(t, "backups.md", 4)
	const validatorID, gatewayID = "echo $$ > validator.pid\n", "echo $$ > gateway.pid\n"
	steps[4], steps[5] = validatorID+steps[4], gatewayID+steps[5]
	backUp, restore, start, backUpGateway, restoreGateway := guide[0], guide[1], steps[4], guide[2], gatewayID+guide[3]
	operators, auditor := found(t, steps)
	processor, dir := operators[0], devnet.Dir(auditor.dir)
	auditor.run("install -D -m 600 auditor-supervisor.key " + dir.AuditorKey())
	gateway := devnet.Gateway{URL: "http://" + processor.value("$GATEWAY"), Token: processor.value("$(cat gateway.token)")}
	call := func(args ...string) string {
		return e2e.Run(t, append(args, "--url", gateway.URL, "--token="+gateway.Token, "--wait", "2m")...).Must(t).Stdout
	}
	call("rotate-key")
	l := newLoad(t, &e2e.Network{Dir: dir, Manifest: &devnet.Manifest{Gateways: []devnet.Gateway{gateway}}})
	l.answers[fmt.Sprint(l.keys.Add(1))] = "2,1,0:0,1:7,250,posted" // the founders' payment
	l.start()
	pay := func(key uint64) string { return call("transfer", "--key", fmt.Sprint(key), "0:99", "1:99", "1") }
	l.awaitProgress()
	for _, o := range operators {
		o.env = append(o.env, "BACKUP="+t.TempDir())
		o.run(backUp)
	}
	processor.run(backUpGateway)
	l.awaitProgress()
	processor.run(backUp) // over the first

	t.Log("Two validators and the gateway are lost in turn. While the second is away, the first must vote.")
	for _, o := range operators[:2] {
		o.loseValidator()
		l.awaitProgress()
		o.run(restore)
		o.start(start)
		awaitReady(t, o.value("$STATUS"))
	}
	processor.kill("gateway")
	processor.run("rm -r gateway gateway.grants processor-*")
	processor.start(restoreGateway)
	l.awaitProgress()
	l.finish(0, 1)
	e2e.Eventually(t, "a restored validator to be complete", func() bool {
		var status struct{ Complete bool }
		return node.Get(t.Context(), processor.value("$STATUS"), "/status", &status) == nil && status.Complete
	})

	t.Log("All are lost, and only one backup has the last payment.")
	const lastKey = 1 << 40
	paid, late := pay(lastKey), operators[3]
	var position uint64
	_, err := fmt.Sscanf(paid, "posted at position %d", &position)
	check(t, err)
	processor.kill("gateway")
	processor.run("rm -r gateway gateway.grants processor-*")
	e2e.Eventually(t, "a backup of the last payment", func() bool {
		late.run(backUp)
		var reached struct{ Position uint64 }
		e2e.Result{Stdout: late.run(`tidewater node mark-restored --config first.toml --set data_dir="$BACKUP/data" --json 2>/dev/null`)}.JSON(t, &reached)
		return reached.Position >= position
	})
	for _, o := range operators {
		o.loseValidator()
	}
	for _, o := range operators[:3] {
		o.run(restore)
		o.start(start)
		o.status()
	}
	time.Sleep(5 * time.Second) // unmarked, they would vote after two
	for _, o := range operators[:3] {
		if status := o.status(); status.Voting || status.Position >= position {
			t.Fatalf("among old backups, a validator has the status %+v", status)
		}
	}
	late.run(restore)
	late.start(start)
	for _, o := range operators[:3] {
		e2e.Eventually(t, "the newest backup's height", func() bool { return o.status().Height == late.status().Height })
	}
	for _, o := range operators[:3] {
		o.kill("validator")
		o.start(strings.TrimSpace(start) + " --trust-journal --waive-silent") // only one processor of four is live
	}
	processor.start(restoreGateway)
	awaitReady(t, processor.value("$GATEWAY"))
	if again, next := pay(lastKey), pay(lastKey+1); again != paid || !strings.HasPrefix(next, "posted") {
		t.Errorf("the last payment was %q and is now %q; the next is %q", paid, again, next)
	}
	awaitReady(t, late.value("$STATUS"))

	for folder, why := range map[string]string{
		"data": "lock", "descriptors": "not a copy", operators[2].value("$BACKUP/data"): "validator 2",
	} {
		if said := late.run("! tidewater node mark-restored --config first.toml --set data_dir=" + folder); !strings.Contains(said, why) {
			t.Errorf("of %s it says: %s", folder, said)
		}
	}
}
