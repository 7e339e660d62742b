package ledger_test

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// An entry counts as the same work in any state. So these tests fill every list as far as any quota allows, and count what each kind then costs.

const (
	// Processor 0 has some free accounts, as many that are empty, and then those that are both frozen and embargoed.
	freeAccounts, firstFrozen = 1000, 2000
	crowdedAccounts           = firstFrozen + ledger.MaxFrozenAccounts
	crowdedHolds              = 20_000
	floodBundles, inABundle   = 16, 512
)

type crowded struct {
	*bank
	authority *testnet.Writer
	random    *rand.Rand
	lastHold  uint64
}

func own(index uint32) ledger.Account { return ledger.Account{Index: index} }

func (c *crowded) free() ledger.Account { return own(c.random.Uint32N(freeAccounts)) }

func (c *crowded) empty() ledger.Account { return own(freeAccounts + c.random.Uint32N(freeAccounts)) }

// frozen is near the start of the lists, where a change moves the most. The first ones have permits.
func (c *crowded) frozen() ledger.Account {
	return own(firstFrozen + ledger.MaxPermits + c.random.Uint32N(1000))
}

func (c *crowded) permitted() ledger.Account {
	return own(firstFrozen + c.random.Uint32N(ledger.MaxPermits))
}

func (c *crowded) pay(from ledger.Account) ledger.Entry {
	return ledger.Entry{From: from, To: ledger.Account{Processor: 1}, Amount: 1}
}

func (c *crowded) as(kind ledger.Kind, e ledger.Entry) ledger.Entry {
	e.Kind = kind
	return e
}

func (c *crowded) hold() ledger.Entry {
	e := c.pay(c.free())
	e.HoldUntil = int64(time.Hour)
	return e
}

func newCrowded(t *testing.T) *crowded {
	b := bankOf(t, testnet.Shape{Processors: 500, Edit: func(g *ledger.Genesis) {
		g.Processors[0].Accounts, g.Processors[0].OpeningBalance = crowdedAccounts, 1<<20
	}})
	c := &crowded{bank: b, authority: b.Writer(ledger.Authority, 1), random: rand.New(rand.NewPCG(1, 2))}
	b.expect("the authority's swap", c.authority.Swap, ledger.NotSkipped)
	largest := b.Genesis.Quota
	largest.FrozenAccounts = ledger.MaxFrozenAccounts
	raise := &ledger.Amendment{Quotas: []ledger.QuotaChange{{Processor: 0, Quota: largest}, {Processor: ledger.Authority, Quota: largest}}}
	b.log("the amendment", b.Approve(b.Roster, ledger.Key{}, raise), ledger.Posted)
	b.endEpoch()
	fill := func(w *testnet.Writer, count uint32, entry func(i uint32) ledger.Entry) {
		var bundles []*ledger.Bundle
		for next := uint32(0); next < count; {
			var entries []ledger.Entry
			for ; next < count && len(entries) < inABundle; next++ {
				entries = append(entries, entry(next))
			}
			bundles = append(bundles, w.Bundle(entries...))
		}
		for _, result := range executeAt(t, b.State, 0, false, bundles...) {
			if result.Skip != ledger.NotSkipped || len(result.Rejections) > 0 {
				t.Fatalf("%v, as in %+v", result, entry(0))
			}
		}
		b.Commit()
	}
	fill(b.w, freeAccounts, func(i uint32) ledger.Entry {
		return ledger.Entry{From: own(freeAccounts + i), To: own(0), Amount: 1 << 20}
	})
	fill(b.w, ledger.MaxFrozenAccounts, func(i uint32) ledger.Entry { return ledger.Entry{Kind: ledger.Freeze, From: own(firstFrozen + i)} })
	fill(c.authority, ledger.MaxFrozenAccounts, func(i uint32) ledger.Entry { return embargoOf(ledger.Embargo, own(firstFrozen+i)) })
	for _, w := range []*testnet.Writer{b.w, c.authority} {
		fill(w, ledger.MaxPermits, func(i uint32) ledger.Entry { return c.as(ledger.Permit, c.pay(own(firstFrozen+i))) })
	}
	fill(b.w, ledger.FirstRevocations, func(uint32) ledger.Entry { return ledger.Revocation(0, ledger.Key{}, ledger.User{1}) })
	fill(b.w, crowdedHolds, func(uint32) ledger.Entry { return c.hold() })
	c.lastHold = b.Sealed.Position
	// The first of each of these looks at every hold, once for all later ones.
	b.expect("the first look at the holds", b.w.Bundle(ledger.Entry{Kind: ledger.Attest}, ledger.Entry{Kind: ledger.Close, From: c.empty()}), ledger.NotSkipped)
	return c
}

func embargoOf(kind ledger.Kind, a ledger.Account) ledger.Entry {
	return ledger.Entry{Kind: kind, To: a}
}

type crowdedFlood struct {
	name    string
	sender  ledger.ProcessorID
	entries func(c *crowded) []ledger.Entry // of which some are drawn again and again
}

func twice(a ledger.Account, first, second ledger.Kind) []ledger.Entry {
	return []ledger.Entry{{Kind: first, From: a}, {Kind: second, From: a}}
}

