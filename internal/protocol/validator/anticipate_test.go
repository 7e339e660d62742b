package validator

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// In each case the header does with committee 1 what the validator should expect. Only if it guessed so is
// its work on committee 2's batch kept.
func TestTheWorkAheadPassesOverAStuckCommittee(t *testing.T) {
	fence := testnet.Content{Fenced: []int{1}}
	for name, c := range map[string]struct {
		before    []testnet.Content
		certified bool
		next      testnet.Content
	}{
		"fenced twice":                {before: []testnet.Content{fence, fence}, next: fence},
		"fenced twice, now certified": {before: []testnet.Content{fence, fence}, certified: true},
		"fenced twice, not in a row":  {before: []testnet.Content{fence, {}, fence}},
		"fenced once":                 {before: []testnet.Content{fence}},
	} {
		fleet := newFleet(4, 4)
		w, plan := fleet.Writer(0), fleet.State.Epoch().Plan
		s := voting(t, fleet, follower(fleet, 3))
		for _, content := range c.before {
			s.sealed(content)
		}
		c.next.Bundles = []*ledger.Bundle{bulky(plan, w, 1), bulky(plan, w, 2)}
		doubtful, later := s.batch(1, c.next.Bundles[0]), s.batch(2, c.next.Bundles[1])
		batches := []*ledger.Batch{s.batch(0), doubtful, later, s.batch(3)}
		for _, batch := range batches[:3] { // the guess is made when committee 0's has come
			s.hear(s.proposal(batch, 0))
		}
		if c.certified {
			s.certify(s.certificate(s.statement(proof.Commit, doubtful)), s.now)
		}
		s.run(s.Timing.Fetch)

		later.Bundles[0] = w.Swap // which is spent, and so skipped if the batch is executed from now on
		block := fleet.Execute(c.next)
		if block.Slots[1].Fenced() {
			batches[1] = nil
		}
		open, err := s.state.Execute(block.Header, block.Certificates(), batches)
		if err != nil {
			t.Fatal(err)
		}
		if open.Slots[2].Results[0].Skip != ledger.NotSkipped {
			t.Errorf("%s: the later batch was executed only after the header came", name)
		}
	}
}
