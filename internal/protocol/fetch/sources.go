package fetch

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// perSource is the most requests that one source has at a time.
	perSource = 4
	// requestBytes is added to the size of every answer, so that tiny ones count alike.
	requestBytes = 1 << 10
)

// source is a peer, and how it has served.
type source struct {
	id      ledger.ValidatorID
	local   bool          // in this validator's region
	cost    time.Duration // of an answer of the full size, smoothed and with penalties; zero until it has been tried
	busy    int           // requests that it has not answered, overdue ones included
	strikes int           // failures in a row
	silent  bool          // a request has become overdue since its last answer
	resting time.Time     // it is asked nothing until then
	asked   time.Time
}

func (s *source) proven() bool { return s.cost > 0 && s.strikes == 0 }

func (s *source) free(now time.Time) bool {
	return s.busy < perSource && !now.Before(s.resting) && (s.busy == 0 || s.strikes == 0)
}

// sources gives each request to the peer that should answer it soonest. So a crawler gets next to
// nothing, and the load spreads just as far as spreading helps.
type sources struct {
	all      []source // own region first, and otherwise in an order of this fetcher's own
	recent   [15]time.Duration
	sizes    [15]int // the verified bytes of those answers
	answers  int
	typical  time.Duration // the median of recent
	explored time.Time
	random   *rand.Rand
}

func newSources(config *Config) *sources {
	roster, self := config.Roster, config.Self
	s := &sources{typical: config.Pause, random: config.Random}
	var far []source
	for _, i := range s.random.Perm(len(roster.Fleet)) {
		switch id := roster.Fleet[i]; {
		case id == self:
		case int(self) < len(roster.Validators) && roster.Validators[id].Region == roster.Validators[self].Region:
			s.all = append(s.all, source{id: id, local: true})
		default:
			far = append(far, source{id: id})
		}
	}
	s.all = append(s.all, far...)
	return s
}

// expected is how long a source should take over one more request. Another region must be three times
// as quick to be worth its bandwidth.
func (s *sources) expected(peer *source) time.Duration {
	cost := peer.cost
	if cost == 0 {
		cost = 2 * s.typical
	}
	if !peer.local {
		cost *= 3
	}
	return cost * time.Duration(peer.busy+1)
}

func (s *sources) mayExplore(now time.Time, interval time.Duration) bool {
	return now.Sub(s.explored) >= interval
}

// pick returns nil if no source is free. A task that has failed before is not risked on a stranger: it
// goes to a source that has just served or, failing that, to any at random, since a whole region may be
// down. To explore, it takes the source that it has left alone for longest, since those that it knows may
// all be slow.
func (s *sources) pick(now time.Time, t *Task, retry, explore bool) (best *source) {
	start := 0
	better := func(peer *source) bool { return s.expected(peer) < s.expected(best) }
	if explore {
		better = func(peer *source) bool { return peer.asked.Before(best.asked) }
	} else if retry && len(s.all) > 0 {
		start = s.random.IntN(len(s.all))
		better = func(peer *source) bool {
			if peer.proven() != best.proven() {
				return peer.proven()
			} else if peer.proven() {
				return s.expected(peer) < s.expected(best)
			}
			return peer.strikes+peer.busy < best.strikes+best.busy
		}
	}
	for i := range s.all {
		if peer := &s.all[(start+i)%len(s.all)]; peer.free(now) && t.suits(peer) && (best == nil || better(peer)) {
			best = peer
		}
	}
	if best != nil {
		if best.busy, best.asked = best.busy+1, now; explore {
			s.explored = now
		}
	}
	return best
}

// poll takes the best source that has not been asked, or returns nil. Those whose last request failed come last, however quick they were.
func (s *sources) poll(t *Task) (best *source) {
	better := func(peer *source) bool {
		if (peer.strikes == 0) != (best.strikes == 0) {
			return peer.strikes == 0
		}
		return s.expected(peer) < s.expected(best)
	}
	for i := range s.all {
		if peer := &s.all[i]; !t.polled[peer.id] && t.suits(peer) && (best == nil || better(peer)) {
			best = peer
		}
	}
	if best != nil {
		best.busy, t.polled[best.id] = best.busy+1, true
	}
	return best
}

// served records a useful answer. One that is short counts for the time that the longest of late would have taken, so a
// source gains nothing by being quick to give little.
func (s *sources) served(peer *source, took time.Duration, bytes int) {
	took = max(took, time.Microsecond)
	s.recent[s.answers%len(s.recent)], s.sizes[s.answers%len(s.sizes)] = took, bytes
	cost := time.Duration(min(float64(took)*float64(slices.Max(s.sizes[:])+requestBytes)/float64(bytes+requestBytes), float64(time.Hour)))
	if peer.cost == 0 || peer.strikes > 0 {
		peer.cost = cost
	}
	peer.cost, peer.strikes = (3*peer.cost+cost)/4, 0
	s.answers++
	sorted := slices.Sorted(slices.Values(s.recent[:min(s.answers, len(s.recent))]))
	s.typical = sorted[len(sorted)/2]
}

// failed rests a source for a time that doubles, and puts it behind all those not tried yet.
func (s *sources) failed(peer *source, now time.Time, unit time.Duration) {
	if now.Before(peer.resting) {
		return // its other requests were sent before it was known to fail
	}
	peer.strikes++
	peer.cost = min(max(2*peer.cost, 8*s.typical), time.Hour)
	peer.resting = now.Add(unit << min(peer.strikes, 7))
}

// nextRested returns when the next source stops resting, if any is.
func (s *sources) nextRested(now time.Time) (at time.Time, ok bool) {
	for i := range s.all {
		if until := s.all[i].resting; until.After(now) && (!ok || until.Before(at)) {
			at, ok = until, true
		}
	}
	return at, ok
}
