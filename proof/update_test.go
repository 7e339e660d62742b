package proof_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// updateOf returns a processor's update as it would arrive.
func updateOf(t testing.TB, b *proof.Block, p ledger.ProcessorID) *proof.Update {
	u := new(proof.Update)
	if err := canon.Decode(canon.Encode(proof.NewProver(b).Update(p, true)), u); err != nil {
		t.Fatal(err)
	}
	return u
}

// cursorAfter follows blocks from genesis, and checks that the updates hold what the blocks do.
func cursorAfter(t testing.TB, s *testnet.Sealer, blocks []*proof.Block, p ledger.ProcessorID) proof.Cursor {
	at := proof.Cursor{Header: s.Network.Roster.Network}
	for _, b := range blocks {
		u := updateOf(t, b, p)
		var got, want []uint64
		u.Each(func(_ *ledger.Bundle, l *ledger.Logged) { got = append(got, l.Position) })
		for rest := u.Credits; len(rest) > 0; {
			var credit ledger.Logged
			n := credit.ReadCredit(rest)
			position := credit.Position
			got, rest = append(got, position), rest[n:]
		}
		b.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			paid := l.Outcome.Succeeded() && l.Kind.Moves() && l.To.Processor == p
			party := l.Hold.Position != 0 && (l.Hold.From.Processor == p || l.Hold.To.Processor == p)
			sanctioned := l.Outcome.Succeeded() && (l.Kind.Embargoes() && l.To.Processor == p || l.Kind == ledger.Permit && l.From.Processor == p)
			if l.Processor == p || paid || party || sanctioned {
				want = append(want, l.Position)
			}
		})
		var err error
		if at, err = u.Check(at, p, true); err != nil || !slices.Equal(slices.Sorted(slices.Values(got)), want) {
			t.Fatalf("processor %d at height %d has %v, want %v; error %v", p, b.Header.Height, got, want, err)
		}
	}
	return at
}

func TestUpdatesHoldAllOfAProcessorsNews(t *testing.T) {
	s, _ := amended(testnet.Shape{})
	for _, p := range []ledger.ProcessorID{0, 1, 2, 3, ledger.Authority} { // 2 joins on the way, and 3 never does
		cursorAfter(t, s, s.Blocks, p)
	}
}

func TestAnUpdateCannotOmitOrAdd(t *testing.T) {
	testnet.UnderEachProtocol(t, anUpdateCannotOmitOrAdd)
}

func anUpdateCannotOmitOrAdd(t *testing.T, protocol ledger.Protocol) {
	s, last := amended(testnet.Shape{Protocol: protocol})
	at, other := cursorAfter(t, s, s.Blocks[:len(s.Blocks)-1], 0), updateOf(t, last, 1)
	busy := slices.IndexFunc(updateOf(t, last, 0).Slots, func(s proof.SlotUpdate) bool { return len(s.Bundles) > 1 })
	for name, lie := range map[string]func(*proof.Update, *proof.SlotUpdate){
		"nothing":           nil,
		"no bundles":        func(u *proof.Update, _ *proof.SlotUpdate) { u.Slots = nil },
		"a bundle left out": func(_ *proof.Update, s *proof.SlotUpdate) { s.Bundles = s.Bundles[1:] },
		"a bundle twice":    func(_ *proof.Update, s *proof.SlotUpdate) { s.Bundles = append(s.Bundles, s.Bundles[0]) },
		"bundles reordered": func(_ *proof.Update, s *proof.SlotUpdate) { slices.Reverse(s.Bundles) },
		"another's bundles": func(u *proof.Update, _ *proof.SlotUpdate) { u.Slots = append(u.Slots, other.Slots...) },
		"no payload":        func(_ *proof.Update, s *proof.SlotUpdate) { s.Bundles[0].Bundle.Payload = nil },
		"another position":  func(_ *proof.Update, s *proof.SlotUpdate) { s.Bundles[0].Result.First++ },
		"another outcome": func(_ *proof.Update, s *proof.SlotUpdate) {
			s.Bundles[0].Result.Rejections = []ledger.Rejection{{Outcome: ledger.Invalid}}
		},
		"a false path":        func(_ *proof.Update, s *proof.SlotUpdate) { s.Bundles[0].Path = s.Bundles[1].Path },
		"another committee":   func(_ *proof.Update, s *proof.SlotUpdate) { slices.Reverse(s.Members) },
		"no credits":          func(u *proof.Update, _ *proof.SlotUpdate) { u.Credits, u.Salts = nil, nil },
		"only their salts":    func(u *proof.Update, _ *proof.SlotUpdate) { u.Credits = nil },
		"a credit more":       func(u *proof.Update, _ *proof.SlotUpdate) { u.Credits = slices.Concat(u.Credits, other.Credits) },
		"the old tip":         func(u *proof.Update, _ *proof.SlotUpdate) { u.Tip, u.Slots, u.Credits, u.Salts = at.Tip, nil, nil, nil },
		"another's update":    func(u *proof.Update, _ *proof.SlotUpdate) { *u = *other },
		"a newcomer's tip":    func(u *proof.Update, _ *proof.SlotUpdate) { *u = *updateOf(t, last, 2) },
		"never having joined": func(u *proof.Update, _ *proof.SlotUpdate) { *u = *updateOf(t, last, 9); u.TipPath.Leaves = 1 },
		"a nonce more":        func(u *proof.Update, _ *proof.SlotUpdate) { u.Nonces = append(u.Nonces, ledger.Nonce{2}) },
		"an earlier block":    func(u *proof.Update, _ *proof.SlotUpdate) { *u = *updateOf(t, s.Blocks[len(s.Blocks)-2], 0) },
		"another header":      func(u *proof.Update, _ *proof.SlotUpdate) { u.Header.Time++ },
	} {
		u := updateOf(t, last, 0)
		if lie != nil {
			lie(u, &u.Slots[busy])
		}
		_, err := u.Check(at, 0, true)
		if err = errors.Join(err, u.Verify(s.Network.Scheme, s.State.Roster())); errors.Is(err, proof.ErrInvalid) != (lie != nil) {
			t.Errorf("an update with %s: %v", name, err)
		}
	}
}

