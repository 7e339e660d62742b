package keys

import (
	"crypto/rand"
	"slices"
	"sync"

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
	// Listed, if not empty, takes the place of all the above: each of these signatures holds.
	Listed []Signed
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

// maxPoints bounds the cache of decompressed keys; it is emptied when full.
const maxPoints = 16384

// BLS is the real Scheme. It is safe for concurrent use.
var BLS Scheme = &bls{points: map[VoteKey]*blst.P2Affine{}}

type bls struct {
	mu     sync.Mutex
	points map[VoteKey]*blst.P2Affine
}

type blsVoter struct{ secret *blst.SecretKey }

// NewVoter derives a BLS key from 32 secret bytes.
func NewVoter(seed [32]byte) Voter { return blsVoter{blst.KeyGen(seed[:])} }

func (v blsVoter) Key() VoteKey { return VoteKey(new(blst.P2Affine).From(v.secret).Compress()) }

func (v blsVoter) Sign(message canon.Hash) VoteSignature { return v.sign(message[:], voteSuite) }

func (v blsVoter) Possession() VoteSignature {
	key := v.Key()
	return v.sign(key[:], possessionSuite)
}

func (v blsVoter) sign(message, suite []byte) VoteSignature {
	return VoteSignature(new(blst.P1Affine).Sign(v.secret, message, suite).Compress())
}

func (b *bls) Verify(claims ...Claim) bool {
	var listed []Signed
	claims = slices.DeleteFunc(slices.Clone(claims), func(c Claim) bool {
		listed = append(listed, c.Listed...)
		return len(c.Listed) > 0
	})
	if slices.Contains(VerifyEach(listed), false) {
		return false
	}
	if len(claims) == 0 {
		return true
	}
	pairing := blst.PairingCtx(true, voteSuite)
	for i := range claims {
		key := b.sum(claims[i].Keys)
		signature := new(blst.P1Affine).Uncompress(claims[i].Signature[:])
		if key == nil || signature == nil {
			return false
		}
		var status int
		if message := claims[i].Message; len(claims) == 1 {
			status = blst.PairingAggregatePkInG2(pairing, key, false, signature, true, message[:])
		} else {
			status = blst.PairingMulNAggregatePkInG2(pairing, key, false, signature, true, weight(), 64, message[:])
		}
		if status != 0 {
			return false
		}
	}
	blst.PairingCommit(pairing)
	return blst.PairingFinalVerify(pairing)
}

// weight returns a secret non-zero multiplier, so that two bad signatures cannot be made to cancel.
func weight() *blst.Scalar {
	var b [32]byte
	rand.Read(b[:8])
	b[0] |= 1
	return new(blst.Scalar).FromLEndian(b[:])
}

// sum adds public keys, or returns nil if there are none or one is not a point.
func (b *bls) sum(keys []*VoteKey) *blst.P2Affine {
	if len(keys) == 0 {
		return nil
	}
	points := make(blst.P2Affines, len(keys))
	for i, key := range keys {
		point := b.point(key)
		if point == nil {
			return nil
		}
		points[i] = *point
	}
	return points.Add().ToAffine()
}

func (b *bls) point(key *VoteKey) *blst.P2Affine {
	b.mu.Lock()
	defer b.mu.Unlock()
	point, known := b.points[*key]
	if !known {
		if len(b.points) >= maxPoints {
			clear(b.points)
		}
		point = new(blst.P2Affine).Uncompress(key[:])
		b.points[*key] = point
	}
	return point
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
