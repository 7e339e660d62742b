package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/durable"
	"github.com/tidewater-ledger/tidewater/internal/validator"
)

// maxEvidence is how many proofs are kept against one signer. One convicts; a liar can make any number.
const maxEvidence = 8

// evidence is a folder with one JSON file for each equivocation. Only the scribe writes to it.
type evidence struct{ dir string }

func (e evidence) keep(found validator.Equivocation) error {
	names, err := e.names(fmt.Sprintf("validator-%d-", found.Signer))
	if err != nil || len(names) >= maxEvidence {
		return err
	}
	if err := os.MkdirAll(e.dir, 0o755); err != nil {
		return err
	}
	s := &found.Statements[0]
	path := filepath.Join(e.dir, fmt.Sprintf("validator-%d-%d-%d-%d-%d.json", found.Signer, s.Committee, s.Term, s.Sequence, s.View))
	return errors.Join(durable.WriteJSON(path, found, 0o644), durable.SyncDir(filepath.Dir(e.dir)))
}

func (e evidence) names(prefix string) (names []string, err error) {
	entries, err := os.ReadDir(e.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, prefix) && strings.HasSuffix(name, ".json") {
			names = append(names, name)
		}
	}
	return names, err
}

func (e evidence) all() ([]validator.Equivocation, error) {
	names, err := e.names("")
	if err != nil {
		return nil, err
	}
	all := make([]validator.Equivocation, len(names))
	for i, name := range names {
		data, err := os.ReadFile(filepath.Join(e.dir, name))
		if err == nil {
			err = json.Unmarshal(data, &all[i])
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return all, nil
}
