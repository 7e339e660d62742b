package history

import "hash/maphash"

// The tail has no index, and one message can ask for thousands of searches in it. So each full run of its postings has a
// sieve, a Bloom filter of their lists, and a search passes the runs that cannot have what it wants. Runs come in three lengths,
// so a search of half a million postings asks about sixty sieves, and reads one word of each.
const sieveRun, postingsInAWord = 1 << 10, 4

var runLengths = [...]int{sieveRun << 4, sieveRun, sieveRun >> 4}

// sieves has those of each length in a row. One never changes once it is there, so readers can share them.
type sieves [len(runLengths)][]uint64

// sieveSeed is secret, so that nobody can choose keys that get through every sieve.
var sieveSeed = maphash.MakeSeed()

// mark is the bits that a list sets, and chooses their word.
type mark struct {
	bits uint64
	word int
}

func markOf(list uint64) mark {
	hash := maphash.Comparable(sieveSeed, list)
	return mark{1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64) | 1<<(hash>>24%64), int(hash >> 40)}
}

// at returns where its word is, for the run of a length that has a posting.
func (m mark) at(posting, length int) int {
	return (posting&^(length-1))/postingsInAWord + m.word&(length/postingsInAWord-1)
}

// sift gives a sieve to each full run that lacks one.
func (v *view) sift() {
	for level, length := range runLengths {
		words := v.sieves[level]
		first, end := len(words)*postingsInAWord, len(v.postings)&^(length-1)
		words = append(words, make([]uint64, (end-first)/postingsInAWord)...)
		for i := first; i < end; i++ {
			m := markOf(v.postings[i].list)
			words[m.at(i, length)] |= m.bits
		}
		v.sieves[level] = words
	}
}

// pass returns the end of the longest run that has a posting, and cannot have a mark. If each may, it returns zero.
func (s *sieves) pass(posting int, m mark) int {
	for level, length := range runLengths {
		if at := m.at(posting, length); at < len(s[level]) && s[level][at]&m.bits != m.bits {
			return (posting | (length - 1)) + 1
		}
	}
	return 0
}

// searchTail offers the query the tail's postings from an index on, and returns how many it had to look at.
func (q *query) searchTail(v *view, i int) (looked int) {
	shortest := runLengths[len(runLengths)-1]
	for m := markOf(q.list); i < len(v.postings) && !q.full(); {
		end := v.sieves.pass(i, m)
		if end == 0 {
			end = min((i|(shortest-1))+1, len(v.postings))
			for _, p := range v.postings[i:end] {
				q.offer(p)
			}
			looked += end - i
		}
		i = end
	}
	return looked
}

// keySieve is a sieve of the key lists in a file of the index, or nil. Each payment that is delivered asks every file whether an earlier one
// had its key. Only the small files that this program has written have one, of up to 8 MiB. They are most of the files.
type keySieve []uint64

const maxSievedKeys = 1 << 22

func isKeyList(list uint64) bool { return list-list%listsOfAKind == keyLists }

// keySieveWriter makes a sieve from ascending lists. They are hashes, so the first few show about how many will follow. If payers have
// chosen them to mislead, searches are only slower.
type keySieveWriter struct {
	first []uint64
	sieve keySieve
}

const sampledKeys = 1 << 12

func (w *keySieveWriter) add(list uint64) {
	if len(w.first) == sampledKeys {
		w.sieve.add(list)
	} else if w.first = append(w.first, list); len(w.first) == sampledKeys {
		w.begin((listsOfAKind - 1) / (list%listsOfAKind/sampledKeys + 1))
	}
}

func (w *keySieveWriter) begin(keys uint64) {
	if keys <= maxSievedKeys {
		w.sieve = make(keySieve, keys/postingsInAWord+1)
	}
	for _, list := range w.first {
		w.sieve.add(list)
	}
}

func (w *keySieveWriter) finish() keySieve {
	if len(w.first) < sampledKeys {
		w.begin(uint64(len(w.first)))
	}
	return w.sieve
}

func (s keySieve) add(list uint64) {
	if s != nil {
		m := markOf(list)
		s[m.word%len(s)] |= m.bits
	}
}

func (s keySieve) mayHave(list uint64) bool {
	if s == nil || !isKeyList(list) {
		return true
	}
	m := markOf(list)
	return s[m.word%len(s)]&m.bits == m.bits
}
