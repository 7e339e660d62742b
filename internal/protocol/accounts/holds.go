package accounts

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A page of a holdList has up to pageHolds, and room for at most twice spareHolds more.
const pageHolds, spareHolds = 256, 16

// holdList is chain.HoldSum in a third of the memory, since other processors decide how many holds are open to this one.
type holdList struct {
	pages [][]ledger.Hold // by position; none is empty
	count int
}

// pageOf returns the last page that begins at or before a position, or else the first.
func (l *holdList) pageOf(position uint64) int {
	return max(sort.Search(len(l.pages), func(i int) bool { return l.pages[i][0].Position > position })-1, 0)
}

// toggle adds the beginning or the end of a hold. The two cancel, in either order.
func (l *holdList) toggle(h ledger.Hold) {
	if l.count == 0 {
		l.pages, l.count = [][]ledger.Hold{{h}}, 1
		return
	}
	p := l.pageOf(h.Position)
	page := l.pages[p]
	i, met := slices.BinarySearchFunc(page, h, func(a, b ledger.Hold) int { return cmp.Compare(a.Position, b.Position) })
	if met {
		page, l.count = slices.Delete(page, i, i+1), l.count-1
	} else {
		page, l.count = slices.Insert(snug(page), i, h), l.count+1
	}
	switch {
	case len(page) == 0:
		l.pages = slices.Delete(l.pages, p, p+1)
	case len(page) > pageHolds:
		l.pages = slices.Replace(l.pages, p, p+1, slices.Clone(page[:pageHolds/2]), slices.Clone(page[pageHolds/2:]))
	default:
		l.pages[p] = snug(page)
	}
}

// snug returns a page with room for a few more.
func snug(page []ledger.Hold) []ledger.Hold {
	if room := cap(page) - len(page); room > 0 && room <= 2*spareHolds {
		return page
	}
	return append(make([]ledger.Hold, 0, len(page)+spareHolds), page...)
}

// after yields the holds after a position, in order.
func (l *holdList) after(position uint64) iter.Seq[ledger.Hold] {
	return func(yield func(ledger.Hold) bool) {
		for _, page := range l.pages[l.pageOf(position):] {
			for _, h := range page {
				if h.Position > position && !yield(h) {
					return
				}
			}
		}
	}
}
