// Package rotation replaces a processor's long-term key, in the log and in its file.
package rotation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/hsm"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Names beside the key file. Each but the lock's is followed by the key of the rotation's entry.
const (
	nextSuffix      = ".next-"
	fromSuffix      = ".from-"      // the public key that the rotation replaces
	unusedSuffix    = ".unused-"    // a next key that the log does not name
	displacedSuffix = ".displaced-" // what the key file held, unless that was the replaced key and the next has all its memo keys
	lockSuffix      = ".lock"
)

// lockPatience is how long a gateway waits for another that shares its key file.
const lockPatience = 10 * time.Second

// roomEvery is how soon a rotation asks a busy client again. It is short, since payments compete for the same room.
const roomEvery = 10 * time.Millisecond

// lookEvery is how soon it repeats a look-up that a busy client has refused.
const lookEvery = 500 * time.Millisecond

// errOvertaken ends a rotation whose old key has been replaced by other means.
var errOvertaken = errors.New("the log has another key than the rotation began with, so that is put aside")

// KeyFile replaces the processor's key file. A private key cannot be recomputed, so whichever the log
// may name is on disk at every moment:
//
//  1. The next key is synced to FILE.next-KEY, where KEY names the entry. Before it, FILE.from-KEY says which it replaces.
//  2. The entry is submitted, unless the log has neither of the two keys any more.
//  3. If the log then has the next key, that file is renamed to FILE. Otherwise it is put aside.
//
// A start that finds the files of step 1 goes on from step 2, and so learns the entry's first result. Step 3 deletes the
// key that was replaced, if the next has all its memo keys, and no other is ever deleted. Gateways may share FILE, so
// steps 1 and 3 hold a lock. For keys in an HSM the files hold URIs, and no key is deleted at all.
type KeyFile struct {
	file   string
	first  *config.LongTermKey // the key at the start
	client *client.Client
	log    *slog.Logger

	// The rotation that Open found unfinished, if resumedNext is not nil.
	resumed     ledger.Key
	resumedNext *watchedKey

	mu      sync.Mutex
	running *rotation             // the last to begin, even if it is done
	later   []*config.LongTermKey // the next keys of all that have begun
	present *config.LongTermKey   // the last of those that the log has named, if any
}

// rotation is steps 2 and 3. It outlives the request that began it.
type rotation struct {
	key    ledger.Key
	next   keys.Public
	secret *config.LongTermKey
	done   chan struct{}
	// Set before done is closed.
	result client.Result
	err    error
}

// Open looks for an unfinished rotation beside the file that a key was loaded from.
func Open(file string, key *config.LongTermKey, log *slog.Logger) (r *KeyFile, err error) {
	r = &KeyFile{file: file, first: key, log: log}
	if target, err := filepath.EvalSymlinks(file); err == nil { // or a rotation would replace only the link
		r.file = target
	}
	r.dropSpent()
	r.resumed, r.resumedNext, err = r.unfinished()
	return r, err
}

// Signers returns the keys to open a client with. Unless a rotation was unfinished at the start, or has begun since, next is nil.
func (r *KeyFile) Signers() (present, next keys.Signer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.later) > 0 {
		next = watched(r.later[len(r.later)-1], r.log)
	} else if r.resumedNext != nil {
		next = r.resumedNext
	}
	return watched(cmp.Or(r.present, r.first), r.log), next
}

// Start takes the client that has those keys, and goes on with an unfinished rotation.
func (r *KeyFile) Start(c *client.Client) {
	r.client = c
	if r.resumedNext != nil {
		r.run(r.resumed, r.resumedNext)
	}
}

func (r *KeyFile) path(suffix string, key ledger.Key) string { return r.file + suffix + key.String() }

