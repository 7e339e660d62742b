package stored

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// restartByOrder gives up the block of one payment. Validator 3 misses the order, and returns with that block.
func (r *recording) restartByOrder() {
	r.awaitEpoch(2)
	r.Stop()
	dir, backup := string(r.Dir), r.t.TempDir()
	check(r.t, os.CopyFS(backup, os.DirFS(dir)))
	r.Resume()
	submit(r.t, r.Network, transfers(transfer(16, "0:1", "1:1", "")))
	r.Stop()
	for _, p := range slices.Delete(r.Processes(), 3, 4) {
		within, err := filepath.Rel(dir, p.DataDir)
		check(r.t, errors.Join(err, os.RemoveAll(p.DataDir), os.CopyFS(p.DataDir, os.DirFS(filepath.Join(backup, within)))))
	}
	restored, gateways := r.Processes()[:3], r.Processes()[4:]
	for _, v := range r.Validators[:3] {
		r.run("node mark-restored --config", r.Dir.ValidatorConfig(v.ID))
	}
	r.Restart(restored...)
	e2e.Eventually(r.t, "one height", func() bool {
		var standings [3]node.Status
		for id := range standings {
			if node.Get(r.t.Context(), r.Validators[id].StatusURL, "/status", &standings[id]) != nil || standings[id].Height != standings[0].Height {
				return false
			}
		}
		return standings[0].Height > 0
	})

	genesis, files := "--genesis="+r.Dir.Genesis(), []string{kept(r.Dir, "proposal.json")}
	r.run("amend propose --restart", genesis, "--status", r.Validators[0].StatusURL, "--out", files[0])
	for operator := range int(r.Genesis.Threshold) {
		files = append(files, kept(r.Dir, fmt.Sprintf("approval-%d.json", operator)))
		r.run("amend approve", genesis, files[0], "--key", r.Dir.OperatorKey(operator), "--out", files[operator+1])
	}
	r.run("amend order", append(files, genesis, "--out", kept(r.Dir, "order.json"))...)
	for _, p := range restored {
		p.Command = append(p.Command, "--restart", kept(r.Dir, "order.json"))
	}
	r.Restart(slices.Concat(restored, gateways)...)
	for _, v := range r.Validators {
		if v.ID == 3 {
			r.Restart(&r.Validators[3].Process)
		}
		r.awaitRefill(&v)
	}
	r.stop()
	r.Resume()
	r.awaitEpoch(r.Status(0).Epoch + 2)
}
