// Package hsm keeps long-term Ed25519 keys in a hardware security module, which it reaches through PKCS#11 and names by
// the URIs of RFC 7512. It is the only package that loads a vendor's library.
//
// An HSM is usually across a network. So a call may fail, and the next then connects afresh; and a call may never
// return, so nobody waits for one beyond a limit.
package hsm

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/keys"
)

// ErrPIN means that the token refused the PIN. Trying it again could lock the token.
var ErrPIN = errors.New("the token refused the PIN")

// SettingError is a fault of the URI or of the files that it names, and not of the token.
type SettingError struct{ error }

func (e SettingError) Unwrap() error { return e.error }

func settingf(format string, args ...any) error { return SettingError{fmt.Errorf(format, args...)} }

const (
	// signPatience is short, because a writer does nothing else while it waits for its grant.
	signPatience = 5 * time.Second
	openPatience = time.Minute
)

// device is what is needed of PKCS#11. Its calls are made one at a time.
type device interface {
	generate(key uri) error
	public(key uri) (keys.Public, error)
	sign(key uri, message []byte) ([]byte, error)
}

// gate lets one call at a time through to a device.
type gate struct {
	device device
	turn   chan struct{}
	stuck  atomic.Bool // while a call that was given up on has not returned
}

func newGate(d device) *gate { return &gate{device: d, turn: make(chan struct{}, 1)} }

// process is the one gate that a program needs: a library's state, logins included, belongs to the whole process.
var process = newGate(newLibraries())

var errSilent = errors.New("the HSM does not answer")

// call runs f in its turn. A call into C cannot be cancelled, so one that hangs keeps the turn, and its thread.
// Until it returns, all others fail at once.
func call[T any](g *gate, patience time.Duration, f func(device) (T, error)) (none T, _ error) {
	if g.stuck.Load() {
		return none, errSilent
	}
	select {
	case g.turn <- struct{}{}:
	case <-time.After(patience):
		return none, errSilent
	}
	var value T
	var err error
	done := make(chan struct{})
	go func() {
		value, err = f(g.device)
		close(done)
	}()
	select {
	case <-done:
		<-g.turn
		return value, err
	case <-time.After(patience):
		g.stuck.Store(true)
		go func() {
			<-done
			g.stuck.Store(false)
			<-g.turn
		}()
		return none, errSilent
	}
}

// Key is a keys.Signer whose secret never leaves its token.
type Key struct {
	gate   *gate
	uri    uri
	public keys.Public
}

// Open finds the key that a URI names, and makes sure that it signs as a keys.Signer must.
func Open(text string) (*Key, error) {
	u, err := parseURI(text)
	if err != nil {
		return nil, err
	}
	if !u.namesKey() {
		return nil, settingf("the PKCS#11 URI names a token but no key: add its id or object")
	}
	return open(process, u)
}

// Obtain is Open if the URI names a key. If it names only a token, Obtain makes a key there, with a label that begins as given.
func Obtain(text, label string) (*Key, error) {
	u, err := parseURI(text)
	if err != nil {
		return nil, err
	}
	if u.namesKey() {
		return open(process, u)
	}
	return generate(process, u, label)
}

// Sibling makes another key in the same token.
func (k *Key) Sibling(label string) (*Key, error) { return generate(k.gate, k.uri, label) }

func generate(g *gate, token uri, label string) (*Key, error) {
	id := make([]byte, 8)
	rand.Read(id)
	u := token.token()
	u["id"], u["object"] = string(id), fmt.Sprintf("%s-%x", label, id)
	if _, err := call(g, openPatience, func(d device) (any, error) { return nil, d.generate(u) }); err != nil {
		return nil, fmt.Errorf("making a key in %v: %w", token.token(), err)
	}
	return open(g, u)
}

func open(g *gate, u uri) (*Key, error) {
	public, err := call(g, openPatience, func(d device) (keys.Public, error) { return d.public(u) })
	if err != nil {
		return nil, fmt.Errorf("%v: %w", u, err)
	}
	k := &Key{gate: g, uri: u, public: public}
	var signatures [2]keys.Signature
	for i := range signatures {
		if signatures[i], err = k.sign([]byte("tidewater/1/test of a key"), openPatience); err != nil {
			return nil, err
		}
	}
	if signatures[0] != signatures[1] {
		return nil, fmt.Errorf("%v signs one message in different ways, which RFC 8032 does not allow", u)
	}
	return k, nil
}

// URI names the key. It has no secret in it.
func (k *Key) URI() string { return k.uri.String() }

// Public implements keys.Signer.
func (k *Key) Public() keys.Public { return k.public }

// SignMessage implements keys.Signer.
func (k *Key) SignMessage(message []byte) (keys.Signature, error) {
	return k.sign(message, signPatience)
}

// sign checks what the token returns. The URI may have come to name another key, and a faulty Ed25519 signature
// beside a sound one of the same message can give the key away.
func (k *Key) sign(message []byte, patience time.Duration) (keys.Signature, error) {
	own := bytes.Clone(message) // a call that hangs outlives the caller's buffer
	signature, err := call(k.gate, patience, func(d device) ([]byte, error) { return d.sign(k.uri, own) })
	if err == nil && !ed25519.Verify(k.public[:], message, signature) {
		err = errors.New("its signature does not match its public key")
	}
	if err != nil {
		return keys.Signature{}, fmt.Errorf("signing with %v: %w", k.uri, err)
	}
	return keys.Signature(signature), nil
}