func one(e ledger.Entry) []ledger.Entry { return []ledger.Entry{e} }

func (c *crowded) answer(kind ledger.Kind) []ledger.Entry {
	return one(ledger.Entry{Kind: kind, Resolves: c.lastHold - c.random.Uint64N(crowdedHolds)})
}

var crowdedFloods = []crowdedFlood{
	{"transfers", 0, func(c *crowded) []ledger.Entry { return one(c.pay(c.free())) }},
	{"transfers from frozen accounts", 0, func(c *crowded) []ledger.Entry { return one(c.pay(c.frozen())) }},
	{"holds", 0, func(c *crowded) []ledger.Entry { return one(c.hold()) }},
	{"acceptances", 1, func(c *crowded) []ledger.Entry { return c.answer(ledger.Accept) }},
	{"refusals", 1, func(c *crowded) []ledger.Entry { return c.answer(ledger.Refuse) }},
	{"chains that use a permit and fail", 0, func(c *crowded) []ledger.Entry {
		return []ledger.Entry{linked(ledger.Entry{Kind: ledger.Claim}), linked(c.pay(c.permitted())), c.pay(c.frozen())}
	}},
	{"openings", 0, func(*crowded) []ledger.Entry { return one(ledger.Entry{Kind: ledger.Open, Body: []byte{1}}) }},
	{"freezes", 0, func(c *crowded) []ledger.Entry { return twice(c.frozen(), ledger.Unfreeze, ledger.Freeze) }},
	{"a thaw", 0, func(c *crowded) []ledger.Entry {
		return one(ledger.Entry{Kind: ledger.Unfreeze, From: own(c.random.Uint32N(crowdedAccounts))})
	}},
	{"closures", 0, func(c *crowded) []ledger.Entry { return twice(c.empty(), ledger.Close, ledger.Reopen) }},
	{"attests", 0, func(c *crowded) []ledger.Entry { return one(ledger.Entry{Kind: ledger.Attest, From: c.free()}) }},
	{"revocations", 0, func(*crowded) []ledger.Entry { return one(ledger.Revocation(0, ledger.Key{}, ledger.User{2})) }},
	{"permits", 0, func(c *crowded) []ledger.Entry { return one(c.as(ledger.Permit, c.pay(c.permitted()))) }},
	{"rotations", 0, func(c *crowded) []ledger.Entry {
		stranger := keys.FromSeed([32]byte{})
		return slices.Repeat(one(testnet.Rotation(c.Roster.Network, 0, ledger.Key{}, stranger, stranger)), 128)
	}},
	{"amendments", 0, func(*crowded) []ledger.Entry {
		return []ledger.Entry{{Kind: ledger.Amend, Body: []byte{1}}, {Kind: ledger.Upgrade, Body: []byte{1}}}
	}},
	{"embargoes", ledger.Authority, func(c *crowded) []ledger.Entry {
		a := c.frozen()
		return []ledger.Entry{embargoOf(ledger.Lift, a), embargoOf(ledger.Embargo, a)}
	}},
	{"issues", ledger.Authority, func(*crowded) []ledger.Entry {
		a := ledger.Account{Processor: ledger.Authority}
		return []ledger.Entry{{Kind: ledger.Issue, From: a, To: a, Amount: 1}, {Kind: ledger.Redeem, From: a, To: a, Amount: 1}}
	}},
}

// bundles returns some of a flood, and the work that a quota counts for them. The sender can use their numbers again.
func (c *crowded) bundles(f crowdedFlood, count, entriesInEach int) (bundles []*ledger.Bundle, work int) {
	w := *map[ledger.ProcessorID]*testnet.Writer{0: c.w, 1: c.other, ledger.Authority: c.authority}[f.sender]
	for range count {
		var entries []ledger.Entry
		for len(entries) < entriesInEach && (len(entries) < 128 || entries[0].Kind != ledger.Rotate) {
			entries = append(entries, f.entries(c)...)
		}
		bundles = append(bundles, w.Bundle(entries...))
		work += bundles[len(bundles)-1].Work()
	}
	return bundles, work
}

func (c *crowded) apply(bundles ...*ledger.Bundle) {
	for _, b := range bundles {
		if result, err := c.Apply(b); err != nil || result.Skip != ledger.NotSkipped {
			c.t.Fatal(result.Skip, err)
		}
	}
}

func TestEveryKindOfEntryHasAFlood(t *testing.T) {
	c, flooded := &crowded{bank: newBank(t), random: rand.New(rand.NewPCG(1, 2))}, map[ledger.Kind]bool{ledger.Generation: true, ledger.Lapse: true}
	for _, f := range crowdedFloods {
		for _, e := range f.entries(c) {
			flooded[e.Kind] = true
		}
	}
	for kind := ledger.Transfer; new(ledger.Kind).UnmarshalText([]byte(kind.String())) == nil; kind++ {
		if !flooded[kind] {
			t.Errorf("there is none of %v", kind)
		}
	}
}

