package memos

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/keys"
)

// TaggerFolder has a file for each memo key that a gateway has held, with only that key's Tagger. So the gateway knows its own
// transactions again after the key is lost, and a copy of the folder still reads no memo. Nothing in it is ever deleted.
type TaggerFolder struct {
	dir  string
	kept []keys.Tagger
}

// record is the public key, the secret and a checksum.
func record(t keys.Tagger) []byte {
	sum := canon.Sum("tagger", t.Public[:], t.Secret[:])
	return slices.Concat(t.Public[:], t.Secret[:], sum[:])
}

// OpenTaggers returns a folder, and what it holds. It changes nothing.
func OpenTaggers(dir string, log *slog.Logger) (*TaggerFolder, []keys.Tagger, error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	f := &TaggerFolder{dir: dir}
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil {
			return nil, nil, err
		}
		var t keys.Tagger
		if copy(t.Secret[:], data[copy(t.Public[:], data):]); slices.Equal(data, record(t)) {
			f.kept = append(f.kept, t)
		} else {
			log.Warn("ignoring a damaged file", "dir", dir, "file", file.Name())
		}
	}
	return f, slices.Clone(f.kept), nil
}

// Keep adds some Taggers, and writes again any file that has been deleted or damaged.
func (f *TaggerFolder) Keep(held []keys.Tagger) error {
	for _, t := range held {
		if !slices.Contains(f.kept, t) {
			f.kept = append(f.kept, t)
		}
	}
	for _, t := range f.kept {
		path := filepath.Join(f.dir, hex.EncodeToString(t.Public[:]))
		if data, err := os.ReadFile(path); err == nil && slices.Equal(data, record(t)) {
			continue
		}
		if err := durable.MkdirAll(f.dir, 0o700); err != nil {
			return err
		}
		if err := durable.WriteFile(path, record(t), 0o600); err != nil {
			return err
		}
	}
	return nil
}
