package stored

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Every validator is restored from a backup that lacks a payment which the gateway has answered.
func TestAGatewayKeepsItsEvidenceOfAReplacedLog(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--gateways", "1")
	gateway, restore := &n.Gateways[0].Process, backUp(t, n)
	payment := transfers(transfer(firstKey, "0:1", "1:1", ""))
	submit(t, n, payment)
	n.Stop()
	restore()
	settleOnSecondLog(t, n)

	parts := filepath.Join(gateway.DataDir, "*", "*.part") // which never change
	evidence, err := filepath.Glob(parts)
	check(t, err)
	for range 2 {
		if ended := e2e.Run(t, gateway.Command[1:]...); ended.Code != 1 || !strings.Contains(ended.Stderr, "is kept as evidence") {
			t.Fatalf("the gateway ended with %+v", ended)
		}
	}
	left, err := filepath.Glob(parts)
	if check(t, err); len(evidence) == 0 || slices.ContainsFunc(evidence, func(file string) bool { return !slices.Contains(left, file) }) {
		t.Errorf("of the files %v, it has %v", evidence, left)
	}

	read(t, anchors.ForkIn(gateway.DataDir))
	check(t, os.Rename(gateway.DataDir, gateway.DataDir+".evidence"))
	n.Restart(gateway)
	e2e.Eventually(t, "the gateway to listen", func() bool { return n.Run("status").Code == 0 })
	if again := submit(t, n, payment); again.Outcome != "posted" {
		t.Errorf("on the new log, the payment gave %+v", again)
	}
}

// The validators cannot tell that they were set back. The gateway was killed before it had saved anything but its last seal.
func TestAGatewaysSealKeepsOldMachinesFromSealingASecondLog(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--gateways", "1")
	gateway, restore := &n.Gateways[0].Process, backUp(t, n)
	submit(t, n, transfers(transfer(firstKey, "0:1", "1:1", "")))
	n.KillAll()
	n.Restart(gateway)
	restore()
	e2e.Eventually(t, "so many validators to find their disks old that no quorum is left", func() bool {
		unaware := 0
		for _, v := range n.Validators {
			if !regexp.MustCompile("journal_old|disks_old|two logs have been sealed").Match(read(t, v.Log)) {
				unaware++
			}
		}
		return unaware < ledger.Quorum(len(n.Validators))
	})
}

// The console is that of dev, which keeps running.
func TestARunningConsoleSaysThatTheLogHasBeenReplaced(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--gateways", "1")
	restore := backUp(t, n)
	submit(t, n, transfers(transfer(firstKey, "0:1", "1:1", "")))
	var view struct {
		Head    struct{ Height uint64 }
		Verdict struct{ Text string }
	}
	read := func() bool { return node.Get(t.Context(), n.ConsoleURL, "/api/view", &view) == nil }
	e2e.Eventually(t, "the console", read)
	paid := view.Head.Height
	e2e.Eventually(t, "some seconds of blocks", func() bool { return read() && view.Head.Height > paid+10 })
	if strings.Contains(view.Verdict.Text, "contradicts") {
		t.Fatalf("after a restart it says: %s", view.Verdict.Text)
	}
	n.Kill(n.Processes()[len(n.Validators):]...) // or a gateway would keep the second log from beginning
	restore()
	e2e.Eventually(t, "the verdict", func() bool { return read() && strings.Contains(view.Verdict.Text, "contradicts") })
}

// settleOnSecondLog restarts the validators in turn once they have sealed it. Until each has had a nonce sealed, a gateway's seal would stop them.
func settleOnSecondLog(t *testing.T, n *e2e.Network) {
	validators, restored := n.Processes()[:len(n.Validators)], time.Now()
	for _, v := range n.Validators {
		e2e.Eventually(t, "a second log", func() bool {
			var blocks []node.Block
			return node.Get(t.Context(), strings.TrimSuffix(v.StatusURL, "/status"), "/blocks?after=0", &blocks) == nil && len(blocks) > 1 && blocks[len(blocks)-2].Time.After(restored)
		})
	}
	for _, v := range n.Validators {
		n.Restart(validators[v.ID])
		e2e.Eventually(t, "a validator to rejoin", func() bool { status := n.Status(v.ID); return status != nil && status.Voting })
	}
}

// backUp copies every validator's disk, and returns a function that starts them all on those copies, with no means to tell.
func backUp(t *testing.T, n *e2e.Network) (restore func()) {
	validators, backup := n.Processes()[:len(n.Validators)], t.TempDir()
	n.Kill(validators...)
	for _, v := range validators {
		check(t, os.CopyFS(filepath.Join(backup, filepath.Base(v.DataDir)), os.DirFS(v.DataDir)))
	}
	n.Restart(validators...)
	return func() {
		n.Wipe(validators...)
		for _, v := range validators {
			check(t, os.CopyFS(v.DataDir, os.DirFS(filepath.Join(backup, filepath.Base(v.DataDir)))))
		}
		n.EraseTrails()
		n.Restart(validators...)
	}
}
