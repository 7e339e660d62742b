package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Bookmarks fall before the first checkpoint, during scans and at their ends. Each must give the very state
// that execution gave, so that the next blocks lead to the same headers and checkpoints.
func TestEveryBookmarkGivesTheStateThatExecutionDid(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		tell(protocol).recoverAtEveryBookmark(t, func(*chain.Bookmark, *chain.State) {})
	})
}

func (s *story) recoverAtEveryBookmark(t *testing.T, check func(*chain.Bookmark, *chain.State)) {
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
		check(turn.keep.Committed[0].Bookmark, state)
		for _, b := range s.blocks[height+1:] {
			_, err := state.Replay(b)
			must(t, err)
		}
	}
	if bookmarks < 8 {
		t.Fatalf("the story has only %d bookmarks", bookmarks)
	}
}

// manyHolds has over 65,536 holds open for most of its length, so that bookmarks have only their positions. Drawn traffic begins and ends others.
func manyHolds(seed uint64) (s *story, open [][]ledger.Hold) {
	random := rand.New(rand.NewPCG(seed, 891))
	network := testnet.New(testnet.Shape{Processors: 3, OpeningBalance: 1 << 40, EpochRounds: 4, Edit: func(g *ledger.Genesis) {
		g.Params.CheckpointEpochs = 2 + seed%2
	}})
	s, open = &story{network: network, blocks: []*proof.Block{nil}, profiles: map[ledger.Account][]byte{}}, make([][]ledger.Hold, 1)
	sealer := network.Sealer()
	traffic, follower := sealer.Traffic(seed), chain.New(network.Roster, network.Scheme)
	for i := range 36 {
		content, bundles := testnet.Content{Bundles: traffic.Payments(3, 40)}, random.IntN(2)
		if i < 3 {
			bundles = 14
		}
		for range bundles {
			w, holds := traffic.Writer(ledger.ProcessorID(random.IntN(3))), make([]ledger.Entry, 2000)
			for k := range holds {
				holds[k] = ledger.Entry{Key: traffic.Key(), From: ledger.Account{Processor: w.Processor, Index: random.Uint32N(100)}, Amount: 1}
				holds[k].To = ledger.Account{Processor: ledger.ProcessorID(random.IntN(3)), Index: random.Uint32N(100)}
				holds[k].HoldUntil = sealer.State.Time() + int64(time.Second) + random.Int64N(int64(time.Minute))
			}
			content.Bundles = append(content.Bundles, w.Bundle(holds...))
		}
		sealer.Commit(content)
	}
	s.balances = append(s.balances, copyBalances(follower))
	for _, b := range sealer.Blocks {
		committed, err := follower.Replay(b)
		if err != nil {
			panic(err)
		}
		s.add(committed)
		s.balances, open = append(s.balances, copyBalances(follower)), append(open, follower.OpenHolds())
	}
	return s, open
}

// The later blocks name the roots of checkpoints, so they also show that a scan which was under way goes on rightly.
func TestHoldsThatABookmarkOnlyNamesAreFound(t *testing.T) {
	for seed := range uint64(2) {
		s, open := manyHolds(seed)
		short := 0
		s.recoverAtEveryBookmark(t, func(b *chain.Bookmark, state *chain.State) {
			if !slices.Equal(state.OpenHolds(), open[b.Height()]) {
				t.Fatalf("seed %d: the bookmark at height %d gave other holds", seed, b.Height())
			}
			if len(open[b.Height()]) > 1<<16 && len(canon.Encode(b)) < 6*len(open[b.Height()]) {
				short++
			}
		})
		if short < 6 {
			t.Errorf("seed %d: only %d bookmarks are short", seed, short)
		}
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
