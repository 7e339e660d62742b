package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are about asking several peers for the same thing, and what that may cost.

// subscribedAt returns whom the validator has asked for a committee's batches, and not left since.
func (s *trial) subscribedAt(committee int) (ids []ledger.ValidatorID) {
	for _, e := range s.sent {
		if m, ok := e.Message.(*wire.Subscribe); ok && m.Instance == s.instance(committee) {
			if ids = except(ids, ledger.ValidatorID(e.To.ID)); m.On {
				ids = append(ids, ledger.ValidatorID(e.To.ID))
			}
		}
	}
	return ids
}

// recipients returns those of some validators that have been sent a type of message, once for each copy.
func recipients[M wire.Message](s *trial, among ...ledger.ValidatorID) (ids []ledger.ValidatorID) {
	for _, e := range s.sent {
		if _, ok := e.Message.(M); ok && slices.Contains(among, ledger.ValidatorID(e.To.ID)) {
			ids = append(ids, ledger.ValidatorID(e.To.ID))
		}
	}
	return ids
}

func TestOnlyALateRowGetsMoreAggregatorsAndTheWinnerKeepsIt(t *testing.T) {
	t.Run("in silence", func(t *testing.T) { aLateRowGetsMoreAggregators(t, false) })
	t.Run("behind a forged sum", func(t *testing.T) { aLateRowGetsMoreAggregators(t, true) })
}

func aLateRowGetsMoreAggregators(t *testing.T, forging bool) {
	fleet := newFleet(3, 10)
	s := voting(t, fleet, fleet.State.Epoch().SealLeader)
	prompt, late := s.members((s.committee()+1)%3), s.members((s.committee()+2)%3)
	answer := s.ownDraft().Answer()
	serve := func(row []ledger.ValidatorID) ledger.ValidatorID {
		aggregator := recipients[*wire.Relay](s, row...)[0]
		s.hear(aggregator, &wire.Vote{Vote: pbft.Vote{Certificate: *s.signed(answer, row...)}})
		s.sent = nil
		return aggregator
	}
	tried := recipients[*wire.Relay](s, late...)
	if serve(prompt); forging { // a quorum of the row, which leaves the fleet just short of one
		s.hear(tried[0], &wire.Vote{Vote: pbft.Vote{Certificate: *forged(s.signed(answer, late[:7]...))}})
	}
	s.run(s.env.Timing.Aggregator)
	if len(except(recipients[*wire.Relay](s, late...), tried...)) == 0 || len(recipients[*wire.Relay](s, prompt...)) > 0 {
		t.Fatal("the late row has no new aggregator, or the prompt one has")
	}
	winner := serve(late)
	if s.run(0); !slices.Equal(recipients[*wire.Relay](s, late...), []ledger.ValidatorID{winner}) {
		t.Errorf("validator %d has won, and %v are asked for the commits", winner, recipients[*wire.Relay](s, late...))
	}
}

// Each copy goes on to a whole row, in a fleet that may only be busy.
func TestALeaderThatHearsNothingAsksLessAndLessOften(t *testing.T) {
	fleet := newFleet(5, 30)
	s := voting(t, fleet, fleet.State.Epoch().SealLeader)
	s.ownDraft()
	var copies [3]int
	for i := range copies {
		s.run(s.env.Timing.Tenure)
		copies[i], s.sent = len(recipients[*wire.Relay](s, s.members(0)...)), nil
	}
	if most := int(s.env.Timing.Tenure / s.env.Timing.Aggregator); copies[0] > most || copies[2] == 0 || copies[2] >= copies[0] {
		t.Errorf("in three tenures, a row was asked %v times", copies)
	}
}

func TestAskingAgainAndAgainEarnsFewVotes(t *testing.T) {
	s := bystander(t)
	_, draft := s.draft(s.freshHeader())
	stranger := except(s.members(1), s.sealLeader())[0]
	for range 50 {
		s.hear(s.neighbour(), draft)
		s.hear(relayed(s.neighbour(), draft))
		s.hear(stranger, draft)
		s.run(s.env.Timing.Repeat() / 25)
	}
	if votes := recipients[*wire.Vote](s, s.neighbour(), stranger); len(votes) != 2 || slices.Contains(votes, stranger) {
		t.Errorf("its vote went to %v, and validator %d is of another row", votes, stranger)
	}
	if len(sentOf[*wire.Draft](s)) > 0 {
		t.Error("it has passed on a draft for one that does not lead")
	}
}

