package ledger

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSumsAgreeWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, keys := range []uint64{5, 50, 5000} {
		got, want := newSums(), map[uint64]int64{}
		for range 100_000 {
			key := random.Uint64N(keys) << 29
			change := cmp.Or(-want[key], 1)
			if random.IntN(3) == 0 {
				change = 2
			}
			got.add(key, change)
			want[key] += change
			if other := random.Uint64N(keys) << 29; got.get(other) != want[other] {
				t.Fatalf("key %d has %d, want %d", other, got.get(other), want[other])
			}
		}
		maps.DeleteFunc(want, func(_ uint64, sum int64) bool { return sum == 0 })
		if got.used != len(want) {
			t.Errorf("%d slots are in use for %d sums", got.used, len(want))
		}
	}
}

// Each draft adds and ends holds. It may be taken back, even after the table has been compacted under it.
func TestTheTableOfHoldsAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	s, sealed, last := &State{holds: newHoldTable()}, map[uint64]Hold{}, uint64(0)
	table := &s.holds
	for now := range int64(400) {
		draft, position := maps.Clone(sealed), last
		var ended []Hold
		for range random.IntN(600) {
			position += 1 + random.Uint64N(3)*random.Uint64N(3)*random.Uint64N(20)
			old := position - min(position, random.Uint64N(1<<random.IntN(14)))
			at := table.find(old)
			if _, open := draft[old]; open != (at >= 0 && table.list[at].endedAt == 0) || open && table.list[at].Hold != draft[old] {
				t.Fatalf("position %d is found at %d, but its hold is %v", old, at, draft[old])
			} else if open {
				ended = append(ended, draft[old])
				table.end(at, position)
				delete(draft, old)
				continue
			}
			h := Hold{Position: position, From: Account{Index: random.Uint32N(9)}, Amount: 1 + random.Int64N(9), Until: now + random.Int64N(5)}
			draft[position] = h
			if table.add(&h); random.IntN(2000) == 0 {
				table.heldBy(h.From) // which may be taken back
			}
		}
		lapsed := table.endDue(now, position)
		maps.DeleteFunc(draft, func(_ uint64, h Hold) bool { return h.Until <= now })
		table.compact(last, MaxHoldsInAll)
		if random.IntN(3) > 0 {
			sealed, last = draft, position+uint64(len(lapsed))
		} else {
			for _, h := range slices.Concat(ended, lapsed) {
				table.reopen(h.Position)
			}
			table.dropAfter(last)
		}
		want, held := slices.SortedFunc(maps.Values(sealed), func(a, b Hold) int { return cmp.Compare(a.Position, b.Position) }), int64(0)
		for _, h := range want {
			if h.From.Index == 0 {
				held += h.Amount
			}
		}
		if !slices.Equal(s.Holds(), want) || now%5 == 0 && table.heldBy(Account{}) != held ||
			int(*table.between(0, 0)) != len(want) || len(table.list) > 9000 {
			t.Fatalf("at time %d the table lists %d holds, and differs from the %d that are open", now, len(table.list), len(want))
		}
	}
}
