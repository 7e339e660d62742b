package tokens

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Revoked is the tokens that the log has revoked, or is to. It is safe for concurrent use.
//
// Its folder has an empty file for each that is logged, so copies of it can be restored over each other. The log has them all, but a
// gateway gives out its stored events before it has reached the log.
type Revoked struct {
	dir    string
	logged sync.Map // a bool for each ledger.User
	saving sync.Mutex
	added  atomic.Pointer[func()]
}

// OpenRevoked reads a folder, which need not exist yet.
func OpenRevoked(dir string) (*Revoked, error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	r := &Revoked{dir: dir}
	for _, file := range files {
		if id, err := ledger.ParseUser(file.Name()); err == nil {
			r.logged.Store(id, true)
		}
	}
	return r, nil
}

// Has reports whether a token is revoked, in the log or not.
func (r *Revoked) Has(id ledger.User) bool {
	_, found := r.logged.Load(id)
	return found
}

// Want revokes a token here, until the log has.
func (r *Revoked) Want(id ledger.User) { r.logged.LoadOrStore(id, false) }

// Add notes that the log has revoked a token, and saves that.
func (r *Revoked) Add(id ledger.User) {
	r.logged.Store(id, true)
	if added := r.added.Load(); added != nil {
		(*added)()
	}
	_ = r.save(id) // Save tries again, and reports it
}

// OnAdd has Add call a function, once the token is refused.
func (r *Revoked) OnAdd(added func()) { r.added.Store(&added) }

// Unlogged returns the tokens that the log is yet to revoke.
func (r *Revoked) Unlogged() []ledger.User { return r.all(false) }

func (r *Revoked) all(logged bool) (ids []ledger.User) {
	for id, is := range r.logged.Range {
		if is == logged {
			ids = append(ids, id.(ledger.User))
		}
	}
	return ids
}

// Save writes each file that is missing, as after the folder was emptied.
func (r *Revoked) Save() error {
	for _, id := range r.all(true) {
		if err := r.save(id); err != nil {
			return err
		}
	}
	return nil
}

func (r *Revoked) save(id ledger.User) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	path := filepath.Join(r.dir, id.String())
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := durable.MkdirAll(r.dir, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, nil, 0o600)
}
