//go:build long

package sim

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// rising is a load that grows on quick links, so that leaders are sending large batches when a link slows.
type rising struct {
	*load
	perSlot int // bytes
}

func risen(t *testing.T, size int, seed uint64, frugal bool, test func(*rising)) {
	l := &rising{congestibleOf(ledger.LatestProtocol, size, seed, frugal), 150 << 10}
	for _, m := range l.machines {
		m.uplink.rate *= 50
	}
	l.guard(func() {
		l.connect()
		for i := range l.senders {
			l.keepOffering(i)
		}
		for ; l.perSlot < 2*slotBytes; l.perSlot += 90 << 10 {
			l.runFor(2 * beat)
		}
		l.drain(0)
		test(l)
	})
	failure := l.result.Failure
	if failure != "" && !strings.HasPrefix(failure, "the oldest bundle has waited") {
		t.Fatal(failure)
	}
	expected.Require(t, failure == "", "%s", cmp.Or(failure, "the load flowed"))
}

func (l *rising) keepOffering(i int) {
	l.offer(i)
	gap := beat * bundleBytes * processors / time.Duration(l.shape.Committees*l.perSlot)
	l.after(l.between(gap/4, gap*7/4), func() { l.keepOffering(i) })
}

// slow leaves a machine an uplink on which it could send so many bytes whole in each round.
func (l *rising) slow(m *machine, bytes int) {
	copies := l.shape.Size - 1 + l.shape.Committees - 1
	m.uplink.rate = copies * bytes * int(time.Second/beat)
}

func (l *rising) slowLeader(bytes int) (leader ledger.ValidatorID) {
	leader = l.referee.head().Epoch.Plan.Committees[1].Leader(0)
	l.slow(l.byID[leader], bytes)
	return leader
}

// Fragments carry this load over the slower link. The leader may lose a slot in finding that out, but not its place.
func TestALeaderWhoseLinkSlowsKeepsItsPlace(t *testing.T) { withEitherSender(t, slowedLeaderStays) }

func slowedLeaderStays(t *testing.T, frugal bool) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			risen(t, 7, seed, frugal, func(l *rising) {
				leader := l.slowLeader(400 << 10)
				l.runFor(time.Second)
				if l.drain(drainLimit); l.referee.head().Epoch.Views[1] > 0 {
					l.fail("honest leader %d was replaced", leader)
				}
			})
		})
	}
}

// The leader's small batches have shown for a while that its link is no longer quick. Then comes a backlog.
func TestALeaderDoesNotTrustALinkThatItHasSeenSlow(t *testing.T) {
	withEitherSender(t, slowLinkIsNotTrusted)
}

func slowLinkIsNotTrusted(t *testing.T, frugal bool) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			risen(t, 7, seed, frugal, func(l *rising) {
				l.perSlot = 100 << 10
				l.runFor(2 * beat)
				leader := l.slowLeader(400 << 10)
				l.runFor(3 * time.Second)
				remedy := disturbances["nothing can be submitted"](l.world)
				l.runFor(disturbance)
				remedy()
				if l.drain(drainLimit); l.result.Events["slot_fenced"]+l.result.Events["committee_view"] > 0 {
					l.fail("leader %d lost a slot, and its committee is in view %d", leader, l.referee.head().Epoch.Views[1])
				}
			})
		})
	}
}
