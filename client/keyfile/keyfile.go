// Package keyfile loads a processor's long-term key for client.Options.Key. It stands apart from package client, so that a
// program that brings its own keys.Signer does not link PKCS#11.
package keyfile

import (
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
)

// Load opens the key of a processor, or of the clearing authority. name is whatever a gateway takes as --key-file: a file that
// tidewater keygen, dev or rotate-key has written, or a PKCS#11 URI. A file that other users can read is refused.
// The key brings its memo key with it, and those that rotations have replaced.
func Load(name string) (keys.Signer, error) {
	key, err := config.LoadLongTermKey(name, config.Processor)
	if err != nil {
		return nil, err
	}
	return key, nil
}
