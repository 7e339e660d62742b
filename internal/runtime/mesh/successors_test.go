package mesh

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Validator 1 alone has the block that brings its new key into force.
func TestAKeyThatIsNotYetInForceGivesBlocksAndNothingElse(t *testing.T) {
	t.Run("logged", func(t *testing.T) { testSuccessor(t, true) })
	t.Run("shown by a client", func(t *testing.T) { testSuccessor(t, false) })
}

func testSuccessor(t *testing.T, logged bool) {
	f := newFixture(t)
	v, identity, _ := f.Validator(100)
	f.Identities[1], v.Address, v.Operator = identity, f.Roster.Validators[1].Address, f.Roster.Validators[1].Operator
	sealer := f.Sealer()
	sealer.Seal(sealer.Writer(0).Bundle(f.Approve(f.Roster, ledger.KeyOf(1), &ledger.Amendment{Validators: []ledger.Change{{ID: 1, Validator: v}}})))
	next := *sealer.State.Books().Pending
	next.Protocol = ledger.LatestProtocol
	behind, heard := f.start(0)
	ahead, asked := f.start(1)
	books := ledger.NewBooks(f.Roster)
	if books.Pending = &next; logged {
		behind.SetBooks(books)
	} else {
		behind.Show(&next)
	}
	if _, err := ahead.dial(wire.ToValidator(0)); err == nil {
		t.Error("the new key could dial in")
	}

	behind.Send(to(1, &wire.GetBlocks{Request: 7, From: 1, Count: 1}))
	asked.next()
	ahead.Send(to(0, note(1)))
	must(t, ahead.Stream(t.Context(), wire.ToValidator(0), &wire.Blocks{Request: 7}))
	if got := heard.next(); wire.Name(got.message) != "Blocks" {
		t.Errorf("before its key was in force, it was heard to say %+v", got)
	}
	if !logged {
		ahead.Send(to(0, new(wire.Chunk)))
		ahead.Send(to(0, new(wire.Blocks)))
		if got := wire.Name(heard.next().message); got != "Chunk" {
			t.Fatal("its chunks are not heard")
		}
		heard.next()
	}

	behind.SetBooks(ledger.NewBooks(&next))
	ahead.Send(to(0, note(2)))
	heard.expect(2)
}
