package console

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// rekeyed returns a log whose vote keys have all been replaced, and a longer one that the old keys have sealed. Validator 0 serves that.
func rekeyed(t *testing.T) (*amended, *testnet.Sealer) {
	a := newAmended(t)
	a.Enact(a.Writer(0), testnet.Handovers(a.State.Roster(), a.Network.NewVoteKeys(a.State.Roster(), 100))...)
	a.Seal()
	forged := testnet.New(a.shape).Sealer()
	forged.Seal(forged.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:2", 500)))
	for forged.State.Height() <= a.State.Height() {
		forged.Seal()
	}
	a.logs = map[int][]*proof.Block{0: forged.Blocks}
	return a, forged
}

func check(c *Console, receipt *proof.Receipt) error {
	text, _ := json.Marshal(receipt)
	_, err := c.checkReceipt(httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(text)))
	return err
}

func TestTheConsoleAsksThePresentFleetAboutAFormerOnesReceipt(t *testing.T) {
	a, forged := rekeyed(t)
	c := a.console(t, a.State.Roster().Amendments)
	if err := check(c, a.receiptIn(forged.Blocks, 2)); err == nil || !strings.Contains(err.Error(), "another block") {
		t.Errorf("the forgery: %v", err)
	}
	if err := check(c, a.receiptIn(a.Blocks, 2)); err != nil {
		t.Errorf("the true receipt: %v", err)
	}
}

func TestALiarWithRetiredKeysIsNoWitnessAlone(t *testing.T) {
	a, forged := rekeyed(t)
	a.logs[1], a.logs[2], a.logs[3] = nil, nil, nil // they have pruned
	c := a.console(t, a.State.Roster().Amendments)
	if receipt, err := c.reader.receipt(t.Context(), a.State.Roster(), 2); err == nil {
		t.Errorf("the look-up gave %+v", receipt.Entry)
	}
	if err := check(c, a.receiptIn(forged.Blocks, 2)); err == nil {
		t.Error("the forgery is valid")
	}
}

// The liar is asked first in one look-up of four.
func TestAConsoleThatHasJustStartedTakesNoBlockOfRetiredKeys(t *testing.T) {
	a, _ := rekeyed(t)
	r := a.console(t, a.State.Roster().Amendments).reader
	for range 40 {
		r.trust = a.Network.Trust()
		if b, _, err := r.block(t.Context(), a.State.Roster(), a.State.Height()); err != nil {
			t.Fatal(err)
		} else if b.Header.Hash() != a.State.HeadHash() {
			t.Fatal("it took the forged block")
		}
	}
}

// It takes 67 of 200, and a look-up otherwise asks only 64.
func TestALargeFleetGivesEnoughWitnesses(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 50, Edit: func(g *ledger.Genesis) {
		for id := range g.Validators {
			g.Validators[id].Address = "127.0.0.1:1"
		}
	}})
	r := newReader(n.Trust(), n.Auditor)
	t.Cleanup(r.pool.Close)
	go func() {
		for pause(t.Context(), time.Millisecond) {
			for _, id := range n.Roster.Fleet {
				r.receive(id, &wire.Receipt{Request: 1})
			}
		}
	}()
	q, heard := r.inquire(n.Roster), map[ledger.ValidatorID]bool{}
	err := r.ask(t.Context(), q, time.Minute, func(uint64) wire.Message { return &wire.GetReceipt{} }, func(from ledger.ValidatorID, _ wire.Message) bool {
		heard[from] = true
		return r.believes(q, &proof.Sealed{}, n.Roster)
	})
	if err != nil || len(heard) != 67 {
		t.Errorf("%d witnesses, and %v", len(heard), err)
	}
}

