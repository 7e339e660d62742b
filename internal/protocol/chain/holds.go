package chain

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// chunkHolds makes a chunk of holds no longer than one of balances.
	chunkHolds = (8*ChunkAccounts - 4) / ledger.HoldSize
	maxHolds   = (ledger.MaxProcessors + 1) * ledger.WideScale * ledger.MaxOpenHolds
)

// DecodeHolds returns the holds in a chunk that has ChunkInfo.Holds.
func DecodeHolds(data []byte) (holds []ledger.Hold, err error) {
	err = canon.Decode(data, canon.Func(func(c *canon.Codec) { canon.Values(c, &holds, chunkHolds) }))
	return holds, err
}

// holdChunk is some of the holds from or to one book's accounts.
type holdChunk struct {
	book  uint16
	holds ledger.HoldList
}

// Code implements canon.Value.
func (h *holdChunk) Code(c *canon.Codec) {
	canon.U16(c, &h.book)
	h.codeData(c)
}

func (h *holdChunk) codeData(c *canon.Codec) { h.holds.CodeUpTo(c, chunkHolds) }

// holdChunks cuts holds into the contents of chunks. A hold is in its payer's and in its payee's, so that a processor
// can fetch all to which it is a party, and no others.
func holdChunks(byBook []ledger.HoldList) (chunks []holdChunk) {
	for book, rest := range byBook {
		for chunk := (holdChunk{book: uint16(book)}); rest.Len() > 0; {
			chunk.holds, rest = rest.Cut(chunkHolds)
			chunks = append(chunks, chunk)
		}
	}
	return chunks
}

// nextHolds makes a chunk of the next holds that were open when the scan began.
func (s *scan) nextHolds() Chunk {
	m, next := &s.manifest, s.holds[0]
	chunk := Chunk{From: m.From, Index: len(m.Chunks), Data: canon.Encode(canon.Func(next.codeData))}
	m.Chunks = append(m.Chunks, ChunkInfo{Book: next.book, Holds: true, Height: m.From})
	s.holds, s.unhashed = s.holds[1:], append(s.unhashed, chunk.Data)
	if len(s.holds) == 0 {
		s.holds = nil // frees the lists
	}
	return chunk
}

// HoldSum finds the holds that are open after some blocks. Each hold begins once, in a checkpoint's chunk or in a
// later block, and ends at most once. So the two cancel, in whichever order they are met.
type HoldSum map[uint64]ledger.Hold

// Toggle adds the beginning or the end of a hold.
func (sum HoldSum) Toggle(h ledger.Hold) {
	_, met := sum[h.Position]
	if met {
		delete(sum, h.Position)
	} else {
		sum[h.Position] = h
	}
}

func (sum HoldSum) addChunk(book int, data []byte) error {
	holds, err := payersHolds(book, data)
	for _, h := range holds {
		sum.Toggle(h)
	}
	return err
}

// payersHolds decodes a chunk of a book, so that each hold is taken from its payer's chunk only.
func payersHolds(book int, data []byte) ([]ledger.Hold, error) {
	holds, err := DecodeHolds(data)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(holds, func(h ledger.Hold) bool { return h.From.Processor.Book() != book }), nil
}

func byPosition(holds []ledger.Hold) []ledger.Hold {
	slices.SortFunc(holds, func(a, b ledger.Hold) int { return cmp.Compare(a.Position, b.Position) })
	return holds
}

// AddEntry adds an entry, which may begin or end a hold.
func (sum HoldSum) AddEntry(l *ledger.Logged) {
	if l.Outcome == ledger.Held || l.EndsHold() {
		sum.Toggle(l.Hold)
	}
}

// open returns the holds by position, once every chunk and block has been added.
func (sum HoldSum) open() []ledger.Hold {
	holds := make([]ledger.Hold, 0, len(sum))
	for _, h := range sum {
		holds = append(holds, h)
	}
	return byPosition(holds)
}

// OpenHolds returns a copy of the open holds by position, after undoing any open block.
func (s *State) OpenHolds() []ledger.Hold {
	s.undo()
	return s.accounts.Holds()
}

// HoldsMayBeDue reports whether a header with the given time might make holds lapse. It is a hint, and may count work
// that is not sealed.
func (s *State) HoldsMayBeDue(time int64) bool { return s.accounts.HoldsMayBeDue(time) }

// chunksOfHolds returns how many chunks of holds the scan has in all. They come before any other.
func (s *scan) chunksOfHolds() int {
	made := sort.Search(len(s.manifest.Chunks), func(i int) bool { return !s.manifest.Chunks[i].Holds })
	return made + len(s.holds)
}
