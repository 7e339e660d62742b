package chain_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// contest is one height: the batches that were proposed, the header that was sealed, and one that lost.
type contest struct {
	proposed      []*ledger.Batch
	sealed, loser *proof.Block
}

// contests returns a log in which every round has bundles, holds come and go, accounts are opened, processors join and
// checkpoints are taken.
func contests(t *testing.T, s *testnet.Sealer, random *rand.Rand, heights int) (all []contest) {
	traffic := s.Traffic(random.Uint64())
	for range heights {
		frame := s.Execute(testnet.Content{Rounds: 1 + random.Uint64N(3)})
		c := contest{proposed: batchesOf(frame)}
		for _, batch := range c.proposed {
			batch.Bundles = traffic.Payments(random.IntN(3), 12)
		}
		last := c.proposed[len(c.proposed)-1]
		switch random.IntN(12) {
		case 0:
			joiner, _ := s.Network.Party(traffic.Key().String())
			amendment := s.Network.Approve(
				s.State.Books().Pending,
				traffic.Key(),
				&ledger.Amendment{Processors: []ledger.Party{joiner}},
			)
			last.Bundles = append(last.Bundles, traffic.Writer(0).Bundle(amendment))
		case 1, 2:
			last.Bundles = append(last.Bundles, newAccounts(s, traffic, 1, 1+random.Uint32N(40)))
		}
		c.loser = withFences(t, s.State, frame, random)
		withFences(t, s.State, frame, random)
		c.sealed = s.State.Commit(proof.Certificate{Signers: proof.Signers{1}}, &proof.Certificate{Signers: proof.Signers{2}}).Block
		all = append(all, c)
	}
	return all
}

// withFences executes a header that leaves out a few of a block's batches, and may be a little later.
func withFences(t *testing.T, state *chain.State, frame *proof.Block, random *rand.Rand) *proof.Block {
	h, closings, batches := frame.Header, frame.Closings(), batchesOf(frame)
	h.Time += random.Int64N(3)
	for i := range closings {
		closings[i].Digest = batches[i].Digest()
		if random.IntN(8) == 0 {
			closings[i].State, closings[i].Digest, batches[i] = proof.Fenced, canon.Hash{}, nil
		}
	}
	block, err := state.Execute(h, closings, batches)
	must(t, err)
	return block
}

func encodeBooks(books *ledger.Books) []byte {
	return canon.Encode(canon.Func(func(c *canon.Codec) {
		canon.U64(c, &books.Position)
		canon.Values(c, &books.Books, ledger.MaxProcessors+1)
		books.Roster.Hash.Code(c)
		books.Pending.Hash.Code(c)
	}))
}

// encodeCommitted returns everything that a commit hands to the disk and to clients.
func encodeCommitted(done chain.Committed) []byte {
	return append(encodeBooks(done.Books), canon.Encode(canon.Func(func(c *canon.Codec) {
		done.Block.Code(c)
		done.Epoch.Code(c)
		canon.Optional(c, &done.Manifest)
		canon.Optional(c, &done.Bookmark)
		for _, chunk := range done.Chunks {
			index := uint64(chunk.Index)
			canon.U64(c, &chunk.From)
			canon.U64(c, &index)
			c.Fixed(chunk.Data)
		}
	}))...)
}

// encodeSealed returns what the accessors show that must not undo any work.
func encodeSealed(s *chain.State) []byte {
	head, recent := s.HeadHash(), s.Recent()
	return slices.Concat(
		encodeBooks(s.Books()),
		head[:],
		canon.Encode(s.Head()),
		canon.Encode(s.Epoch()),
		canon.Encode(&recent[len(recent)-1].Sealed),
	)
}

// guesser does at random whatever a validator may do between two commits.
type guesser struct {
	*chain.State
	t      *testing.T
	random *rand.Rand
}

// anticipate executes the batch that follows the last, or now and then the one after that.
func (g guesser) anticipate(coming []contest) {
	round, last, _ := g.Anticipated()
	var batches []*ledger.Batch
	for _, c := range coming[:min(3, len(coming))] {
		batches = append(batches, c.proposed...)
	}
	batches = slices.DeleteFunc(batches, func(b *ledger.Batch) bool { return b.Round <= round || len(b.Bundles) == 0 })
	next := slices.Index(batches, last) + 1 + g.random.IntN(10)/9
	if next < len(batches) {
		g.Anticipate(batches[next])
	}
}

