package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// patience is how long a healed network may take over any one step of its recovery. It allows for a few
// epochs, since only the end of one takes a bucket from a captured committee.
func (w *world) patience() time.Duration {
	return 90*time.Second + 4*time.Duration(w.shape.EpochRounds)*w.founding.Genesis.Params.Round
}

// Censorship is how long a bundle waited while at most f members of each committee were faulty.
type Censorship struct {
	Rounds, Bound uint64 // sealed rounds
	Epochs        uint64 // epoch changes
}

func (c Censorship) compare(other Censorship) int {
	return cmp.Compare(c.Rounds*max(1, other.Bound), other.Rounds*max(1, c.Bound))
}

// checkCensorship holds a bundle that was sent at one height, and has waited until another, to the bound.
// Each of f faulty leaders in a row can hold it for two windows and a view change, and the rounds in
// flight when it was sent add a window.
func (w *world) checkCensorship(id ledger.BundleID, from, to uint64) {
	log, f := w.referee.log, faults(w.shape.Size)
	first, last := log[from].Epoch, log[to].Epoch
	if w.overfilled(from, to) {
		return
	}
	wait := Censorship{Rounds: last.Round - first.Round, Epochs: last.Plan.Epoch - first.Plan.Epoch}
	wait.Bound = uint64(f+1)*(2*w.shape.Window+4) + w.shape.Window + wait.Epochs
	if wait.Rounds > wait.Bound {
		w.fail("censorship: bundle %v has waited %d rounds since block %d, and the bound is %d", id, wait.Rounds, from, wait.Bound)
	}
	if wait.compare(w.result.Censorship) > 0 {
		w.result.Censorship = wait
	}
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
	for _, a := range w.sender.pending {
		a.since = w.referee.height()
	}
	w.runFor(10 * round)
	w.closing = true
	w.await("answering", w.unanswered)
	w.result.Recovery = w.now - w.shape.Storm
	height := w.referee.height()
	w.await("catching up", func() string { return w.laggard(height) })
	for _, m := range shuffled(w.random, w.machines)[:3] {
		w.checkDisk(m)
	}
	w.traceStatuses()
}

// await runs until nothing is missing.
func (w *world) await(what string, missing func() string) {
	for deadline := w.now + w.patience(); missing() != ""; w.runFor(round) {
		if w.now > deadline {
			w.fail("no progress in %s: %s", what, missing())
		}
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
		if holes := m.disk.Holes(); height > 0 && len(holes) > 0 {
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
		if want := model.balanceAt(account, state.Height()); amount != want {
			w.fail("at height %d, %s has %d in account %s, but replay gives %d", state.Height(), m.name, amount, account, want)
		}
	}
}

func (w *world) unanswered() string {
	if pending := w.sender.pending; len(pending) > 0 {
		return fmt.Sprintf("bundle %v is not sealed", pending[0].bundle.ID)
	}
	for _, c := range w.clients {
		if len(c.requests) > 0 {
			return fmt.Sprintf("%s has no answer to %s %d", c.name, c.requests[0].kind, c.requests[0].number)
		}
	}
	return ""
}
