package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// patience is how long a healed network may take over any one step of its recovery. It allows for a few
// epochs, since only the end of one takes a bucket from a captured committee.
func (w *world) patience() time.Duration {
	return 90*time.Second + 4*time.Duration(w.shape.EpochRounds)*w.params().Round
}

// Censorship is how long a bundle waited while at most f members of each committee were faulty.
type Censorship struct {
	Wait, Bound time.Duration
	Epochs      uint64 // epoch changes
}

func (c Censorship) share() float64 { return float64(c.Wait) / float64(max(c.Bound, 1)) }

func (c Censorship) compare(other Censorship) int { return cmp.Compare(c.share(), other.share()) }

// tenure is the longest that one faulty leader can keep a bundle out: 48 units of the validators' timing.
func (w *world) tenure() time.Duration { return 48 * max(50*ms, w.params().Round/2) }

// waited returns a wait that began at a height and a time, with its bound: a tenure for each of f faulty leaders of a committee
// in a row, one for each faulty leader of the seal, and one for being found overdue and ordered at last. It is zero if no bound holds.
func (w *world) waited(from uint64, since time.Duration) Censorship {
	r := w.referee
	to := r.height()
	if w.overfilled(from, to) {
		return Censorship{}
	}
	wait := Censorship{Wait: w.now - since, Epochs: r.log[to].Epoch.Plan.Epoch - r.log[from].Epoch.Plan.Epoch}
	leaders := faults(w.shape.Size) + w.lyingSealLeaders(from, to)
	wait.Bound = time.Duration(leaders+1)*w.tenure() + w.tenure()/3 + time.Duration(wait.Epochs)*beat
	return wait
}

// checkCensorship holds a bundle to the bound.
func (w *world) checkCensorship(a *awaited) {
	wait := w.waited(a.height, a.since)
	if wait.Wait > wait.Bound && w.result.Listed == nil {
		w.fail("censorship: bundle %v has waited %v since block %d, and the bound is %v", a.bundle.ID, wait.Wait, a.height, wait.Bound)
	}
	if wait.compare(w.result.Censorship) > 0 {
		w.result.Censorship = wait
	}
	if wait.Bound = w.target() + time.Duration(wait.Epochs)*beat; wait.compare(w.result.OffTarget) > 0 {
		w.result.OffTarget = wait
	}
	if r := &w.result; r.Listed != nil {
		if worst := slices.MaxFunc([]Censorship{r.Censorship, r.OffTarget}, Censorship.compare); worst.share() > 1 {
			r.Missed = fmt.Sprintf("a bundle waited %v, and may wait %v", worst.Wait.Round(ms), worst.Bound)
		}
	}
}

// target is what a wait should keep to whoever leads the seal, and however long the rounds are: two windows and a view
// change for each of f+1 leaders of a committee, and one window more. A window counts for 1.6 s at most.
func (w *world) target() time.Duration {
	window := min(time.Duration(w.shape.Window)*w.params().Round, 8*beat)
	return time.Duration(faults(w.shape.Size)+1)*(2*window+4*cmp.Or(w.shape.Round, beat)) + window
}

// lyingSealLeaders counts, for each epoch between two heights, the faulty validators that stood in a row at the head of
// the seal's order, each once. Liars get no allowance for a turn that comes after an honest leader's.
func (w *world) lyingSealLeaders(from, to uint64) int {
	log, liars := w.referee.log, map[ledger.ValidatorID]bool{}
	for height := from; height <= to; height++ {
		at := log[height].Epoch
		if height > from && at.Plan.Epoch == log[height-1].Epoch.Plan.Epoch {
			continue
		}
		for next := uint32(0); w.byID[w.referee.sealLeader(height+1, next)].faulty && int(next) < len(at.Plan.Succession); next++ {
			liars[w.referee.sealLeader(height+1, next)] = true
		}
	}
	return len(liars)
}

