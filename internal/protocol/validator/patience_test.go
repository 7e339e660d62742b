package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Above all, a validator must not trust its write-ahead log sooner than it would give up on the seal's leader.
func TestStretchedTimeoutsStillAgree(t *testing.T) {
	s := restarted(t, newFleet(1, 4), 0)
	s.run(0)
	for pauses := range 2 {
		if s.env.Timing.Seal != s.timing().Seal {
			t.Errorf("%d pauses have stretched the seal's timeout to %v", pauses, s.env.Timing.Seal)
		}
		s.now = s.now.Add(time.Minute)
		s.step()
	}
	stretched := s.env.Timing
	s.now = s.now.Add(time.Hour)
	s.step()
	if err := stretched.Check(s.params.Round); err != nil || stretched.Seal <= s.timing().Seal || s.env.Timing != stretched {
		t.Errorf("a lag gives %+v, and a longer one %+v: %v", stretched, s.env.Timing, err)
	}
}

// A seat lasts for an epoch, and begins just when there is most to do.
func TestALagDoesNotLastForTheEpoch(t *testing.T) {
	fleet := newFleet(1, 4)
	s := voting(t, fleet, follower(fleet, 0))
	for range 2 {
		s.now = s.now.Add(time.Minute)
		s.step()
	}
	if s.env.Timing.Skip == s.timing().Skip {
		t.Fatal("there is no lag")
	}
	s.run(20 * time.Second)
	if s.env.Timing.Skip != s.timing().Skip {
		t.Errorf("successors have %v to answer, not %v", s.env.Timing.Skip, s.timing().Skip)
	}
}

// sealsSlowly has each of a leader's seals take some time from its draft, and returns after how many the validator
// complains, or 0 if it does not. The headers are dated so far ahead.
func (s *trial) sealsSlowly(delay, ahead time.Duration) (seals int) {
	return s.sealsBatchesSlowly(delay, ahead, func() *ledger.Batch { return s.busy(0) })
}

func (s *trial) sealsBatchesSlowly(delay, ahead time.Duration, next func() *ledger.Batch) (seals int) {
	for seals = 1; seals <= 40; seals++ {
		batch := next()
		batch.Round = min(s.pace.Round()+1, s.pace.Gate())
		h := proof.Header{
			Height: s.state.Height() + 1, Previous: s.state.HeadHash(), Proposer: s.sealLeader(),
			Round: batch.Round, Time: s.due(batch.Round).Add(ahead).UnixNano(),
		}
		closings := proof.Closings{{Round: batch.Round, State: proof.Ordered, Digest: batch.Digest()}}
		block, err := s.fleet.State.Execute(h, closings, []*ledger.Batch{batch})
		if err != nil {
			s.t.Fatal(err)
		}
		s.run(s.due(batch.Round).Sub(s.now))
		s.sent = nil
		s.hear(s.draft(block))
		s.offer(block)
		s.run(delay)
		s.seal(&block.Header)
		if s.complains() {
			return seals
		}
	}
	return 0
}

// Each seal comes just before the voter would give up on it. A slow leader must not set the pace for the next.
func TestSlowLeadersOfTheSealAreNotToleratedLongerAndLonger(t *testing.T) {
	fleet := newFleet(2, 7)
	s := voting(t, fleet, follower(fleet, 0))
	if seals := s.sealsSlowly(s.timing().Seal/10, 0); seals != 0 {
		t.Fatalf("it complains of a quick leader after %d seals", seals)
	}
	var lasted []int
	for range 3 {
		s.enterSealView(s.nextTurn(), nil)
		lasted = append(lasted, s.sealsSlowly(s.timing().Seal, 0))
		if last := lasted[len(lasted)-1]; last == 0 || last > lasted[0] {
			t.Fatalf("slow leaders lasted for %v seals", lasted)
		}
	}
}

// A voter waits until such a header is near enough to the present. That is no time spent on a large block.
func TestALeaderCannotExcuseItsDelayByDatingHeadersAhead(t *testing.T) {
	fleet := newFleet(2, 7)
	s := voting(t, fleet, follower(fleet, 0))
	s.sealsSlowly(s.timing().Seal/10, 0)
	s.enterSealView(s.nextTurn(), nil)
	if delay := s.timing().Seal; s.sealsSlowly(delay, s.timing().Skew+delay) == 0 {
		t.Error("it never complains")
	}
}

