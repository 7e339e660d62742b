package ledger

import (
	"maps"
	"slices"
)

// A book's lists of frozen and of embargoed accounts ascend, and have up to a megabyte. So an entry only notes its change, and a
// list is made anew once, when its draft is marked or finished. Until then execution reads them only through this file.

// list names one of a book's two.
type list int

const (
	frozenList list = iota
	embargoList
)

func (b *Book) list(l list) *[]uint32 {
	if l == frozenList {
		return &b.Frozen
	}
	return &b.Embargoed
}

// flips are the indexes that a draft has put into a list, which are true, or taken out of it.
type flips struct {
	indexes map[uint32]bool
	growth  int
}

// listChanges are what a draft has not yet merged into its lists.
type listChanges struct {
	byBook []*[2]flips // empty until the first is tried
	inAll  [2]int      // from then on, the length of each list in all books together
}

// of returns nil for a book that has none.
func (c *listChanges) of(p ProcessorID) *[2]flips {
	if book := p.Book(); book < len(c.byBook) {
		return c.byBook[book]
	}
	return nil
}

// listed reports whether an account is in a list.
func (s *State) listed(l list, a Account) bool {
	if of := s.unmerged.of(a.Processor); of != nil {
		if is, flipped := of[l].indexes[a.Index]; flipped {
			return is
		}
	}
	return has(*s.draft.Of(a.Processor).list(l), a.Index)
}

// isFrozen is Book.IsFrozen for the draft.
func (s *State) isFrozen(a Account) bool { return s.listed(frozenList, a) || s.listed(embargoList, a) }

// mayHaveFrozen is false only if both lists of a processor's book are empty.
func (s *State) mayHaveFrozen(p ProcessorID, book *Book) bool {
	return len(book.Frozen)+len(book.Embargoed) > 0 || s.unmerged.of(p) != nil
}

// listLength returns how many accounts a list has in one processor's book, and in all together.
func (s *State) listLength(l list, p ProcessorID) (own, inAll int) {
	u := &s.unmerged
	if len(u.byBook) == 0 {
		for i := range s.draft.Books {
			u.inAll[frozenList] += len(s.draft.Books[i].Frozen)
			u.inAll[embargoList] += len(s.draft.Books[i].Embargoed)
		}
		u.byBook = make([]*[2]flips, len(s.draft.Books))
	}
	if own = len(*s.draft.Of(p).list(l)); u.byBook[p.Book()] != nil {
		own += u.byBook[p.Book()][l].growth
	}
	return own, u.inAll[l]
}

// enlist puts an account into a list, or takes it out. The list is full once it has so many in that account's book, or in all.
func (s *State) enlist(l list, a Account, wanted bool, most, mostInAll int) Outcome {
	if s.listed(l, a) == wanted {
		return Posted
	}
	growth := -1
	if own, inAll := s.listLength(l, a.Processor); wanted && (own >= most || inAll >= mostInAll) {
		return OverQuota
	} else if wanted {
		growth = 1
	}
	u, book := &s.unmerged, a.Processor.Book()
	if u.byBook[book] == nil {
		u.byBook[book] = &[2]flips{{indexes: map[uint32]bool{}}, {indexes: map[uint32]bool{}}}
	}
	f := &u.byBook[book][l]
	if _, flipped := f.indexes[a.Index]; flipped {
		delete(f.indexes, a.Index)
	} else {
		f.indexes[a.Index] = wanted
	}
	f.growth, u.inAll[l] = f.growth+growth, u.inAll[l]+growth
	return Posted
}

// mergeLists gives the draft's books their changed lists. It leaves the former ones as they were, since other books share them.
func (s *State) mergeLists() {
	for book, of := range s.unmerged.byBook {
		for _, l := range [...]list{frozenList, embargoList} {
			if of != nil && len(of[l].indexes) > 0 {
				indexes := s.draft.Books[book].list(l)
				*indexes = of[l].mergedWith(*indexes)
			}
		}
	}
	s.unmerged = listChanges{}
}

func (f *flips) mergedWith(rest []uint32) []uint32 {
	merged := slices.Grow([]uint32(nil), len(rest)+f.growth)
	for _, index := range slices.Sorted(maps.Keys(f.indexes)) {
		at, was := slices.BinarySearch(rest, index)
		if merged, rest = append(merged, rest[:at]...), rest[at:]; was {
			rest = rest[1:]
		} else {
			merged = append(merged, index)
		}
	}
	return append(merged, rest...)
}
