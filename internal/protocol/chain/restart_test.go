package chain_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func sealerOfFour(protocol ledger.Protocol) *testnet.Sealer {
	return testnet.New(testnet.Shape{Committees: 1, Size: 4, Protocol: protocol}).Sealer()
}

// audited replays a sealer's blocks from their bytes, and trusts only genesis.
func audited(t *testing.T, s *testnet.Sealer) *chain.State {
	t.Helper()
	state := chain.New(s.Network.Roster, s.Network.Scheme)
	for _, sealed := range s.Blocks {
		var b proof.Block
		if err := canon.Decode(canon.Encode(sealed), &b); err != nil {
			t.Fatal(err)
		}
		sealer, err := state.SealerOf(&b)
		if err == nil {
			err = b.Verify(s.Network.Scheme, sealer)
		}
		if err == nil {
			_, err = state.Replay(&b)
		}
		if err != nil {
			t.Fatalf("block %d: %v", b.Header.Height, err)
		}
	}
	return state
}

func TestALogOfAnyProtocolIsRestartedAtAnyHeightAndReplaysFromGenesis(t *testing.T) {
	for protocol := ledger.FirstProtocol; protocol <= ledger.LatestProtocol; protocol++ {
		first := sealerOfFour(protocol)
		first.Seal(first.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
		first.EndEpoch()
		first.EndEpoch()
		for height := uint64(1); height <= first.State.Height(); height++ {
			second, _ := first.Restarted(height)
			second.Seal(second.Writer(0).Bundle(testnet.Transfer(2, "0:1", "1:1", 5)))
			second.EndEpoch()
			third, _ := second.Restarted(height + height%3) // at the same header, which voids the first order, or after it
			third.EndEpoch()
			for _, s := range []*testnet.Sealer{second, third} {
				if state := audited(t, s); state.HeadHash() != s.State.HeadHash() || state.Roster().Protocol != ledger.LatestProtocol {
					t.Fatalf("protocol %d, restarted after %d: the replay ends under protocol %d", protocol, height, state.Roster().Protocol)
				}
			}
		}
	}
}

// Processors submit their lost payments again. Whoever kept the lost blocks must not be able to log those bundles as well.
func TestALostBundleCannotBeLoggedAfterARestart(t *testing.T) {
	first := sealerOfFour(ledger.LatestProtocol)
	w := first.Writer(0)
	for range 2 { // the second order follows a generation that the first has raised
		kept := first.State.Height()
		lost := []*ledger.Bundle{w.Bundle(testnet.Transfer(1, "0:1", "1:1", 5)), first.Writer(0).Swap, first.Writer(1).Swap}
		s, _ := first.Restarted(kept)
		before := s.State.Books().Position
		for _, bundle := range lost {
			s.Seal(bundle)
		}
		if logged := s.State.Books().Position - before; logged != 0 {
			t.Errorf("%d lost entries are logged", logged)
		}
		w = s.Writer(0)
		if s.Seal(w.Bundle(testnet.Transfer(1, "0:1", "1:1", 5))); s.State.Books().Position != before+2 {
			t.Error("a new writer cannot pay")
		}
		first = s
	}
}

func TestARestartKeepsWhatLostAmendmentsDid(t *testing.T) {
	first := sealerOfFour(ledger.LatestProtocol)
	w := first.Writer(ledger.Authority)
	kept, replaced, joiner := first.State.Height(), first.Network.Roster.Party(1), ledger.Party{Name: "joiner", Key: keys.Generate().Public()}
	replaced.Key = keys.Generate().Public()
	first.Seal(w.Bundle(first.Network.Approve(first.State.Books().Pending, ledger.KeyOf(1), &ledger.Amendment{
		Suspensions: []ledger.Suspension{{Processor: 0, Suspended: true}}, ProcessorKeys: []ledger.ProcessorKey{{Processor: 1, Party: replaced}},
		Processors: []ledger.Party{joiner},
	})))
	s, _ := first.Restarted(kept)
	s.Seal()
	books := audited(t, s).Books()
	if !books.Pending.Suspended(0) || books.Of(1).Key != replaced.Key || books.Books[len(books.Books)-1].Key != joiner.Key {
		t.Errorf("suspended: %t; the books are %+v", books.Pending.Suspended(0), books.Books)
	}
}

func TestARestartThatKeepsANewKeyGivesItRoomToRevoke(t *testing.T) {
	first := sealerOfFour(ledger.LatestProtocol)
	w, thief := first.Writer(ledger.Authority), first.Writer(1)
	const some = 512
	for range ledger.FirstRevocations / some {
		first.Seal(thief.Bundle(slices.Repeat([]ledger.Entry{ledger.Revocation(1, ledger.Key{}, ledger.User{1})}, some)...))
	}
	kept, replaced := first.State.Height(), first.Network.Roster.Party(1)
	replaced.Key = keys.Generate().Public()
	first.Seal(w.Bundle(first.Network.Approve(first.State.Books().Pending, ledger.KeyOf(1), &ledger.Amendment{
		ProcessorKeys: []ledger.ProcessorKey{{Processor: 1, Party: replaced}},
	})))
	restarted, _ := first.Restarted(kept)
	restarted.Seal()
	for _, s := range []*testnet.Sealer{first, restarted} {
		if list := audited(t, s).Books().Of(1).Revoked; len(list) != ledger.FirstRevocations+1 || list.Room() != ledger.FreshRevocations {
			t.Errorf("the list has %d, and room for %d", len(list), list.Room())
		}
	}
}

func TestNoEntryEnactsARestartOrder(t *testing.T) {
	s := sealerOfFour(ledger.LatestProtocol)
	w := s.Writer(0)
	order := s.Network.Order(s.Network.Roster, &s.Blocks[0].Header).Roster.Amendments[0]
	if s.Seal(w.Bundle(order.Entry(ledger.KeyOf(1)))); len(s.State.Books().Pending.Amendments) > 0 {
		t.Error("it is logged as an amendment")
	}
}

func TestABlockMustHaveExactlyItsOrder(t *testing.T) {
	first := sealerOfFour(ledger.LatestProtocol)
	first.EndEpoch()
	s, order := first.Restarted(2)
	begins, next := *s.Seal(), *s.Seal()
	twin := *begins.Order[0]
	twin.Approvals = slices.Concat(twin.Approvals[1:], twin.Approvals[:1])
	stripped, swapped := begins, begins
	stripped.Order, swapped.Order, next.Order = nil, []*ledger.Amendment{&twin}, begins.Order
	for name, b := range map[string]*proof.Block{"stripped": &stripped, "swapped": &swapped, "repeated": &next} {
		if b.Verify(s.Network.Scheme, order.Roster) == nil {
			t.Errorf("a block verifies with its order %s", name)
		}
	}
	if _, err := first.Backup(3).State.SealerOf(&begins); !errors.Is(err, chain.ErrRejected) {
		t.Errorf("an order for another header gives %v", err)
	}
}

func TestAnOrderDecidesWhichSealsCount(t *testing.T) {
	first := sealerOfFour(ledger.LatestProtocol)
	first.EndEpoch()
	second, void := first.Restarted(2)
	second.Seal()
	second.Seal()
	// A disk with more of the first log has turned up, and operators go on from that.
	third, order := first.Backup(4), first.Network.Order(void.Roster, &first.Blocks[3].Header)
	if err := third.State.Obey(order.Roster); err != nil {
		t.Fatal(err)
	}
	third.Seal()
	audited(t, third)
	for name, c := range map[string]struct {
		block *proof.Block
		want  error
	}{
		"kept by both orders": {first.Blocks[1], proof.ErrUnconfirmed}, "kept by the last": {first.Blocks[3], proof.ErrUnconfirmed},
		"given up": {first.Blocks[4], proof.ErrInvalid}, "of the void order": {second.Blocks[2], proof.ErrInvalid}, "of the last order": {third.Blocks[4], nil},
	} {
		err := order.Confirms(&c.block.Sealed, chain.RosterOf(order.Roster, &c.block.Header), testnet.Start)
		if !errors.Is(err, c.want) {
			t.Errorf("a seal that is %s gives %v, and not %v", name, err, c.want)
		}
	}
}

func TestAnOrderNeedsEnoughOfEveryFleetThatItFollows(t *testing.T) {
	s := sealerOfFour(ledger.LatestProtocol)
	s.Seal()
	n, latest := s.Network, s.Network.Roster
	for id, takes := range []bool{true, false} {
		v, _, _ := n.Validator(100 + id)
		v.Operator = latest.Validators[id].Operator
		latest = n.Amended(latest, ledger.Amendment{Validators: []ledger.Change{{ID: ledger.ValidatorID(id), Validator: v}}})
		a := ledger.Amendment{Restart: ledger.Restart{Height: 1, Header: s.Blocks[0].Header.Hash()}, LeftOut: ledger.LeftOut{Date: ledger.FirstOrderDate}}
		n.Approve(latest, ledger.Key{}, &a)
		if _, err := latest.Amend(n.Scheme, &a); (err == nil) != takes {
			t.Errorf("with %d of 4 keys replaced in the lost blocks, the order gives %v", id+1, err)
		}
	}
}

// Under protocols 3 and 4, no entry can suspend a processor while a switch is pending.
func TestASuspensionNeedNotWaitForASwitchFromAnOldProtocol(t *testing.T) {
	for _, protocol := range []ledger.Protocol{ledger.Protocol3, ledger.Protocol4} {
		s := sealerOfFour(protocol)
		n, w := s.Network, s.Writer(0)
		last := &s.Seal(w.Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &ledger.Amendment{Protocol: ledger.Protocol5}))).Header
		ordered := n.Amended(s.State.Books().Pending, ledger.Amendment{
			Protocol: ledger.LatestProtocol, Suspensions: []ledger.Suspension{{Processor: 1, Suspended: true}},
			Restart: ledger.Restart{Height: last.Height, Position: last.Position, Header: last.Hash()},
			LeftOut: ledger.LeftOut{Date: ledger.FirstOrderDate},
		})
		if err := s.State.Obey(ordered); err != nil {
			t.Fatal(err)
		}
		var outcome ledger.Outcome
		s.Seal(s.Writer(1).Bundle(testnet.Transfer(1, "1:1", "0:1", 5))).Each(func(_ *ledger.Bundle, l *ledger.Logged) { outcome = l.Outcome })
		if audited(t, s); outcome != ledger.Suspended {
			t.Errorf("from protocol %d, the first payment after the order is %v", protocol, outcome)
		}
	}
}

func TestNoPositionIsUsedAgainAfterARestart(t *testing.T) {
	s, used := sealerOfFour(ledger.LatestProtocol), map[uint64]bool{}
	s.Writer(0)
	kept := s.State.Height()
	for _, back := range []bool{true, true, false, true} { // to the same header, which voids the orders since, or to a later one
		var lost uint64
		s.Seal(s.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 5))).Each(func(_ *ledger.Bundle, l *ledger.Logged) { lost = l.Position })
		if used[lost] {
			t.Errorf("position %d is used again", lost)
		}
		used[lost] = true
		height := s.State.Height() - 1
		if back {
			height = kept
		}
		s, _ = s.Restarted(height)
		if _, skipped := s.State.Roster().Skips(lost); !skipped || s.Seal().Header.Position < lost {
			t.Errorf("position %d is not left out, and the log is at %d", lost, s.State.Books().Position)
		}
	}
}
