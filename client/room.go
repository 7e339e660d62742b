package client

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// The log takes some time over any entry, which is the transit. Bounds that were the same however long that is would cap the rate at
// the bound divided by it. So they follow it, within limits that no validator can move. A queue in the client does not lengthen the
// transit, so an overload widens nothing. See journal/bounds-that-follow-the-seal-in-the-client.md.

// MaxPending suits a log that keeps up. One that does not would take minutes over so many, and whatever was accepted next would wait
// behind them all. So while an entry is late, a submission is accepted only if less than a part of MaxPending is pending, or its
// own Backlog is quiet. That part is never small, so a few entries that are stuck shut nobody out. While later ones overtake those in time, it is
// no less than the log has answered in the last lateTransits, or each bundle that misses its slot would let a slow log run dry.
// A Backlog that stays quiet goes ahead of the others.
const (
	// An entry is late after lateTransits, but not before lateAfter, and always after longestPatience.
	lateAfter, lateTransits, longestPatience = 2 * time.Second, 2, 16 * time.Second

	latePart, leastWhileLate = 8, 1 << 16
	quietBacklog             = 256
)

// MaxPending also suits entries of a few dozen bytes. So a Backlog's memos and profiles are accepted only while it has less of them
// pending than the processor's quota can log in a transit, and all have less than twice that. Each can have leastBulk whatever the others have.
const (
	shortestTransit, longestTransit = 500 * time.Millisecond, 1700 * time.Millisecond // as far as they count here

	leastBulk, usualBulk, mostBulk = 512 << 10, 16 << 20, 128 << 20
)

// room is what the bounds follow. The zero value gives the narrowest.
type room struct {
	transit time.Duration
	quota   int64 // bytes a second
}

func roomUnder(r *ledger.Roster, p ledger.ProcessorID, transit time.Duration) room {
	rules := r.Genesis.Params
	return room{transit, int64(float64(r.Quota(p).BatchWork) * float64(rules.Wave) / rules.Round.Seconds())}
}

// patience returns how long an entry may wait before it is late.
func (r room) patience() time.Duration {
	return min(max(lateAfter, lateTransits*r.transit), longestPatience)
}

// bulk returns the bound on one Backlog's memos and profiles.
func (r room) bulk() int64 {
	return min(max(r.loggedIn(min(max(r.transit, shortestTransit), longestTransit)), usualBulk), mostBulk)
}

func (r room) loggedIn(d time.Duration) int64 { return int64(float64(r.quota) * d.Seconds()) }

// Carrying returns how many bytes of entries the processor's quota lets be on their way into the log at once, going by the time that the
// log lately takes over a bundle. A caller that bounds its own unanswered work should allow for so much. It is zero until that time is known.
func (c *Client) Carrying() int64 {
	c.inbox.mu.Lock()
	defer c.inbox.mu.Unlock()
	return c.inbox.room.loggedIn(c.inbox.room.transit)
}

// pace remembers how a count has grown.
type pace []count

type count struct {
	at    time.Time
	value uint64
}

// within notes the count, and returns by how much it is known to have grown in the last while.
func (p *pace) within(while time.Duration, now time.Time, value uint64) int {
	const every = 100 * time.Millisecond
	for len(*p) > 0 && now.Sub((*p)[0].at) > while {
		*p = (*p)[1:]
	}
	if n := len(*p); n == 0 || now.Sub((*p)[n-1].at) >= every {
		*p = append(*p, count{now, value})
	}
	return int(value - (*p)[0].value)
}