func TestNoFloodTakesMoreMemoryThanItsQuotaCounts(t *testing.T) {
	const bytesForWork = 12
	c := newCrowded(t)
	for _, f := range crowdedFloods {
		bundles, work := c.bundles(f, floodBundles, inABundle)
		c.Begin(0)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.apply(bundles...)
		c.Finish()
		runtime.ReadMemStats(&after)
		c.Undo()
		if bytes := int(after.TotalAlloc - before.TotalAlloc); bytes > bytesForWork*work {
			t.Errorf("%s allocate %d bytes for each of work", f.name, bytes/work)
		}
	}
}

func TestUnfreezingCostsNoMoreUnderTheLargestQuota(t *testing.T) {
	c, usual := newCrowded(t), 4*int(ledger.DefaultQuota(ledger.Params{}).FrozenAccounts)
	for w, entries := range map[*testnet.Writer][]ledger.Entry{
		c.w:         {{Kind: ledger.Unfreeze, From: own(firstFrozen)}, {Kind: ledger.Unfreeze, From: own(firstFrozen + 1)}},
		c.authority: {embargoOf(ledger.Lift, own(firstFrozen)), embargoOf(ledger.Lift, own(firstFrozen+1))},
	} {
		c.Begin(0)
		c.apply(w.Bundle(entries[0])) // a draft may copy a list once
		book := c.Draft().Of(0)
		lists := [][]uint32{book.Frozen, book.Embargoed}
		before, moved := slices.Concat(lists...), 0
		c.apply(w.Bundle(entries[1]))
		for i, list := range [][]uint32{book.Frozen, book.Embargoed} {
			if &list[0] != &lists[i][0] {
				moved += 4 * len(list)
			}
		}
		for i, index := range slices.Concat(lists...) {
			if index != before[i] {
				moved += 4
			}
		}
		if moved > usual {
			t.Errorf("one %v moves %d KiB, and under the usual quota at most %d", entries[1].Kind, moved>>10, usual>>10)
		}
		c.Finish()
		c.Commit()
	}
	if book := c.Sealed.Of(0); book.IsFrozen(firstFrozen) || book.IsFrozen(firstFrozen+1) || !book.IsFrozen(firstFrozen+2) {
		t.Error("the wrong accounts are frozen")
	}
}

// A draft's lists are merged at its marks, so this compares drafts that are marked and rewound at random with a block for each bundle.
func TestListsAndPermitsAreTheSameWhereverADraftIsMarked(t *testing.T) {
	shape := withQuota(func(q *ledger.Quota) { q.FrozenAccounts = 5 })
	shape.OpeningBalance = 3
	for seed := range uint64(200) {
		marked, plain, random := bankOf(t, shape), bankOf(t, shape), rand.New(rand.NewPCG(seed, 0))
		authority := marked.Writer(ledger.Authority, 1)
		marked.expect("the swap", authority.Swap, ledger.NotSkipped)
		plain.expect("the swap", authority.Swap, ledger.NotSkipped)
		draw := func(w *testnet.Writer) *ledger.Bundle {
			entries := make([]ledger.Entry, 1+random.IntN(12))
			for i := range entries {
				a := own(random.Uint32N(8))
				pay := ledger.Entry{From: a, To: ledger.Account{Processor: 1}, Amount: 1}
				permit := pay
				permit.Kind = ledger.Permit
				choices := []ledger.Entry{pay, linked(pay), permit, permit, {Kind: ledger.Freeze, From: a}, {Kind: ledger.Freeze, From: a},
					{Kind: ledger.Unfreeze, From: a}, {Kind: ledger.Attest, From: a}, {Kind: ledger.Close, From: a}}
				if w.Processor == ledger.Authority {
					choices = []ledger.Entry{permit, embargoOf(ledger.Embargo, a), embargoOf(ledger.Lift, a)}
				}
				entries[i] = choices[random.IntN(len(choices))]
			}
			return w.Bundle(entries...)
		}
		for range 4 {
			sealed, marks := marked.Sealed, 0
			wasSealed := canon.Encode(sealed.Of(0))
			marked.Begin(0)
			for range 8 {
				w := []*testnet.Writer{marked.w, marked.w, authority}[random.IntN(3)]
				if random.IntN(3) == 0 {
					marked.Mark()
					marks++
				}
				if spare := *w; random.IntN(3) == 0 {
					marked.Mark()
					_, _ = marked.Apply(draw(&spare))
					marked.Rewind(marks)
				}
				b := draw(w)
				if got, _ := marked.Apply(b); !reflect.DeepEqual(got, plain.expect("a bundle", b, ledger.NotSkipped)) {
					t.Fatalf("seed %d: a result differs: %+v", seed, got)
				}
			}
			marked.Finish()
			marked.Commit()
			got, want := marked.Sealed.Of(0), plain.Sealed.Of(0)
			if !slices.Equal(got.Frozen, want.Frozen) || !slices.Equal(got.Embargoed, want.Embargoed) || !slices.Equal(got.Permits, want.Permits) ||
				!slices.Equal(canon.Encode(sealed.Of(0)), wasSealed) {
				t.Fatalf("seed %d: the book is %+v and not %+v, or the sealed one has changed", seed, got, want)
			}
		}
	}
}