// unfinished returns the rotation that is between steps 1 and 3. If there is none, next is nil.
func (r *KeyFile) unfinished() (key ledger.Key, next *watchedKey, err error) {
	if hsm.IsURI(r.file) {
		return key, nil, nil
	}
	files, err := os.ReadDir(filepath.Dir(r.file))
	if err != nil && r.checkWritable() != nil { // no rotation can have begun there
		return key, nil, nil
	}
	for _, file := range files {
		if name, ok := strings.CutPrefix(file.Name(), filepath.Base(r.file)+nextSuffix); ok && key.UnmarshalText([]byte(name)) == nil {
			saved, err := config.LoadLongTermKey(r.path(nextSuffix, key), config.Processor)
			if err != nil {
				return key, nil, err
			}
			if _, err := saved.Memo(); err != nil { // the log may name it already
				return key, nil, err
			}
			return key, watched(saved, r.log), nil
		}
	}
	return key, nil, err
}

func (r *KeyFile) checkWritable() error { return unix.Access(filepath.Dir(r.file), unix.W_OK) }

// join returns the rotation with this key if it is unfinished, and otherwise, if fresh is set, begins it.
func (r *KeyFile) join(ctx context.Context, key ledger.Key, fresh bool) (*rotation, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running != nil && r.running.key == key {
		return r.running, nil
	}
	if hsm.IsURI(r.file) && fresh {
		return nil, api.Problemf(api.InvalidParameter, "this gateway was given its key as a URI, and has no file in which to name "+
			"the next; start it with the key file that tidewater keygen --pkcs11 wrote")
	}
	if fresh {
		if err := r.checkWritable(); err != nil {
			return nil, api.Problemf(api.InvalidParameter, "the next key could not be saved beside %s: %v; "+
				"rotate at a gateway that can write the folder of its key", r.file, err)
		}
		unlock, err := r.lock()
		if err != nil {
			return nil, err
		}
		defer unlock()
	}
	if err := call.BrokenOff(ctx); err != nil { // it may have waited for the locks, and nothing stops a rotation that has begun
		return nil, err
	}
	saved, next, err := r.unfinished()
	switch {
	case err != nil:
		return nil, err
	case next != nil && saved == key:
		return r.run(key, next), nil
	case !fresh:
		return nil, nil
	case next != nil:
		return nil, api.Problemf(api.RotationUnderWay, "the rotation with key %s is not finished; send that again first", saved)
	}
	if r.mounted() {
		return nil, api.Problemf(api.InvalidParameter, "%s is mounted by itself, so the next key could not take its place; "+
			"mount its folder instead, and start the gateway again", r.file)
	}
	if next, err = r.generate(key, r.client.Progress().Key); err != nil {
		return nil, fmt.Errorf("saving the next key: %w", err)
	}
	return r.run(key, next), nil
}

// mounted reports whether the key file is a mount point, as a container's often is. Step 3 would then fail, and leave the
// only copy of the logged key in a folder that may go with the container. No hard link crosses a mount. The caller holds the lock.
func (r *KeyFile) mounted() bool {
	probe := r.file + ".probe"
	_ = os.Remove(probe) // a crash may have left it
	defer os.Remove(probe)
	return errors.Is(os.Link(r.file, probe), syscall.EXDEV)
}

// lock keeps other gateways from changing the files.
func (r *KeyFile) lock() (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
	defer cancel()
	lock := flock.New(r.file + lockSuffix)
	if _, err := lock.TryLockContext(ctx, 10*time.Millisecond); err != nil {
		return nil, fmt.Errorf("locking %s: %w", lock.Path(), err)
	}
	return func() { _ = lock.Unlock() }, nil
}

// run starts step 2. The caller holds mu, or is alone.
func (r *KeyFile) run(key ledger.Key, next *watchedKey) *rotation {
	begun := &rotation{key: key, next: next.Public(), secret: next.LongTermKey, done: make(chan struct{})}
	r.running, r.later = begun, append(r.later, next.LongTermKey)
	go func() {
		defer close(begun.done)
		ctx := context.Background() // closing the client ends it
		// The files would have the next start go on, long after anyone expects it. So a busy client only delays the step.
		for begun.err = r.submit(ctx, begun, next); isBusy(begun.err); begun.err = r.submit(ctx, begun, next) {
			time.Sleep(roomEvery)
		}
		if begun.err == nil || errors.Is(begun.err, errOvertaken) {
			begun.err = cmp.Or(r.finish(ctx, begun), begun.err)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if begun.err != nil && r.running == begun {
			r.running = nil // so that a retry takes it up again
		}
		r.log.Info("rotation of the long-term key", "key", key, "status", begun.result.Status, "outcome", begun.result.Outcome, "error", begun.err)
	}()
	return begun
}

// isBusy reports whether a call of the client may succeed if it is only made again.
func isBusy(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrFeedStuck) || errors.Is(err, client.ErrSwitchNeeded)
}

