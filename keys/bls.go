package keys

import (
	"crypto/rand"
	"sync/atomic"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/tidewater-ledger/tidewater/canon"
)

// VoteKey is a BLS public key: a compressed point of G2.
type VoteKey [96]byte

// VoteSignature is one BLS signature or the sum of several: a compressed point of G1.
type VoteSignature [48]byte

// Claim says that Signature is the sum of every key's signature of Message.
type Claim struct {
	Keys      []*VoteKey
	Message   canon.Hash
	Signature VoteSignature
}

// Scheme checks and adds vote signatures. BLS is the only one outside the simulator.
type Scheme interface {
	// Verify reports whether every claim holds. All keys must have passed Possessed.
	Verify(claims ...Claim) bool
	// Combine adds signatures; ok is false if one is not a signature at all.
	Combine(signatures []VoteSignature) (sum VoteSignature, ok bool)
	// Possessed checks a proof of possession. Without one, a key could be chosen to cancel others.
	Possessed(key VoteKey, proof VoteSignature) bool
}

// Voter holds a secret vote key.
type Voter interface {
	Key() VoteKey
	Sign(message canon.Hash) VoteSignature
	Possession() VoteSignature
}

// The IETF ciphersuite with minimal signatures and proofs of possession.
var (
	voteSuite       = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionSuite = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// Left alone, the library splits a Miller loop or a multi-scalar product among goroutines, which gives up
// the work that its terms share. The setting holds for the whole process.
func init() { blst.SetMaxProcs(1) }

// weightBytes is the length of a claim's weight. A group with a false claim passes once in 2⁶⁴ tries.
const weightBytes = 8

// minusGenerator is the negative of G2's generator.
var minusGenerator = *new(blst.P2).SubAssign(blst.P2Generator()).ToAffine()

// BLS is the real Scheme. It is safe for concurrent use.
var BLS Scheme = new(bls)

type bls struct{ keyring keyring }

type blsVoter struct{ secret *blst.SecretKey }

// NewVoter derives a BLS key from 32 secret bytes.
func NewVoter(seed [32]byte) Voter { return blsVoter{blst.KeyGen(seed[:])} }

func (v blsVoter) Key() VoteKey { return VoteKey(new(blst.P2Affine).From(v.secret).Compress()) }

// Sign multiplies in constant time, as the library's own signing does.
func (v blsVoter) Sign(message canon.Hash) VoteSignature {
	return VoteSignature(hashToCurve(message).MultAssign(v.secret).ToAffine().Compress())
}

func (v blsVoter) Possession() VoteSignature {
	key := v.Key()
	return v.sign(key[:], possessionSuite)
}

func (v blsVoter) sign(message, suite []byte) VoteSignature {
	return VoteSignature(new(blst.P1Affine).Sign(v.secret, message, suite).Compress())
}

type hashed struct {
	message canon.Hash
	point   blst.P1
}

// recentlyHashed has messages in the place that their first byte names. Nearly every certificate that a validator checks is
// of a message that it has just signed.
var recentlyHashed [256]atomic.Pointer[hashed]

// hashToCurve returns a point that the caller may change.
func hashToCurve(message canon.Hash) *blst.P1 {
	place := &recentlyHashed[message[0]]
	known := place.Load()
	if known == nil || known.message != message {
		known = &hashed{message, *blst.HashToG1(message[:], voteSuite)}
		place.Store(known)
	}
	return new(known.point)
}

// Verify checks that e(Σ wᵢ·signatureᵢ, −generator) · Π e(wᵢ·hashᵢ, keyᵢ) = 1, with one Miller loop for all
// pairs. The weights w are secret, so that bad signatures cannot be made to cancel. That takes two bad
// signatures, so the first weight may be 1.
func (b *bls) Verify(claims ...Claim) bool {
	n := len(claims)
	if n == 0 {
		return true
	}
	weights := make([]byte, n*weightBytes)
	rand.Read(weights[weightBytes:])
	signatures, left, right := make(blst.P1Affines, n), make(blst.P1Affines, n+1), make(blst.P2Affines, n+1)
	for i := range claims {
		c := &claims[i]
		if signatures[i].Uncompress(c.Signature[:]) == nil || !signatures[i].SigValidate(true) {
			return false
		}
		key := b.keyring.sum(c.Keys)
		if key == nil || key.Equals(new(blst.P2Affine)) { // the Miller loop is not defined at infinity
			return false
		}
		hash := hashToCurve(c.Message)
		if i > 0 {
			hash.MultAssign(weights[i*weightBytes:][:weightBytes])
		}
		left[i], right[i] = *hash.ToAffine(), *key
	}
	left[n], right[n] = signatures[0], minusGenerator
	if n > 1 {
		left[n] = *signatures[1:].Mult(weights[weightBytes:], 8*weightBytes).AddAssign(&signatures[0]).ToAffine()
	}
	product, one := blst.Fp12MillerLoopN(right, left), blst.Fp12One()
	product.FinalExp()
	return product.Equals(&one)
}

func (*bls) Combine(signatures []VoteSignature) (VoteSignature, bool) {
	if len(signatures) == 1 {
		return signatures[0], true
	}
	var sum blst.P1Aggregate
	for _, signature := range signatures {
		point := new(blst.P1Affine).Uncompress(signature[:])
		if point == nil {
			return VoteSignature{}, false
		}
		sum.Add(point, false) // Verify checks the subgroup of the sum.
	}
	return VoteSignature(sum.ToAffine().Compress()), true
}

func (*bls) Possessed(key VoteKey, proof VoteSignature) bool {
	point, signature := new(blst.P2Affine).Uncompress(key[:]), new(blst.P1Affine).Uncompress(proof[:])
	if point == nil || signature == nil {
		return false
	}
	pairing := blst.PairingCtx(true, possessionSuite)
	if blst.PairingAggregatePkInG2(pairing, point, true, signature, true, key[:]) != 0 {
		return false
	}
	blst.PairingCommit(pairing)
	return blst.PairingFinalVerify(pairing)
}

// MarshalText implements encoding.TextMarshaler.
func (k VoteKey) MarshalText() ([]byte, error) { return canon.Hex(k[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *VoteKey) UnmarshalText(text []byte) error { return canon.ParseHex(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s VoteSignature) MarshalText() ([]byte, error) { return canon.Hex(s[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *VoteSignature) UnmarshalText(text []byte) error { return canon.ParseHex(s[:], text) }
