// Package keys holds the ledger's two kinds of signature: Ed25519, for identities and bundles, and
// BLS12-381, for votes that must add up into one certificate. Both sign 32-byte tagged hashes, and nothing else
// but the handshakes of TLS.
package keys

import (
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/tidewater-ledger/tidewater/canon"
)

// Public is an Ed25519 public key.
type Public [32]byte

// Signature is an Ed25519 signature.
type Signature [64]byte

// Private is an Ed25519 private key, in the layout of crypto/ed25519: the seed, then the public key.
type Private [64]byte

// FromSeed derives a private key from 32 secret bytes.
func FromSeed(seed [32]byte) *Private { return (*Private)(ed25519.NewKeyFromSeed(seed[:])) }

// Generate returns a fresh random key.
func Generate() *Private {
	var seed [32]byte
	rand.Read(seed[:])
	return FromSeed(seed)
}

// Public returns the key that verifies k's signatures.
func (k *Private) Public() Public { return Public(k[32:]) }

// Sign signs a hash.
func (k *Private) Sign(message canon.Hash) Signature {
	return Signature(ed25519.Sign(k[:], message[:]))
}

// zip215 is the one validity rule. Under it single and batch checks always agree, which consensus needs.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// expanded remembers decompressed keys. It changes the time that a check takes, never its answer.
var expanded = cache.NewVerifier(cache.NewLRUCache(512))

// Shortcut shows some signatures to be valid more quickly than the library can. It must be safe for concurrent use.
type Shortcut interface {
	// Confirm is true only for signatures that ZIP-215 accepts. False is no verdict.
	Confirm(all []Signed) []bool
	// Missed is told the key of each valid signature that Confirm did not confirm.
	Missed(key Public)
}

var shortcut Shortcut

// UseShortcut is for a program that checks many signatures, before it checks any. Others need not link one.
func UseShortcut(s Shortcut) { shortcut = s }

// recent remembers signatures that were valid, each in the place that its first bytes name. One grant comes
// with many bundles, and in the simulator one proposal is checked by a whole fleet.
var recent [1 << 12]atomic.Pointer[Signed]

// Verify reports whether signature is p's signature of message.
func (p Public) Verify(message canon.Hash, signature Signature) bool {
	signed, place := Signed{p, message, signature}, &recent[int(binary.BigEndian.Uint16(signature[:]))%len(recent)]
	if known := place.Load(); known != nil && *known == signed {
		return true
	}
	valid := verify([]Signed{signed})[0]
	if valid {
		place.Store(&Signed{p, message, signature})
	}
	return valid
}

// Sound reports whether p may be registered. ZIP-215 accepts keys of small order, for which anyone
// can sign, so they are refused at the door instead.
func (p Public) Sound() bool {
	compressed := curve.CompressedEdwardsY(p)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	return err == nil && compressed.IsCanonicalVartime() && !point.IsSmallOrder()
}

// Signed is one signature to check.
type Signed struct {
	Key       Public
	Message   canon.Hash
	Signature Signature
}

// VerifyEach gives the answers of Verify, in less time when most are valid.
func VerifyEach(all []Signed) []bool {
	switch len(all) {
	case 0:
		return nil
	case 1:
		return []bool{all[0].Key.Verify(all[0].Message, all[0].Signature)}
	}
	return verify(all)
}

// verify asks the library about the signatures that no shortcut confirms.
func verify(all []Signed) []bool {
	if shortcut == nil {
		return judge(all)
	}
	valid := shortcut.Confirm(all)
	var open []Signed
	var places []int
	for i := range all {
		if !valid[i] {
			open, places = append(open, all[i]), append(places, i)
		}
	}
	for i, verdict := range judge(open) {
		if valid[places[i]] = verdict; verdict {
			shortcut.Missed(open[i].Key)
		}
	}
	return valid
}

// judge returns the library's verdicts.
func judge(all []Signed) []bool {
	switch len(all) {
	case 0:
		return nil
	case 1:
		s := &all[0]
		return []bool{expanded.VerifyWithOptions(s.Key[:], s.Message[:], s.Signature[:], zip215)}
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(all))
	for i := range all {
		expanded.AddWithOptions(batch, all[i].Key[:], all[i].Message[:], all[i].Signature[:], zip215)
	}
	_, valid := batch.Verify(rand.Reader)
	return valid
}

// MarshalText implements encoding.TextMarshaler.
func (p Public) MarshalText() ([]byte, error) { return canon.Hex(p[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Public) UnmarshalText(text []byte) error { return canon.ParseHex(p[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return canon.Hex(s[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return canon.ParseHex(s[:], text) }
