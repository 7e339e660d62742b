package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func (b *bank) authority() *testnet.Writer {
	w := b.Writer(ledger.Authority, 1)
	b.expect("the authority's swap", w.Swap, ledger.NotSkipped)
	return w
}

func (b *bank) amendment(a ledger.Amendment) ledger.Entry {
	return b.Approve(b.Sealed.Pending, ledger.Key{}, &a)
}

func (b *bank) rekey(p ledger.ProcessorID, key keys.Public) ledger.Entry {
	party := b.Roster.Party(p)
	party.Key = key
	return b.amendment(ledger.Amendment{ProcessorKeys: []ledger.ProcessorKey{{Processor: p, Party: party}}})
}

func TestASuspendedProcessorNeitherPaysNorIsPaid(t *testing.T) {
	b := newBank(t)
	back := testnet.Transfer(1, "1:1", "0:1", 1)
	toIt := b.want(b.w, slices.Repeat([]ledger.Entry{hold("0:1", "1:1", 5, 9)}, 2), ledger.Held, ledger.Held)[0].Position
	fromIt := b.want(b.other, []ledger.Entry{hold("1:1", "0:1", 7, 9)}, ledger.Held)[0].Position

	suspend := b.amendment(ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1, Suspended: true}}})
	b.want(b.w, []ledger.Entry{payment, suspend, payment, hold("0:1", "1:1", 5, 9), testnet.Transfer(1, "0:1", "0:2", 1), accept(fromIt)},
		ledger.Posted, ledger.Posted, ledger.Suspended, ledger.Suspended, ledger.Posted, ledger.Posted)
	b.endEpoch()
	b.want(b.other, []ledger.Entry{back, testnet.Transfer(1, "1:1", "1:2", 1), accept(toIt), refuse(toIt + 1)},
		ledger.Suspended, ledger.Suspended, ledger.Suspended, ledger.Released)

	reinstate := b.amendment(ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1}}})
	b.want(b.other, []ledger.Entry{reinstate, back, accept(toIt)}, ledger.Posted, ledger.Posted, ledger.Posted)
	b.log("a stranger's suspension", b.amendment(ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 2}}}), ledger.Invalid)
}

func TestARosterRemembersTheMemoKeysThatWereReplaced(t *testing.T) {
	b := newBank(t)
	old, next := b.Genesis.Processors[1].Party, b.Genesis.Processors[1].Party
	_, key := b.Party("next")
	next.Key, next.MemoKey = key.Public(), keys.MemoFromSeed([32]byte{1: 1}).Public()
	roster, err := b.Sealed.Roster.Preview(b.Scheme, &ledger.Amendment{
		Previous: b.Sealed.Roster.Hash, ProcessorKeys: []ledger.ProcessorKey{{Processor: 1, Party: next}},
	})
	if err != nil {
		t.Fatal(err)
	}
	if got := roster.MemoKeys(1); !slices.Equal(got, []keys.MemoPublic{next.MemoKey, old.MemoKey}) || len(roster.MemoKeys(0)) != 1 || roster.MemoKeys(2) != nil {
		t.Errorf("processor 1 has %x", got)
	}
}

