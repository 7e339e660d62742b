package keys

import (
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
