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
func (k *MemoPrivate) Tagger() Tagger {
	return Tagger{k.Public(), canon.Sum("memo-tag", k.key.Bytes())}
}

// Tag returns a hash of a text that only t's holder can compute.
func (t Tagger) Tag(text []byte) canon.Hash {
	mac := hmac.New(sha256.New, t.Secret[:])
	mac.Write(text)
	return canon.Hash(mac.Sum(nil))
}

// saltSize bytes of a nonce keep apart the few texts that one entry's copies can have, since each entry has a cipher of its own.
const saltSize = nonceSize / 2

func (t Tagger) nonce(salt []byte, context canon.Hash, subject []byte) []byte {
	sum := canon.Sum("memo-subject", salt, context[:], subject)
	tag := t.Tag(sum[:])
	return slices.Concat(salt, tag[:nonceSize-saltSize])
}

// Recognises reports whether t's key has made a memo by EncryptTagged, with this context and subject. It looks only at the nonce,
// so the memo must be known to be its owner's.
func (t Tagger) Recognises(memo []byte, context canon.Hash, subject []byte) bool {
	return len(memo) >= nonceSize && hmac.Equal(memo[:nonceSize], t.nonce(memo[:saltSize], context, subject))
}

// Wrapper returns a secret that only k and the other party can compute, for one context. Either can hand it on without its key.
func (k *MemoPrivate) Wrapper(other MemoPublic, context canon.Hash) (Wrapper, error) {
	secret, err := k.derive(other, context, len(Wrapper{}))
	if err != nil {
		return Wrapper{}, err
	}
	return Wrapper(secret), nil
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
