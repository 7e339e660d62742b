package peers

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// current returns the opinions of validator 0 of ten, after some blocks. Each has the first seven in its seal.
func current(blocks int) *Peers {
	fleet := testnet.New(testnet.Shape{Committees: 1, Size: 10, Regions: 1}).Sealer()
	for range blocks {
		fleet.Seal()
	}
	p := New(&env.Env{Log: fleet.State, Params: fleet.State.Params(), Now: testnet.Start, Random: rand.New(rand.NewPCG(1, 2))})
	p.Greet(true, false, nil)
	return p
}

func TestNothingThatAPeerIsMadeToSendUsesUpItsVotes(t *testing.T) {
	p, from := current(1), wire.ToValidator(1)
	for _, m := range []wire.Message{&wire.Hello{}, &wire.Status{}, &wire.Presence{}, &wire.Certified{}, &wire.NewView{}, &wire.Proposal{}} {
		for sent := 0; p.Admit(from, m); sent++ {
			if sent > allowance {
				t.Fatalf("there is no end to its %s", wire.Name(m))
			}
		}
	}
	if !p.Admit(from, &wire.Vote{}) || !p.Admit(wire.ToValidator(2), &wire.Hello{}) {
		t.Error("its vote, or another's message, is dropped")
	}
}

// One that has been frozen answers the questions that have waited for it, before it knows that it is behind.
func TestAPeerThatAnswersFromThePastIsAway(t *testing.T) {
	p := current(10)
	if p.OnPresence(1, &wire.Presence{Current: true, Height: 2}); !p.Away(1) {
		t.Error("its word is taken")
	}
	if p.SawWork(1); p.Away(1) {
		t.Error("it is away, though it takes part in the present")
	}
}

func TestThoseInTheLastSealAreChosenFirst(t *testing.T) {
	p := current(1)
	for range 50 {
		if id := p.Choose([]ledger.ValidatorID{5, 6, 7, 8, 9}); !slices.Contains([]ledger.ValidatorID{5, 6}, id) {
			t.Fatalf("it has chosen validator %d", id)
		}
	}
}
