package validator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// With nothing else to seal, each block of lapses used to wait for the next heartbeat.
func TestHoldsLapseInTimeOnAnIdleNetwork(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 1, OpeningBalance: 1 << 20, EpochRounds: 1000})
	const blocks, perBundle = 3, ledger.MaxEntries
	hold, until := testnet.Transfer(1, "0:1", "1:1", 1), c.now.Add(20*time.Second)
	hold.HoldUntil = until.UnixNano()
	for range blocks * ledger.MaxLapses / perBundle {
		c.commit(c.writer.Bundle(slices.Repeat([]ledger.Entry{hold}, perBundle)...))
	}
	c.run(until.Sub(c.now) - 1)
	if open := c.log.Books().Of(0).OpenHolds; open != blocks*ledger.MaxLapses {
		t.Fatalf("%d holds are open", open)
	}
	late := c.until("the holds lapse", func() bool { return c.log.Books().Of(0).OpenHolds == 0 })
	if late > (blocks+1)*c.params.Round {
		t.Errorf("the last lapsed %v after its time", late)
	}
	height, idle := c.log.Height(), 4*c.timing.Heartbeat
	if c.run(idle); c.log.Height()-height > uint64(idle/c.params.Round)/3 {
		t.Errorf("%d more blocks were sealed in %v, with rounds of %v", c.log.Height()-height, idle, c.params.Round)
	}
}

func TestAValidatorWhoseStateIsBrokenStopsWithoutVoting(t *testing.T) {
	fleet := newFleet(2, 4)
	s := voting(t, fleet, follower(fleet, 0))
	s.run(s.params.Round)
	block := s.emptyHeader(s.round()+1, s.now)
	s.state.Books().Of(0).Total.Add(1)

	from, draft := s.draft(block)
	s.Receive(s.now, wire.ToValidator(from), draft)
	for range 10 {
		effects, _ := s.Step(s.now)
		for _, e := range slices.Concat(effects.Send, effects.Cast) {
			if vote, ok := e.Message.(*wire.Vote); ok && vote.Committee == proof.Fleet {
				t.Fatalf("it voted, or blamed the leader: %+v", vote)
			}
		}
		if errors.Is(effects.Fatal, ledger.ErrBroken) {
			return
		}
	}
	t.Error("it did not stop")
}

// The programs of protocol 5 cannot read a closure, so a block with one would stop them all.
func TestNoBatchIsKeptWhoseEntriesItsProtocolLacks(t *testing.T) {
	for protocol, kept := range map[ledger.Protocol]bool{ledger.Protocol5: false, ledger.Protocol6: true} {
		for committee := range 2 {
			fleet := newFleet(2, 4, func(g *ledger.Genesis) { g.Protocol = protocol })
			s, w := voting(t, fleet, follower(fleet, 0)), fleet.Writer(0)
			closure := w.Bundle(ledger.Entry{Kind: ledger.Close})
			for s.params.LaneOf(closure.ID, 0) != s.params.Lane(committee) {
				closure = w.Bundle(ledger.Entry{Kind: ledger.Close})
			}
			batch := s.batch(committee, closure)
			s.hear(s.proposal(batch, 0))
			if s.run(0); (s.slots.Batch(batch.Digest()) != nil) != kept {
				t.Errorf("under protocol %d, the batch of committee %d is kept: %t", protocol, committee, !kept)
			}
		}
	}
}
