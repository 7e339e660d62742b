package regulars

import (
	standard "crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
)

func number(littleEndian []byte) *big.Int {
	bytes := slices.Clone(littleEndian)
	slices.Reverse(bytes)
	return new(big.Int).SetBytes(bytes)
}

// The tables give the field any 256 bits, unreduced. Random values would never reach its rare carries.
func TestTheFieldCarriesAtEveryEdge(t *testing.T) {
	const ones = ^uint64(0)
	var edges []fp.Elt
	for _, low := range []uint64{0, 1, 18, 19, 37, 38, ones - 38, ones - 37, ones - 19, ones - 18, ones} {
		for _, middle := range [][2]uint64{{0, 0}, {0, ones}, {ones, 0}, {ones, ones}} {
			for _, high := range []uint64{0, ones >> 1, 1 << 63, ones} {
				bytes, _ := binary.Append(nil, binary.LittleEndian, []uint64{low, middle[0], middle[1], high})
				edges = append(edges, fp.Elt(bytes))
			}
		}
	}
	prime := number(new(fp.P())[:])
	for _, x := range edges {
		for _, y := range edges {
			check := func(what string, got fp.Elt, want func(z, x, y *big.Int) *big.Int) {
				z := want(new(big.Int), number(x[:]), number(y[:]))
				if fp.Modp(&got); number(got[:]).Cmp(z.Mod(z, prime)) != 0 {
					t.Fatalf("the %s of %v and %v is not %v", what, x, y, got)
				}
			}
			product, sum, plus, minus := x, x, x, y
			fp.Mul(&product, &product, &y)
			fp.Add(&sum, &sum, &y)
			fp.AddSub(&plus, &minus)
			check("product", product, (*big.Int).Mul)
			check("sum", sum, (*big.Int).Add)
			check("paired sum", plus, (*big.Int).Add)
			check("difference", minus, (*big.Int).Sub)
		}
	}
}

// byTheRule is ZIP-215 as it is written, with neither the tables nor the library of package keys.
func byTheRule(s keys.Signed) bool {
	key, errKey := new(edwards25519.Point).SetBytes(s.Key[:])
	r, errR := new(edwards25519.Point).SetBytes(s.Signature[:32])
	scalar, errS := new(edwards25519.Scalar).SetCanonicalBytes(s.Signature[32:])
	if errKey != nil || errR != nil || errS != nil {
		return false
	}
	h := scalarOf(sha512.Sum512(slices.Concat(s.Signature[:32], s.Key[:], s.Message[:])))
	rest := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(h, key.Negate(key), scalar)
	return rest.MultByCofactor(rest.Subtract(rest, r)).Equal(edwards25519.NewIdentityPoint()) == 1
}

// oddSignatures has the edges of each part of a signature, valid and not.
func oddSignatures(t *testing.T) (all []keys.Signed) {
	one, secret, small := scalarOf([64]byte{1}), scalarOf(sha512.Sum512(nil)), smallOrder(t)
	last := edwards25519.NewScalar().Negate(one)
	order := new(big.Int).Add(number(last.Bytes()), big.NewInt(1))
	// Under a key of small order, S is the nonce, and so can be chosen.
	for _, s := range []*edwards25519.Scalar{one, last, scalarOf([64]byte{16: 1}), scalarOf([64]byte{31: 0x10})} {
		for _, s := range []*edwards25519.Scalar{s, edwards25519.NewScalar().Subtract(s, one)} {
			for _, key := range small {
				all = append(all, twisted(t, edwards25519.NewScalar(), s, key, [32]byte{1}))
			}
			for range 14 {
				all = append(all, shifted(all[len(all)-1], order))
			}
		}
	}
	for i := range 128 { // the strict equation holds for about one in eight
		s := twisted(t, secret, scalarOf(sha512.Sum512([]byte{byte(i)})), small[i%len(small)], small[i/len(small)])
		mirrored := s
		mirrored.Signature[31] ^= 0x80
		all = append(all, s, mirrored)
	}
	for i := range 2 * 21 { // each y from two below the prime, with either sign; about half are no point
		encoding := [32]byte(slices.Repeat([]byte{0xff}, 32))
		encoding[0], encoding[31] = byte(0xeb+i/2), byte(0x7f|i<<7)
		asKey, asR := honest(1), honest(1)
		asKey.Key = encoding
		copy(asR.Signature[:], encoding[:])
		all = append(all, asKey, asR, keys.Signed{Key: encoding, Signature: keys.Signature{1}}, honest(byte(i%4)))
	}
	return all
}

func TestEveryPathFollowsTheRule(t *testing.T) {
	all, want, every, half := oddSignatures(t), map[keys.Signed]bool{}, New(), New()
	for _, s := range all {
		if want[s] = byTheRule(s); every.tables[s.Key] == nil {
			every.tables[s.Key] = &regular{negated: tableOf(s.Key, wideWidth), wide: true}
			if len(every.tables)%2 == 0 {
				half.tables[s.Key] = &regular{negated: tableOf(s.Key, narrowWidth)}
			}
		}
	}
	for i, confirmed := range every.Confirm(all) {
		if s := all[i]; confirmed != standard.Verify(s.Key[:], s.Message[:], s.Signature[:]) {
			t.Errorf("a table says %t of %x, unlike the standard library", confirmed, s)
		}
	}
	// After a failed batch the library checks each alone, so only valid ones show what the batch's equation says.
	valid := slices.DeleteFunc(slices.Clone(all), func(s keys.Signed) bool { return !want[s] })
	if len(valid) < len(all)/3 || len(valid) > 2*len(all)/3 {
		t.Fatalf("%d of %d are valid", len(valid), len(all))
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for name, verify := range map[string]func([]keys.Signed) []bool{"no": keys.VerifyEach, "some": half.verify, "all": every.verify} {
		for _, size := range []int{1, 2, 15, 200} { // the library has another algorithm for large batches
			for batch := range slices.Chunk(slices.Concat(valid, all), size) {
				for i, verdict := range verify(batch) {
					if verdict != want[batch[i]] {
						t.Fatalf("with %s tables, %x is %t among %d", name, batch[i], verdict, size)
					}
				}
			}
		}
	}
}

func TestVerdictsHoldWhileTablesAreBuilt(t *testing.T) {
	r := New()
	keys.UseShortcut(r)
	defer keys.UseShortcut(nil)
	var checkers sync.WaitGroup
	for checker := range 4 {
		checkers.Go(func() {
			for i := range wideAfter {
				key, message := keys.FromSeed([32]byte{byte(i % 3)}), canon.Hash{byte(checker), byte(i)}
				s := keys.Signed{Key: key.Public(), Message: message, Signature: key.Sign(message)}
				if got := keys.VerifyEach([]keys.Signed{shifted(s, big.NewInt(1)), s}); got[0] || !got[1] {
					t.Errorf("a forgery and %x are %v", s, got)
				}
			}
		})
	}
	if checkers.Wait(); len(r.tables) != 3 {
		t.Errorf("three keys earned %d tables", len(r.tables))
	}
}

// Both libraries choose their assembly when the program starts.
func TestAnOldProcessorGivesTheSameVerdicts(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("only x86-64 has a choice")
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "TestTheField|TestEveryPath")
	again.Env = append(os.Environ(), "GODEBUG=cpu.all=off")
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
