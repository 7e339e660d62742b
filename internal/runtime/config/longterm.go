package config

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/hsm"
	"github.com/tidewater-ledger/tidewater/keys"
)

// LongTermKey is an operator's, a processor's or the authority's key. Its secret is in its file, or else in an HSM,
// and the file then has its PKCS#11 URI.
type LongTermKey struct {
	keys.Signer
	file Key
	memo atomic.Pointer[[32]byte] // the seed, once the HSM has given it
}

// LongTerm returns a key that holds its own secret as a LongTermKey.
func (k *Key) LongTerm() *LongTermKey { return &LongTermKey{Signer: k.Private(), file: *k} }

// NewLongTermKey makes a key in memory if uri is empty. Otherwise it takes the key that the URI names, or makes one
// in the token that it names.
func NewLongTermKey(role Role, uri string) (*LongTermKey, error) {
	if uri == "" {
		return NewKey(role).LongTerm(), nil
	}
	if role != Operator && role != Processor {
		return nil, errors.New("only the key of an operator, a processor or the authority can be in an HSM")
	}
	key, err := hsm.Obtain(uri, role.label())
	return inHSM(role, key, err)
}

func (r Role) label() string { return "tidewater-" + string(r) }

func inHSM(role Role, key *hsm.Key, err error) (*LongTermKey, error) {
	if err != nil {
		return nil, err
	}
	return &LongTermKey{Signer: key, file: Key{Version: keyVersion, Role: role, URI: key.URI(), PublicKey: key.Public()}}, nil
}

// LoadLongTermKey opens the key that a name stands for: a key file of the role, or a PKCS#11 URI.
func LoadLongTermKey(name string, role Role) (*LongTermKey, error) {
	if hsm.IsURI(name) {
		key, err := hsm.Open(name)
		return inHSM(role, key, err)
	}
	file, err := readKey(name, role)
	if err != nil {
		return nil, err
	}
	if file.URI == "" {
		return file.LongTerm(), nil
	}
	key, err := hsm.Open(file.URI)
	if err != nil {
		return nil, err
	}
	if key.Public() != file.PublicKey {
		return nil, invalid(fmt.Errorf("key file %s was made for the key %x, but its URI now leads to %x", name, file.PublicKey, key.Public()))
	}
	return &LongTermKey{Signer: key, file: *file}, nil
}

// ReadPublicKey says which key a file of the role holds or points to. It opens no HSM.
func ReadPublicKey(path string, role Role) (keys.Public, error) {
	file, err := readKey(path, role)
	switch {
	case err != nil:
		return keys.Public{}, err
	case file.URI != "":
		return file.PublicKey, nil
	}
	return file.Private().Public(), nil
}

// Memo returns a processor's memo key.
func (k *LongTermKey) Memo() (*keys.MemoPrivate, error) {
	seed, err := k.memoSeed()
	return keys.MemoFromSeed(seed), err
}

func (k *LongTermKey) memoSeed() ([32]byte, error) {
	if len(k.file.MemoSeed) > 0 {
		return [32]byte(k.file.MemoSeed), nil
	}
	if seed := k.memo.Load(); seed != nil {
		return *seed, nil
	}
	seed, err := keys.MemoSeed(k.Signer)
	if err == nil {
		k.memo.Store(&seed)
	}
	return seed, err
}

// MemoKeys returns a processor's memo key, and then those that rotations have replaced.
func (k *LongTermKey) MemoKeys() ([]*keys.MemoPrivate, error) {
	present, err := k.Memo()
	if err != nil {
		return nil, err
	}
	all := []*keys.MemoPrivate{present}
	for _, seed := range k.file.FormerMemoSeeds {
		all = append(all, keys.MemoFromSeed([32]byte(seed)))
	}
	return all, nil
}

// Successor makes a processor's next key. That has a memo key of its own, and keeps this one's for reading.
func (k *LongTermKey) Successor() (*LongTermKey, error) {
	seed, err := k.memoSeed()
	if err != nil {
		return nil, err
	}
	next, err := k.sibling()
	if err != nil {
		return nil, err
	}
	next.file.FormerMemoSeeds = append([]canon.Hex{seed[:]}, k.file.FormerMemoSeeds...)
	return next, nil
}

// ReadsMemosOf reports whether this key is known to have every memo key of another.
func (k *LongTermKey) ReadsMemosOf(other *LongTermKey) bool {
	ours, ourErr := k.MemoKeys()
	theirs, theirErr := other.MemoKeys()
	lacks := func(wanted *keys.MemoPrivate) bool {
		return !slices.ContainsFunc(ours, func(held *keys.MemoPrivate) bool { return held.Public() == wanted.Public() })
	}
	return ourErr == nil && theirErr == nil && !slices.ContainsFunc(theirs, lacks)
}

// sibling makes a fresh key that is kept as this one is, so that a rotation never leaves the HSM.
func (k *LongTermKey) sibling() (*LongTermKey, error) {
	if key, ok := k.Signer.(*hsm.Key); ok {
		next, err := key.Sibling(k.file.Role.label())
		return inHSM(k.file.Role, next, err)
	}
	return NewLongTermKey(k.file.Role, "")
}

// Write creates the key's file, as Key.Write does.
func (k *LongTermKey) Write(path string) error { return k.file.Write(path) }
