package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
)

// MemoPublic is an X25519 public key, to which other processors encrypt the memos of their entries.
type MemoPublic [32]byte

// MemoPrivate is the secret behind a MemoPublic.
//
// A memo is encrypted under a secret that its two parties share. So its sender can read it again, from the log alone,
// and nobody can pass another's memo off as its own.
type MemoPrivate struct {
	key    *ecdh.PrivateKey
	tagger Tagger
	tags   keyedHash // under its secret

	mu      sync.Mutex
	secrets map[MemoPublic]*keyedHash // that it shares with others; each takes far longer to compute than a memo to encrypt
}

// maxSecrets bounds the shared secrets that one key remembers. One processor's keys must not fill it, or each memo that is
// tried with them all would need a key agreement for each.
const maxSecrets = 1 << 17

// MemoOverhead is how much longer a memo is than its text: a nonce and a tag.
const MemoOverhead = nonceSize + 16

const nonceSize = 12

// ErrUnreadable says that a memo was not made by these two keys for this context, or was changed.
var ErrUnreadable = errors.New("the memo cannot be read with this key")

// MemoSeed returns the seed of the memo key that follows from a long-term key.
func MemoSeed(key Signer) ([32]byte, error) { return DeriveSecret(key, []byte("memo")) }

// MemoKeysOf returns the memo key that goes with a long-term key, and then any former ones that are kept with it.
func MemoKeysOf(key Signer) ([]*MemoPrivate, error) {
	if file, ok := key.(interface {
		MemoKeys() ([]*MemoPrivate, error)
	}); ok {
		return file.MemoKeys()
	}
	seed, err := MemoSeed(key)
	if err != nil {
		return nil, err
	}
	return []*MemoPrivate{MemoFromSeed(seed)}, nil
}

// MemoFromSeed derives a memo key from 32 secret bytes.
func MemoFromSeed(seed [32]byte) *MemoPrivate {
	key, _ := ecdh.X25519().NewPrivateKey(seed[:]) // any 32 bytes are a key
	tagger := Tagger{MemoPublic(key.PublicKey().Bytes()), canon.Sum("memo-tag", key.Bytes())}
	return &MemoPrivate{key: key, tagger: tagger, tags: keyedHash{secret: tagger.Secret[:]}, secrets: map[MemoPublic]*keyedHash{}}
}

// Public returns the key that goes into the roster.
func (k *MemoPrivate) Public() MemoPublic { return k.tagger.Public }

// Knows reports whether k has the secret that it shares with another key at hand. Working that out takes as long as a dozen memos.
func (k *MemoPrivate) Knows(other MemoPublic) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.secrets[other] != nil
}

// Tag is that of k's Tagger.
func (k *MemoPrivate) Tag(text []byte) canon.Hash { return k.Tagger().Tag(text) }

// Encrypt makes a memo that only k and the other party can read, and only with the same context. It fails for a key
// of small order, which would let everyone read.
func (k *MemoPrivate) Encrypt(other MemoPublic, context canon.Hash, text []byte) ([]byte, error) {
	shared, err := k.cipher(other, context)
	if err != nil {
		return nil, err
	}
	return shared.Seal(nil, nil, text, nil), nil
}

// Decrypt returns the text of a memo from or to the other party.
func (k *MemoPrivate) Decrypt(other MemoPublic, context canon.Hash, memo []byte) ([]byte, error) {
	shared, err := k.cipher(other, context)
	if err != nil {
		return nil, ErrUnreadable
	}
	text, err := shared.Open(nil, nil, memo, nil)
	if err != nil {
		return nil, ErrUnreadable
	}
	return text, nil
}

// EncryptAlike is Encrypt, but gives the same memo for the same text and context, so that a retry equals its first copy.
// The nonce is a keyed hash of both, and so confirms no stranger's guess.
func (k *MemoPrivate) EncryptAlike(other MemoPublic, context canon.Hash, text []byte) ([]byte, error) {
	nonce, err := k.derive(other, canon.Sum("memo-nonce", context[:], text))
	if err != nil {
		return nil, err
	}
	return k.seal(other, context, nonce[:nonceSize], text)
}

// EncryptTagged is EncryptAlike, with a nonce from which k's Tagger can tell the memo's subject again.
func (k *MemoPrivate) EncryptTagged(other MemoPublic, context canon.Hash, text, subject []byte) ([]byte, error) {
	salt := k.tags.sum(canon.Sum("memo-salt", context[:], text))
	return k.seal(other, context, nonceOf(salt[:saltSize], k.tags.sum(salted(salt[:saltSize], context, subject))), text)
}

func (k *MemoPrivate) seal(other MemoPublic, context canon.Hash, nonce, text []byte) ([]byte, error) {
	block, err := k.block(other, context)
	if err != nil {
		return nil, err
	}
	shared, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	return shared.Seal(append(make([]byte, 0, len(text)+MemoOverhead), nonce...), nonce, text, nil), nil
}

func (k *MemoPrivate) cipher(other MemoPublic, context canon.Hash) (cipher.AEAD, error) {
	block, err := k.block(other, context)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// block has a key for each context, so that nonces never come near to repeating under one.
func (k *MemoPrivate) block(other MemoPublic, context canon.Hash) (cipher.Block, error) {
	key, err := k.derive(other, context)
	if err != nil {
		return nil, err
	}
	return aes.NewCipher(key[:])
}

// derive returns bytes that only k and the other party can compute: the first block of HKDF.
func (k *MemoPrivate) derive(other MemoPublic, info canon.Hash) (canon.Hash, error) {
	k.mu.Lock()
	secret := k.secrets[other]
	k.mu.Unlock()
	if secret == nil {
		public, _ := ecdh.X25519().NewPublicKey(other[:]) // any 32 bytes are a key
		agreed, err := k.key.ECDH(public)
		if err != nil {
			return canon.Hash{}, err
		}
		secret = new(keyedHash)
		if secret.secret, err = hkdf.Extract(sha256.New, agreed, nil); err != nil { // the half of HKDF that is the same for every memo
			return canon.Hash{}, err
		}
		k.mu.Lock()
		if len(k.secrets) >= maxSecrets {
			clear(k.secrets)
		}
		k.secrets[other] = secret
		k.mu.Unlock()
	}
	return secret.sum(info, 1), nil
}

// Code implements canon.Value. A party without a key takes no bytes for one.
func (p *MemoPublic) Code(c *canon.Codec) {
	var key []byte
	if *p != (MemoPublic{}) {
		key = p[:]
	}
	canon.Bytes(c, &key, len(p))
	if !c.Decoded() {
		return
	}
	var read MemoPublic
	if n := copy(read[:], key); n > 0 && (n < len(read) || read == MemoPublic{}) {
		c.Fail("a memo key is 32 bytes that are not all zero, or is left out")
	}
	*p = read
}

// MarshalText implements encoding.TextMarshaler.
func (p MemoPublic) MarshalText() ([]byte, error) { return canon.Hex(p[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *MemoPublic) UnmarshalText(text []byte) error { return canon.ParseHex(p[:], text) }
