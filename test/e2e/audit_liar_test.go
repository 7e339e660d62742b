//go:build long

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// One of four validators changes a byte in all the blocks that it serves. An audit draws its sources, so audits are
// repeated until one has met the liar. Each must pass, with the true log.
func TestAnAuditPassesOverAValidatorThatServesFalseBlocks(t *testing.T) {
	t.Parallel()
	n := Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--gateways", "1", "--accounts", "100")
	liar := &n.Validators[3]
	liar.Command = slices.Concat([]string{Liar(t)}, liar.Command[1:], []string{"--lie", "false-answers"})
	n.Restart(&liar.Process)
	awaitWhole(n, liar)
	var paid struct{ Position uint64 }
	n.Run("transfer", "0:1", "1:1", "1", "--wait", "2m", "--json").Must(t).JSON(t, &paid)
	audit := func(flags ...string) (report struct {
		LogHash  string `json:"log_hash"`
		Warnings []string
	}) {
		n.Run(append([]string{"audit", "--until", fmt.Sprint(paid.Position), "--json"}, flags...)...).Must(t).JSON(t, &report)
		return report
	}
	truth := audit("--validator", "0").LogHash
	const audits = 300 // about one in five meets it
	for range audits {
		report := audit()
		if report.LogHash != truth {
			t.Fatalf("it passed with %+v, and the log is %s", report, truth)
		}
		if strings.Contains(strings.Join(report.Warnings, " "), "validator 3") {
			return
		}
	}
	t.Errorf("none of %d audits named the liar", audits)
}
