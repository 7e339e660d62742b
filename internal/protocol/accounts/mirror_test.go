package accounts_test

import (
	"errors"
	"slices"
	"testing"
	"time"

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
		done := s.Commit(testnet.Content{Bundles: s.next(traffic)})
		for _, chunk := range done.Chunks {
			s.chunks = append(s.chunks, chunk.Data)
		}
		s.manifest = done.Manifest
	}
	for range 3 {
		s.Seal(s.next(traffic)...)
	}
	return s
}

// next returns a block's traffic. Processor 0 adds a hold, which lapses after a few blocks unless it is accepted
// or refused first, and freezes or unfreezes an account.
func (s *story) next(traffic *testnet.Traffic) []*ledger.Bundle {
	height := s.State.Height()
	payer := ledger.Account{Index: uint32(height % 4)}
	until := s.Start.Add(time.Duration(height+8) * s.State.Params().Round).UnixNano()
	hold := ledger.Entry{Key: traffic.Key(), From: payer, To: testnet.Account("1:1"), Amount: int64(height), HoldUntil: until}
	freeze := ledger.Entry{Kind: ledger.Freeze, Key: traffic.Key(), From: ledger.Account{Index: uint32(10 + height%7)}}
	if height%2 == 0 {
		freeze.Kind = ledger.Unfreeze
	}
	bundles := append(traffic.Payments(6, 20), traffic.Writer(0).Bundle(hold, freeze))
	if height%3 != 0 && height > 3 {
		answer := ledger.Entry{Kind: ledger.Accept + ledger.Kind(height%2), Key: traffic.Key()}
		s.Blocks[height-2].Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if l.Outcome == ledger.Held && l.From.Processor == 0 {
				answer.Resolves = l.Position
			}
		})
		bundles = append(bundles, traffic.Writer(1).Bundle(answer))
	}
	return bundles
}

// held returns what is held on each account, by a plain replay of the whole log.
func (s *story) held() map[ledger.Account]int64 {
	open, all := map[uint64]ledger.Hold{}, map[ledger.Account]int64{}
	for _, block := range s.Blocks {
		block.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if l.Outcome == ledger.Held {
				open[l.Position] = l.Hold
			} else if l.EndsHold() {
				delete(open, l.Hold.Position)
			}
		})
	}
	for _, hold := range open {
		all[hold.From] += hold.Amount
	}
	return all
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
	book, held := s.State.Books().Of(p), s.held()
	if !m.Whole() || len(held) == 0 {
		t.Fatalf("the mirror is not whole, or the story ends without holds: %v", held)
	}
	for i, available := range s.State.AllBalances()[p.Book()] {
		account := ledger.Account{Processor: p, Index: uint32(i)}
		want := ledger.Balance{Available: ledger.Available(available), Held: held[account], Frozen: book.IsFrozen(account.Index)}
		if got := m.Balance(account.Index); !m.Opened(account.Index) || got != want || m.Closed(account.Index) != (available < 0) {
			t.Fatalf("account %v has %+v, not %+v", account, got, want)
		}
	}
	for page, want := range book.Profiles {
		if _, got := m.Page(uint32(page) * ledger.ProfilePage); got != want {
			t.Errorf("page %d of processor %d has another hash", page, p)
		}
	}
	if m.Opened(book.Accounts) {
		t.Errorf("processor %d has too many accounts", p)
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
		if s.catchUp(t, m, p); m.Whole() {
			t.Error("it is whole without its chunks")
		}
		for _, index := range m.MissingChunks() {
			if m.AddChunk(index, s.chunks[index]) != nil || m.AddChunk(index, s.chunks[index]) == nil {
				t.Fatalf("chunk %d was not taken exactly once", index)
			}
		}
		s.compare(t, m, p)
	}
}

func TestAMirrorHasTheAccountsThatARestartOrderLeftOut(t *testing.T) {
	s := newStory()
	if err := s.State.Obey(s.Network.Order(s.State.Books().Pending, &s.State.Head().Header).Roster); err != nil {
		t.Fatal(err)
	}
	eager := s.Network.Writer(1, s.State.Books().Of(1).Generation+1) // it opens an account in the order's own block
	s.Seal(eager.Swap, eager.Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(1), Body: []byte("profile")}))
	s.Seal(s.next(s.Traffic(2))...)
	for _, p := range []ledger.ProcessorID{0, 1, ledger.Authority} {
		m := accounts.FromGenesis(s.Network.Roster, p)
		for _, block := range s.Blocks {
			if err := m.Apply(proof.NewProver(block).Update(p, true)); err != nil {
				t.Fatal(err)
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
	own, last := m.MissingChunks(), len(s.chunks)-1
	if m.AddChunk(own[0], s.chunks[own[1]]) == nil || m.AddChunk(last, s.chunks[last]) == nil {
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
				u[i].Credits, u[i].Salts = nil, nil
			}
			return u
		},
	} {
		if _, err := span.Verify(s.Network.Scheme, s.Network.Roster, spoil(s.answer(span))); err == nil {
			t.Errorf("it took %s", name)
		}
	}
}
