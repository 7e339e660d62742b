package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/config"
	"github.com/tidewater-ledger/tidewater/internal/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Names beside the key file. Each is followed by the key of the rotation's entry.
const (
	nextSuffix   = ".next-"
	unusedSuffix = ".unused-"
)

// rotations replaces the processor's key file. A private key cannot be recomputed, so whichever the log
// may name is on disk at every moment:
//
//  1. The next key is synced to FILE.next-KEY, where KEY names the entry.
//  2. The entry is submitted.
//  3. Once it is posted, that file is renamed to FILE.
//
// A start that finds the file of step 1 goes on from step 2. It makes the same entry, and so learns its
// first result. No key is ever deleted but by step 3.
type rotations struct {
	ctx    context.Context // the gateway's, because a rotation outlives the request that began it
	file   string
	rotate func(context.Context, ledger.Key, *keys.Private) (client.Result, error)
	log    *slog.Logger

	mu      sync.Mutex
	current *rotation
}

type rotation struct {
	key  ledger.Key
	next keys.Public
	done chan struct{}
	// Set before done is closed.
	result client.Result
	err    error
}

func (r *rotations) path(suffix string, key ledger.Key) string { return r.file + suffix + key.String() }

// resume takes up a rotation that a crash interrupted.
func (r *rotations) resume() error {
	key, found, err := r.unfinished()
	if found {
		_, err = r.begin(key)
	}
	return err
}

func (r *rotations) unfinished() (key ledger.Key, found bool, err error) {
	files, err := os.ReadDir(filepath.Dir(r.file))
	for _, file := range files {
		if name, ok := strings.CutPrefix(file.Name(), filepath.Base(r.file)+nextSuffix); ok && key.UnmarshalText([]byte(name)) == nil {
			return key, true, nil
		}
	}
	return key, false, err
}

// join returns the rotation with this key, if it is the last that this process began.
func (r *rotations) join(key ledger.Key) *rotation {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current != nil && r.current.key == key && !r.current.failed() {
		return r.current
	}
	return nil
}

func (r *rotation) failed() bool {
	select {
	case <-r.done:
		return r.err != nil
	default:
		return false
	}
}

// begin starts or takes up the rotation with this key.
func (r *rotations) begin(key ledger.Key) (*rotation, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current != nil && r.current.key == key && !r.current.failed() {
		return r.current, nil
	}
	other, found, err := r.unfinished()
	if found && other != key {
		return nil, api.Problemf(api.RotationUnderWay, "the rotation with key %s is not finished; send that again first", other)
	} else if err == nil && !found {
		err = r.generate(key)
	}
	if err != nil {
		return nil, fmt.Errorf("saving the next key: %w", err)
	}
	next, err := config.LoadKey(r.path(nextSuffix, key), config.Processor)
	if err != nil {
		return nil, err
	}
	begun := &rotation{key: key, next: next.Public(), done: make(chan struct{})}
	r.current = begun
	go func() {
		defer close(begun.done)
		if begun.result, begun.err = r.rotate(r.ctx, key, next.Private()); begun.err == nil {
			begun.err = r.finish(begun)
		}
		r.log.Info("rotation of the long-term key", "key", key, "status", begun.result.Status, "outcome", begun.result.Outcome, "error", begun.err)
	}()
	return begun, nil
}

func (r *rotations) finish(done *rotation) error {
	target := r.path(unusedSuffix, done.key)
	if done.result.Status == client.Committed && done.result.Outcome == ledger.Posted {
		target = r.file
	}
	return renameDurably(r.path(nextSuffix, done.key), target)
}

// generate does step 1, so that the file appears whole or not at all.
func (r *rotations) generate(key ledger.Key) error {
	draft := r.file + ".draft-" + rand.Text()
	if err := config.NewKey(config.Processor).Write(draft); err != nil {
		return err
	}
	return renameDurably(draft, r.path(nextSuffix, key))
}

func renameDurably(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (g *gateway) rotate(ctx context.Context, in *upload) (*answer[api.Result], error) {
	key, p := receive(g, in, readOnlyKey)
	if p != nil {
		return nil, p
	}
	r := g.rotations.join(key)
	if r == nil {
		// A repeat of an earlier rotation must not make a fresh key, which would be other contents.
		logged, err := g.client.Receipt(ctx, key)
		switch {
		case err == nil:
			return &answer[api.Result]{pastRotation(key, logged.Entry, logged.Position, logged.Outcome)}, nil
		case !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrPending):
			return nil, err
		}
		if r, err = g.rotations.begin(key); err != nil {
			return nil, err
		}
	}
	select {
	case <-ctx.Done():
		return &answer[api.Result]{api.Result{Key: key, Status: api.Pending}}, nil
	case <-r.done:
		result := g.resultOf(ledger.Rotate, r.result)
		if result.Posted() {
			result.PublicKey = &r.next
		}
		return &answer[api.Result]{result}, r.err
	}
}

// pastRotation answers a rotation whose key is logged already.
func pastRotation(key ledger.Key, logged ledger.Entry, position uint64, outcome ledger.Outcome) api.Result {
	if logged.Kind != ledger.Rotate {
		return api.Result{Key: key, Status: api.Conflict}
	}
	result := api.Result{Key: key, Status: api.Committed, Position: position, Outcome: outcome.String()}
	if result.Posted() {
		result.PublicKey = (*keys.Public)(logged.Body)
	}
	return result
}