func TestANewKeyShutsOutTheOldOneAndItsWriter(t *testing.T) {
	b := newBank(t)
	_, next := b.Party("next")
	inFlight, rival := b.other.Bundle(testnet.Transfer(1, "1:1", "0:1", 1)), b.Writer(1, 2)
	b.log("the amendment", b.rekey(1, next.Public()), ledger.Posted)
	if !b.Sealed.Spent(inFlight.ID) || !b.Sealed.Spent(rival.Swap.ID) {
		t.Error("a committee would blame its leader for ordering what was genuine a moment ago")
	}
	b.expect("the old writer's bundle", inFlight, ledger.Stale)
	b.expect("a swap that the old key had granted", rival.Swap, ledger.Stale)
	b.expect("that writer's bundle", rival.Bundle(testnet.Transfer(1, "1:1", "0:1", 1)), ledger.Stale)
	b.expect("a later swap by the old key", b.Writer(1, 3).Swap, ledger.Forged)

	// The zero key has a small order, so by the rules of ZIP-215 the zero signature is valid for every message.
	nobody := rival.Bundle(testnet.Transfer(1, "1:1", "0:1", 1))
	nobody = &ledger.Bundle{Label: ledger.Label{ID: nobody.ID, Count: 1, Root: nobody.Root}, Payload: nobody.Payload}
	if b.Sealed.Genuine(nobody) || b.Sealed.Of(1).Writer != nobody.Writer || executeAt(t, b.State, 0, false, nobody)[0].Skip == ledger.NotSkipped {
		t.Error("anyone can write for a generation that has no writer")
	}

	heir := b.WriterWith(1, 3, next)
	b.expect("the new key's swap", heir.Swap, ledger.NotSkipped)
	b.want(heir, []ledger.Entry{testnet.Transfer(1, "1:1", "0:1", 1000)}, ledger.Posted)
	for what, key := range map[string]keys.Public{
		"the old key": b.Processors[1].Public(), "the same key": next.Public(), "another's": b.Processors[0].Public(),
		"the authority's": b.Network.Authority.Public(), "the zero key": {},
	} {
		b.log("a change to "+what, b.rekey(1, key), ledger.Invalid)
	}
}

func TestAThiefCannotSpendBehindTheAmendmentThatReplacesItsKey(t *testing.T) {
	b := newBank(t)
	b.log("the suspension", b.amendment(ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1, Suspended: true}}}), ledger.Posted)
	_, next := b.Party("next")
	party, theft := b.Roster.Party(1), testnet.Transfer(1, "1:1", "0:1", 1000)
	party.Key = next.Public()
	approved := b.amendment(ledger.Amendment{
		Suspensions: []ledger.Suspension{{Processor: 1}}, ProcessorKeys: []ledger.ProcessorKey{{Processor: 1, Party: party}},
	})
	b.want(b.other, []ledger.Entry{approved, theft}, ledger.Unauthorized, ledger.Suspended)

	// The attempt has not spent the amendment, and it may end a bundle of the old key's.
	b.want(b.other, []ledger.Entry{theft, approved}, ledger.Suspended, ledger.Posted)
	b.expect("the thief's next bundle", b.other.Bundle(theft), ledger.Stale)

	_, third := b.Party("third")
	b.want(b.w, []ledger.Entry{b.rekey(1, third.Public()), payment}, ledger.Posted, ledger.Posted)
}

func TestAThiefCannotOutrunANewKeyByRotating(t *testing.T) {
	b := newBank(t)
	_, thiefs := b.Party("thief")
	_, next := b.Party("next")
	approved := b.rekey(1, next.Public())
	b.want(b.other, []ledger.Entry{testnet.Rotation(b.Roster.Network, 1, ledger.Key{}, b.Processors[1], thiefs)}, ledger.Posted)
	b.log("another's change to the thief's key", b.rekey(0, thiefs.Public()), ledger.Invalid)
	b.log("the amendment", approved, ledger.Posted)
	b.expect("the thief's swap", b.WriterWith(1, 3, thiefs).Swap, ledger.Forged)
	b.expect("the owner's swap", b.WriterWith(1, 3, next).Swap, ledger.NotSkipped)
}

