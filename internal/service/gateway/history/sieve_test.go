package history

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASearchOfTheTailMissesNothingAndReadsLittle(t *testing.T) {
	const accounts, length = 50_000, 200*sieveRun + 77
	var v view
	for i := range uint64(length) {
		v.postings = append(v.postings, posting{position: i + 1, list: i * 7919 % accounts})
		v.sift()
	}
	looked := 0
	const searches = 200
	for n := range searches {
		account, from := uint64(n*499), n*n // the later accounts have no postings
		q := query{list: account, limit: length, through: uint64(from)}
		looked += q.searchTail(&v, from)
		var want []posting
		for _, p := range v.postings[from:] {
			if p.list == account {
				want = append(want, p)
			}
		}
		if !slices.Equal(q.found, want) {
			t.Fatalf("account %d: found %v, and not %v", account, q.found, want)
		}
	}
	if looked > searches*length/10 {
		t.Errorf("a search looked at %d of %d postings", looked/searches, length)
	}
}

func TestASieveOfKeysIsSizedByItsFirstFewAndMissesNone(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		lists := make([]uint64, 1+random.IntN(1<<random.IntN(19)))
		for i := range lists {
			lists[i] = keyLists + random.Uint64N(listsOfAKind>>(seed/16*20)) // the last few are chosen to mislead
		}
		slices.Sort(lists)
		var w keySieveWriter
		for _, list := range lists {
			w.add(list)
		}
		s := w.finish()
		if words := len(lists)/postingsInAWord + 1; seed < 16 && (len(s) < words*9/10 || len(s) > words*11/10) {
			t.Errorf("seed %d: %d keys get %d words", seed, len(lists), len(s))
		}
		if slices.ContainsFunc(lists, func(list uint64) bool { return !s.mayHave(list) }) {
			t.Errorf("seed %d: a key is missed", seed)
		}
	}
}
