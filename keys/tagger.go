package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
)

// Tagger is the part of a memo key that recognises what its owner has sent. It confirms a guess, but neither reads nor makes a memo,
// so it can be kept where the key must not be.
type Tagger struct {
	Public MemoPublic // of that key
	Secret canon.Hash
}

// Tagger returns k's.
func (k *MemoPrivate) Tagger() Tagger { return k.tagger }

// Tag returns a hash of a text that only t's holder can compute.
func (t Tagger) Tag(text []byte) canon.Hash {
	mac := hmac.New(sha256.New, t.Secret[:])
	mac.Write(text)
	return canon.Hash(mac.Sum(nil))
}

// saltSize bytes of a nonce keep apart the few texts that one entry's copies can have, since each entry has a cipher of its own.
const saltSize = nonceSize / 2

// salted is what is tagged for the rest of a nonce.
func salted(salt []byte, context canon.Hash, subject []byte) canon.Hash {
	return canon.Sum("memo-subject", salt, context[:], subject)
}

func nonceOf(salt []byte, tag canon.Hash) []byte {
	return slices.Concat(salt, tag[:nonceSize-saltSize])
}

// Recognises reports whether t's key has made a memo by EncryptTagged, with this context and subject. It looks only at the nonce,
// so the memo must be known to be its owner's.
func (t Tagger) Recognises(memo []byte, context canon.Hash, subject []byte) bool {
	if len(memo) < nonceSize {
		return false
	}
	sum := salted(memo[:saltSize], context, subject)
	return hmac.Equal(memo[:nonceSize], nonceOf(memo[:saltSize], t.Tag(sum[:])))
}

// Wrapper returns a secret that only k and the other party can compute, for one context. Either can hand it on without its key.
func (k *MemoPrivate) Wrapper(other MemoPublic, context canon.Hash) (Wrapper, error) {
	secret, err := k.derive(other, context)
	return Wrapper(secret), err
}

// Wrapper encrypts Taggers.
type Wrapper [32]byte

// cipher has a key for each Tagger, and so needs no nonce.
func (w Wrapper) cipher(of MemoPublic) cipher.AEAD {
	key := canon.Sum("tagger-wrapping", w[:], of[:])
	block, _ := aes.NewCipher(key[:]) // any 32 bytes are a key
	aead, _ := cipher.NewGCM(block)
	return aead
}

// Wrap encrypts a Tagger's secret, in 48 bytes.
func (w Wrapper) Wrap(t Tagger) []byte {
	return w.cipher(t.Public).Seal(nil, make([]byte, nonceSize), t.Secret[:], nil)
}

// Unwrap returns the Tagger of a memo key, if that is what w has wrapped.
func (w Wrapper) Unwrap(of MemoPublic, wrapped []byte) (t Tagger, opened bool) {
	secret, err := w.cipher(of).Open(nil, make([]byte, nonceSize), wrapped, nil)
	if err != nil || len(secret) != len(t.Secret) {
		return t, false
	}
	return Tagger{of, canon.Hash(secret)}, true
}
