package keys

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/tidewater-ledger/tidewater/canon"
)

// These tests hold the package's own equations to the libraries' plain verifiers.

func plainSum(keys []*VoteKey) *blst.P2Affine {
	var sum blst.P2Aggregate
	for _, key := range keys {
		point := new(blst.P2Affine).Uncompress(key[:])
		if point == nil {
			return nil
		}
		sum.Add(point, false)
	}
	return sum.ToAffine()
}

func plainVerify(c Claim) bool {
	key, signature := plainSum(c.Keys), new(blst.P1Affine).Uncompress(c.Signature[:])
	return key != nil && signature != nil && signature.Verify(true, key, false, c.Message[:], voteSuite)
}

// plus adds points to a claim's signature.
func plus(c Claim, points ...VoteSignature) Claim {
	c.Signature, _ = BLS.Combine(append(points, c.Signature))
	return c
}

// negativeBit is the bit of a compressed point's first byte that picks between it and its negative.
const negativeBit = 0x20

func negative(s VoteSignature) VoteSignature {
	s[0] ^= negativeBit
	return s
}

// torsion returns a point that pairings cannot see: only the subgroup check refuses a signature that has it added.
func torsion() VoteSignature {
	order, _ := new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)
	factor, outside := order.FillBytes(make([]byte, 33)), outsideGroup() // over 256 bits, so that it is not reduced
	slices.Reverse(factor)
	var point blst.P1
	point.FromAffine(new(blst.P1Affine).Uncompress(outside[:]))
	return VoteSignature(point.Mult(factor).Compress())
}

func TestClaimsAgreeWithThePlainVerifier(t *testing.T) {
	one, other := claim(canon.Hash{1}, 1, 2, 3), claim(canon.Hash{2}, 3, 4)
	offset, opposite := voter(9).Sign(canon.Hash{}), *one.Keys[0]
	opposite[0] ^= negativeBit
	valid := []Claim{one, other, claim(canon.Hash{1}, 5, 5), {append(other.Keys, &zeroKey), other.Message, other.Signature}}
	all := append(valid,
		plus(one, offset), plus(other, negative(offset)),
		plus(one, torsion()), plus(other, negative(torsion())), plus(one, outsideGroup()),
		Claim{one.Keys, one.Message, negative(one.Signature)},
		Claim{one.Keys, other.Message, one.Signature},
		Claim{one.Keys, one.Message, zeroSignature},
		Claim{one.Keys, one.Message, VoteSignature{1}},
		Claim{[]*VoteKey{one.Keys[0], &opposite}, one.Message, zeroSignature},
		Claim{[]*VoteKey{one.Keys[0], &opposite}, one.Message, one.Signature},
		Claim{[]*VoteKey{one.Keys[0], {1}}, one.Message, one.Signature},
		Claim{nil, one.Message, zeroSignature},
	)
	many := slices.Repeat(valid, 9) // enough for the library's other method of multiplying, and for three loops
	for i, a := range all {
		want := plainVerify(a)
		if want != (i < len(valid)) {
			t.Fatalf("claim %d is not what it was meant to be", i)
		}
		if BLS.Verify(a) != want || new(bls).Verify(a) != want || BLS.Verify(append(many, a)...) != want {
			t.Errorf("claim %d should be %t", i, want)
		}
		for j, b := range all {
			if want := want && j < len(valid); BLS.Verify(a, b) != want || BLS.Verify(one, a, b) != want {
				t.Errorf("claims %d and %d should be %t", i, j, want)
			}
		}
	}
}

func TestKeyringSumsAreThePlainOnes(t *testing.T) {
	keys := []*VoteKey{&zeroKey}
	for i := range 30 {
		key := voter(i).Key()
		opposite := key
		opposite[0] ^= negativeBit
		keys = append(keys, &key, &opposite)
	}
	var ring keyring
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for size := range len(keys) + 1 {
				var some []*VoteKey
				for _, i := range random.Perm(len(keys))[:size] {
					some = append(some, keys[i])
				}
				repeated := append(some, some[:size%3]...)
				if !ring.sum(some).Equals(plainSum(some)) || !ring.sum(repeated).Equals(plainSum(repeated)) {
					t.Errorf("wrong sum of %d keys", size)
				}
				if ring.sum(append(some, &VoteKey{1})) != nil {
					t.Error("added what is no key")
				}
			}
		})
	}
	group.Wait()

	ring.points = append(ring.points, make([]*blst.P2Affine, maxPoints)...)
	if !ring.sum(keys[1:4]).Equals(plainSum(keys[1:4])) || len(ring.points) != 3 {
		t.Error("a full keyring did not start afresh")
	}
}

func TestRememberedHashesChangeNoVote(t *testing.T) {
	first, second := canon.Hash{1, 1}, canon.Hash{1, 2} // which share a place
	for _, message := range []canon.Hash{first, first, second, first} {
		if voter(0).Sign(message) != voter(0).(blsVoter).sign(message[:], voteSuite) {
			t.Fatal("a vote is not the library's")
		}
		genuine, moved := claim(message, 0, 1), claim(second, 0, 1)
		moved.Message = first
		if BLS.Verify(moved) || !BLS.Verify(genuine, genuine) || !BLS.Verify(genuine) {
			t.Fatal("a verdict depends on what was hashed before")
		}
	}
}
