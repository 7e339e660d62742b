package catchup

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// perSource is the most requests that one source has at a time.
const perSource = 4

// source is a peer, and how it has served.
type source struct {
	id      ledger.ValidatorID
	local   bool          // in this validator's region
	cost    time.Duration // of an answer, smoothed and with penalties; zero until it has been tried
	busy    int           // requests that it has not answered, overdue ones included
	strikes int           // failures in a row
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
	all      []source // own region first, and otherwise in an order of this replica's own
	recent   [15]time.Duration
	answers  int
	typical  time.Duration // the median of recent
	explored time.Time
	random   *rand.Rand
}

func newSources(r *Replica) *sources {
	roster, self := r.books.Roster, r.config.Self
	if noted := r.config.Noted; noted != nil && noted.DescendsFrom(roster) {
		roster = noted
	}
	s := &sources{typical: r.config.Timing.Fetch, random: r.random}
	var far []source
	for _, i := range r.random.Perm(len(roster.Fleet)) {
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
func (s *sources) pick(now time.Time, retry, explore bool) (best *source) {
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
		if peer := &s.all[(start+i)%len(s.all)]; peer.free(now) && (best == nil || better(peer)) {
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

// poll takes the best source that has not been asked, or returns nil.
func (s *sources) poll(asked map[ledger.ValidatorID]bool) (best *source) {
	for i := range s.all {
		if peer := &s.all[i]; !asked[peer.id] && (best == nil || s.expected(peer) < s.expected(best)) {
			best = peer
		}
	}
	if best != nil {
		best.busy, asked[best.id] = best.busy+1, true
	}
	return best
}

// served records a useful answer.
func (s *sources) served(peer *source, took time.Duration) {
	took = max(took, time.Microsecond)
	if peer.cost == 0 || peer.strikes > 0 {
		peer.cost = took
	}
	peer.cost, peer.strikes = (3*peer.cost+took)/4, 0
	s.recent[s.answers%len(s.recent)] = took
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
