package shares

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// turnout says how many of a lot's seats code at once. After a volume has had too few vouchers in time, only those who have
// vouched since then count towards a panel. So panels stay as wide as an outage needs, and narrow within a few volumes of
// anything that passes. It only spreads the work: a tally needs as many vouchers whatever it says.
type turnout struct {
	fellShort time.Time                   // when that was last noticed
	heard     map[ledger.ValidatorID]bool // nil if it never was
	widest    int                         // in seats
}

// review takes in the tallies so far, oldest first. Those that were open when one fell short say nothing against the wider panels.
func (u *turnout) review(now time.Time, tallies []*tally) {
	afresh := false
	for _, t := range tallies {
		over := t.settled() || !now.Before(t.until)
		if over && !t.settled() && !t.opened.Before(u.fellShort) {
			afresh, *u = true, turnout{fellShort: now, heard: map[ledger.ValidatorID]bool{}, widest: len(t.coders)}
			if t.seats < 2*t.panel.seats { // that many are enough while half of the fleet vouches
				u.widest = min(u.widest, 2*t.panel.seats)
			}
		}
		if u.heard != nil && (afresh || !t.reviewed) {
			for _, v := range t.vouchers {
				u.heard[t.coders[v.Seat]] = true
			}
		}
		t.reviewed = over
	}
}

func (u *turnout) seats(t *tally) int {
	if u.heard == nil {
		return t.panel.seats
	}
	seats := 0
	for counted := 0; counted < t.panel.seats && seats < u.widest; seats++ {
		if u.heard[t.coders[seats]] {
			counted++
		}
	}
	return seats
}
