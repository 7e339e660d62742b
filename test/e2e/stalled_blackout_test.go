//go:build long

package e2e

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
)

// Two validators of four are down for a while. Then the other two lose power, and one of those its disk. The three
// intact ones are a quorum, so by the guide they resume in a few seconds, however long the stall was.
func TestABlackoutAfterAStallEndsInSeconds(t *testing.T) {
	t.Parallel()
	n := Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--gateways", "0", "--accounts", "100",
		"--round", "50ms")
	var all []*devnet.Process
	for id := range n.Validators {
		all = append(all, &n.Validators[id].Process)
	}
	n.Kill(all[2:]...)
	time.Sleep(35 * time.Second)
	stalled := n.Status(0).Height
	n.Kill(all[:2]...)
	n.Wipe(all[1])
	n.Restart(all...)
	const limit = 18 * time.Second
	for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if status := n.Status(0); status != nil && status.Height > stalled+1 {
			return
		}
	}
	t.Errorf("nothing was sealed in the %v after every validator was back", limit)
}