// Each topic that a validator keeps is one that it would answer.
func TestACallerHasOneQuestionOfEachKindOpen(t *testing.T) {
	fleet := newFleet(4, 4)
	w := fleet.Writer(0)
	s := voting(t, fleet, follower(fleet, 0))
	for range 8 {
		s.hear(s.proposal(s.batch(1, owned(fleet, w, 1, 1)), 0))
		s.sealed(testnet.Content{Fenced: []int{1}})
	}
	for lap := range uint32(3) {
		view := s.nextTurn() + lap*uint32(len(s.plan().Succession))*proof.SealViews
		s.hear(s.call(s.complaint(view)))
		for heights := range uint64(8) {
			s.hear(s.call(s.lastingComplaint(view, heights)))
		}
	}
	s.sent = nil
	s.run(s.env.Timing.Tenure)
	if votes := len(recipients[*wire.Vote](s, s.plan().SealLeader(s.nextTurn()))); votes != 2 {
		t.Errorf("it has sent the caller %d complaints", votes)
	}
}

func TestSubscriptionsAreBounded(t *testing.T) {
	const committees = 32
	fleet := newFleet(committees, 7)
	s := voting(t, fleet, follower(fleet, 0))
	g := s.grids.Current
	served := map[ledger.ValidatorID]int{}
	for c := range committees {
		for _, id := range s.others(proof.Fleet) {
			s.hear(id, &wire.Subscribe{Instance: s.instance(c), On: true})
			s.hear(id, &wire.Subscribe{Instance: s.instance(c), On: true})
		}
		for _, id := range except(s.spreader.Subscribers(s.instance(c)), g.Column...) {
			if served[id]++; c != 0 && !g.Sits(id, 0) {
				t.Fatalf("it passes another committee's batches to validator %d, a stranger", id)
			}
		}
	}
	if own := len(s.spreader.Subscribers(s.instance(0))); own <= len(g.Column) || own > 4*len(g.Column) {
		t.Errorf("it passes its own committee's batches to %d", own)
	}
	if count := served[s.neighbour()]; count == 0 || count > committees/2 {
		t.Errorf("it passes a neighbour the batches of %d committees", count)
	}
}

func TestASubscriberPaysForTheBatchesThatItAsksFor(t *testing.T) {
	s := bystander(t)
	batch := s.batch(1)
	large := s.fleet.Network.Writer(0, 1).Bundle(ledger.Entry{Kind: ledger.Amend, Body: make([]byte, ledger.MaxPayload/2)})
	batch.Bundles = slices.Repeat([]*ledger.Bundle{large}, int(s.params.BatchBytes)/large.Size())
	s.hear(s.proposal(batch, 0))
	for range 30 {
		s.hear(s.neighbour(), &wire.Subscribe{Instance: s.instance(1), On: true, Round: batch.Round})
	}
	if s.run(0); len(recipients[*wire.Proposal](s, s.neighbour())) != 4 {
		t.Errorf("one that asked 30 times for a full batch got it %d times", len(recipients[*wire.Proposal](s, s.neighbour())))
	}
}

// lacking has the validator hear a draft whose batch of committee 1 has not come.
func (s *trial) lacking() *proof.Block {
	block := s.fleet.Execute(testnet.Content{Passed: []int{0}, Nonces: []ledger.Nonce{{1}}})
	s.run(max(time.Unix(0, block.Header.Time).Sub(s.now), 0))
	s.sent = nil
	s.hear(s.draft(block))
	return block
}

func TestABatchThatNeverComesLeavesFewSources(t *testing.T) {
	fleet := newFleet(2, 30)
	s := voting(t, fleet, follower(fleet, 0))
	var sent []wire.Envelope
	for range 5 {
		block := s.lacking()
		s.run(s.env.Timing.Seal / 2)
		s.hear(s.neighbour(), &wire.Found{Batch: block.Slots[0].Batch})
		s.seal(&block.Header)
		sent = append(sent, s.sent...)
	}
	if s.sent = sent; len(s.subscribedAt(1)) < 2 || len(s.subscribedAt(1)) > 7 {
		t.Errorf("it subscribes at %v", s.subscribedAt(1))
	}
}

// Each time, the usual source's batch comes just after the validator has asked others.
func TestFalseAlarmsMakeAValidatorSlowerToAskForAWhile(t *testing.T) {
	s := bystander(t)
	alarm := func(pause time.Duration) time.Duration {
		for end := s.now.Add(pause); s.now.Before(end); {
			s.sealed(idle(s.fleet, 1))
		}
		block := s.lacking()
		waited := s.until("it asks", func() bool { return len(s.subscribedAt(1)) > 0 })
		_, proposal := s.proposal(block.Slots[0].Batch, 0)
		s.hear(s.grids.Current.Source(s.config.Self, 1), proposal)
		s.seal(&block.Header)
		return waited
	}
	var waits []time.Duration
	for range 6 {
		waits = append(waits, alarm(s.env.Timing.Fence/2))
	}
	if waits[5] <= waits[0] || slices.Max(waits) > s.env.Timing.Height {
		t.Errorf("it waited %v", waits)
	}
	if waited := alarm(30 * time.Second); waited > waits[0] {
		t.Errorf("long afterwards it waits %v, and at first %v", waited, waits[0])
	}
}
