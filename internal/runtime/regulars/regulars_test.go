package regulars

import (
	standard "crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
)

// verify checks signatures as a program does that has these tables.
func (r *Tables) verify(all []keys.Signed) []bool {
	keys.UseShortcut(r)
	defer keys.UseShortcut(nil)
	return keys.VerifyEach(all)
}

func honest(i byte) keys.Signed {
	key, message := keys.FromSeed([32]byte{i}), canon.Hash{i}
	return keys.Signed{Key: key.Public(), Message: message, Signature: key.Sign(message)}
}

// shifted adds to a signature's scalar.
func shifted(s keys.Signed, by *big.Int) keys.Signed {
	scalar := s.Signature[32:]
	slices.Reverse(scalar)
	new(big.Int).Add(new(big.Int).SetBytes(scalar), by).FillBytes(scalar)
	slices.Reverse(scalar)
	return s
}

// smallOrder returns every encoding of the eight points of small order.
func smallOrder(t *testing.T) (all [][32]byte) {
	ones := strings.Repeat("ff", 30) + "7f"
	for _, y := range []string{
		strings.Repeat("00", 32), "01" + strings.Repeat("00", 31), "ec" + ones, "ed" + ones, "ee" + ones,
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a", "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	} {
		var even [32]byte
		if err := canon.ParseHex(even[:], []byte(y)); err != nil {
			t.Fatal(err)
		}
		odd := even
		odd[31] |= 0x80
		all = append(all, even, odd)
	}
	return all
}

func scalarOf(wide [64]byte) *edwards25519.Scalar {
	s, _ := edwards25519.NewScalar().SetUniformBytes(wide[:])
	return s
}

func TestEveryEntryOfATableGivesTheLibrarysProduct(t *testing.T) {
	for _, width := range []int{narrowWidth, wideWidth, baseWidth} {
		table := newMultiples(edwards25519.NewGeneratorPoint(), width)
		scalars := []*edwards25519.Scalar{edwards25519.NewScalar().Negate(scalarOf([64]byte{1}))}
		for digit := range 1 << width { // in every row
			var wide [64]byte
			for bit := range 252 {
				wide[bit/8] |= byte(digit>>(bit%width)&1) << (bit % 8)
			}
			scalars = append(scalars, scalarOf(wide), scalarOf(sha512.Sum512(wide[:])))
		}
		sums := make([]point, len(scalars))
		for i, s := range scalars {
			sums[i].setSum(table.appendTerms(nil, s))
		}
		makeAffine(sums)
		for i, s := range scalars {
			if sums[i].compressed() != [32]byte(new(edwards25519.Point).ScalarBaseMult(s).Bytes()) {
				t.Fatalf("with width %d, %x gives another product", width, s.Bytes())
			}
		}
	}
}

// twisted signs as RFC 8032 does, but adds a point of small order to the key, and another to R.
func twisted(t *testing.T, secret, nonce *edwards25519.Scalar, inKey, inR [32]byte) keys.Signed {
	t.Helper()
	encode := func(s *edwards25519.Scalar, encoded [32]byte) [32]byte {
		small, err := new(edwards25519.Point).SetBytes(encoded[:])
		if err != nil {
			t.Fatal(err)
		}
		if s.Equal(edwards25519.NewScalar()) == 1 {
			return encoded // which may not be canonical
		}
		return [32]byte(small.Add(small, new(edwards25519.Point).ScalarBaseMult(s)).Bytes())
	}
	key, r, message := encode(secret, inKey), encode(nonce, inR), canon.Hash{7}
	h := scalarOf(sha512.Sum512(slices.Concat(r[:], key[:], message[:])))
	return keys.Signed{Key: key, Message: message, Signature: keys.Signature(slices.Concat(r[:], h.MultiplyAdd(h, secret, nonce).Bytes()))}
}

func TestTablesChangeNoVerdict(t *testing.T) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalars := []*edwards25519.Scalar{edwards25519.NewScalar(), scalarOf(sha512.Sum512(nil))}
	var all []keys.Signed
	var want []bool
	for _, inKey := range smallOrder(t) {
		for _, inR := range smallOrder(t) {
			for i := range 4 {
				s := twisted(t, scalars[i/2], scalars[i%2], inKey, inR)
				all, want = append(all, s, shifted(s, order), shifted(s, big.NewInt(1))), append(want, true, false, false)
			}
		}
	}
	for bit := range 8 * len(keys.Signature{}) {
		s, other := honest(1), honest(1)
		s.Signature[bit/8] ^= 1 << (bit % 8)
		other.Message[bit/16] ^= 1 << (bit % 8)
		all, want = append(all, s, honest(1), other), append(want, false, true, false)
	}
	without := keys.VerifyEach(all)
	for _, width := range []int{narrowWidth, wideWidth} {
		r := tablesFor(all, width)
		with, confirmed := r.verify(all), r.Confirm(all)
		for i, s := range all {
			if without[i] != want[i] || with[i] != want[i] || confirmed[i] != standard.Verify(s.Key[:], s.Message[:], s.Signature[:]) {
				t.Fatalf("%x is %t without a table and %t with one, which says %t; want %t", s, without[i], with[i], confirmed[i], want[i])
			}
		}
	}
}

