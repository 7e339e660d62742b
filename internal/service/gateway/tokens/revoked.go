package tokens

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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
	dir      string
	logged   sync.Map // a set of ledger.User
	wanted   sync.Map // for each ledger.User, the ledger.Users who have asked for its revocation
	aliases  sync.Map // for each limited token that has been shown, its other ID
	wanting  sync.Mutex
	saving   sync.Mutex
	unsynced bool // the folder has changed since its last sync
	added    atomic.Pointer[func()]
}

// Owner stands for whoever can change the gateway's files. It is no token, so it is never revoked.
var Owner ledger.User

// OpenRevoked reads a folder, which need not exist yet. Only the log can say that it has them, since a restart order may have taken one back.
func OpenRevoked(dir string) (*Revoked, error) {
	saved, err := savedIn(dir)
	if err != nil {
		return nil, err
	}
	r := &Revoked{dir: dir}
	for id := range saved {
		r.Want(id, Owner)
	}
	return r, nil
}

// Has reports whether a token is revoked, in the log or not.
func (r *Revoked) Has(id ledger.User) bool {
	mayAsk := func(by ledger.User) bool { return !r.isStopped(by) }
	return slices.ContainsFunc(r.askers(id), mayAsk) || slices.ContainsFunc(r.askers(r.aliasOf(id)), mayAsk) || r.isStopped(id)
}

// aliasOf returns the start of a token's plain hash. That is its ID unless it has limits, and revokes it in either case. Only
// the token itself gives that hash, but a gateway has nothing of a token's to withdraw until it has been shown it.
func (r *Revoked) aliasOf(id ledger.User) ledger.User {
	if alias, found := r.aliases.Load(id); found {
		return alias.(ledger.User)
	}
	return id
}

func (r *Revoked) isStopped(id ledger.User) bool { return r.isLogged(id) || r.isLogged(r.aliasOf(id)) }

func (r *Revoked) isLogged(id ledger.User) bool {
	_, found := r.logged.Load(id)
	return found
}

func (r *Revoked) askers(id ledger.User) ledger.Users {
	found, _ := r.wanted.Load(id)
	askers, _ := found.(ledger.Users)
	return askers
}

// Want revokes a token here, until the log has. That is undone if the log first revokes the token that asks, which may be stolen
// and revoked already, without this gateway knowing.
func (r *Revoked) Want(id, by ledger.User) {
	if by == id || r.aliasOf(by) == id {
		by = Owner
	}
	r.wanting.Lock()
	defer r.wanting.Unlock()
	if askers := r.askers(id); !slices.Contains(askers, by) {
		r.wanted.Store(id, append(slices.Clip(askers), by))
	}
}

// Add notes that the log has revoked some tokens, and saves that.
func (r *Revoked) Add(ids ...ledger.User) {
	for _, id := range ids {
		r.logged.Store(id, true)
	}
	if added := r.added.Load(); added != nil {
		(*added)()
	}
	_ = r.Save() // the next call tries again, and reports it
}

// OnAdd has Add call a function, once the tokens are refused.
func (r *Revoked) OnAdd(added func()) { r.added.Store(&added) }

// Unlogged returns the tokens that the log is yet to revoke, by who has asked for that.
func (r *Revoked) Unlogged() map[ledger.User]ledger.Users {
	ids := map[ledger.User]ledger.Users{}
	for key, askers := range r.wanted.Range {
		for _, by := range askers.(ledger.Users) {
			if id := key.(ledger.User); !r.isLogged(id) && !r.isStopped(by) {
				ids[by] = append(ids[by], id)
			}
		}
	}
	return ids
}

// Save makes each file that is missing, as after the folder was emptied. They have no contents, so one sync serves for all.
func (r *Revoked) Save() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	saved, err := savedIn(r.dir)
	if err != nil {
		return err
	}
	for id := range r.logged.Range {
		if id := id.(ledger.User); !saved[id] {
			r.unsynced = true
			if err := cmp.Or(durable.MkdirAll(r.dir, 0o700), os.WriteFile(filepath.Join(r.dir, id.String()), nil, 0o600)); err != nil {
				return err
			}
		}
	}
	if r.unsynced {
		err = durable.SyncDir(r.dir)
		r.unsynced = err != nil
	}
	return err
}

func savedIn(dir string) (map[ledger.User]bool, error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ids := make(map[ledger.User]bool, len(files))
	for _, file := range files {
		if id, err := ledger.ParseUser(file.Name()); err == nil {
			ids[id] = true
		}
	}
	return ids, nil
}
