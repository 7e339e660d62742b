package mesh

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Validator 1 alone has the block that brings its new key into force.
func TestAKeyThatIsNotYetInForceGivesOnlyWhatProvesItself(t *testing.T) {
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
	behind, heard := f.start(0)
	level := sealer.State.Head()
	behind.head = func() *wire.Status { return &wire.Status{Head: level} } // before it has a connection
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
	for sealer.State.Head().Header.Roster == f.Roster.Hash {
		sealer.Seal()
	}
	givenUp := *sealer.State.Head()
	givenUp.Header.Time = level.Header.Time - 1
	ahead.Send(to(0, &wire.Status{Head: level}))
	ahead.Send(to(0, &wire.Status{Head: &givenUp}))
	for _, m := range []wire.Message{&wire.Refusal{Reason: wire.Gone}, &wire.Status{Head: sealer.State.Head()}, new(wire.Chunk)} {
		ahead.Send(to(0, m))
		if got := heard.next(); wire.Name(got.message) != wire.Name(m) {
			t.Errorf("on the way to its checkpoint, it was heard to say %+v in place of %T", got, m)
		}
	}

	behind.SetBooks(ledger.NewBooks(&next))
	ahead.Send(to(0, note(2)))
	heard.expect(2)
}
