package accounts_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// story is a log of mixed traffic with a checkpoint whose scan took several blocks. Its books end just short
// of a chunk, so accounts are opened beyond the chunks that the scan has copied.
type story struct {
	*testnet.Sealer
	manifest *chain.Manifest
	chunks   [][]byte
}

func newStory() *story {
	shape := testnet.Shape{Accounts: 2*chain.ChunkAccounts - 3, Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 }}
	s := &story{Sealer: testnet.New(shape).Sealer()}
	traffic := s.Traffic(1)
	for s.manifest == nil {
		done := s.Commit(testnet.Content{Bundles: traffic.Mixed(6, 20)})
		for _, chunk := range done.Chunks {
			s.chunks = append(s.chunks, chunk.Data)
		}
		s.manifest = done.Manifest
	}
	for range 3 {
		s.Seal(traffic.Mixed(6, 20)...)
	}
	return s
}

func (s *story) answer(span accounts.Span) (updates []*proof.Update) {
	request := span.Request(1)
	for _, block := range s.Blocks[request.From-1:][:request.Count] {
		updates = append(updates, proof.NewProver(block).Update(span.Processor, true))
	}
	return updates
}

func (s *story) catchUp(t *testing.T, m *accounts.Mirror, p ledger.ProcessorID) {
	span := accounts.Span{Processor: p, After: m.Height(), Count: int(s.State.Height() - m.Height())}
	updates, err := span.Verify(s.Network.Scheme, s.Network.Roster, s.answer(span))
	for _, u := range updates {
		err = errors.Join(err, m.Apply(u))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (s *story) compare(t *testing.T, m *accounts.Mirror, p ledger.ProcessorID) {
	book := s.State.Books().Of(p)
	for i, want := range s.State.AllBalances()[p.Book()] {
		account := uint32(i)
		if !m.Knows(account) || !m.Opened(account) || m.Balance(account) != want {
			t.Fatalf("account %d:%d has %d, not %d", p, i, m.Balance(account), want)
		}
	}
	for page, want := range book.Profiles {
		if _, got := m.Page(uint32(page) * ledger.ProfilePage); got != want {
			t.Errorf("page %d of processor %d has another hash", page, p)
		}
	}
	if m.Opened(book.Accounts) || m.Position() != s.State.Books().Position {
		t.Errorf("processor %d has too many accounts, or the position is wrong: %d", p, m.Position())
	}
}

func TestAMirrorEqualsTheValidatorsState(t *testing.T) {
	s := newStory()
	for _, p := range []ledger.ProcessorID{0, 1, ledger.Authority} {
		m := accounts.FromGenesis(s.Network.Roster, p)
		s.catchUp(t, m, p)
		s.compare(t, m, p)

		m, err := accounts.FromCheckpoint(s.manifest.Checkpoint(), s.manifest, p)
		if err != nil {
			t.Fatal(err)
		}
		if s.catchUp(t, m, p); m.Knows(0) {
			t.Error("it knows a balance without its chunk")
		}
		for _, index := range m.MissingChunks() {
			if m.AddChunk(index, s.chunks[index]) != nil || m.AddChunk(index, s.chunks[index]) == nil {
				t.Fatalf("chunk %d was not taken exactly once", index)
			}
		}
		s.compare(t, m, p)
	}
}

func TestAMirrorRefusesWhatWasNotSealed(t *testing.T) {
	s := newStory()
	forged := *s.manifest
	forged.Position++
	if _, err := accounts.FromCheckpoint(s.manifest.Checkpoint(), &forged, 0); err == nil {
		t.Error("it took a false manifest")
	}
	m, _ := accounts.FromCheckpoint(s.manifest.Checkpoint(), s.manifest, 0)
	own := m.MissingChunks()
	if m.AddChunk(own[0], s.chunks[own[1]]) == nil || m.AddChunk(0, s.chunks[0]) == nil {
		t.Error("it took a chunk in another's place")
	}
	if err := m.Apply(proof.NewProver(s.Blocks[0]).Update(0, true)); !errors.Is(err, accounts.ErrFork) {
		t.Errorf("an update out of turn: %v", err)
	}

	span := accounts.Span{After: 3, Count: 5}
	for name, spoil := range map[string]func([]*proof.Update) []*proof.Update{
		"nothing":        func([]*proof.Update) []*proof.Update { return nil },
		"only the first": func(u []*proof.Update) []*proof.Update { return u[:1] },
		"a later span":   func(u []*proof.Update) []*proof.Update { return u[1:] },
		"a gap":          func(u []*proof.Update) []*proof.Update { return slices.Delete(u, 2, 3) },
		"too many":       func([]*proof.Update) []*proof.Update { return s.answer(accounts.Span{After: 3, Count: 6}) },
		"another's": func([]*proof.Update) []*proof.Update {
			return s.answer(accounts.Span{Processor: 1, After: 3, Count: 5})
		},
		"a false seal": func(u []*proof.Update) []*proof.Update { u[5].Seal.Signature = u[4].Seal.Signature; return u },
		"no credits": func(u []*proof.Update) []*proof.Update {
			for i := range u {
				u[i].Credits = nil
			}
			return u
		},
	} {
		if _, err := span.Verify(s.Network.Scheme, s.Network.Roster, spoil(s.answer(span))); err == nil {
			t.Errorf("it took %s", name)
		}
	}
}
