package ledger_test

import (
	"maps"
	"math"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// model is the ledger written for clarity: unbounded integers, and a set of every bundle ever logged.
type model struct {
	position   uint64
	balances   map[ledger.Account]*big.Int
	accounts   map[ledger.ProcessorID]uint32
	generation map[ledger.ProcessorID]uint64
	logged     map[ledger.BundleID]bool
}

func (m model) clone() model {
	return model{m.position, maps.Clone(m.balances), maps.Clone(m.accounts), maps.Clone(m.generation), maps.Clone(m.logged)}
}

func (m *model) admit(id ledger.BundleID) ledger.Skip {
	lowest := ledger.BundleID{Processor: id.Processor, Generation: id.Generation}
	for m.logged[lowest] {
		lowest.Number++
	}
	switch current := m.generation[id.Processor]; {
	case id.Number == 0 && id.Generation == current+1:
		m.generation[id.Processor]++
	case id.Generation != current:
		return ledger.Stale
	case m.logged[id]:
		return ledger.Repeated
	case id.Number >= lowest.Number+ledger.BundleWindow:
		return ledger.Early
	}
	m.logged[id] = true
	return ledger.NotSkipped
}

func (m *model) execute(p ledger.ProcessorID, e *ledger.Entry) ledger.Outcome {
	m.position++
	from, to, amount := m.balances[e.From], m.balances[e.To], big.NewInt(e.Amount)
	switch {
	case e.Kind == ledger.Generation:
		return ledger.Posted
	case e.Kind == ledger.Open:
		m.balances[ledger.Account{Processor: p, Index: m.accounts[p]}] = new(big.Int)
		m.accounts[p]++
		return ledger.Posted
	case e.Kind != ledger.Transfer && p != ledger.Authority:
		return ledger.Unauthorized
	case from == nil || to == nil:
		return ledger.UnknownAccount
	case e.Amount == 0 || e.Kind == ledger.Redeem && e.From != e.To:
		return ledger.Invalid
	case e.Kind == ledger.Transfer && e.From == e.To:
		return ledger.SameAccount
	}
	after := map[ledger.Account]*big.Int{}
	if e.Kind != ledger.Issue {
		if after[e.From] = new(big.Int).Sub(from, amount); after[e.From].Sign() < 0 {
			return ledger.InsufficientFunds
		}
	}
	if e.Kind != ledger.Redeem {
		if after[e.To] = new(big.Int).Add(to, amount); !after[e.To].IsInt64() {
			return ledger.Overflow
		}
	}
	maps.Copy(m.balances, after)
	return ledger.Posted
}

// machine drives a State and the model side by side.
type machine struct {
	network       *testnet.Network
	state         *ledger.State
	draft, sealed model
	sent          []*ledger.Bundle
	published     *ledger.Books // after the last Commit
	publishedHash canon.Hash
}

var processors = []ledger.ProcessorID{0, 1, ledger.Authority}

func drawEntry(t *rapid.T, p ledger.ProcessorID) ledger.Entry {
	kind := rapid.SampledFrom([]ledger.Kind{ledger.Transfer, ledger.Transfer, ledger.Issue, ledger.Redeem, ledger.Open}).Draw(t, "kind")
	if kind == ledger.Open {
		return ledger.Entry{Kind: kind, Body: rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "profile")}
	}
	index := rapid.Uint32Range(0, 3)
	return ledger.Entry{
		Kind: kind, From: ledger.Account{Processor: p, Index: index.Draw(t, "from")},
		To:     ledger.Account{Processor: rapid.SampledFrom(append(processors, 2)).Draw(t, "payee"), Index: index.Draw(t, "to")},
		Amount: rapid.SampledFrom([]int64{1, 2, 1<<62 - 1, 1 << 62, 1<<62 + 1, math.MaxInt64, 0}).Draw(t, "amount"),
	}
}

