package send

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// advisers is how many leaders' last words are weighed.
	advisers = 3
	// longestSpending, in Units, bounds the time over which a credit is spread.
	longestSpending = 3
	// bundlesOfCredit is how many bundles a credit should have room for.
	bundlesOfCredit = 8
	// unlimited is the credit until a leader has given one. Those of protocol 5 never do.
	unlimited = math.MaxInt32
)

// credit bounds the bytes that are signed and not yet logged. So in a crowded log the backlog waits here, and each bundle is sent once.
// Only a seal frees them, so however late anything comes, the fleet is given no more.
//
// Leaders state it with their answers. The middle word of the last three counts, so that one liar moves nothing. If liars have most
// of the say, the word of a committee is the least (inquiry.go).
type credit struct {
	env    *env.Env
	advice []advice // one for each leader, oldest first

	least      int
	leastUntil time.Time

	logging time.Duration // a moving average of the time from cutting a bundle to seeing it logged
	paidAt  time.Time     // when the pace will have made up for the last bundle
	// The leaders' word was last too little at shortAt, and has been so again and again since shortSince.
	shortAt, shortSince time.Time
}

type advice struct {
	leader ledger.ValidatorID
	bytes  int // or 0 until it has said
}

// hear notes that a leader has answered a booking. Only that gives it a say.
func (c *credit) hear(leader ledger.ValidatorID) {
	heard := advice{leader: leader}
	if i := c.find(leader); i >= 0 {
		heard = c.advice[i]
		c.advice = slices.Delete(c.advice, i, i+1)
	}
	c.advice = append(c.advice[max(len(c.advice)-advisers+1, 0):], heard)
}

// advise takes the credit that follows a leader's answer.
func (c *credit) advise(leader ledger.ValidatorID, bytes int) {
	if i := c.find(leader); i >= 0 {
		c.advice[i].bytes = max(bytes, 2*leastPayload)
	}
}

func (c *credit) find(leader ledger.ValidatorID) int {
	return slices.IndexFunc(c.advice, func(a advice) bool { return a.leader == leader })
}

// advised returns what the leaders allow.
func (c *credit) advised() int {
	words := make([]int, 0, advisers)
	for _, a := range c.advice {
		if a.bytes > 0 {
			words = append(words, a.bytes)
		}
	}
	if len(words) == 0 {
		return unlimited
	}
	slices.Sort(words)
	return words[len(words)/2]
}

// bytes returns the credit.
func (c *credit) bytes() int {
	if c.env.Now.Before(c.leastUntil) {
		return max(c.advised(), c.least)
	}
	return c.advised()
}

// await reports whether another bundle may be cut while some bytes are on their way, and sets a timer if time will allow it.
// A quarter of the credit may go at once. The rest is spread out, or all writers would crowd into the slots after each seal.
func (c *credit) await(spent int) bool {
	free := spent < c.bytes() && c.env.Await(c.paidAt.Add(-c.spending()/4))
	if !free || spent >= c.advised() {
		if c.env.Now.Sub(c.shortAt) > longestSpending*c.env.Unit {
			c.shortSince = c.env.Now
		}
		c.shortAt = c.env.Now
	}
	return free
}

// spending returns the least time in which a whole credit is spent: a little less than it takes to come back.
func (c *credit) spending() time.Duration {
	return min(max(c.logging*7/8, c.env.Unit), longestSpending*c.env.Unit)
}

// repay notes how long a bundle took to be logged.
func (c *credit) repay(took time.Duration) { c.logging += (took - c.logging) / 8 }

// spend notes that a bundle has been cut.
func (c *credit) spend(bytes int) {
	if c.paidAt.Before(c.env.Now) {
		c.paidAt = c.env.Now
	}
	c.paidAt = c.paidAt.Add(c.spending() * time.Duration(min(bytes, c.bytes())) / time.Duration(c.bytes()))
}

// shortFor returns for how long the leaders' word has held the Writer back.
func (c *credit) shortFor() time.Duration {
	if c.env.Now.Sub(c.shortAt) > longestSpending*c.env.Unit {
		return 0
	}
	return c.shortAt.Sub(c.shortSince)
}
