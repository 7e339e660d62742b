package keys

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// batchWeightBytes is the length of a signature's secret weight, as in the library's own batches.
const batchWeightBytes = 16

// allValid checks ZIP-215's equation, 8·(R + h·A − s·B) = 0, for all signatures at once, each with a secret
// weight. The library's batch has a term for A in every signature. Here each key has one term, with the sum
// of its factors: those terms cost the most, and a writer signs several bundles in a round.
func allValid(all []Signed) bool {
	random := make([]byte, len(all)*batchWeightBytes)
	rand.Read(random)
	var (
		base       scalar.Scalar
		factors    = append(make([]*scalar.Scalar, 0, 1+len(all)), &base)
		points     = append(make([]*curve.EdwardsPoint, 0, 1+len(all)), curve.ED25519_BASEPOINT_POINT)
		keyFactors []*scalar.Scalar
		keyPoints  []*curve.ExpandedEdwardsPoint
		factorOf   = make(map[Public]*scalar.Scalar, len(all))
	)
	for i := range all {
		key := all[i].Key
		var r curve.EdwardsPoint
		var weight, s, h scalar.Scalar
		if !all[i].unpack(&r, &s, &h) {
			return false
		}
		if factorOf[key] == nil {
			point := table(key)
			if point == nil {
				return false
			}
			factorOf[key] = scalar.New()
			keyFactors, keyPoints = append(keyFactors, factorOf[key]), append(keyPoints, point)
		}
		var padded [scalar.ScalarSize]byte
		copy(padded[:batchWeightBytes], random[i*batchWeightBytes:])
		if _, err := weight.SetBits(padded[:]); err != nil {
			return false
		}
		factors, points = append(factors, &weight), append(points, &r)
		factorOf[key].Add(factorOf[key], h.Mul(&h, &weight))
		base.Sub(&base, s.Mul(&s, &weight))
	}
	return curve.NewEdwardsPoint().ExpandedMultiscalarMulVartime(keyFactors, keyPoints, factors, points).IsSmallOrder()
}

// unpack works out the equation's R, s and h. R may have any encoding, but s must be reduced.
func (x *Signed) unpack(r *curve.EdwardsPoint, s, h *scalar.Scalar) bool {
	hash := sha512.Sum512(slices.Concat(x.Signature[:32], x.Key[:], x.Message[:]))
	_, badR := r.SetCompressedY((*curve.CompressedEdwardsY)(x.Signature[:32]))
	_, badS := s.SetCanonicalBytes(x.Signature[32:])
	_, badH := h.SetBytesModOrderWide(hash[:])
	return badR == nil && badS == nil && badH == nil
}

// maxTables bounds tables, which is emptied when full.
const maxTables = 1024

// tables remembers the small multiples of keys that were in batches.
var tables = struct {
	sync.Mutex
	of map[Public]*curve.ExpandedEdwardsPoint
}{of: map[Public]*curve.ExpandedEdwardsPoint{}}

// table returns a key's multiples, or nil if it is not a point.
func table(key Public) *curve.ExpandedEdwardsPoint {
	tables.Lock()
	defer tables.Unlock()
	if tables.of[key] == nil {
		point, err := curve.NewEdwardsPoint().SetCompressedY(new(curve.CompressedEdwardsY(key)))
		if err != nil {
			return nil
		}
		if len(tables.of) >= maxTables {
			clear(tables.of)
		}
		tables.of[key] = curve.NewExpandedEdwardsPoint(point)
	}
	return tables.of[key]
}
