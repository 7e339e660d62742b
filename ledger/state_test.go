package ledger_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// bank is a state in which processor 0 has the writer w, and processor 1 the other.
type bank struct {
	*testnet.Network
	*ledger.State
	t        *testing.T
	w, other *testnet.Writer
	now      int64 // the time of the next block
}

func newBank(t *testing.T) *bank { return bankOf(t, testnet.Shape{Reserves: 1}) }

func bankOf(t *testing.T, shape testnet.Shape) *bank {
	n := testnet.New(shape)
	b := &bank{Network: n, State: ledger.NewState(n.Roster, n.Scheme), t: t, w: n.Writer(0, 1), other: n.Writer(1, 1)}
	b.expect("the first swap", b.w.Swap, ledger.NotSkipped)
	b.expect("the other's first swap", b.other.Swap, ledger.NotSkipped)
	return b
}

func (b *bank) expect(what string, bundle *ledger.Bundle, want ledger.Skip) ledger.Result {
	b.t.Helper()
	result := executeAt(b.t, b.State, b.now, false, bundle)[0]
	if b.Commit(); result.Skip != want {
		b.t.Fatalf("%s is %v, want %v", what, result.Skip, want)
	}
	if err := b.Check(); err != nil {
		b.t.Fatal(err)
	}
	return result
}

func (b *bank) log(what string, e ledger.Entry, want ledger.Outcome) {
	b.t.Helper()
	bundle := b.w.Bundle(e)
	result := b.expect(what, bundle, ledger.NotSkipped)
	result.Each(bundle, func(l *ledger.Logged) {
		if l.Outcome != want {
			b.t.Errorf("%s is %v, want %v", what, l.Outcome, want)
		}
	})
}

var payment = testnet.Transfer(1, "0:1", "1:1", 1)

func TestEachBundleIsLoggedOnceAsTheWindowTurns(t *testing.T) {
	b, random := newBank(t), rand.New(rand.NewPCG(1, 1))
	var bundles []*ledger.Bundle
	for range 3 * ledger.BundleWindow {
		bundles = append(bundles, b.w.Bundle(payment))
	}
	ledger.CheckSignatures(b.Roster.Network, bundles)
	for start := 0; start < len(bundles); start += ledger.BundleWindow / 2 {
		if beyond := start + ledger.BundleWindow; beyond < len(bundles) {
			b.expect("the first beyond the window", bundles[beyond], ledger.Early)
		}
		for _, i := range random.Perm(ledger.BundleWindow / 2) {
			b.expect("a new bundle", bundles[start+i], ledger.NotSkipped)
			b.expect("the same again", bundles[start+i], ledger.Repeated)
			b.expect("the one that had its bit", bundles[(start+i)%ledger.BundleWindow], ledger.Repeated)
		}
	}
}

func TestALongBundleDoesWhatItsEntriesWouldOneByOne(t *testing.T) {
	whole, apart, random := newBank(t), newBank(t), rand.New(rand.NewPCG(1, 1))
	entries, accounts := make([]ledger.Entry, 1000), whole.Sealed.Of(0).Accounts
	var want []ledger.Rejection
	for i := range entries {
		e := &entries[i]
		if random.IntN(20) == 0 { // may move the balances, amid the transfers that use them
			e.Kind, accounts = ledger.Open, accounts+1
		} else {
			e.From.Index, e.To.Index, e.Amount = random.Uint32N(accounts), random.Uint32N(accounts+1), random.Int64N(500)
		}
		for _, r := range apart.expect("one entry", apart.w.Bundle(*e), ledger.NotSkipped).Rejections {
			want = append(want, ledger.Rejection{Index: uint16(i), Outcome: r.Outcome})
		}
	}
	if got := whole.expect("all entries", whole.w.Bundle(entries...), ledger.NotSkipped).Rejections; !slices.Equal(got, want) {
		t.Errorf("rejected %v, want %v", got, want)
	}
	if !slices.Equal(slices.Concat(whole.Balances...), slices.Concat(apart.Balances...)) || whole.Sealed.Position != apart.Sealed.Position {
		t.Error("the balances or positions differ")
	}
}

