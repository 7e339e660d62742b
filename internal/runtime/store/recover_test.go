package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Bookmarks fall before the first checkpoint, during scans and at their ends. Each must give the very state
// that execution gave, so that the next blocks lead to the same headers and checkpoints.
func TestEveryBookmarkGivesTheStateThatExecutionDid(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) { tell(protocol).recoverAtEveryBookmark(t) })
}

func (s *story) recoverAtEveryBookmark(t *testing.T) {
	fs := created(t)
	store, bookmarks := s.start(t, fs), 0
	defer store.Close()
	for _, turn := range s.turns {
		must(t, errors.Join(store.Append(turn.save...), store.Keep(turn.keep), store.Flush()))
		if len(turn.keep.Committed) == 0 || turn.keep.Committed[0].Bookmark == nil {
			continue
		}
		bookmarks++
		height := turn.keep.Committed[0].Block.Header.Height
		restarted, err := Open(dir, options(clone(fs, 0, nil)))
		must(t, err)
		state, err := restarted.recoverAt(s.network.Roster, s.network.Scheme, restarted.usefulBookmark())
		must(t, errors.Join(err, restarted.Close()))
		if state.Height() != height || !slices.EqualFunc(state.AllBalances(), s.balances[height], slices.Equal) {
			t.Fatalf("the bookmark at height %d gave other balances, at height %d", height, state.Height())
		}
		for _, b := range s.blocks[height+1:] {
			_, err := state.Replay(b)
			must(t, err)
		}
	}
	if bookmarks < 8 {
		t.Fatalf("the story has only %d bookmarks", bookmarks)
	}
}

// firstBalances returns a checkpoint's first chunk after those of holds.
func firstBalances(t *testing.T, store *Store, from uint64) chain.Chunk {
	for index := 0; ; index++ {
		data, err := store.Chunk(from, index)
		must(t, err)
		if _, err := chain.DecodeHolds(data); err != nil {
			return chain.Chunk{From: from, Index: index, Data: data}
		}
	}
}

// A chunk with a good checksum and a wrong balance stands for any fault in adding up the changes.
func TestBalancesThatDifferFromTheBookmarksAreNotUsed(t *testing.T) {
	s := told()
	fs := s.written(t)
	store, err := Open(dir, options(fs))
	must(t, err)
	for _, from := range slices.Clone(store.checkpoints.files) {
		chunk := firstBalances(t, store, from)
		chunk.Data[len(chunk.Data)-1]++
		must(t, store.checkpoints.put([]chain.Chunk{chunk}))
	}
	_, err = store.recoverAt(s.network.Roster, s.network.Scheme, store.usefulBookmark())
	if err == nil || !strings.Contains(err.Error(), "balances differ") {
		t.Errorf("the recovery said: %v", err)
	}
	must(t, store.Close())
	s.checkStartsRight(t, fs)
}

func TestABookmarkFromALaterDiskIsNotUsed(t *testing.T) {
	s, fs := told(), created(t)
	store := s.start(t, fs)
	for _, turn := range s.turns[:len(s.turns)/2] {
		must(t, errors.Join(store.Append(turn.save...), store.Keep(turn.keep)))
	}
	must(t, store.Close())
	path := fs.PathJoin(dir, "checkpoints", bookmarkName)
	writeFile(t, fs, path, readFile(t, s.written(t), path))
	s.checkStartsRight(t, fs)
}

func (s *story) checkStartsRight(t *testing.T, fs vfs.FS) {
	t.Helper()
	store := s.start(t, fs)
	defer store.Close()
	s.checkTruth(t, store)
	if height := store.state.Height(); height != store.Height() || store.state.HeadHash() != s.hashAt(height) {
		t.Fatalf("the state is at height %d of %d", height, store.Height())
	}
}

func (s *story) hashAt(height uint64) canon.Hash { return s.blocks[height].Header.Hash() }
