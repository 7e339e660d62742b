package console

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// One validator and the only status port have missed an order, and perhaps have an amendment that it does not follow.
func TestAConsoleOfAnOldDiskShowsNothingThatAnOrderGaveUp(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, a := rand.New(rand.NewPCG(seed, 0)), newAmended(t)
			lost, kept := a.Sealer, a.State.Books().Position
			a.Sealer, _ = lost.Restarted(lost.State.Height())
			w := lost.Writer(0)
			paid := lost.Seal(w.Bundle(testnet.Transfer(3, "0:1", "1:2", 777))).Header.Position
			if random.IntN(2) == 0 {
				lost.Enact(w, &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1, Suspended: true}}})
			}
			receipt := a.receiptIn(lost.Blocks, paid)
			receipt.Proof.Amendments = lost.State.Roster().Amendments[:1]
			for a.State.Height() < lost.State.Height() {
				a.Seal()
			}
			for lost.State.Height() < a.State.Height() {
				lost.Seal()
			}
			old := random.IntN(4)
			a.logs, a.rosters = map[int][]*proof.Block{old: lost.Blocks}, map[int]*ledger.Roster{old: lost.State.Roster()}
			c := a.console(t, lost.State.Roster().Amendments)
			if w := get(c, fmt.Sprint("/api/positions/", paid), "secret"); w.Code != http.StatusNotFound {
				t.Errorf("the lost payment gives %d: %.200s", w.Code, w.Body)
			}
			if check(c, receipt) == nil {
				t.Error("its receipt passes")
			}
			if w := get(c, fmt.Sprint("/api/positions/", kept), "secret"); w.Code != http.StatusOK {
				t.Errorf("a kept payment gives %d: %.200s", w.Code, w.Body)
			}
		})
	}
}

// An order may remove half of the fleet. Those are more than may lie, and may answer first.
func TestValidatorsThatAnOrderRemovedDoNotRuleItOut(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 1, Reserves: 4, BLS: true}).Sealer()
	s.Seal()
	_, order := s.Restarted(s.State.Height())
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			ids, missed, told := random.Perm(8), 3+random.IntN(2), 1+random.IntN(4)
			r := newReader(s.Network.Trust(), s.Network.Auditor)
			defer r.pool.Close()
			r.send = func(_ wire.Message, to ...ledger.ValidatorID) {
				if rank := ids[to[0]]; rank < missed {
					r.receive(to[0], &wire.Routes{})
				} else if rank < missed+told {
					time.AfterFunc(time.Duration(random.IntN(1500))*time.Millisecond, func() { r.receive(to[0], &wire.Routes{Amendments: order.Roster.Amendments}) })
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), lookupTimeout)
			defer cancel()
			err := r.pollOrders(ctx, s.Network.Roster)
			if knows := r.resolve(s.Network.Roster).Hash == order.Roster.Hash; knows != (told > 2) || knows != (err == nil) {
				t.Errorf("%d have missed the order and %d tell of it; the console knows it: %v, %v", missed, told, knows, err)
			}
		})
	}
}

// Three validators of eight have missed an order, and the others are out of reach.
func TestAConsoleThatHearsOnlyThoseThatMissedAnOrderDoesNotRuleItOut(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 1, Reserves: 4, BLS: true}).Sealer()
	s.Seal()
	synctest.Test(t, func(t *testing.T) {
		r := newReader(s.Network.Trust(), s.Network.Auditor)
		defer r.pool.Close()
		r.send = func(_ wire.Message, to ...ledger.ValidatorID) {
			if to[0] < 3 {
				r.receive(to[0], &wire.Routes{})
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), lookupTimeout)
		defer cancel()
		expected.Require(t, r.pollOrders(ctx, s.Network.Roster) != nil, "it takes the word of 3 validators of 8 that there is no order")
	})
}