func (g guesser) execute(block *proof.Block) {
	open, err := g.Execute(block.Header, block.Closings(), batchesOf(block))
	if err != nil || open.Header != block.Header {
		g.t.Fatalf("header %d comes out otherwise: %v", block.Header.Height, err)
	}
}

func (g guesser) act(coming []contest) {
	switch dice := g.random.IntN(20); {
	case dice < 11:
		g.anticipate(coming)
	case dice < 13 && (g.Open() == nil || g.Open().Header != coming[0].sealed.Header):
		g.execute(coming[0].sealed)
	case dice == 13:
		g.execute(coming[0].loser)
	case dice < 18:
		g.GoAhead()
	default:
		g.HashChunk()
	}
}

// One state only replays. The other anticipates, goes ahead, rewinds and reverts.
func TestWorkAheadOfTheSealChangesNothing(t *testing.T) {
	testnet.UnderEachProtocol(t, workAheadOfTheSealChangesNothing)
}

func workAheadOfTheSealChangesNothing(t *testing.T, protocol ledger.Protocol) {
	var carried, rewound, bookmarks, checkpoints int
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 3))
		s := testnet.New(testnet.Shape{
			Protocol: protocol, Seed: seed, Committees: 4, Accounts: []uint32{6, 6, 40, chain.ChunkAccounts - 30}[seed%4], EpochRounds: 5 + seed,
			Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 },
		}).Sealer()
		coming := contests(t, s, random, 60)
		plain, g := follower(t, s), guesser{follower(t, s), t, random}
		var published, wanted []chain.Committed
		for ; len(coming) > 0; coming = coming[1:] {
			for range random.IntN(24) {
				g.act(coming)
				if !bytes.Equal(encodeSealed(g.State), encodeSealed(plain)) {
					t.Fatalf("seed %d: work ahead shows after block %d", seed, plain.Height())
				}
			}
			if random.IntN(10) == 0 {
				sameState(t, g.State, plain)
			}
			guessed, before := slices.Clone(g.Applied()), g.Books()
			got, err := g.Replay(coming[0].sealed)
			must(t, err)
			want, err := plain.Replay(coming[0].sealed)
			must(t, err)
			if !bytes.Equal(encodeCommitted(got), encodeCommitted(want)) {
				t.Fatalf("seed %d: what comes of block %d differs", seed, plain.Height())
			}
			checkUpdates(t, got, before)
			published, wanted = append(published, got), append(wanted, want)
			kept := len(slices.DeleteFunc(slices.Clone(guessed), func(f proof.Filled) bool { return !usesResults(got.Block, f) }))
			carried, rewound = carried+min(len(g.Applied()), 1), rewound+min(kept, len(guessed)-kept, 1)
		}
		sameState(t, g.State, plain)
		for i, done := range published { // other goroutines read these
			if !bytes.Equal(encodeCommitted(done), encodeCommitted(wanted[i])) {
				t.Fatalf("seed %d: what came of block %d has changed since", seed, done.Block.Header.Height)
			}
			if done.Bookmark != nil {
				bookmarks++
			}
			if done.Manifest != nil {
				checkpoints++
			}
		}
	}
	if min(carried, rewound, bookmarks, checkpoints) < 20 {
		t.Errorf(
			"only %d commits carried work, and %d rewound some; there were %d bookmarks and %d checkpoints",
			carried,
			rewound,
			bookmarks,
			checkpoints,
		)
	}
}

// checkUpdates compares what execution hands to a prover with what the block alone gives.
func checkUpdates(t *testing.T, done chain.Committed, before *ledger.Books) {
	handed, h := done.Prover()(), &done.Block.Header
	handed.CutCredits(1, ledger.Authority, 1, 0, ledger.MaxProcessors)
	for book, tip := range before.Tips() {
		p := ledger.BookOwner(book)
		u := handed.Update(p, true)
		if !bytes.Equal(canon.Encode(u), canon.Encode(proof.NewProver(done.Block).Update(p, true))) {
			t.Fatalf("processor %d has two updates of block %d", p, h.Height)
		}
		_, err := u.Check(proof.Cursor{Height: h.Height - 1, Header: h.Previous, Tip: tip}, p, true)
		must(t, err)
	}
}

func usesResults(b *proof.Block, guess proof.Filled) bool {
	return slices.ContainsFunc(
		b.Slots,
		func(f proof.Filled) bool { return len(f.Results) > 0 && &f.Results[0] == &guess.Results[0] },
	)
}
