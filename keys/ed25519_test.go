package keys

import (
	standard "crypto/ed25519"
	"math/big"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
)

// smallOrder lists the eight points of small order, and then their six non-canonical encodings.
var smallOrder = []string{
	"0100000000000000000000000000000000000000000000000000000000000000",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0000000000000000000000000000000000000000000000000000000000000080",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
	"0100000000000000000000000000000000000000000000000000000000000080",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
}

func honest(i int) Signed {
	key, message := FromSeed([32]byte{byte(i)}), canon.Hash{1, byte(i)}
	return Signed{key.Public(), message, key.Sign(message)}
}

// agree checks signatures singly and together, and returns the answers, which must be the same.
func agree(t *testing.T, all ...Signed) []bool {
	t.Helper()
	answers := VerifyEach(all)
	for i, s := range all {
		if single := s.Key.Verify(s.Message, s.Signature); single != answers[i] {
			t.Fatalf("%x is %t alone, but %t in a batch", s, single, answers[i])
		}
	}
	return answers
}

func TestOrdinarySignaturesAreStandard(t *testing.T) {
	s := honest(1)
	if !standard.Verify(s.Key[:], s.Message[:], s.Signature[:]) || !agree(t, s)[0] || !s.Key.Sound() {
		t.Error("refused an honest key or signature")
	}
}

// Libraries disagree on these 196 signatures. ZIP-215 accepts them all, and so must every validator.
func TestSmallOrderPointsVerifyButCannotRegister(t *testing.T) {
	all := []Signed{honest(1)}
	for _, key := range smallOrder {
		for _, r := range smallOrder {
			var s Signed
			if s.Key.UnmarshalText([]byte(key)) != nil || canon.ParseHex(s.Signature[:32], []byte(r)) != nil || s.Key.Sound() {
				t.Fatalf("key %s", key)
			}
			all = append(all, s)
		}
	}
	if i := slices.Index(agree(t, all...), false); i >= 0 {
		t.Errorf("refused %x", all[i])
	}
}

// shifted adds to a signature's scalar.
func shifted(s Signed, by *big.Int) Signed {
	scalar := s.Signature[32:]
	slices.Reverse(scalar)
	n := new(big.Int).SetBytes(scalar)
	n.Add(n, by).FillBytes(scalar)
	slices.Reverse(scalar)
	return s
}

func TestBadSignaturesHideInNoBatch(t *testing.T) {
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	offCurve, otherMessage := honest(1), honest(2)
	offCurve.Key, otherMessage.Message = Public{2}, canon.Hash{}
	for name, bad := range map[string][]Signed{
		"an unreduced scalar": {shifted(honest(1), order)},
		"errors that cancel":  {shifted(honest(1), big.NewInt(1)), shifted(honest(2), big.NewInt(-1))},
		"a key off the curve": {offCurve, offCurve},
		"another message":     {otherMessage},
	} {
		answers := agree(t, append(bad, honest(3), honest(4))...)
		if want := append(make([]bool, len(bad)), true, true); !slices.Equal(answers, want) {
			t.Errorf("%s: %v", name, answers)
		}
	}
	if offCurve.Key.Sound() {
		t.Error("a key off the curve may register")
	}
}

func FuzzBatchAgreesWithSingle(f *testing.F) {
	s := honest(1)
	f.Add(s.Key[:], s.Signature[:])
	f.Add(make([]byte, 32), make([]byte, 64))
	f.Fuzz(func(t *testing.T, key, signature []byte) {
		fuzzed := Signed{Message: s.Message}
		copy(fuzzed.Key[:], key)
		copy(fuzzed.Signature[:], signature)
		agree(t, s, fuzzed, fuzzed)
	})
}

// Half of each signature is a point too, and the other half a scalar that may be out of range.
func TestBatchesAgreeOnEveryMixtureOfOddPoints(t *testing.T) {
	points := []Public{honest(1).Key, {2}}
	for _, text := range smallOrder {
		var point Public
		if err := point.UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
		points = append(points, point)
	}
	good := []Signed{honest(2), honest(3)}
	for _, key := range points {
		for _, r := range points {
			for _, top := range []byte{0, 1, 0xff} {
				odd := Signed{Key: key}
				copy(odd.Signature[:], r[:])
				odd.Signature[63] = top
				agree(t, good[0], odd, good[1])
			}
		}
	}
}