// The clock is not a real one. Each answer takes a new connection's round trips, and each check that of a long history of amendments.
func TestALargeFleetGivesItsWitnessesInTheTimeOfALookUp(t *testing.T) {
	roster := testnet.New(testnet.Shape{Committees: 32, Size: 30}).Roster
	synctest.Test(t, func(t *testing.T) {
		r, q := &reader{trust: proof.Trust{Roster: roster, AsOf: time.Now()}}, &inquiry{roster, map[canon.Hash]int{}}
		r.send = func(m wire.Message, to ...ledger.ValidatorID) {
			if silent := to[0]%4 == 0; !silent {
				time.AfterFunc(100*time.Millisecond, func() { r.receive(to[0], m) })
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), lookupTimeout)
		defer cancel()
		heard, s := 0, &proof.Sealed{}
		err := r.ask(ctx, q, hedge, func(request uint64) wire.Message { return &wire.Receipt{Request: request} }, func(ledger.ValidatorID, wire.Message) bool {
			if heard++; q.seconds(s) {
				return false
			}
			time.Sleep(100 * time.Millisecond)
			return r.believes(q, s, roster)
		})
		if err != nil || heard != 320 {
			t.Errorf("%d witnesses, and %v", heard, err)
		}
	})
}

// Only validator 2 voted to commit a header that was then abandoned. Validator 0 lies, and has the key that 1 has since retired.
func TestTheConsoleRefusesASealThatOneRetiredKeyHasFinished(t *testing.T) {
	a := newAmended(t)
	v := a.Network.Genesis.Validators[1]
	fresh, _, _ := a.Network.Validator(101)
	v.VoteKey, v.Possession = fresh.VoteKey, fresh.Possession
	a.Seal(a.Writer(0).Bundle(a.Network.Approve(a.State.Roster(), ledger.KeyOf(3), &ledger.Amendment{Validators: []ledger.Change{{ID: 1, Validator: v}}})))
	a.EndEpoch()
	a.EndEpoch()
	a.Seal()

	abandoned := testnet.New(a.shape).Sealer()
	abandoned.Seal(abandoned.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:2", 500)))
	forged, honest := a.receiptIn(abandoned.Blocks, 2), a.receiptIn(a.Blocks, 2)
	for _, r := range []*proof.Receipt{forged, honest} {
		seal := proof.Certificate{Statement: r.Proof.Seal.Statement, Signers: proof.NewSigners(4)}
		for seat := range 3 {
			seal.Signers.Add(seat)
		}
		a.Network.Sign(proof.FleetOf(a.Network.Roster), &seal)
		r.Proof.Seal = seal
	}
	c := a.console(t, a.State.Roster().Amendments)
	if err := check(c, forged); err == nil || !strings.Contains(err.Error(), "another block") {
		t.Errorf("the abandoned header: %v", err)
	}
	if err := check(c, honest); err != nil {
		t.Errorf("the true receipt, with the same signers: %v", err)
	}
}

// Few validators may hold an old block. A liar gives it first, under a seal that needs a retired key.
func TestASealThatStandsNeedsNoWitnessesAfterOneThatDoesNot(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 7})
	fresh, _, _ := n.Validator(100)
	present, err := n.Roster.Preview(n.Scheme, &ledger.Amendment{Validators: []ledger.Change{{ID: 0, Validator: fresh}}})
	if err != nil {
		t.Fatal(err)
	}
	sealedBy := func(seats ...int) *proof.Sealed {
		s := &proof.Sealed{Header: proof.Header{Roster: n.Roster.Hash}, Seal: proof.Certificate{Signers: proof.NewSigners(16)}}
		for _, seat := range seats {
			s.Seal.Signers.Add(seat)
		}
		return s
	}
	r, q := &reader{trust: n.Trust()}, &inquiry{present, map[canon.Hash]int{}}
	if weak := sealedBy(0, 1, 2, 3, 4); q.seconds(weak) || r.believes(q, weak, n.Roster) {
		t.Fatal("the liar's seal was enough")
	}
	if sound := sealedBy(1, 2, 3, 4, 5); q.seconds(sound) || !r.believes(q, sound, n.Roster) {
		t.Error("the archive's seal was not enough")
	}
	if sealedBy(1, 2, 3, 4, 15).StandsUnder(present) {
		t.Error("a seal stands on a seat that the fleet does not have")
	}
}
