package history

import (
	"sync"
	"time"
)

// A search of the index costs far more than the rest of a line. So whoever reads page after page from the files keeps the balances
// that it has found, and searches only once for each account.
const (
	maxReadings        = 2
	accountsInAReading = 3 << 20 // which take about 80 MB
	readingLasts       = 30 * time.Second
)

// bookmark is where a reader of some accounts has got to.
type bookmark struct {
	loads       int // as in a view
	first, last uint32
	position    uint64
}

// reading has some running balances at a bookmark.
type reading struct {
	sync.Mutex
	at      bookmark
	running map[uint32]int64
	expiry  *time.Timer
}

// takeReading returns the reading at a bookmark. Failing that, it empties the free one that knows least, or makes one that is not kept.
func (s *Store) takeReading(at bookmark) (taken *reading, kept bool) {
	for i := range s.readings {
		r := &s.readings[i]
		if !r.TryLock() {
			continue
		}
		if taken == nil || taken.at != at && (r.at == at || len(r.running) < len(taken.running)) {
			r, taken = taken, r
		}
		if r != nil {
			r.Unlock()
		}
	}
	if kept = taken != nil; !kept {
		taken = new(reading)
	}
	if taken.at != at || taken.running == nil || len(taken.running) > accountsInAReading {
		taken.running = map[uint32]int64{}
	}
	taken.at = bookmark{} // until the page is done
	return taken, kept
}

// putBack is for a reading that is kept.
func (r *reading) putBack() {
	defer r.Unlock()
	if r.expiry != nil {
		r.expiry.Stop()
	}
	r.expiry = time.AfterFunc(readingLasts, func() {
		r.Lock()
		defer r.Unlock()
		r.running = nil
	})
}