func TestOnlyTheProcessorsOneWriterIsHeard(t *testing.T) {
	b := newBank(t)
	_, thief := b.Party("thief")
	stolen, elsewhere := b.WriterWith(0, 1, thief), testnet.New(testnet.Shape{}).Writer(0, 2)
	altered, regranted := b.w.Bundle(payment), b.Writer(0, 2).Swap
	altered.ID.Number++
	regranted.Grant = b.w.Swap.Grant
	for what, c := range map[string]struct {
		bundle *ledger.Bundle
		skip   ledger.Skip
	}{
		"a thief's bundle":             {stolen.Bundle(payment), ledger.Stale},
		"a thief's swap":               {b.WriterWith(0, 2, thief).Swap, ledger.Forged},
		"another processor's swap":     {b.WriterWith(0, 2, b.Processors[1]).Swap, ledger.Forged},
		"a swap for another network":   {elsewhere.Swap, ledger.Forged},
		"a swap with an earlier grant": {regranted, ledger.Forged},
		"a renumbered bundle":          {altered, ledger.Forged},
		"no processor's swap":          {b.WriterWith(2, 1, thief).Swap, ledger.Forged},
		"a bundle of generation 0":     {b.WriterWith(1, 0, thief).Bundle(testnet.Transfer(1, "1:1", "0:1", 1)), ledger.Stale},
	} {
		if b.expect(what, c.bundle, c.skip); b.Sealed.Genuine(c.bundle) {
			t.Errorf("%s passes for genuine", what)
		}
	}
	_, rivalKey := b.Party("rival")
	_, rival := testnet.NewGeneration(b.Roster.Network, 0, 2, b.Processors[0], rivalKey)
	late := b.w.Bundle(payment)
	b.expect("a swap that skips a generation", b.Writer(0, 3).Swap, ledger.Stale)
	b.expect("the winning swap", b.Writer(0, 2).Swap, ledger.NotSkipped)
	b.expect("the losing swap", rival, ledger.Stale)
	b.expect("the first swap again", b.w.Swap, ledger.Stale)
	if b.expect("the deposed writer's bundle", late, ledger.Stale); !b.Sealed.Genuine(late) || !b.Sealed.Spent(late.ID) {
		t.Error("the deposed writer's bundle should be genuine, and spent")
	}
}

func TestALogCannotDropALoggedPayload(t *testing.T) {
	b := newBank(t)
	b.Begin(0)
	if _, err := b.Apply(&ledger.Bundle{Label: b.w.Bundle(payment).Label}); !errors.Is(err, ledger.ErrNoPayload) {
		t.Error(err)
	}
}

// claim is processor 0's rotation to a key that it does not hold.
func claim(network canon.Hash, old *keys.Private, next keys.Public) ledger.Entry {
	consent := old.Sign(canon.Sum("rotation", network[:], make([]byte, 2+16), next[:]))
	return ledger.Entry{Kind: ledger.Rotate, Body: slices.Concat(next[:], consent[:], consent[:])}
}

