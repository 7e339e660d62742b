package keys

import (
	"sync"

	blst "github.com/supranational/blst/bindings/go"
)

// maxPoints bounds a keyring, which is emptied when it has more.
const maxPoints = 16384

// keyring remembers decompressed vote keys, and their total. A seal names two thirds of the keys that a
// validator knows, so it takes half the work to start from the total and subtract the others. What the
// keyring holds changes the time that a sum takes, never its value.
type keyring struct {
	mu     sync.Mutex
	places map[VoteKey]int // in points
	points []*blst.P2Affine
	total  blst.P2
}

// sum adds keys, or returns nil if one is not a point.
func (r *keyring) sum(keys []*VoteKey) *blst.P2Affine {
	terms, total, ok := r.terms(keys)
	if !ok {
		return nil
	}
	sum := new(blst.P2)
	if len(terms) > 0 {
		sum = blst.P2AffinesAdd(terms)
	}
	if total != nil {
		sum = total.SubAssign(sum)
	}
	return sum.ToAffine()
}

// terms returns the keys' points, or else a total and the fewer points that must be taken from it.
func (r *keyring) terms(keys []*VoteKey) (terms []*blst.P2Affine, total *blst.P2, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.places == nil || len(r.points) > maxPoints {
		r.places, r.points, r.total = map[VoteKey]int{}, nil, blst.P2{}
	}
	places, terms := make([]int, len(keys)), make([]*blst.P2Affine, len(keys))
	for i, key := range keys {
		if places[i], ok = r.place(key); !ok {
			return nil, nil, false
		}
		terms[i] = r.points[places[i]]
	}
	if 2*len(keys) <= len(r.points) {
		return terms, nil, true
	}
	named := make([]bool, len(r.points))
	for _, place := range places {
		if named[place] { // the total counts a key only once
			return terms, nil, true
		}
		named[place] = true
	}
	others := terms[:0]
	for place, point := range r.points {
		if !named[place] {
			others = append(others, point)
		}
	}
	return others, new(r.total), true
}

// place finds a key's point, and adds it if it is new.
func (r *keyring) place(key *VoteKey) (place int, ok bool) {
	if place, ok = r.places[*key]; ok {
		return place, true
	}
	point := new(blst.P2Affine).Uncompress(key[:])
	if point == nil {
		return 0, false
	}
	r.places[*key] = len(r.points)
	r.points = append(r.points, point)
	r.total.AddAssign(point)
	return len(r.points) - 1, true
}
