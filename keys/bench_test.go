package keys

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
)

// One round of the full network has 32 certificates of 20 votes. Every validator verifies them all, a
// leader checks and assembles its own, and a member signs one vote.
const committees, quorum = 32, 20

func BenchmarkCertificatesBLS(b *testing.B) {
	claims := make([]Claim, committees)
	for c := range claims {
		var members []int
		for seat := range quorum {
			members = append(members, c*quorum+seat)
		}
		claims[c] = claim(canon.Hash{byte(c)}, members...)
	}
	var votes []VoteSignature
	for seat := range quorum {
		votes = append(votes, voter(seat).Sign(claims[0].Message))
	}
	member := voter(0)
	measure(b, committees*(len(VoteSignature{})+4),
		func() { member.Sign(canon.Hash{}) },
		func() bool {
			sum, _ := BLS.Combine(votes)
			return BLS.Verify(Claim{claims[0].Keys, claims[0].Message, sum})
		},
		func() bool { return BLS.Verify(claims...) })
}

func BenchmarkCertificatesEd25519(b *testing.B) {
	var votes []Signed
	for i := range committees * quorum {
		key, message := FromSeed([32]byte{byte(i), byte(i >> 8)}), canon.Hash{byte(i / quorum)}
		votes = append(votes, Signed{key.Public(), message, key.Sign(message)})
	}
	member := Generate()
	measure(b, committees*(quorum*len(Signature{})+4),
		func() { member.Sign(canon.Hash{}) },
		func() bool { return !slices.Contains(VerifyEach(votes[:quorum]), false) },
		func() bool { return !slices.Contains(VerifyEach(votes), false) })
}

func measure(b *testing.B, roundBytes int, sign func(), assemble, verify func() bool) {
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			sign()
		}
	})
	b.Run("assemble", func(b *testing.B) {
		for b.Loop() {
			if !assemble() {
				b.Fatal("refused")
			}
		}
	})
	b.Run("verify-round", func(b *testing.B) {
		for b.Loop() {
			if !verify() {
				b.Fatal("refused")
			}
		}
		b.ReportMetric(float64(roundBytes), "bytes/round")
	})
}

// BenchmarkChecks times each kind of check that a validator makes, with signers that vary between checks.
func BenchmarkChecks(b *testing.B) {
	for _, shape := range []struct{ claims, signers, seats, fleet int }{
		{1, 20, 30, 960}, {1, 80, 120, 120}, {1, 670, 960, 960}, {11, 20, 30, 960},
	} {
		b.Run(fmt.Sprintf("%dx%d-of-%d", shape.claims, shape.signers, shape.seats), func(b *testing.B) {
			scheme, fleet := new(bls), make([]int, shape.fleet)
			for i := range fleet {
				fleet[i] = i
			}
			scheme.Verify(claim(canon.Hash{}, fleet...))
			var groups [3][]Claim
			for g := range groups {
				for c := range shape.claims {
					signers := rand.Perm(shape.seats)[:shape.signers]
					for i := range signers {
						signers[i] += c * shape.seats
					}
					groups[g] = append(groups[g], claim(canon.Hash{byte(g), byte(c)}, signers...))
				}
			}
			for range shape.fleet / groupSize { // as in a validator's first seconds
				scheme.keyring.sum(groups[0][0].Keys)
				scheme.keyring.sum(groups[1][0].Keys)
			}
			for i := 0; b.Loop(); i++ {
				if !scheme.Verify(groups[i%len(groups)]...) {
					b.Fatal("refused")
				}
			}
		})
	}
}

// BenchmarkBundles checks some of a round's bundles, which come in equal numbers from each writer.
func BenchmarkBundles(b *testing.B) {
	const round = 240
	for _, shape := range []struct{ size, writers int }{{8, 60}, {60, 60}, {128, 60}, {240, 60}, {60, 240}, {128, 240}} {
		b.Run(fmt.Sprintf("%d-from-%d", shape.size, shape.writers), func(b *testing.B) {
			var groups [8][]Signed
			for g := range groups {
				for _, i := range rand.Perm(round)[:shape.size] {
					key, message := FromSeed([32]byte{byte(i % shape.writers)}), canon.Hash{byte(i)}
					groups[g] = append(groups[g], Signed{key.Public(), message, key.Sign(message)})
				}
			}
			for i := 0; b.Loop(); i++ {
				if slices.Contains(VerifyEach(groups[i%len(groups)]), false) {
					b.Fatal("refused")
				}
			}
		})
	}
}
