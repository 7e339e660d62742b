//go:build long

package operators

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Validators 2 to 4 prune, and archive 1 is then removed. The four that are left must outlive the other archive's disk.
func TestPrunedBlocksAreFetchedAgainWhenAnArchiveIsRemoved(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--reserves", "1", "--processors", "2", "--gateways", "1", "--accounts", "100",
		"--epoch", "2s", "--checkpoint-epochs", "1")
	c := &changer{Network: n, t: t, dir: t.TempDir()}
	for id := 2; id < 5; id++ {
		v := &c.Validators[id]
		v.Command = append(v.Command, "--set", "segment_kib=16")
		c.restartWith(v.ID, "retention.archives=0,1")
		c.await(v.ID, "vote again", func(s *validator.Status) bool { return s.Voting })
	}
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
	for _, v := range c.Validators[2:] {
		e2e.Eventually(t, "pruning", func() bool {
			log, _ := os.ReadFile(v.Log)
			return strings.Contains(string(log), "pruned a segment")
		})
	}
	c.enact(slices.Insert(c.approve("removal", "--remove", "1"), 2, "--accept-risk-of-loss"), func() {})
	c.Kill(&c.Validators[1].Process)
	for _, v := range c.Validators[2:] {
		e2e.Eventually(t, fmt.Sprint("validator ", v.ID, " to serve the whole log"), func() bool {
			return c.Run("audit", "--validator", fmt.Sprint(v.ID), "--until", "1", "--patience", "1s").Code == 0
		})
	}
	c.Wipe(&c.Validators[0].Process)
	c.Run("audit").Must(t)
}

// Validators 0 to 3 prune. The archives 4 and 5 may go only once two of those hold the log again.
func TestTheLogOutlivesTheRemovalOfAllItsArchives(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--reserves", "2", "--processors", "2", "--gateways", "1", "--accounts", "100",
		"--epoch", "2s", "--checkpoint-epochs", "1")
	c := &changer{Network: n, t: t, dir: t.TempDir()}
	var keepAll [][]string
	for id := range 4 {
		v := &c.Validators[id]
		v.Command = append(v.Command, "--set", "segment_kib=16")
		keepAll = append(keepAll, slices.Clone(v.Command))
		c.restartWith(v.ID, "retention.archives=4,5")
	}
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
	for _, v := range c.Validators[:4] {
		e2e.Eventually(t, "pruning", func() bool {
			log, _ := os.ReadFile(v.Log)
			return strings.Contains(string(log), "pruned a segment")
		})
	}
	removal := c.approveWith([]string{"--accept-risk-of-loss"}, "removal", "--remove", "4", "--remove", "5")
	approval := []string{"amend", "approve", "--dir", string(c.Dir), "--wait", "2m", removal[6], "--key", c.Dir.OperatorKey(0), "--out", c.path("checked.json")}
	c.refused(removal, founding.ErrLoss)
	c.refused(approval, founding.ErrLoss)
	for id := range 2 {
		c.Validators[id].Command = keepAll[id]
		c.Restart(&c.Validators[id].Process)
	}
	c.await(0, "start", func(*validator.Status) bool { return true })
	c.run(approval...).Must(t)
	c.enact(removal, func() {})
	c.Wipe(&c.Validators[4].Process)
	c.Wipe(&c.Validators[5].Process)
	c.Run("audit").Must(t)
}
