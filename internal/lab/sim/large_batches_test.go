//go:build long

package sim

import (
	"testing"
	"time"
)

// Each slot has a megabyte, which is more than a leader tries without evidence.
func TestLargeBatchesFlowOnIntoTheNextEpoch(t *testing.T) {
	t.Parallel()
	shape := Shape{Committees: 2, Size: 4, Round: beat / 2, Window: 16, EpochRounds: 200, BatchBytes: 2 << 20}
	l := &load{world: quietWorld(1, shape), frugal: true}
	l.guard(func() {
		l.connect()
		for i := range l.senders {
			l.every(beat*bundleBytes*processors/(2*1000<<10), func() bool { l.offer(i); return true })
		}
		l.drain(12 * time.Second)
		var worst [2]time.Duration // by epoch
		for ; l.now < 24*time.Second; l.runFor(beat / 4) {
			epoch := l.referee.head().Epoch.Plan.Epoch
			worst[epoch] = max(worst[epoch], l.wait())
		}
		if t.Log(worst); worst[1] == 0 || worst[1] > worst[0]+beat {
			l.fail("the longest waits before and after the change were %v", worst)
		}
	})
	if l.result.Failure != "" {
		t.Error(l.result.Failure)
	}
}