func TestRotation(t *testing.T) {
	b := newBank(t)
	old, key := b.Processors[0], ledger.KeyOf(1)
	_, next := b.Party("next")
	rotation := func(by, to *keys.Private) ledger.Entry { return testnet.Rotation(b.Roster.Network, 0, key, by, to) }
	rekeyed, short := rotation(old, next), rotation(old, next)
	rekeyed.Key, short.Body = ledger.KeyOf(2), short.Body[:159]
	b.log("a rotation signed by the new key", rotation(next, next), ledger.Unauthorized)
	b.log("a rotation under another entry's key", rekeyed, ledger.Unauthorized)
	b.log("a short rotation", short, ledger.Invalid)
	for _, taken := range []*keys.Private{old, b.Processors[1], b.Authority, b.Auditor, b.Identities[3], b.Operators[0]} {
		b.log("a rotation to a key in use", rotation(old, taken), ledger.Invalid)
	}
	weak := claim(b.Roster.Network, old, keys.Public{1})
	copy(weak.Body[96:], append([]byte{1}, make([]byte, 63)...)) // anyone can sign for the neutral point
	b.log("a rotation to a weak key", weak, ledger.Invalid)
	b.log("a rotation", rotation(old, next), ledger.Posted)
	b.log("a rotation by the old key", rotation(old, keys.FromSeed([32]byte{})), ledger.Unauthorized)
	b.expect("a swap by the old key", b.Writer(0, 2).Swap, ledger.Forged)
	b.expect("a swap by the new key", b.WriterWith(0, 2, next).Swap, ledger.NotSkipped)
}

// Peers are told apart by key, so no amendment may hand out one that a processor has rotated to.
func TestAnAmendmentCannotTakeARotatedKey(t *testing.T) {
	b := newBank(t)
	party, next := b.Party("next")
	b.log("a rotation", testnet.Rotation(b.Roster.Network, 0, ledger.KeyOf(1), b.Processors[0], next), ledger.Posted)
	joiner, _, _ := b.Validator(9)
	joiner.Identity = party.Key
	for _, a := range []ledger.Amendment{
		{Processors: []ledger.Party{party}}, {Auditors: []ledger.Party{party}}, {Validators: []ledger.Change{{ID: 9, Validator: joiner}}},
	} {
		b.log("an amendment", b.Approve(b.Roster, ledger.KeyOf(2), &a), ledger.Invalid)
	}
}

func TestBadAmendments(t *testing.T) {
	b := newBank(t)
	joiner, _, _ := b.Validator(9)
	change := func(id ledger.ValidatorID, edit func(*ledger.Validator)) ledger.Amendment {
		v := joiner
		edit(&v)
		return ledger.Amendment{Validators: []ledger.Change{{ID: id, Validator: v}}}
	}
	first, removed := b.Genesis.Validators[0], ledger.Validator{Removed: true}
	for what, a := range map[string]ledger.Amendment{
		"a gap in the IDs":      change(10, func(*ledger.Validator) {}),
		"no possession":         change(9, func(v *ledger.Validator) { v.Possession = first.Possession }),
		"a copied vote key":     change(9, func(v *ledger.Validator) { v.VoteKey, v.Possession = first.VoteKey, first.Possession }),
		"a copied identity":     change(9, func(v *ledger.Validator) { v.Identity = first.Identity }),
		"an unknown operator":   change(9, func(v *ledger.Validator) { v.Operator = 4 }),
		"too few for the seats": {Validators: []ledger.Change{{ID: 0, Validator: removed}, {ID: 1, Validator: removed}}},
		"a reused ID":           {Validators: []ledger.Change{{ID: 0, Validator: removed}, {ID: 0, Validator: joiner}}},
		"a weak processor":      {Processors: []ledger.Party{{Key: keys.Public{1}}}},
	} {
		b.log(what, b.Approve(b.Roster, ledger.Key{}, &a), ledger.Invalid)
	}
	for what, spoil := range map[string]func(*ledger.Amendment){
		"too few approvals":   func(a *ledger.Amendment) { a.Approvals = a.Approvals[1:] },
		"a repeated approval": func(a *ledger.Amendment) { a.Approvals[1] = a.Approvals[0] },
		"a stranger":          func(a *ledger.Amendment) { a.Approvals[1].Operator = 4 },
		"changed terms":       func(a *ledger.Amendment) { a.Validators[0].Address = "elsewhere" },
	} {
		a := change(9, func(*ledger.Validator) {})
		b.Approve(b.Roster, ledger.Key{}, &a)
		spoil(&a)
		b.log(what, ledger.Entry{Kind: ledger.Amend, Body: canon.Encode(&a)}, ledger.Unauthorized)
	}
	if b.log("junk", ledger.Entry{Kind: ledger.Amend, Body: []byte{1}}, ledger.Invalid); b.Sealed.Pending != b.Roster {
		t.Error("the roster changed")
	}
}