// loggedKey returns the long-term key that the log gives the processor, at or after the rotation if that is logged.
func (r *KeyFile) loggedKey(ctx context.Context, key ledger.Key) (keys.Public, error) {
	for {
		_, err := r.client.Lookup(ctx, key)
		if isBusy(err) {
			time.Sleep(lookEvery)
			continue
		}
		if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrForgotten) {
			return keys.Public{}, err
		}
		if at := r.client.Progress(); at.State != client.Learning {
			return at.Key, nil
		}
	}
}

// from returns the key that a rotation replaces, or zero if that is not on record.
func (r *KeyFile) from(key ledger.Key) (from keys.Public, err error) {
	text, err := os.ReadFile(r.path(fromSuffix, key))
	if errors.Is(err, os.ErrNotExist) || err == nil && json.Unmarshal(text, &from) != nil {
		return keys.Public{}, nil
	}
	return from, err
}

// submit does step 2. Signed by a later key, the entry would replace one that nobody has asked to replace.
func (r *KeyFile) submit(ctx context.Context, begun *rotation, next keys.Signer) error {
	from, err := r.from(begun.key)
	if err != nil {
		return err
	}
	logged, err := r.loggedKey(ctx, begun.key)
	if err != nil {
		return err
	}
	if from != (keys.Public{}) && logged != from && logged != begun.next {
		return errOvertaken // no key comes back, so an entry that the old one signed cannot post any more
	}
	begun.result, err = r.client.Rotate(ctx, begun.key, next)
	if begun.result.Status == client.Forgotten {
		// An earlier life may have sent the entry. Once the client is the writer, that is logged or void.
		return r.client.Acquire(ctx)
	}
	return err
}

// finish does step 3. It goes by what the files hold, since another gateway may have done the step already.
func (r *KeyFile) finish(ctx context.Context, done *rotation) error {
	logged, err := r.loggedKey(ctx, done.key)
	if err != nil {
		return err
	}
	return r.settle(done, logged)
}

func (r *KeyFile) settle(done *rotation, logged keys.Public) error {
	if logged == done.next {
		r.mu.Lock()
		r.present = done.secret
		r.mu.Unlock()
	}
	unlock, err := r.lock()
	if err != nil {
		return err
	}
	defer unlock()
	next, unused := r.path(nextSuffix, done.key), r.path(unusedSuffix, done.key)
	saved, err := config.ReadPublicKey(next, config.Processor)
	switch {
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return err
	case saved != done.next && logged == done.next && holds(unused, done.next):
		return r.install(done.key, unused)
	case saved != done.next && logged == done.next && !holds(r.file, done.next):
		return fmt.Errorf("the log has the key %x, but %s no longer holds it", logged, next)
	case saved != done.next:
		return nil
	case logged == done.next:
		err = r.install(done.key, next)
	default:
		err = durable.Rename(next, freeName(unused))
	}
	if err == nil {
		_ = os.Remove(r.path(fromSuffix, done.key)) // it means nothing without the next key
	}
	return err
}

// copyTo copies the key file, and returns the copy's name. An earlier try may have left its draft, which nothing may write over.
func (r *KeyFile) copyTo(name string) (string, error) {
	text, err := os.ReadFile(r.file)
	if err != nil {
		return name, err
	}
	draft, err := os.ReadFile(name + ".new")
	if gone := errors.Is(err, os.ErrNotExist) || err == nil && bytes.HasPrefix(text, draft) && os.Remove(name+".new") == nil; !gone {
		name += "-" + rand.Text()
	}
	return name, durable.WriteFile(name, text, 0o600)
}