// In each case the header does with committee 1 what the validator should expect. Only if it guessed so is
// its work on committee 2's batch kept.
func TestTheWorkAheadPassesOverAStalledCommittee(t *testing.T) {
	fence := testnet.Content{Fenced: []int{1}}
	for name, c := range map[string]struct {
		before []testnet.Content
		next   testnet.Content
	}{
		"fenced twice":         {before: []testnet.Content{fence, fence}, next: fence},
		"fenced once":          {before: []testnet.Content{fence}, next: fence},
		"fenced, and then not": {before: []testnet.Content{fence, fence, {}}},
		"never fenced":         {},
		"fenced, and back":     {before: []testnet.Content{fence}},
	} {
		fleet := newFleet(4, 4)
		w := fleet.Writer(0)
		s := voting(t, fleet, follower(fleet, 3))
		for _, content := range c.before {
			s.sealed(content)
		}
		c.next.Bundles = []*ledger.Bundle{bulky(fleet, w, 1), bulky(fleet, w, 2)}
		doubtful, later := s.batch(1, c.next.Bundles[0]), s.batch(2, c.next.Bundles[1])
		batches := []*ledger.Batch{s.batch(0), doubtful, later, s.batch(3)}
		for committee, batch := range batches[:3] {
			if !slices.Contains(c.next.Fenced, committee) {
				s.hear(s.proposal(batch, 0))
			}
		}
		s.run(s.timing().Fetch)

		later.Bundles[0] = &ledger.Bundle{Label: later.Bundles[0].Label}
		later.Bundles[0].Signature[0]++ // so that it is skipped if the batch is executed from now on
		block := fleet.Execute(c.next)
		if !block.Slots[1].HasBatch() {
			batches[1] = nil
		}
		open, err := s.state.Execute(block.Header, block.Closings(), batches)
		if err != nil {
			t.Fatal(err)
		}
		if open.Slots[2].Results[0].Skip != ledger.NotSkipped {
			t.Errorf("%s: the later batch was executed only after the header came", name)
		}
	}
}

// stalling has a batch wait while the seal's leader drafts headers that close no round, each at once. Delay says how long
// it keeps each seal. It returns how long the batch has waited when the validator complains, or when it has waited for most.
func (s *trial) stalling(most time.Duration, delay func() time.Duration) time.Duration {
	batch := s.busy(0)
	s.run(s.pace.Due(batch.Round).Sub(s.now))
	s.hear(s.proposal(batch, 0))
	began := s.now
	for !s.complains() && s.now.Sub(began) < most {
		block := s.emptyHeader(s.round(), s.now.Add(1))
		s.hear(s.draft(block))
		s.run(0)
		s.run(delay())
		s.seal(&block.Header)
	}
	return s.now.Sub(began)
}

// Every other header closes no round, and is sealed at the last moment. The next is prompt, and orders all that waits.
func TestALeaderCannotHideItsDelayInHeadersWithoutBatches(t *testing.T) {
	fleet := newFleet(2, 7)
	s := voting(t, fleet, follower(fleet, 0))
	var waits []time.Duration
	for range 20 {
		batch := s.busy(0)
		waits = append(waits, s.stalling(1, func() time.Duration { return s.sealer.Overdue().Sub(s.now) - 50*time.Millisecond }))
		if s.complains() {
			if len(waits) > 2 {
				t.Errorf("batches have waited for %v before it complains", waits)
			}
			return
		}
		h := proof.Header{
			Height: s.state.Height() + 1, Previous: s.state.HeadHash(), Proposer: s.sealLeader(), Round: s.pace.Round(), Time: s.now.UnixNano(),
		}
		closings := proof.Closings{{Round: batch.Round, State: proof.Ordered, Digest: batch.Digest()}}
		block, err := fleet.State.Execute(h, closings, []*ledger.Batch{batch})
		if err != nil {
			t.Fatal(err)
		}
		s.hear(s.draft(block))
		s.run(10 * time.Millisecond)
		s.seal(&block.Header)
	}
	t.Errorf("it never complains, though batches wait for %v, and the flight is %d", waits, s.state.Epoch().Flight)
}

// Each height is sealed at the last moment of a second try, and closes no round. The bound allows a leader one tenure.
func TestALeaderOfTheSealHoldsABatchForOneTenureAtMost(t *testing.T) {
	fleet := newFleet(2, 7)
	s := voting(t, fleet, follower(fleet, 0))
	batch := s.busy(0)
	s.run(s.pace.Due(batch.Round).Sub(s.now))
	s.hear(s.proposal(batch, 0))
	began := s.now
	for !s.complains() && s.now.Sub(began) < time.Minute {
		s.enterSealView(1, nil)
		s.run(0)
		block := s.emptyHeader(s.round(), s.now.Add(1))
		s.hear(s.draft(block))
		s.run(s.sealer.Overdue().Sub(s.now) - 50*time.Millisecond)
		s.seal(&block.Header)
	}
	tenures := float64(s.now.Sub(began)) / float64(24*s.timing().Grace)
	if tenures > 1 {
		t.Errorf("it complains after %.1f tenures", tenures)
	}
}
