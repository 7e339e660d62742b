package testnet

import (
	"crypto/sha512"
	"encoding/binary"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
)

// Model stands in for BLS at a tiny part of the cost. A signature is the signer's number
// times the message's, so signatures add up, and a wrong message or set of signers fails, as with BLS.
// The number is in the public key: the model catches mistakes, and keeps no secret.
var Model keys.Scheme = model{}

type model struct{}

type modelVoter keys.VoteKey

// NewModelVoter derives a key for Model.
func NewModelVoter(seed [32]byte) keys.Voter {
	var v modelVoter
	sum := canon.Sum("model-key", seed[:])
	copy(v[:], sum[:])
	return v
}

func (v modelVoter) Key() keys.VoteKey { return keys.VoteKey(v) }

func (v modelVoter) Sign(message canon.Hash) keys.VoteSignature {
	return product(number((*keys.VoteKey)(&v)), message)
}

func (v modelVoter) Possession() keys.VoteSignature {
	return v.Sign(canon.Sum("model-possession", v[:]))
}

func number(key *keys.VoteKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

// product multiplies modulo 2^64, in each of the six words of the message's hash.
func product(signers uint64, message canon.Hash) keys.VoteSignature {
	s := sha512.Sum384(message[:])
	for at := 0; at < len(s); at += 8 {
		binary.BigEndian.PutUint64(s[at:], signers*binary.BigEndian.Uint64(s[at:]))
	}
	return s
}

func (model) Verify(claims ...keys.Claim) bool {
	for i := range claims {
		var signers uint64
		for _, key := range claims[i].Keys {
			signers += number(key)
		}
		if len(claims[i].Keys) == 0 || product(signers, claims[i].Message) != claims[i].Signature {
			return false
		}
	}
	return true
}

func (model) Combine(signatures []keys.VoteSignature) (sum keys.VoteSignature, ok bool) {
	for i := range signatures {
		for at := 0; at < len(sum); at += 8 {
			binary.BigEndian.PutUint64(sum[at:], binary.BigEndian.Uint64(sum[at:])+binary.BigEndian.Uint64(signatures[i][at:]))
		}
	}
	return sum, true
}

func (model) Possessed(key keys.VoteKey, proof keys.VoteSignature) bool {
	return modelVoter(key).Possession() == proof
}
