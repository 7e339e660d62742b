package diskindex

import (
	"slices"
	"time"
)

// The memory for filters follows the rate of look-ups, and never the number of keys. A key whose block of a filter is not in memory costs
// a read of one page, which takes about a microsecond from the system's cache. That adds up only at high rates. See journal/filters-by-demand.md.
const (
	leastFilterBytes, mostFilterBytes = 512 << 10, 32 << 20
	// filterBytesPerLookUp is for each look-up in a second.
	filterBytesPerLookUp = 512
)

// demand counts the look-ups that reach the tables, in this second and the one before.
type demand struct {
	now, before int
	since       time.Time
}

func (d *demand) room() int {
	if elapsed := time.Since(d.since); elapsed >= time.Second {
		*d = demand{before: d.now / int(elapsed/time.Second), since: time.Now()}
	}
	return min(max(leastFilterBytes, filterBytesPerLookUp*max(d.now, d.before)), mostFilterBytes)
}

// limitFilters gives the room to the newest tables. Those are the smallest, so each byte of theirs saves the most reads.
func (x *Index) limitFilters() {
	room := x.demand.room()
	for _, t := range slices.Backward(x.tables) {
		room = t.filter.limit(room)
	}
}
