package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// choices returns a good header for the state, drafted at the moment when its last round is due.
func choices(s *testnet.Sealer, round uint64) *proof.Header {
	at := s.State.Epoch()
	h := &proof.Header{
		Height: s.State.Height() + 1, Previous: s.State.HeadHash(), Epoch: at.Plan.Epoch, Round: round,
		Time: max(at.Due(s.State.Params(), round).UnixNano(), s.State.Time()+1),
	}
	if s.State.OpensEpoch() {
		h.Reveal[0] = 1
	}
	return h
}

func TestWhatAProposerMayChoose(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 4, EpochRounds: 40, Edit: func(g *ledger.Genesis) { g.Params.Wave = 2 }}).Sealer()
	s.Commit(testnet.Content{Rounds: 4})
	params := s.State.Params()
	horizon := s.State.Epoch().Horizon(params)
	slot := func(round uint64, lane int, state proof.SlotState) proof.Closing {
		return proof.Closing{Round: round, Committee: uint16(params.CommitteeAt(round, lane)), State: state}
	}
	with := func(c proof.Closing, change func(*proof.Closing)) proof.Closings {
		change(&c)
		return proof.Closings{c}
	}
	fenced := slot(5, 0, proof.Fenced)
	for name, c := range map[string]struct {
		round    uint64
		closings proof.Closings
		valid    bool
	}{
		"no round":                      {4, nil, true},
		"every state":                   {6, proof.Closings{fenced, slot(5, 1, proof.Withheld), slot(6, 1, proof.Ordered)}, true},
		"rounds beyond the window":      {horizon + 1, proof.Closings{slot(horizon, 1, proof.Ordered)}, false},
		"the whole window":              {horizon, proof.Closings{slot(horizon, 1, proof.Ordered)}, true},
		"a step back":                   {round: 3},
		"a slot that is sealed":         {6, proof.Closings{slot(4, 1, proof.Ordered)}, false},
		"a slot after its last round":   {5, proof.Closings{slot(6, 0, proof.Ordered)}, false},
		"a slot beyond the window":      {1000, proof.Closings{slot(horizon+1, 0, proof.Ordered)}, false},
		"a slot twice":                  {5, proof.Closings{fenced, fenced}, false},
		"committees out of order":       {5, proof.Closings{slot(5, 1, proof.Ordered), fenced}, false},
		"rounds out of order":           {6, proof.Closings{slot(6, 0, proof.Ordered), fenced}, false},
		"two committees to bench":       {5, proof.Closings{slot(5, 0, proof.Withheld), slot(5, 1, proof.Withheld)}, false},
		"a committee out of its turn":   {6, with(fenced, func(c *proof.Closing) { c.Round++ }), false},
		"a committee that is not there": {5, with(fenced, func(c *proof.Closing) { c.Committee += 4 }), false},
		"no state":                      {5, proof.Closings{slot(5, 0, 0)}, false},
		"an unknown state":              {5, proof.Closings{slot(5, 0, proof.Withheld+1)}, false},
		"a fence with a view":           {5, with(fenced, func(c *proof.Closing) { c.View = 1 }), false},
		"a fence with a digest":         {5, with(fenced, func(c *proof.Closing) { c.Digest = canon.Hash{1} }), false},
	} {
		err := s.State.CheckChoices(choices(s, c.round), c.closings)
		if (err == nil) != c.valid || err != nil && !errors.Is(err, chain.ErrRejected) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Otherwise one lying leader could seal a far round, and no slot would fall due in the window again.
func TestNoHeaderClosesARoundBeforeItIsDue(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	first := choices(s, 0)
	first.Time, first.Round = testnet.Start.UnixNano(), 1
	if s.State.CheckChoices(first, nil) == nil {
		t.Error("the first header closed a round")
	}
	s.Begin()
	h := choices(s, 3)
	must(t, s.State.CheckChoices(h, nil))
	h.Time--
	if s.State.CheckChoices(h, nil) == nil {
		t.Error("a round was closed a nanosecond early")
	}
}

func TestAHeadersSlotsAreOfOneEpoch(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 1}).Sealer()
	s.Begin()
	last := s.State.Epoch().Plan.LastRound
	if s.State.Epoch().Horizon(s.State.Params()) <= last {
		t.Fatal("the window does not reach into the next epoch")
	}
	if s.State.CheckChoices(choices(s, last+1), proof.Closings{{Round: last + 1, State: proof.Ordered}}) == nil {
		t.Error("a header closed a slot of the next epoch")
	}
	if s.State.CheckChoices(choices(s, last+1), nil) == nil {
		t.Error("a header passed over a round of the next epoch")
	}
}

// The stall outlasts many epochs. No round is lost to it, and work goes on at once.
func TestTheTimetableSurvivesALongStall(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	w, params, before := s.Writer(0), s.State.Params(), s.State.Epoch()
	late := choices(s, before.Round)
	late.Time += int64(time.Hour)
	_, err := s.State.Execute(*late, nil, nil)
	must(t, err)
	s.State.Commit(proof.Certificate{}, nil)
	if due := s.State.Epoch().Due(params, before.Gate(before.Round)+1); due.UnixNano() != late.Time {
		t.Errorf("the first round that was not open is due %v after the header", due.Sub(time.Unix(0, late.Time)))
	}
	s.Start = time.Unix(0, s.State.Epoch().Origin).Add(time.Duration(params.Window) * params.Round)
	block := s.Seal(w.Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
	if h := block.Header; h.Round != before.Round+1 || h.Position != 2 {
		t.Errorf("the next header is %+v", h)
	}
}

// A roster is fixed with its epoch's plan, and a fleet that is about to change starts no committee early.
func TestAnAmendmentComesIntoForceWithTheNextPlanDrawn(t *testing.T) {
	for _, afterDraw := range []bool{false, true} {
		s := testnet.New(testnet.Shape{EpochRounds: 40}).Sealer()
		n, w, params := s.Network, s.Writer(0), s.State.Params()
		for afterDraw && s.State.Epoch().Next == nil {
			s.Seal()
		}
		joiner, _, _ := n.Validator(len(n.Voters))
		change := ledger.Change{ID: ledger.ValidatorID(len(n.Voters)), Validator: joiner}
		s.Seal(w.Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &ledger.Amendment{Validators: []ledger.Change{change}})))
		if afterDraw {
			s.EndEpoch()
		}
		for at := s.State.Epoch(); s.State.Epoch().Plan == at.Plan; s.Seal() {
			if s.State.Roster() != n.Roster || s.State.Epoch().Horizon(params) > at.Plan.LastRound {
				t.Fatalf("in round %d the roster has changed, or the next epoch may order", s.State.Epoch().Round)
			}
		}
		if plan := s.State.Epoch().Plan; !s.State.Roster().Has(change.ID) || len(plan.Reserves) != 1 {
			t.Errorf("logged after the draw (%t), it is not in force in epoch %d", afterDraw, plan.Epoch)
		}
	}
}