// tablesFor gives every key a table that keeps its width.
func tablesFor(all []keys.Signed, width int) *Tables {
	r := New()
	for _, s := range all {
		if r.tables[s.Key] == nil {
			r.tables[s.Key] = &regular{negated: tableOf(s.Key, width), wide: true}
		}
	}
	return r
}

func TestOnlyManyValidSignaturesEarnAWideTable(t *testing.T) {
	r, both := New(), []keys.Signed{honest(1), honest(2)}
	widths := func(times int, all ...keys.Signed) [2]int {
		for range times {
			r.verify(all)
		}
		if slices.Contains(r.Confirm(both), false) {
			t.Fatal("a table does not confirm its key's signature")
		}
		return [2]int{r.tables[both[0].Key].negated.width, r.tables[both[1].Key].negated.width}
	}
	if got := widths(2*tableGap, both...); got != [2]int{narrowWidth, narrowWidth} {
		t.Errorf("the first tables have the widths %v", got)
	}
	if got := widths(wideAfter, shifted(both[0], big.NewInt(1))); got != [2]int{narrowWidth, narrowWidth} {
		t.Errorf("after forgeries, the widths are %v", got)
	}
	if got := widths(wideAfter, both...); got != [2]int{wideWidth, narrowWidth} {
		t.Errorf("when both are due together, the widths are %v", got)
	}
	if got := widths(wideGap/2, both...); got != [2]int{wideWidth, wideWidth} {
		t.Errorf("in the end, the widths are %v", got)
	}
}

func TestTablesAreEarnedSpacedAndBounded(t *testing.T) {
	r := New()
	sign := func(times int, all ...keys.Signed) {
		for range times {
			r.verify(all)
		}
	}
	if sign(tableGap, shifted(honest(0), big.NewInt(1))); len(r.tables) > 0 {
		t.Error("forgeries earned a table")
	}
	both := []keys.Signed{honest(1), honest(2)}
	if sign(tableAfter, both...); !slices.Equal(r.Confirm(both), []bool{true, false}) {
		t.Error("of two keys that begin together, the first alone must get a table at once")
	}
	for i := 0; len(r.tables) < maxTables; i++ {
		r.tables[keys.Public{byte(i)}] = &regular{used: r.clock}
	}
	if sign(tableGap, both...); !slices.Equal(r.Confirm(both), []bool{true, false}) || len(r.tables) != maxTables {
		t.Error("a key got a table although all were in use")
	}
	r.clock += idleAfter
	if sign(tableGap, both...); slices.Contains(r.Confirm(both), false) || len(r.tables) != 2 {
		t.Error("idle keys kept their tables from a busy one")
	}
}

// BenchmarkRegulars checks signatures of 60 writers, so many that their tables' entries are not in the nearer caches.
func BenchmarkRegulars(b *testing.B) {
	all := make([]keys.Signed, 12000)
	for i := range all {
		key, message := keys.FromSeed([32]byte{byte(rand.IntN(60))}), canon.Hash{byte(i), byte(i >> 8)}
		all[i] = keys.Signed{Key: key.Public(), Message: message, Signature: key.Sign(message)}
	}
	checks := map[string]func([]keys.Signed) []bool{"library": keys.VerifyEach}
	for _, width := range []int{narrowWidth, wideWidth} {
		checks[fmt.Sprint("width-", width)] = tablesFor(all, width).verify
		b.Run(fmt.Sprint("building-width-", width), func(b *testing.B) {
			for b.Loop() {
				tableOf(all[0].Key, width)
			}
		})
	}
	for _, size := range []int{1, 15, 60} {
		for name, check := range checks {
			b.Run(fmt.Sprint(size, "-by-", name), func(b *testing.B) {
				for i := 0; b.Loop(); i += size {
					if slices.Contains(check(all[i%len(all):][:size]), false) {
						b.Fatal("refused")
					}
				}
			})
		}
	}
}