// overfilled reports whether a committee had more than f faulty members at any height between two.
func (w *world) overfilled(from, to uint64) bool {
	log := w.referee.log
	for epoch := log[from].Epoch.Plan.Epoch; epoch <= log[to].Epoch.Plan.Epoch; epoch++ {
		for _, committee := range w.referee.opening(epoch).Epoch.Plan.Committees {
			if w.faultyAmong(committee.Members) > faults(w.shape.Size) {
				return true
			}
		}
	}
	return false
}

// heal ends the storm. Liars go on lying.
func (w *world) heal() {
	w.tracef(nil, "HEAL")
	w.stormy = false
	for _, remedy := range w.remedy {
		remedy()
	}
}

func (w *world) checkProgress() {
	w.await("rejoining", func() string { return w.laggard(0) })
	w.tracef(nil, "CALM")
	w.calm = true
	for _, a := range w.awaited() {
		a.height, a.since = w.referee.height(), w.now
	}
	w.runFor(10 * beat)
	w.closing = true
	w.await("answering", w.unanswered)
	w.result.Recovery = w.now - w.shape.Storm
	height := w.referee.height()
	w.await("catching up", func() string { return w.laggard(height) })
	if w.coding != nil {
		w.coding.finish(height)
	}
	for _, m := range shuffled(w.random, w.machines)[:3] {
		w.checkDisk(m)
	}
	w.traceStatuses()
}

// await runs until nothing is missing.
func (w *world) await(what string, missing func() string) {
	for deadline := w.now + w.patience(); missing() != ""; w.runFor(beat) {
		if w.now <= deadline {
			continue
		}
		stall := fmt.Sprintf("no progress in %s: %s", what, missing())
		if w.result.Listed == nil || !w.result.Listed.Stalls {
			w.fail("%s", stall)
		}
		w.result.Missed = stall
		panic(knownStall{})
	}
}

// laggard names an honest member of the fleet that does not vote, or lacks a block.
func (w *world) laggard(height uint64) string {
	for _, m := range w.machines {
		if m.faulty || !w.referee.head().Books.Roster.Has(m.id) {
			continue
		}
		if !m.up() {
			return m.name + " is down"
		}
		if status := m.core.Status(); !status.Voting || !status.Current || status.Height < height {
			return fmt.Sprintf("%s is at height %d of %d, voting=%t, current=%t", m.name, status.Height, w.referee.height(), status.Voting, status.Current)
		}
		if holes := m.disk.Holes(); height > 0 && len(holes) > 0 && (w.coding == nil && !m.prunes() || !m.core.Status().Complete) {
			return fmt.Sprintf("%s lacks blocks %v", m.name, holes)
		}
	}
	return ""
}

// checkDisk requires that a validator would restart with the balances that the model has.
func (w *world) checkDisk(m *machine) {
	state, _, err := m.disk.load(w.founding, w.scheme)
	if err != nil {
		w.fail("%s cannot replay its own log: %v", m.name, err)
	}
	model := w.referee.model
	for _, account := range model.accounts {
		amount := int64(-1)
		if state.Books().Exists(account) {
			amount = state.AllBalances()[account.Processor.Book()][account.Index]
		}
		want := model.balanceAt(account, state.Height())
		if model.standingAt(account, state.Height()).closed {
			want = ledger.ClosedBalance
		}
		if amount != want {
			w.fail("at height %d, %s has %d in account %s, but replay gives %d", state.Height(), m.name, amount, account, want)
		}
	}
}

func (w *world) unanswered() string {
	if pending := w.awaited(); len(pending) > 0 {
		return fmt.Sprintf("bundle %v is not sealed", pending[0].bundle.ID)
	}
	for _, c := range w.clients {
		if len(c.requests) > 0 {
			return fmt.Sprintf("%s has no answer to %s %d", c.name, c.requests[0].kind, c.requests[0].number)
		}
	}
	return ""
}
