package client

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// MemoKeyOf returns the memo key that goes with a long-term key. A key from package keyfile knows it even after a rotation
// under protocol 3, which keeps the one before.
func MemoKeyOf(key keys.Signer) (*keys.MemoPrivate, error) {
	all, err := keys.MemoKeysOf(key)
	if err != nil {
		return nil, err
	}
	return all[0], nil
}

// heldKeys are the processor's own memo keys. Deriving one may take an HSM, so that waits until it is needed, and never holds up the loop.
type heldKeys struct {
	sync.Mutex
	keys    []*keys.MemoPrivate
	derived int // of Client.signers
}

// OwnMemoKeys returns the key with which the processor encrypts, and then the others that the client holds. If one cannot
// be derived, the rest come with the error, and are fit only for reading.
func (c *Keyring) OwnMemoKeys() ([]*keys.MemoPrivate, error) {
	c.mu.Lock()
	signers, index := c.signers, c.indexMemoKeys()
	c.mu.Unlock()
	held := &c.held
	held.Lock()
	defer held.Unlock()
	for ; held.derived < len(signers) && (len(held.keys) == 0 || len(index.changes) > 0); held.derived++ {
		more, err := keys.MemoKeysOf(signers[held.derived])
		if err != nil {
			return slices.Clone(held.keys), fmt.Errorf("deriving the memo key: %w", err)
		}
		for _, key := range more {
			if indexOfKey(held.keys, key.Public()) < 0 {
				held.keys = append(held.keys, key)
			}
		}
	}
	own := slices.Clone(held.keys)
	if logged := index.places[c.options.Processor]; len(logged) > 0 {
		present := max(indexOfKey(own, index.changes[logged[len(logged)-1]].Key), 0)
		own[0], own[present] = own[present], own[0]
	}
	return own, nil
}

func indexOfKey(among []*keys.MemoPrivate, public keys.MemoPublic) int {
	return slices.IndexFunc(among, func(key *keys.MemoPrivate) bool { return key.Public() == public })
}

// MemoKeys returns the memo keys that a processor is known to have had, from the last one back. An unknown processor has none.
func (c *Keyring) MemoKeys(p ledger.ProcessorID) []keys.MemoPublic {
	c.mu.Lock()
	index := c.indexMemoKeys()
	c.mu.Unlock()
	return append(index.keysAt(index.places[p]), c.Roster().MemoKeys(p)...)
}

// memoIndex has the places of each processor's changes, so that one's many keys cost nothing for another's memos. It never changes.
type memoIndex struct {
	changes ledger.MemoChanges
	places  map[ledger.ProcessorID][]int
}

// indexMemoKeys needs mu.
func (c *Keyring) indexMemoKeys() *memoIndex {
	changes := c.memoChanges
	if x := c.memoIndex; x == nil || len(x.changes) != len(changes) || len(changes) > 0 && &x.changes[0] != &changes[0] {
		c.memoIndex = &memoIndex{changes, map[ledger.ProcessorID][]int{}}
		for i, change := range changes {
			c.memoIndex.places[change.Processor] = append(c.memoIndex.places[change.Processor], i)
		}
	}
	return c.memoIndex
}

// keysAt returns the keys at some places, from the last one back.
func (x *memoIndex) keysAt(places []int) (given []keys.MemoPublic) {
	for _, i := range slices.Backward(places) {
		given = append(given, x.changes[i].Key)
	}
	return given
}

// memoCount says that so many changes of memo keys had been logged by a position.
type memoCount struct {
	position uint64
	changes  int
}

// formerMemoKeys is how often a processor may have changed its key between the encryption of a memo and its logging.
const formerMemoKeys = 32

// memoHistory is a History that bounds the number of changes at a position, from below and from above.
type memoHistory interface {
	MemoChangesBefore(position uint64) int
	MemoChangesThrough(position uint64) int
}

// MemoKeysAt is MemoKeys without those that are known to have been replaced long before a position, or made long after. A processor can have thousands,
// and a memo that cannot be read costs a key agreement for each that is tried.
func (c *Keyring) MemoKeysAt(p ledger.ProcessorID, position uint64) []keys.MemoPublic {
	c.mu.Lock()
	index, counts := c.indexMemoKeys(), c.memoCounts
	c.mu.Unlock()
	changes, places := index.changes, index.places[p]
	before, through := 0, len(changes)
	if i := sort.Search(len(counts), func(i int) bool { return counts[i].position >= position }); i > 0 {
		before = min(counts[i-1].changes, len(changes))
	}
	if h, knows := c.options.History.(memoHistory); knows && len(places) > formerMemoKeys {
		before, through = max(before, min(h.MemoChangesBefore(position), through)), min(h.MemoChangesThrough(position), through)
	}
	places = places[:min(sort.SearchInts(places, max(before, through))+formerMemoKeys, len(places))]
	if former := sort.SearchInts(places, before); former > formerMemoKeys {
		return index.keysAt(places[former-formerMemoKeys:])
	}
	return append(index.keysAt(places), c.Roster().MemoKeys(p)...)
}

// countMemoKeys notes how many changes the present has. It needs mu.
func (c *Keyring) countMemoKeys() {
	n := len(c.memoCounts)
	if c.progress.State != Learning && (n == 0 || c.memoCounts[n-1].changes < len(c.memoChanges)) {
		c.memoCounts = append(c.memoCounts, memoCount{max(c.progress.Position, c.memoThrough), len(c.memoChanges)})
	}
}

// AwaitMemoKeys returns once MemoKeys has all that were logged up to a position. It has those of the feed's news already.
func (c *Keyring) AwaitMemoKeys(ctx context.Context, position uint64) error {
	return c.until(ctx, func() bool { return c.memoThrough >= position })
}

// AwaitPresentMemoKeys returns once MemoKeys has those of all rotations that had settled before the call, which is nearly always at
// once. Only one who encrypts memos without the client needs it.
func (c *Keyring) AwaitPresentMemoKeys(ctx context.Context) error {
	if position, near := c.nearPresent(); near {
		return c.AwaitMemoKeys(ctx, position)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	present, err := c.awaitPresent(ctx)
	if err != nil {
		return err
	}
	return c.AwaitMemoKeys(ctx, present)
}

// AwaitSettled returns once no processor's client can miss a memo key that was logged at a time, in Unix nanoseconds: any that is
// still behind that knows it, and encrypts nothing. That takes about 3 s, and Rotate includes it.
func (c *Keyring) AwaitSettled(ctx context.Context, logged int64) error {
	return c.until(ctx, func() bool { return c.progress.Time > logged+int64(c.memoLag) })
}
