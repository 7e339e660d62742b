package keys

import (
	"crypto/ed25519"

	"github.com/tidewater-ledger/tidewater/canon"
)

// Signer holds a long-term Ed25519 key, perhaps outside this process: in an HSM, or with a key service.
// *Private is the one that holds it in memory. A Signer is safe for concurrent use.
type Signer interface {
	Public() Public
	// SignMessage returns the signature of RFC 8032, which is the same every time: a repeated rotation must be
	// the same entry, and DeriveSecret the same secret. It must return within seconds. A failure may be passing.
	SignMessage(message []byte) (Signature, error)
}

// SignMessage implements Signer. It never fails.
func (k *Private) SignMessage(message []byte) (Signature, error) {
	return Signature(ed25519.Sign(k[:], message)), nil
}

// DeriveSecret returns a secret for one purpose, which only a key's holder can compute, even if the key cannot be read.
// It is the hash of a signature that is shown to nobody, of a message that nothing else signs.
func DeriveSecret(key Signer, purpose []byte) ([32]byte, error) {
	message := canon.Sum("secret-purpose", purpose)
	signature, err := key.SignMessage(message[:])
	if err != nil {
		return [32]byte{}, err
	}
	return canon.Sum("secret", signature[:]), nil
}
