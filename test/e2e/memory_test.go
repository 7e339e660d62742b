//go:build long

package e2e_test

import (
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Four validators share a machine of 8 GiB, so each must come back within the memory that it runs in.
func TestAFullSizeValidatorRestartsWithinItsMemory(t *testing.T) {
	const limit, logged = 1843 << 20, 20_000_000
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--gateways", "0",
		"--processors", "60", "--accounts", "150000000")
	var all []*devnet.Process
	for i := range n.Validators {
		all = append(all, &n.Validators[i].Process)
	}
	load := func(duration string) {
		n.Run("bench", "--rate", "500000", "--duration", duration, "--burst", "1").Must(t)
	}
	load("40s")
	n.Kill(all...)
	n.Restart(all...)
	load("10s")
	for i, v := range n.Validators {
		var status node.Status
		if err := node.Get(t.Context(), v.StatusURL, "/status", &status); err != nil || status.Position < logged {
			t.Fatalf("validator %d is at position %d: %v", i, status.Position, err)
		}
		process, err := procfs.NewProc(v.PID)
		if err != nil {
			t.Fatal(err)
		}
		memory, err := process.NewStatus()
		if err != nil {
			t.Fatal(err)
		}
		if memory.VmHWM > limit {
			t.Errorf("validator %d took %d MiB", i, memory.VmHWM>>20)
		}
		t.Logf("validator %d: %d MiB", i, memory.VmHWM>>20)
	}
}