func (m *machine) send(t *rapid.T) {
	p := rapid.SampledFrom(processors).Draw(t, "processor")
	current := m.draft.generation[p]
	generation := max(1, current+rapid.SampledFrom([]uint64{1, 1, 1, 1, 1, 0, 2, 3}).Draw(t, "ahead")) - 1
	w := m.network.Writer(p, max(1, generation))
	bundle := w.Swap
	if generation == current && current > 0 || rapid.Bool().Draw(t, "not a swap") {
		const window = ledger.BundleWindow
		w.Next = rapid.OneOf(rapid.Uint64Range(1, 12), rapid.Uint64Range(window, window+6), rapid.Just[uint64](math.MaxUint64)).Draw(t, "number")
		entries := rapid.Custom(func(t *rapid.T) ledger.Entry { return drawEntry(t, p) })
		bundle = w.Bundle(rapid.SliceOfN(entries, 1, 20).Draw(t, "entries")...)
	}
	m.sent = append(m.sent, bundle)
	m.apply(t, bundle)
}

func (m *machine) resend(t *rapid.T) {
	if len(m.sent) == 0 {
		t.Skip()
	}
	m.apply(t, m.sent[rapid.IntRange(0, len(m.sent)-1).Draw(t, "again")])
}

func (m *machine) apply(t *rapid.T, b *ledger.Bundle) {
	spent := m.state.Sealed.Spent(b.ID)
	result, err := m.state.Apply(b)
	if want := m.draft.admit(b.ID); err != nil || result.Skip != want || spent && want == ledger.NotSkipped {
		t.Fatalf("bundle %v (spent: %t) is %v, want %v; error %v", b.ID, spent, result.Skip, want, err)
	}
	result.Each(b, func(l *ledger.Logged) {
		opens := m.draft.accounts[b.ID.Processor]
		if want := m.draft.execute(b.ID.Processor, &l.Entry); l.Outcome != want || l.Position != m.draft.position || l.Kind == ledger.Open && l.Opened != opens {
			t.Fatalf("got %+v, want %v at position %d", l, want, m.draft.position)
		}
	})
}

func hashOf(books *ledger.Books) canon.Hash {
	return canon.SumOf("test", canon.Func(func(c *canon.Codec) { canon.Values(c, &books.Books, math.MaxInt) }))
}

func (m *machine) commit(t *rapid.T) {
	books := finish(m.state, rapid.Bool().Draw(t, "ends epoch"))
	m.check(t)
	m.state.Commit()
	m.sealed, m.published, m.publishedHash = m.draft.clone(), books, hashOf(books)
	if m.state.Begin(0); books.Position != m.draft.position {
		t.Fatalf("at position %d, want %d", books.Position, m.draft.position)
	}
}

func (m *machine) undo(t *rapid.T) {
	if rapid.Bool().Draw(t, "finished") {
		finish(m.state, true)
	}
	m.state.Begin(0)
	m.draft = m.sealed.clone()
}

func (m *machine) check(t *rapid.T) {
	if err := m.state.CheckAll(); err != nil {
		t.Fatal(err)
	}
	count := 0
	for book, balances := range m.state.Balances {
		for index, balance := range balances {
			account := ledger.Account{Processor: ledger.BookOwner(book), Index: uint32(index)}
			if want := m.draft.balances[account]; want == nil || want.Cmp(big.NewInt(balance)) != 0 || balance < 0 {
				t.Fatalf("account %s has %d, want %v", account, balance, want)
			}
			count++
		}
	}
	if count != len(m.draft.balances) || m.state.Sealed != m.published || hashOf(m.published) != m.publishedHash {
		t.Fatal("an account is missing, or a draft has changed the sealed books")
	}
}

func TestStateAgainstAModel(t *testing.T) {
	testnet.UnderEachProtocol(t, stateAgainstAModel)
}

