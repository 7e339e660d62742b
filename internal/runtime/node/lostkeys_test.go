package node

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Processors rotate at random. Each key's last holder speaks with the last seal that it saw, in a random order, and so does a forger.
func TestOnlyKeysBeyondTheLogCountAsLost(t *testing.T) {
	type word struct {
		*wire.Status
		mesh.Holder
	}
	for seed := range uint64(20) {
		n, random := testnet.New(testnet.Shape{Processors: 3}), rand.New(rand.NewPCG(seed, 545))
		s, present := n.Sealer(), map[ledger.ProcessorID]keys.Signer{0: n.Processors[0], 1: n.Processors[1], 2: n.Processors[2]}
		writers := []*testnet.Writer{s.Writer(0), s.Writer(1), s.Writer(2)}
		var words []word
		speak := func(p ledger.ProcessorID) {
			words = append(words, word{&wire.Status{Head: s.State.Head()}, mesh.Holder{Processor: p, Key: present[p].Public()}})
		}
		heads := []*head{{height: s.State.Height(), books: s.State.Books()}}
		for i := range uint64(4) {
			p, next := ledger.ProcessorID(random.IntN(3)), keys.Generate()
			speak(p)
			s.Seal(writers[p].Bundle(testnet.Rotation(n.Roster.Network, p, ledger.KeyOf(i+1), present[p], next)))
			present[p], heads = next, append(heads, &head{height: s.State.Height(), books: s.State.Books()})
		}
		for p := range ledger.ProcessorID(3) {
			speak(p)
			forged := *s.State.Head()
			forged.Header.Height++
			words = append(words, word{&wire.Status{Head: &forged}, mesh.Holder{Processor: p, Key: keys.Generate().Public()}})
		}
		words = append(words, word{&wire.Status{Head: s.State.Head()}, mesh.Holder{Processor: 3, Key: keys.Generate().Public()}})
		random.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })

		heard, kept := new(lostKeys), random.IntN(len(heads))
		for _, w := range words {
			heard.hear(n.Scheme, heads[kept], nil, w.Status, w.Holder)
		}
		for _, h := range heads[kept:] { // it may get more blocks afterwards
			want := map[ledger.ProcessorID]keys.Public{}
			for p, key := range present {
				if key.Public() != h.books.Of(p).Key {
					want[p] = key.Public()
				}
			}
			if got := heard.beyond(h); !maps.Equal(got, want) {
				t.Errorf("seed %d: at height %d it has %v, and not %v", seed, h.height, got, want)
			}
		}
	}
}

// The lost blocks have more amendments than an introduction carries. The gateway has shown them over its connection.
func TestALostKeyIsHeardByAmendmentsThatWereShownBefore(t *testing.T) {
	for carried := range 4 {
		n := testnet.New(testnet.Shape{})
		s := n.Sealer()
		kept, holder := &head{height: s.State.Height(), books: s.State.Books()}, mesh.Holder{Key: keys.Generate().Public()}
		for i := range uint64(4) {
			a := &ledger.Amendment{Auditors: []ledger.Party{{Name: fmt.Sprint("added-", i), Key: keys.Generate().Public()}}}
			s.Seal(s.Writer(0).Bundle(n.Approve(s.State.Books().Pending, ledger.KeyOf(i+1), a)))
		}
		last := s.State.Books().Pending
		for s.State.Head().Header.Roster != last.Hash {
			s.Seal()
		}
		heard := new(lostKeys)
		heard.hear(n.Scheme, kept, last.After(4-carried), &wire.Status{Head: s.State.Head(), Amendments: last.Amendments[4-carried:]}, holder)
		if heard.beyond(kept)[0] != holder.Key {
			t.Errorf("with %d of the amendments, the introduction is not heard", carried)
		}
	}
}
