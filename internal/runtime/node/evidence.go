package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// maxEvidence is how many proofs are kept against one signer. One convicts; a liar can make any number.
const maxEvidence = 8

// evidence is a folder with one JSON file for each equivocation. Only the WAL writer writes to it.
type evidence struct {
	dir     string
	log     *slog.Logger
	damaged *sync.Map // the names that have been warned of
}

func (e evidence) keep(found validator.Equivocation) error {
	names, err := e.names(fmt.Sprintf("validator-%d-", found.Signer))
	if err != nil || len(names) >= maxEvidence {
		return err
	}
	if err := durable.MkdirAll(e.dir, 0o755); err != nil {
		return err
	}
	s := &found.Statements[0]
	path := filepath.Join(e.dir, fmt.Sprintf("validator-%d-%d-%d-%d-%d.json", found.Signer, s.Committee, s.Term, s.Sequence, s.View))
	if old, err := os.ReadFile(path); err == nil && json.Valid(old) {
		return nil // it may be a later program's, and say more
	}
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

// all returns the proofs that hold under a roster. A damaged file must neither accuse anyone nor hide the
// others, so it is passed over, and left for the operator.
func (e evidence) all(roster *ledger.Roster) ([]validator.Equivocation, error) {
	names, err := e.names("")
	all := []validator.Equivocation{}
	for _, name := range names {
		if found, err := e.read(name, roster); err == nil {
			all = append(all, found)
		} else if _, known := e.damaged.LoadOrStore(name, true); !known {
			e.log.Warn("a proof of equivocation does not hold, and is not shown", "file", filepath.Join(e.dir, name), "error", err)
		}
	}
	return all, err
}

func (e evidence) read(name string, roster *ledger.Roster) (found validator.Equivocation, err error) {
	data, err := os.ReadFile(filepath.Join(e.dir, name))
	if err != nil {
		return found, err
	}
	if err := json.Unmarshal(data, &found); err != nil {
		return found, err
	}
	_, err = found.Verify(roster)
	return found, err
}
