package writer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// chainOf links small payments. Each has the chain's first key and length as its reference, so that the log shows
// which chain it came in.
func chainOf(keys ...uint64) []ledger.Entry {
	chain := make([]ledger.Entry, len(keys))
	for i, key := range keys {
		chain[i] = pay(key, 1)
		chain[i].Linked, chain[i].Reference = i+1 < len(keys), fmt.Sprint(keys[0], "+", len(keys))
	}
	return chain
}

// settle runs until every result has come. Unlike await, it allows a conflict whose key is not logged.
func (w *world) settle(results ...[]Result) {
	w.Helper()
	w.until("every entry is answered", func() bool {
		return !slices.ContainsFunc(slices.Concat(results...), func(r Result) bool { return r.Status == Pending })
	})
}

// checkChainsAreWhole fails unless each logged chain is exactly one that chainOf made, in one bundle.
func (w *world) checkChainsAreWhole() {
	w.Helper()
	for _, block := range w.Blocks {
		var chain []ledger.Entry
		var bundle *ledger.Bundle
		block.Each(func(b *ledger.Bundle, l *ledger.Logged) {
			if len(chain) > 0 && (b != bundle || l.Reference != chain[0].Reference) {
				w.Fatalf("position %d does not go on with the chain %s", l.Position, chain[0].Reference)
			}
			chain, bundle = append(chain, l.Entry), b
			if l.Linked {
				return
			}
			if l.Reference != "" && !strings.HasSuffix(l.Reference, fmt.Sprint("+", len(chain))) {
				w.Fatalf("the chain %s ends at position %d with %d transfers", l.Reference, l.Position, len(chain))
			}
			chain = nil
		})
	}
}

func statusesOf(results []Result) (text string) {
	for _, r := range results {
		text += r.Status.String() + " "
	}
	return text
}

func TestAChainIsNeverSplitAcrossBundles(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	var entries []ledger.Entry
	for len(entries) < 3*ledger.MaxEntries {
		keys := make([]uint64, ledger.MaxChain-len(entries)%7-1)
		for i := range keys {
			keys[i] = uint64(len(entries) + i + 1)
		}
		entries = append(entries, chainOf(keys...)...)
	}
	w.start().commit(entries...)
	w.checkChainsAreWhole()
}

func TestAChainWithATakenKeyIsNotSubmitted(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.commit(pay(2, 9))
	learning := w.start()
	for _, writer := range []*user{learning, u} {
		results := writer.submit(append(chainOf(1, 2, 3), pay(4, 1))...)
		w.settle(results)
		if got := statusesOf(results); got != "conflict conflict conflict committed " || len(w.logged()) != 2 {
			t.Fatalf("got %s, with %d keys logged", got, len(w.logged()))
		}
	}
	first, retry := u.submit(chainOf(1, 3)...), u.submit(chainOf(1, 3)...)
	if w.await(first, retry); !slices.Equal(first, retry) || first[1].Outcome != ledger.Posted {
		t.Errorf("the keys that stayed free got %+v, and their retry %+v", first, retry)
	}
}

func TestWhatWaitedForABrokenChainIsSubmitted(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.start().commit(pay(2, 9))
	u := w.start()
	broken, single := u.submit(chainOf(1, 2)...), u.submit(pay(1, 5))
	if w.settle(broken, single); statusesOf(slices.Concat(broken, single)) != "conflict conflict committed " {
		t.Errorf("got %+v and %+v", broken, single)
	}
}

func TestBadChainsAreRefused(t *testing.T) {
	u := newWorld(t, testnet.Shape{}).start()
	for _, bad := range [][]ledger.Entry{chainOf(1, 2)[:1], chainOf(1, 2, 1)} {
		if err := u.Submit(1, bad); !errors.Is(err, ErrInvalid) {
			t.Errorf("%+v gave %v", bad, err)
		}
	}
	u.submit(chainOf(1, 2)...)
	u.submit(chainOf(2, 3)...)
	if answers := u.Abandon(); len(answers) != 4 {
		t.Errorf("a writer that stopped gave %d answers for 4 entries", len(answers))
	}
}

// TestChainsStayWholeInADuel gives writers that keep deposing each other chains and single entries that share keys.
func TestChainsStayWholeInADuel(t *testing.T) {
	for seed := range uint64(6) {
		w, random := newWorld(t, testnet.Shape{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
		w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
			if random.IntN(20) == 0 {
				return nil
			}
			return m
		}
		var asked []ledger.Entry
		var results [][]Result
		for step := range 150 {
			if step%50 == 0 {
				w.start()
			}
			for _, u := range w.users {
				key := uint64(1 + 3*step + random.IntN(12))
				entries := [][]ledger.Entry{{pay(key, 1)}, chainOf(key, key+1), chainOf(key, key+2, key+1)}[random.IntN(3)]
				asked, results = append(asked, entries...), append(results, u.submit(entries...))
			}
			w.run(100 * time.Millisecond)
		}
		w.settle(results...)
		w.checkChainsAreWhole()
		logged := w.logged()
		for i, r := range slices.Concat(results...) {
			l := logged[r.Key]
			committed := r.Status == Committed
			if l.Equal(&asked[i]) != committed || committed && (r.Position != l.Position || r.Time != l.Time) {
				t.Fatalf("seed %d: %+v got %+v, and the log has %+v", seed, asked[i], r, l)
			}
		}
		for _, u := range w.users {
			if pending := u.Progress().Pending; pending != 0 {
				t.Errorf("seed %d: %d entries are still pending", seed, pending)
			}
		}
	}
}

func TestEveryFieldTellsContentsApart(t *testing.T) {
	base := pay(1, 10)
	variants := []ledger.Entry{
		base, {Kind: ledger.Accept, Resolves: 1}, {Kind: ledger.Accept, Resolves: 2}, {Kind: ledger.Refuse, Resolves: 1},
		{Kind: ledger.Freeze}, {Kind: ledger.Freeze, From: base.From}, {Kind: ledger.Open}, {Kind: ledger.Open, Deadline: 1},
	}
	for _, edit := range []func(*ledger.Entry){
		func(e *ledger.Entry) { e.Linked = true }, func(e *ledger.Entry) { e.Deadline = 1 },
		func(e *ledger.Entry) { e.HoldUntil = 1 }, func(e *ledger.Entry) { e.Returns = 1 },
		func(e *ledger.Entry) { e.Reference = "a" }, func(e *ledger.Entry) { e.Reference = "b" },
	} {
		variants = append(variants, base)
		edit(&variants[len(variants)-1])
	}
	seen := map[Contents]int{}
	for i := range variants {
		contents := env.ContentsOf(&variants[i])
		if earlier, same := seen[contents]; same {
			t.Errorf("%+v passes for %+v", variants[i], variants[earlier])
		}
		seen[contents] = i
	}
}
