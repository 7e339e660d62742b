package pacemaker

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// maxTrip, in graces, is the longest round trip that is believed.
	maxTrip = 5
	// tripMemory, in graces, is how long it takes to forget one grace of a committee's need.
	tripMemory = 600
	// starvedAfter is by how many a committee's fenced batches must outnumber its ordered ones. One leader is replaced sooner.
	starvedAfter = 3
)

// trips estimates a round trip where that is longer than the configured times allow for. How late batches come does not show it:
// a near leader may need a distant member's vote, and an idle log has few batches.
type trips struct {
	// commits is how long the last seals' second phases took. The shortest is distance, and not work.
	commits [8]time.Duration
	next    int

	starved  [ledger.MaxCommittees]int
	needed   time.Duration // by a starved committee
	neededAt time.Time
}

func (t *trips) sawCommit(took time.Duration) {
	t.commits[t.next], t.next = took, (t.next+1)%len(t.commits)
}

// SawClosing takes in whether a slot whose batch had come was ordered.
func (p *Pacemaker) SawClosing(committee int, ordered bool) {
	t, grace := &p.trips, p.usual.Grace
	if ordered {
		t.starved[committee] = max(t.starved[committee]-1, 0)
	} else if t.starved[committee]++; t.starved[committee] == starvedAfter {
		t.starved[committee]--
		t.needed, t.neededAt = max(p.trip(), 2*grace)+grace, p.env.Now
	}
}

// trip returns the estimate, or zero if the configured times will do.
func (p *Pacemaker) trip() time.Duration {
	t, grace := &p.trips, p.usual.Grace
	trip := max(slices.Min(t.commits[:]), t.needed-p.env.Now.Sub(t.neededAt)/tripMemory)
	if trip < grace*3/2 {
		return 0
	}
	return min(trip, maxTrip*grace)
}
