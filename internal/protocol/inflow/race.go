package inflow

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// Beside a source that is sending, another is asked after firstHold, and then one in each hold. It has trial to finish, or to be
	// much the quicker. So a liar that trickles costs one hold, and a narrow link spends a quarter of its time on trials.
	firstHold, hold, trial = time.Second, 2 * time.Second, time.Second
	// muchQuicker is a factor that TCP's own unfairness seldom reaches.
	muchQuicker = 3
	// maxCredit is more than the largest answer.
	maxCredit = 5 * ledger.WideScale * ledger.MaxRoundBytes
	// maxRunners bounds the requests whose answers are looked out for.
	maxRunners = 32
)

// leastPace is low, since many answers may share a link.
var leastPace = Pace{Bytes: 8 << 10, Silence: time.Second}

// Race is the requests for one thing that have no answer yet. Its owner asks the next source when its own patience has run out,
// unless the race holds it back. The zero value has no runners.
type Race struct {
	link    Link
	runners []runner // oldest first
	askedAt time.Time
	asked   int
	judged  bool // the latest trial
}

type runner struct {
	Flow
	id      ledger.ValidatorID
	request uint64
	// The Link's count when it was asked, and when the latest runner was.
	atStart, atTrial uint64
}

// Enter notes a request that is being sent.
func (r *Race) Enter(link Link, now time.Time, id ledger.ValidatorID, request uint64) {
	if r.link = link; link == nil {
		return
	}
	r.look(now)
	for i := range r.runners {
		r.runners[i].atTrial = r.runners[i].Arrived
	}
	r.askedAt, r.asked, r.judged = now, r.asked+1, false
	if slices.ContainsFunc(r.runners, func(x runner) bool { return x.id == id && x.request == request }) {
		return
	}
	if len(r.runners) == maxRunners {
		r.keep(r.Leaders(now))
	}
	arrived := link.Arrived(id)
	r.runners = append(r.runners, runner{Flow{now, now, arrived, maxCredit}, id, request, arrived, arrived})
}

func (r *Race) look(now time.Time) {
	for i := range r.runners {
		r.runners[i].Advance(now, r.link.Arrived(r.runners[i].id), leastPace)
	}
}

// Leaders returns the one or two sources that are worth waiting for, or none if no source keeps the pace. They are the one that
// has come furthest, and the oldest that is about as quick as any.
func (r *Race) Leaders(now time.Time) []ledger.ValidatorID {
	r.look(now)
	var furthest runner
	var most uint64
	for _, x := range r.runners {
		if x.Arrived-x.atStart > furthest.Arrived-furthest.atStart {
			furthest = x
		}
		if now.Before(x.LateAt) {
			most = max(most, x.Arrived-x.atTrial)
		}
	}
	for _, x := range r.runners {
		if now.Before(x.LateAt) && x.Arrived-x.atTrial >= most/muchQuicker {
			return slices.Compact([]ledger.ValidatorID{furthest.id, x.id})
		}
	}
	return nil
}

// Holds reports whether no further source is to be asked now, and if so when to call it again. It ends a trial that is over.
func (r *Race) Holds(now time.Time) (until time.Time, holds bool) {
	leaders, waited, wait := r.Leaders(now), now.Sub(r.askedAt), hold
	if len(leaders) == 0 {
		return now, false
	}
	if waited >= trial && !r.judged {
		r.keep(leaders)
		r.judged = true
	}
	if r.asked == 1 {
		wait = firstHold
	}
	return now.Add(min(wait-waited, trial/8)), waited < wait
}

// keep forgoes all but the first request to each of some sources.
func (r *Race) keep(ids []ledger.ValidatorID) {
	r.runners = slices.DeleteFunc(r.runners, func(x runner) bool {
		i := slices.Index(ids, x.id)
		if i < 0 {
			r.link.Forgo(x.id, x.request)
		} else {
			ids = slices.Delete(ids, i, i+1)
		}
		return i < 0
	})
}

// Leave takes out a request that has been answered, and reports whether it was in the race.
func (r *Race) Leave(id ledger.ValidatorID, request uint64) bool {
	before := len(r.runners)
	r.runners = slices.DeleteFunc(r.runners, func(x runner) bool { return x.id == id && x.request == request })
	return len(r.runners) < before
}

// Forgo takes out a request whose answer is no longer wanted.
func (r *Race) Forgo(id ledger.ValidatorID, request uint64) {
	if r.Leave(id, request) {
		r.link.Forgo(id, request)
	}
}

// Lose takes out the requests to a source whose connection has broken.
func (r *Race) Lose(id ledger.ValidatorID) {
	r.runners = slices.DeleteFunc(r.runners, func(x runner) bool { return x.id == id })
}

// End forgoes every answer that is still owed, and leaves a race that can begin again.
func (r *Race) End() {
	r.keep(nil)
	r.asked = 0
}