func TestOnlyTheAuthorityPlacesAndLiftsAnEmbargo(t *testing.T) {
	b := bankOf(t, withQuota(func(q *ledger.Quota) { q.FrozenAccounts = 2 }))
	order := func(kind ledger.Kind, account string) ledger.Entry {
		return ledger.Entry{Kind: kind, To: testnet.Account(account)}
	}
	embargo, lift := order(ledger.Embargo, "0:1"), order(ledger.Lift, "0:1")
	freeze, unfreeze := ledger.Entry{Kind: ledger.Freeze, From: payment.From}, ledger.Entry{Kind: ledger.Unfreeze, From: payment.From}
	authority, credits := b.authority(), b.Sealed.Of(0).Credits
	b.want(b.other, []ledger.Entry{embargo}, ledger.Unauthorized)
	b.want(authority, []ledger.Entry{embargo, order(ledger.Embargo, "2:0"), order(ledger.Embargo, "1:7"), order(ledger.Embargo, "1:8")},
		ledger.Posted, ledger.UnknownAccount, ledger.Posted, ledger.OverQuota)
	if b.Sealed.Of(0).Credits == credits {
		t.Error("the account's processor is not told")
	}
	b.want(b.w, []ledger.Entry{lift, unfreeze, payment, hold("0:1", "1:1", 1, 9), testnet.Transfer(1, "0:2", "0:1", 5)},
		ledger.Unauthorized, ledger.Posted, ledger.AccountFrozen, ledger.AccountFrozen, ledger.Posted)
	b.wantBalance("0:1", ledger.Balance{Available: 1005, Frozen: true})

	executeAt(t, b.State, 0, false, authority.Bundle(lift)) // which is undone
	authority.Next--
	b.want(b.w, []ledger.Entry{payment, freeze}, ledger.AccountFrozen, ledger.Posted)
	b.want(authority, []ledger.Entry{lift}, ledger.Posted)
	b.want(b.w, []ledger.Entry{payment, unfreeze, payment}, ledger.AccountFrozen, ledger.Posted, ledger.Posted)
}

func TestAHoldHasALongestLife(t *testing.T) {
	b := bankOf(t, withQuota(func(q *ledger.Quota) { q.HoldSeconds = 60 }))
	b.now = 5
	last := b.now + int64(time.Minute)
	b.want(b.w, []ledger.Entry{hold("0:1", "1:1", 1, last), hold("0:1", "1:1", 1, last+1)}, ledger.Held, ledger.OverQuota)

	b.Begin(b.now)
	if _, err := b.Apply(b.w.Bundle(hold("0:1", "1:1", 1, last+1))); err != nil || b.Retime(b.now+1) {
		t.Errorf("a draft moves to a time at which its hold would not have been too long: %v", err)
	}
}

func TestSilentPayeesLeaveRoomForHoldsToOthers(t *testing.T) {
	const quota = 120
	for silent, left := range map[int]int{1: quota / 2, 3: quota / 4} {
		shape := withQuota(func(q *ledger.Quota) { q.OpenHolds = quota })
		shape.Processors = 5
		b := bankOf(t, shape)
		var holds []ledger.Entry
		for i := range 2 * quota {
			holds = append(holds, hold("0:1", "2:1", 1, 9))
			holds[i].To.Processor += ledger.ProcessorID(i % silent)
		}
		b.expect("the holds", b.w.Bundle(holds...), ledger.NotSkipped)
		if open := len(b.Holds()); quota-open != left {
			t.Errorf("%d silent payees take %d of %d holds", silent, open, quota)
		}
		for range 3 {
			held := b.want(b.w, []ledger.Entry{holds[0], hold("0:2", "1:1", 1, 9)}, ledger.OverQuota, ledger.Held)[1]
			b.want(b.other, []ledger.Entry{accept(held.Position)}, ledger.Posted)
		}
	}
}

func TestATipHasItsProcessorsTotalBeyond64Bits(t *testing.T) {
	b := bankOf(t, testnet.Shape{Accounts: 4, OpeningBalance: 1 << 62})
	b.want(b.w, []ledger.Entry{payment, hold("0:1", "1:1", 20, 9)}, ledger.Posted, ledger.Held)
	payer, payee := b.Sealed.Of(0), b.Sealed.Of(1)
	if got := []string{payer.Total.String(), payer.Held.String(), payee.Total.String()}; !slices.Equal(got,
		[]string{"18446744073709551595", "20", "18446744073709551617"}) {
		t.Errorf("the totals are %v", got)
	}
}
