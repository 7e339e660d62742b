package iso20022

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
