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
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/hsm"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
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
// first result. No key is ever deleted but by step 3. For keys in an HSM the files hold URIs, and no key is deleted at all.
type rotations struct {
	file   string
	first  *config.LongTermKey // the key at the start; its successors are kept as it is
	client *client.Client
	log    *slog.Logger

	mu      sync.Mutex
	running *rotation // the last to begin, even if it is done
}

// rotation is steps 2 and 3. It outlives the request that began it.
type rotation struct {
	key  ledger.Key
	next keys.Public
	done chan struct{}
	// Set before done is closed.
	result client.Result
	err    error
}

func (r *rotations) path(suffix string, key ledger.Key) string { return r.file + suffix + key.String() }

// unfinished returns the rotation that is between steps 1 and 3. If there is none, next is nil.
func (r *rotations) unfinished() (key ledger.Key, next keys.Signer, err error) {
	if hsm.IsURI(r.file) {
		return key, nil, nil
	}
	files, err := os.ReadDir(filepath.Dir(r.file))
	for _, file := range files {
		if name, ok := strings.CutPrefix(file.Name(), filepath.Base(r.file)+nextSuffix); ok && key.UnmarshalText([]byte(name)) == nil {
			saved, err := config.LoadLongTermKey(r.path(nextSuffix, key), config.Processor)
			if err != nil {
				return key, nil, err
			}
			return key, watched(saved, r.log), nil
		}
	}
	return key, nil, err
}

// join returns the rotation with this key if it is unfinished, and otherwise, if fresh is set, begins it.
func (r *rotations) join(key ledger.Key, fresh bool) (*rotation, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running != nil && r.running.key == key {
		return r.running, nil
	}
	saved, next, err := r.unfinished()
	switch {
	case err != nil:
		return nil, err
	case next != nil && saved == key:
		return r.run(key, next), nil
	case !fresh:
		return nil, nil
	case hsm.IsURI(r.file):
		return nil, api.Problemf(api.InvalidParameter, "this gateway was given its key as a URI, and has no file in which to name "+
			"the next; start it with the key file that tidewater keygen --pkcs11 wrote")
	case next != nil:
		return nil, api.Problemf(api.RotationUnderWay, "the rotation with key %s is not finished; send that again first", saved)
	}
	if next, err = r.generate(key); err != nil {
		return nil, fmt.Errorf("saving the next key: %w", err)
	}
	return r.run(key, next), nil
}

// run starts step 2. The caller holds mu, or is alone.
func (r *rotations) run(key ledger.Key, next keys.Signer) *rotation {
	begun := &rotation{key: key, next: next.Public(), done: make(chan struct{})}
	r.running = begun
	go func() {
		defer close(begun.done)
		begun.result, begun.err = r.client.Rotate(context.Background(), key, next) // closing the client ends it
		if begun.result.Status == client.Forgotten {
			// An earlier life may have sent the entry. Once the client is the writer, that is logged or void.
			begun.err = r.client.Acquire(context.Background())
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if begun.err == nil {
			begun.err = r.finish(begun)
		}
		if begun.err != nil {
			r.running = nil // so that a retry takes it up again
		}
		r.log.Info("rotation of the long-term key", "key", key, "status", begun.result.Status, "outcome", begun.result.Outcome, "error", begun.err)
	}()
	return begun
}

// finish does step 3, or puts aside a key that the log will never name.
func (r *rotations) finish(done *rotation) error {
	target := r.path(unusedSuffix, done.key)
	posted := done.result.Status == client.Committed && done.result.Outcome == ledger.Posted
	if posted || done.result.Status == client.Forgotten && r.client.Progress().Key == done.next {
		target = r.file
	}
	return durable.Rename(r.path(nextSuffix, done.key), target)
}

// generate does step 1, so that the file appears whole or not at all.
func (r *rotations) generate(key ledger.Key) (keys.Signer, error) {
	next, err := r.first.Successor()
	if err != nil {
		return nil, err
	}
	draft := r.file + ".draft-" + rand.Text()
	if err := next.Write(draft); err != nil {
		return nil, err
	}
	return watched(next, r.log), durable.Rename(draft, r.path(nextSuffix, key))
}

func (g *gateway) rotate(ctx context.Context, in *upload) (*answer[api.Result], error) {
	request, p := receive(g, in, readOnlyKey)
	if p != nil {
		return nil, p
	}
	key := request.Key
	reply := func(result api.Result) *answer[api.Result] {
		result.KeyAsGiven = request.keyAsGiven
		return &answer[api.Result]{result}
	}
	if err := g.client.CheckDates(ledger.Entry{Key: key}); err != nil { // before a file is made for it
		return nil, err
	}
	r, err := g.rotations.join(key, false)
	if err != nil {
		return nil, err
	}
	if r == nil {
		// A repeat of an earlier rotation must not make a fresh key, which would be other contents.
		logged, err := g.client.Receipt(ctx, key)
		switch {
		case err == nil:
			return reply(pastRotation(key, logged)), nil
		case !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrPending):
			return nil, err
		}
		if r, err = g.rotations.join(key, true); err != nil {
			return nil, err
		}
	}
	select {
	case <-ctx.Done():
		return reply(api.Result{Key: key, Status: api.Pending}), nil
	case <-r.done:
		result := g.resultOf(ledger.Rotate, r.result)
		if result.Posted() {
			result.PublicKey = &r.next
		}
		return reply(result), r.err
	}
}

// pastRotation answers a rotation whose key is logged already.
func pastRotation(key ledger.Key, logged *proof.Receipt) api.Result {
	if logged.Entry.Kind != ledger.Rotate {
		return api.Result{Key: key, Status: api.Conflict}
	}
	result := api.Result{
		Key: key, Status: api.Committed, Position: logged.Position, Outcome: logged.Outcome.String(), Time: timeOf(logged.Time),
	}
	if result.Posted() {
		result.PublicKey = (*keys.Public)(logged.Entry.Body)
	}
	return result
}
