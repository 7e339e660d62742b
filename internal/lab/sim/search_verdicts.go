package sim

import "time"

// This file has what a raid is held to, beyond the referee's rules of safety and its bound on the sender's bundles.

// verdicts is what the referee remembers of a raid.
type verdicts struct {
	harm, latestHarm float64
	usual            time.Duration // the median wait before the liars began
	finished         bool          // no more work is offered

	// Liars have begun so many terms of office, in a committee or at the seal, and are serving so many.
	terms, serving int
	leaders        []*machine

	bundle  *awaited // the sender's
	sent    moment
	oldest  *request // the client's
	waiting moment   // since that became the oldest
	// height is that of most honest validators. A seal that a liar keeps to itself is none.
	height    uint64
	leader    *machine
	leadingAt moment // since that has led the height after it
}

type moment struct {
	height uint64
	time   time.Duration
	ended  int // of the liars' terms
}

// noteLeaders takes those who now lead each committee, and the seal.
func (v *verdicts) noteLeaders(leaders []*machine) {
	v.serving = 0
	for office, m := range leaders {
		if m.faulty {
			if v.serving++; v.leaders == nil || v.leaders[office] != m {
				v.terms++
			}
		}
	}
	v.leaders = leaders
}

// accounted returns a wait with the bound that the published one rests on: only a liar that leads can add a tenure.
func (r *raid) accounted(since moment) Censorship {
	w := r.w
	wait := w.waited(since.height, since.time)
	wait.Bound = min(wait.Bound, time.Duration(r.terms-since.ended+1)*w.tenure()+w.tenure()/3+time.Duration(wait.Epochs)*beat)
	return wait
}

// troubling is a wait that no healthy network has, so that liars who cause it are worth following.
const troubling = 900 * ms

// judge holds the run to its limits, and returns whether somebody is being kept waiting.
func (r *raid) judge() (trouble bool) {
	w, c := r.w, r.client
	now := moment{w.referee.height(), w.now, r.terms - r.serving}
	r.latestHarm = 0
	limit := func(verdict, what string, wait Censorship) {
		if wait.Wait > wait.Bound {
			w.fail("%s: %s for %v, and the limit is %v", verdict, what, wait.Wait.Round(ms), wait.Bound)
		}
		if wait.Wait > troubling {
			trouble, r.latestHarm = true, max(r.latestHarm, wait.share())
		}
		r.harm = max(r.harm, wait.share())
	}
	for _, a := range w.sender.pending {
		limit("censorship", "a bundle has waited", w.waited(a.height, a.since))
		if a != r.bundle {
			r.bundle, r.sent = a, now
		}
		limit("unaccounted", "under leaders who were mostly honest, a bundle has waited", r.accounted(r.sent))
	}
	// The library's writer gets the same bound for its oldest transfer, although it must also get a receipt.
	if len(c.requests) > 0 {
		if c.requests[0] != r.oldest {
			r.oldest, r.waiting = c.requests[0], now
		}
		limit("no receipt", "the client's oldest transfer has waited", w.waited(r.waiting.height, r.waiting.time))
		limit("unaccounted", "under leaders who were mostly honest, the client's oldest transfer has waited", r.accounted(r.waiting))
	}
	if next := c.fed.Height + 1; w.result.Seed%2 == 0 && next <= now.height {
		limit("stale client", "the client has lacked a block", w.waited(next, w.referee.log[next].at))
	}
	// A leader's time runs from when it took over or last sealed. On an idle network it owes nothing for a heartbeat of that.
	if r.sealLeader != r.leader || r.height != r.leadingAt.height {
		r.leader, r.leadingAt = r.sealLeader, moment{height: r.height, time: w.now}
	}
	if held := w.now - r.leadingAt.time; r.leader.faulty && held > r.leader.config.Timing.Heartbeat+beat {
		limit("tenure", r.leader.name+" has held the seal", Censorship{Wait: held, Bound: w.tenure()})
	}
	if changes := w.result.Events["committee_view"] + w.result.Events["seal_view"]; r.plot.Liars == 0 && changes > 0 {
		w.fail("deposed: a processor has had an honest leader replaced")
	}
	return trouble
}

// nearsLimit reports whether a present wait is the worst so far.
func (r *raid) nearsLimit() bool { return r.latestHarm >= r.harm*3/4 }

// healing is how long the liars' work may outlast them.
const healing = 10 * time.Second

// checkScar requires that transfers soon wait no more than twice as long as they did before the liars began.
func (r *raid) checkScar() {
	w, stopped := r.w, r.w.now
	for {
		before := len(w.result.Waits)
		for end := w.now + 2*beat; w.now < end || len(w.result.Waits) < before+4 && w.now < stopped+w.patience(); {
			r.advance()
		}
		wait := median(w.result.Waits[before:])
		if wait <= 2*r.usual {
			return
		}
		r.harm = max(r.harm, float64(w.now-stopped)/float64(healing))
		if w.now > stopped+healing {
			w.fail("scar: %v after the liars stopped, transfers wait %v, and before them %v", healing, wait.Round(ms), r.usual.Round(ms))
		}
	}
}
