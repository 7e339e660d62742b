package iso20022

import (
	"slices"
	"sync"
)

// A slab makes the elements of one tree, a few dozen at a time. One by one, they and their lists cost more than all else in reading it.
// Whatever it gives out has no spare capacity, so appending to that disturbs nothing.
type slab struct {
	elements []element
	lists    []*element
}

// slabElements are about those of one payment.
const slabElements = 32

// carve returns the first n of some spare values, and makes more if there are too few.
func carve[T any](spare *[]T, n int) []T {
	if len(*spare) < n {
		*spare = make([]T, max(n, slabElements))
	}
	taken := (*spare)[:n:n]
	*spare = (*spare)[n:]
	return taken
}

func (s *slab) element() *element { return &carve(&s.elements, 1)[0] }

// list returns a copy, which is nil if it is empty.
func (s *slab) list(children []*element) []*element {
	if len(children) == 0 {
		return nil
	}
	return append(carve(&s.lists, len(children))[:0], children...)
}

// A plot is the room for one slab after another, which saves a third of a payer's garbage. Nothing may keep an element of an earlier one.
type plot struct{ room slab }

var plots = sync.Pool{New: func() any { return new(plot) }}

// slab returns an empty one with room for some elements.
func (p *plot) slab(size int) *slab {
	p.clear()
	p.room = slab{slices.Grow(p.room.elements, size)[:size], slices.Grow(p.room.lists, size)[:size]}
	return new(p.room)
}

func (p *plot) clear() {
	clear(p.room.elements)
	clear(p.room.lists)
	p.room = slab{p.room.elements[:0], p.room.lists[:0]}
}

// release gives a plot back to plots, unless it is larger than a few hundred payments need.
func (p *plot) release() {
	if cap(p.room.elements) <= 256*slabElements {
		p.clear()
		plots.Put(p)
	}
}
