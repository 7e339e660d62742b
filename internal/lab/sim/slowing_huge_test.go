//go:build huge && long

package sim

import (
	"fmt"
	"testing"
	"time"
)

// Fragments carry this load over the slower links, so the batches that were under way must not leave a backlog that
// lasts. The seeds take turns, since each needs gigabytes. That is also why it has a tag that CI leaves out:
//
//	go test -tags long,huge ./internal/lab/sim -run EveryLinkSlows -timeout 30m -v
//
// The tag huge adds this test, which once found three backlogs of six that outlasted 20 s (journal/protocol-review.md).
// Turn it on after a change to fragments or to pacing.
func TestALoadFlowsAgainAfterEveryLinkSlows(t *testing.T) { withEitherSender(t, loadFlowsAgain) }

func loadFlowsAgain(t *testing.T, frugal bool) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			risen(t, 30, seed, frugal, func(l *rising) {
				for _, m := range l.machines {
					l.slow(m, 220<<10)
				}
				l.runFor(time.Second)
				t.Logf("drained in %v, with views %v", l.drain(drainLimit), l.referee.head().Epoch.Views)
			})
		})
	}
}
