package history

import (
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