func TestAnAmendmentAppliesOnceAtTheEpochsEnd(t *testing.T) {
	b := newBank(t)
	party, key := b.Party("joiner")
	e := b.Approve(b.Roster, ledger.Key{}, &ledger.Amendment{
		Processors: []ledger.Party{party}, Auditors: b.Genesis.Auditors,
		Validators: []ledger.Change{{ID: 2, Validator: ledger.Validator{Removed: true}}},
	})
	b.log("the amendment", e, ledger.Posted)
	b.log("the amendment again", e, ledger.Invalid)
	b.expect("the joiner's early swap", b.WriterWith(2, 1, key).Swap, ledger.Forged)
	if b.Sealed.Roster != b.Roster {
		t.Fatal("it is in force already")
	}
	execute(t, b.State, true)
	b.Commit()
	b.expect("the joiner's swap", b.WriterWith(2, 1, key).Swap, ledger.NotSkipped)
	if r := b.Sealed.Roster; r.Has(2) || slices.Contains(r.Fleet, 2) || len(r.Auditors) != 0 || !b.Roster.Has(2) || len(b.Roster.Auditors) != 1 {
		t.Error("the new roster is unchanged, or the old one is changed")
	}
}

func TestTwoQuorumsShareAnHonestMember(t *testing.T) {
	for n := 1; n <= ledger.MaxValidators; n++ {
		q, f := ledger.Quorum(n), ledger.Faults(n)
		if 2*q-n <= f || 2*(q-1)-n > f || q > n-f || 3*f >= n {
			t.Fatalf("%d members have a quorum of %d, with %d faulty", n, q, f)
		}
	}
}

// A rotation's signature holds for as long as its signer is the key. If that key could come back, whoever
// had stolen a generation's key could log the rotation again.
func TestAKeyNeverComesBack(t *testing.T) {
	b := newBank(t)
	first, second, third := b.Processors[0], keys.FromSeed([32]byte{2}), keys.FromSeed([32]byte{3})
	rotation := func(by, to *keys.Private) ledger.Entry {
		return testnet.Rotation(b.Roster.Network, 0, ledger.KeyOf(1), by, to)
	}
	b.log("a rotation", rotation(first, second), ledger.Posted)
	b.log("another", rotation(second, third), ledger.Posted)
	b.log("a rotation back", rotation(third, second), ledger.Invalid)
	b.log("a replay", rotation(second, third), ledger.Unauthorized)
}

func TestABookHasRoomForNewAccounts(t *testing.T) {
	books := &ledger.Books{Books: []ledger.Book{{Tip: ledger.Tip{Accounts: 100_000}}}}
	balances := ledger.EmptyState(books, nil).Balances[0]
	if grown := append(balances, make([]int64, 1000)...); &grown[0] != &balances[0] {
		t.Error("opening accounts moved all the others")
	}
}

func TestNewAccountsTakeLittleMoreMemoryThanTheirBalances(t *testing.T) {
	const founded = 2_500_000
	b := bankOf(t, testnet.Shape{Accounts: founded})
	openings := slices.Repeat([]ledger.Entry{{Kind: ledger.Open}}, ledger.MaxEntries)
	for len(b.expect("the openings", b.w.Bundle(openings...), ledger.NotSkipped).Rejections) == 0 {
		if balances := b.Balances[1]; cap(balances)-len(balances) > founded/50 {
			t.Fatalf("%d accounts have room for %d", len(balances), cap(balances))
		}
	}
}