// FuzzBlock checks that a header fixes every byte under it.
func FuzzBlock(f *testing.F) {
	s, last := amended(testnet.Shape{})
	at, canonical := cursorAfter(f, s, s.Blocks[:len(s.Blocks)-1], 0), canon.Encode(canon.Func(last.CodeCanonical))
	f.Add(canon.Encode(last))
	f.Add(canon.Encode(updateOf(f, last, 0)))
	f.Add(canon.Encode(s.State.Epoch().Plan))
	f.Fuzz(func(t *testing.T, data []byte) {
		var b proof.Block
		var u proof.Update
		testnet.CheckDecoding(t, data, new(proof.Plan))
		if testnet.CheckDecoding(t, data, &b) && b.Check() == nil && b.Header == last.Header &&
			!slices.Equal(canon.Encode(canon.Func(b.CodeCanonical)), canonical) {
			t.Fatal("two blocks have one header")
		}
		if testnet.CheckDecoding(t, data, &u) {
			_, _ = u.Check(at, 0, true) // neither may panic
			_ = u.Verify(s.Network.Scheme, s.State.Roster())
		}
	})
}

// A processor that reads nothing but its own updates knows its balances, and every hold to which it is party.
func TestAProcessorsUpdatesGiveItsBalancesAndHolds(t *testing.T) {
	s := testnet.New(testnet.Shape{Processors: 3, Accounts: 10}).Sealer()
	traffic, outcomes := s.Traffic(1), map[ledger.Outcome]int{}
	type view struct {
		available, held map[ledger.Account]int64
		holds           map[uint64]ledger.Hold
	}
	views := make([]view, 3)
	for p := range views {
		views[p] = view{map[ledger.Account]int64{}, map[ledger.Account]int64{}, map[uint64]ledger.Hold{}}
	}
	for range 60 {
		b := s.Seal(traffic.Payments(4, 20)...)
		for p, v := range views {
			updateOf(t, b, ledger.ProcessorID(p)).EachWithCredits(func(l *ledger.Logged) {
				outcomes[l.Outcome]++
				l.StoredChanges(func(a ledger.Account, amount int64) { v.available[a] += amount })
				l.HeldChanges(func(a ledger.Account, amount int64) { v.held[a] += amount })
				if l.Outcome == ledger.Held {
					v.holds[l.Position] = l.Hold
				} else if l.EndsHold() && v.holds[l.Resolves] == l.Hold {
					delete(v.holds, l.Resolves)
				}
			})
			held, holds := map[ledger.Account]int64{}, map[uint64]ledger.Hold{}
			for _, h := range s.State.OpenHolds() {
				held[h.From] += h.Amount
				if int(h.From.Processor) == p || int(h.To.Processor) == p {
					holds[h.Position] = h
				}
			}
			if !maps.Equal(v.holds, holds) {
				t.Fatalf("at height %d, processor %d knows of holds %v, want %v", b.Header.Height, p, v.holds, holds)
			}
			for index, want := range s.State.AllBalances()[p+1] {
				a := ledger.Account{Processor: ledger.ProcessorID(p), Index: uint32(index)}
				if index < 10 {
					want -= s.Network.Genesis.Processors[p].OpeningBalance
				}
				if v.available[a] != want || v.held[a] != held[a] {
					t.Fatalf("at height %d, %s changed by %d and holds %d, want %d and %d", b.Header.Height, a, v.available[a], v.held[a], want, held[a])
				}
			}
		}
	}
	for p := range views {
		cursorAfter(t, s, s.Blocks, ledger.ProcessorID(p))
	}
	if min(outcomes[ledger.Released], outcomes[ledger.Lapsed], outcomes[ledger.LinkedFailed], outcomes[ledger.Expired]) == 0 {
		t.Errorf("the outcomes were only %v", outcomes)
	}
}