// install renames a file to the key file. Someone may have put another key there, so what it held is kept unless that
// turns out to be the key that was replaced, and is of no more use.
func (r *KeyFile) install(key ledger.Key, source string) error {
	kept := freeName(r.path(displacedSuffix, key))
	err := os.Link(r.file, kept) // unlike a copy, a link also gets what is written to the file from now on
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		kept, err = r.copyTo(kept)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := durable.SyncDir(filepath.Dir(kept)); err != nil {
		return err
	}
	if err := durable.Rename(source, r.file); err != nil {
		return err
	}
	if _, err := os.Lstat(kept); !r.dropIfSpent(key, kept) && err == nil {
		r.log.Warn("the key file may have held a key or a memo key that the next one lacks, so it is kept", "file", kept)
	}
	return nil
}

// dropSpent deletes the replaced keys that a crash in step 3 has left. If it fails, they are only keys that the log refuses.
func (r *KeyFile) dropSpent() {
	files, _ := os.ReadDir(filepath.Dir(r.file))
	for _, file := range files {
		var key ledger.Key
		if name, ok := strings.CutPrefix(file.Name(), filepath.Base(r.file)+displacedSuffix); !ok || key.UnmarshalText([]byte(name)) != nil {
			continue
		}
		if unlock, err := r.lock(); err == nil {
			r.dropIfSpent(key, r.path(displacedSuffix, key))
			unlock()
		}
	}
}

// dropIfSpent returns what isSpent does. The caller holds the lock.
func (r *KeyFile) dropIfSpent(key ledger.Key, file string) (spent bool) {
	if spent = r.isSpent(key, file); spent && os.Remove(file) == nil {
		_ = durable.SyncDir(filepath.Dir(file))
	}
	return spent
}

// isSpent reports whether a file is known to hold just the key that a rotation has replaced, and memo keys that the key file has too.
func (r *KeyFile) isSpent(key ledger.Key, file string) bool {
	from, fromErr := r.from(key)
	old, oldErr := config.LoadLongTermKey(file, config.Processor)
	next, nextErr := config.LoadLongTermKey(r.file, config.Processor)
	return errors.Join(fromErr, oldErr, nextErr) == nil && old.Public() == from && next.ReadsMemosOf(old)
}

// holds reports whether a file can be read, and has that key.
func holds(file string, key keys.Public) bool {
	found, err := config.ReadPublicKey(file, config.Processor)
	return err == nil && found == key
}

// freeName returns the name, or another like it if that may be taken.
func freeName(name string) string {
	if _, err := os.Lstat(name); !errors.Is(err, os.ErrNotExist) {
		return name + "-" + rand.Text()
	}
	return name
}

// held returns the key with a public half, or nil if this gateway has never had it. The caller holds mu.
func (r *KeyFile) held(public keys.Public) *config.LongTermKey {
	for _, key := range append([]*config.LongTermKey{r.first}, r.later...) {
		if key.Public() == public {
			return key
		}
	}
	return nil
}

// generate does step 1, so that the file appears whole or not at all.
func (r *KeyFile) generate(key ledger.Key, logged keys.Public) (*watchedKey, error) {
	present := r.held(logged)
	if present == nil { // the successor of any other would lack its memo key
		return nil, api.Problemf(api.WrongKey, "the log has another key than this gateway, so no rotation was begun; "+
			"give it the present key file, and start it again")
	}
	next, err := present.Successor()
	if err != nil {
		return nil, err
	}
	if err := durable.WriteJSON(r.path(fromSuffix, key), logged, 0o600); err != nil {
		return nil, err
	}
	draft := r.file + ".draft-" + rand.Text()
	if err := next.Write(draft); err != nil {
		return nil, err
	}
	return watched(next, r.log), durable.Rename(draft, r.path(nextSuffix, key))
}
