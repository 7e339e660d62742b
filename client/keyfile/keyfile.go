// Package keyfile loads a processor's long-term key, genesis and anchor for client.Options. It stands apart from package client, so that a
// program that brings its own keys.Signer does not link PKCS#11.
package keyfile

import (
	"errors"
	"io/fs"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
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

// LoadNetwork reads a genesis file, and the anchor that tidewater anchor saves beside it, for Options.Genesis and Options.Landmark.
// The anchor is nil if there is no such file.
func LoadNetwork(genesisFile string) (*ledger.Genesis, *proof.Anchor, error) {
	genesis, err := config.LoadGenesis(genesisFile)
	if err != nil {
		return nil, nil, err
	}
	trust, err := anchors.Read(proof.TrustGenesis(ledger.NewRoster(genesis)), anchors.Beside(genesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return genesis, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	return genesis, trust.Anchor(), nil
}
