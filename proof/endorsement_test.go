package proof_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// without returns the fleet's votes for a statement, less those of some validators.
func without(n *testnet.Network, statement proof.Statement, silent ...ledger.ValidatorID) *proof.Certificate {
	fleet := proof.FleetOf(n.Roster)
	c := &proof.Certificate{Statement: statement, Signers: proof.NewSigners(len(fleet.Members))}
	for seat, id := range fleet.Members {
		if !slices.Contains(silent, id) {
			c.Signers.Add(seat)
		}
	}
	n.Sign(fleet, c)
	return c
}

// The seal is good in every case, as it would be if the fleet's quorum were all that mattered.
func TestASlotNeedsTwentyOfItsOwnCommitteeInTheEndorsement(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 4, Size: 30}).Sealer()
	n := s.Network
	block := s.Seal(n.Writer(0, 1).Swap)
	busy := slices.IndexFunc(block.Slots, func(f proof.Filled) bool { return len(f.Results) > 0 })
	own, good := block.Slots[busy].Members, block.Endorsement.Statement
	changed := func(change func(*proof.Statement)) *proof.Certificate {
		statement := good
		change(&statement)
		return without(n, statement)
	}
	padded := without(n, good, own[:11]...)
	padded.Signers.Add(int(own[0]))
	strangers := slices.DeleteFunc(slices.Clone(n.Roster.Fleet), func(id ledger.ValidatorID) bool {
		return slices.Contains(block.Slots[0].Members, id) || slices.Contains(block.Slots[1].Members, id)
	})
	for name, c := range map[string]struct {
		endorsement *proof.Certificate
		valid       bool
	}{
		"twenty members":             {without(n, good, own[:10]...), true},
		"another view than the seal": {changed(func(s *proof.Statement) { s.View++ }), true},
		"nineteen members":           {endorsement: without(n, good, own[:11]...)},
		"a member who did not vote":  {endorsement: padded},
		"no quorum of the fleet":     {endorsement: without(n, good, strangers...)},
		"nothing":                    {},
		"the seal":                   {endorsement: changed(func(s *proof.Statement) { *s = block.Seal.Statement })},
		"votes that commit no slot":  {endorsement: changed(func(s *proof.Statement) { s.Endorsers = 0 })},
		"one committee more":         {endorsement: changed(func(s *proof.Statement) { s.Endorsers = 1<<4 - 1 })},
		"its own committee alone":    {endorsement: changed(func(s *proof.Statement) { s.Endorsers = 1 << block.Slots[busy].Committee })},
		"another header":             {endorsement: changed(func(s *proof.Statement) { s.Digest[0]++ })},
		"another height":             {endorsement: changed(func(s *proof.Statement) { s.Term++ })},
	} {
		b := *block
		b.Endorsement = c.endorsement
		_, receipt := receiptAt(t, s, &b, 1)
		for kind, err := range map[string]error{
			"block": b.Verify(n.Scheme, n.Roster), "receipt": verifyJSON(n, receipt),
			"update": proof.NewProver(&b).Update(0, true).Verify(n.Scheme, n.Roster),
		} {
			if (err == nil) != c.valid || err != nil && !errors.Is(err, proof.ErrInvalid) {
				t.Errorf("a %s endorsed by %s: %v", kind, name, err)
			}
		}
	}
}

func TestEveryOrderedSlotOfABlockIsChecked(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 32, EpochRounds: 100}).Sealer()
	n := s.Network
	block := s.Commit(testnet.Content{Rounds: s.State.Params().Cycle(), Fenced: []int{7}}).Block
	if len(block.Slots) != 32 {
		t.Fatalf("the block has %d slots", len(block.Slots))
	}
	for _, slot := range block.Slots {
		b := *block
		b.Endorsement = without(n, block.Endorsement.Statement, slot.Members[:2]...)
		if err := b.Verify(n.Scheme, n.Roster); (err != nil) != slot.HasBatch() {
			t.Errorf("without a quorum of committee %d: %v", slot.Committee, err)
		}
	}
}

func TestAHeaderWithoutBatchesHasNoEndorsement(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	n := s.Network
	b := *s.Commit(testnet.Content{Fenced: []int{0, 1}}).Block
	if err := b.Verify(n.Scheme, n.Roster); err != nil || b.Endorsement != nil {
		t.Fatal(err)
	}
	b.Endorsement = without(n, b.Header.Statement(proof.Prepare, 0))
	if b.Verify(n.Scheme, n.Roster) == nil {
		t.Error("it may carry one all the same")
	}
}

func TestRoundsFallDueOnAFixedTimetable(t *testing.T) {
	params := ledger.Params{Round: 50 * time.Millisecond}
	schedule := proof.Schedule{Origin: testnet.Start.UnixNano()}
	for _, round := range []uint64{1, 2, 1 << 32} {
		due := schedule.Due(params, round)
		if schedule.RoundAt(params, due) != round || schedule.RoundAt(params, due.Add(-1)) != round-1 {
			t.Errorf("round %d is not due at just %v", round, due)
		}
	}
	if schedule.RoundAt(params, testnet.Start.Add(-time.Hour)) != 0 || new(proof.Schedule).RoundAt(params, testnet.Start) != 0 {
		t.Error("a round is due before the first header")
	}
}