func stateAgainstAModel(t *testing.T, protocol ledger.Protocol) {
	n := testnet.New(testnet.Shape{Protocol: protocol, Accounts: 2, OpeningBalance: 1 << 62})
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{network: n, state: ledger.NewState(n.Roster, n.Scheme), draft: model{
			balances: map[ledger.Account]*big.Int{{Processor: ledger.Authority}: new(big.Int)},
			accounts: map[ledger.ProcessorID]uint32{0: 2, 1: 2, ledger.Authority: 1},
			logged:   map[ledger.BundleID]bool{}, generation: map[ledger.ProcessorID]uint64{},
		}}
		for _, account := range []string{"0:0", "0:1", "1:0", "1:1"} {
			m.draft.balances[testnet.Account(account)] = big.NewInt(1 << 62)
		}
		m.state.Begin(0)
		for _, p := range processors {
			m.apply(t, n.Writer(p, 1).Swap)
		}
		m.published = m.state.Sealed
		m.publishedHash = hashOf(m.published)
		m.commit(t)
		t.Repeat(map[string]func(*rapid.T){"send": m.send, "send more": m.send, "resend": m.resend, "commit": m.commit, "undo": m.undo, "": m.check})
	})
}

// Validators execute different losing blocks, and must still agree on every byte after the winning one.
func TestAnUndoneDraftLeavesNoTrace(t *testing.T) {
	testnet.UnderEachProtocol(t, anUndoneDraftLeavesNoTrace)
}

func anUndoneDraftLeavesNoTrace(t *testing.T, protocol ledger.Protocol) {
	n := testnet.New(testnet.Shape{Protocol: protocol, Accounts: 2, OpeningBalance: 1 << 62})
	rapid.Check(t, func(t *rapid.T) {
		plain, disturbed := ledger.NewState(n.Roster, n.Scheme), ledger.NewState(n.Roster, n.Scheme)
		draft := func(generation uint64) (bundles []*ledger.Bundle) {
			for _, p := range processors {
				w := n.Writer(p, generation)
				entries := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) ledger.Entry { return drawEntry(t, p) }), 1, 9).Draw(t, "entries")
				if rapid.Bool().Draw(t, "amends") {
					party, _ := n.Party(rapid.StringN(1, 5, 9).Draw(t, "joiner"))
					entries = append(entries, n.Approve(plain.Sealed.Pending, ledger.Key{}, &ledger.Amendment{Processors: []ledger.Party{party}}))
				}
				bundles = append(bundles, w.Swap, w.Bundle(entries...))
			}
			return bundles
		}
		for generation := uint64(1); generation < 4; generation++ {
			execute(t, disturbed, true, draft(generation)...)
			winner, endsEpoch := draft(generation), rapid.Bool().Draw(t, "ends epoch")
			want, got := execute(t, plain, endsEpoch, winner...), execute(t, disturbed, endsEpoch, winner...)
			plain.Commit()
			disturbed.Commit()
			if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(plain.Sealed, disturbed.Sealed) ||
				!slices.EqualFunc(plain.Balances, disturbed.Balances, slices.Equal) {
				t.Fatal("the states differ")
			}
		}
	})
}

// execute applies bundles in a new draft, which it leaves open.
func execute(t interface{ Fatal(...any) }, s *ledger.State, endsEpoch bool, bundles ...*ledger.Bundle) []ledger.Result {
	return executeAt(t, s, 0, endsEpoch, bundles...)
}

func executeAt(t interface{ Fatal(...any) }, s *ledger.State, time int64, endsEpoch bool, bundles ...*ledger.Bundle) (results []ledger.Result) {
	s.Begin(time)
	for _, b := range bundles {
		result, err := s.Apply(b)
		if err != nil {
			t.Fatal(err)
		}
		results = append(results, result)
	}
	finish(s, endsEpoch)
	return results
}

// finish ends the draft. If it ends an epoch, every amendment so far comes into force.
func finish(s *ledger.State, endsEpoch bool) *ledger.Books {
	books, _ := s.Finish()
	if endsEpoch {
		s.BeginEpoch(books.Pending)
	}
	return books
}
