package keys

import (
	"bytes"
	"math/bits"
	"sync"

	blst "github.com/supranational/blst/bindings/go"
)

const (
	// maxPoints bounds a keyring, which is emptied when it has more. With all their tables, they take 32 MB.
	maxPoints = 16384
	// groupSize is how many keys share a table. Larger tables save little more, and take long to pay for themselves.
	groupSize = 6
)

// keyring remembers decompressed vote keys, in groups by the order in which it first saw them. Each group has a
// table with the sum of every subset of its keys. So the keys of a seal take one addition for each group, which is
// a quarter as many. If fewer groups lack a key than have one, the missing keys are subtracted from the total instead.
// What the keyring holds changes the time that a sum takes, never its value.
type keyring struct {
	mu     sync.Mutex
	places map[VoteKey]int // in points
	points []*blst.P2Affine
	total  blst.P2       // of points
	tables []*subsetSums // by group; nil until it is built
}

// subsetSums is indexed by a set of a group's keys, with a bit for each.
type subsetSums [1 << groupSize]blst.P2Affine

// sum adds keys, or returns nil if one is not a point.
func (r *keyring) sum(keys []*VoteKey) *blst.P2Affine {
	plus, minus, sum := r.terms(keys)
	if sum == nil {
		return nil
	}
	if len(plus) > 0 {
		sum.AddAssign(blst.P2AffinesAdd(plus))
	}
	if len(minus) > 0 {
		sum.SubAssign(blst.P2AffinesAdd(minus))
	}
	return sum.ToAffine()
}

// terms returns the points to add to start, and to take from it, for the keys' sum. Start is nil if a key is not a point.
func (r *keyring) terms(keys []*VoteKey) (plus, minus []*blst.P2Affine, start *blst.P2) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.places == nil || len(r.points) > maxPoints {
		r.places, r.points, r.total, r.tables = map[VoteKey]int{}, nil, blst.P2{}, nil
	}
	subsets := make([]uint8, (len(r.points)+len(keys))/groupSize+1)
	for _, key := range keys {
		place, ok := r.place(key)
		if !ok {
			return nil, nil, nil
		}
		subset, bit := &subsets[place/groupSize], uint8(1)<<(place%groupSize)
		if *subset&bit != 0 { // a table counts a key only once
			plus = append(plus, r.points[place])
		}
		*subset |= bit
	}
	missing := make([]uint8, len(subsets))
	for group := range r.tables {
		missing[group] = (1<<min(groupSize, len(r.points)-group*groupSize) - 1) &^ subsets[group]
	}
	if none := []uint8{0}; bytes.Count(missing, none) > bytes.Count(subsets, none) {
		return plus, r.appendSubsets(nil, missing), new(r.total)
	}
	return r.appendSubsets(plus, subsets), nil, new(blst.P2)
}

// appendSubsets appends points that add up to a subset of each group.
func (r *keyring) appendSubsets(terms []*blst.P2Affine, subsets []uint8) []*blst.P2Affine {
	built := false // one table for each sum, so that none takes much longer than the others
	for group, subset := range subsets {
		if subset == 0 {
			continue
		}
		points := r.points[group*groupSize:]
		if !built && r.tables[group] == nil && len(points) >= groupSize && bits.OnesCount8(subset) > 2 {
			r.tables[group], built = newSubsetSums(points[:groupSize]), true
		}
		if table := r.tables[group]; table != nil {
			terms = append(terms, &table[subset])
			continue
		}
		for ; subset != 0; subset &= subset - 1 {
			terms = append(terms, points[bits.TrailingZeros8(subset)])
		}
	}
	return terms
}

func newSubsetSums(points []*blst.P2Affine) *subsetSums {
	table := new(subsetSums)
	for subset := uint(1); subset < uint(len(table)); subset++ {
		var sum blst.P2
		sum.FromAffine(&table[subset&(subset-1)])
		table[subset] = *sum.AddAssign(points[bits.TrailingZeros(subset)]).ToAffine()
	}
	return table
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
	place = len(r.points)
	r.places[*key], r.points = place, append(r.points, point)
	r.total.AddAssign(point)
	if place%groupSize == 0 {
		r.tables = append(r.tables, nil)
	}
	return place, true
}
