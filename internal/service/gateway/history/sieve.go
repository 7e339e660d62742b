package history

import "hash/maphash"

// The tail has no index, and one message can ask for thousands of searches in it. So each full run of its postings has a
// sieve, a Bloom filter of their lists, and a search passes the runs that cannot have what it wants.
const sieveRun, sieveBits = 1 << 10, 1 << 14

type sieve [sieveBits / 64]uint64

// sieveSeed is secret, so that nobody can choose keys that get through every sieve.
var sieveSeed = maphash.MakeSeed()

// mark is the bits that a list sets.
type mark [2]uint64

func markOf(list uint64) mark {
	hash := maphash.Comparable(sieveSeed, list)
	return mark{hash % sieveBits, hash >> 32 % sieveBits}
}

func (s *sieve) mayHave(m mark) bool {
	return s[m[0]/64]>>(m[0]%64)&1 != 0 && s[m[1]/64]>>(m[1]%64)&1 != 0
}

// sift gives a sieve to each full run that lacks one. A sieve never changes afterwards, so readers can share it.
func (v *view) sift() {
	for n := len(v.sieves); (n+1)*sieveRun <= len(v.postings); n++ {
		s := new(sieve)
		for _, p := range v.postings[n*sieveRun : (n+1)*sieveRun] {
			for _, bit := range markOf(p.list) {
				s[bit/64] |= 1 << (bit % 64)
			}
		}
		v.sieves = append(v.sieves, s)
	}
}

// searchTail offers the query the tail's postings from an index on, and returns how many it had to look at.
func (q *query) searchTail(v *view, i int) (looked int) {
	for m := markOf(q.list); i < len(v.postings) && !q.full(); {
		run := i / sieveRun
		end := min((run+1)*sieveRun, len(v.postings))
		if run >= len(v.sieves) || v.sieves[run].mayHave(m) {
			for _, p := range v.postings[i:end] {
				q.offer(p)
			}
			looked += end - i
		}
		i = end
	}
	return looked
}
