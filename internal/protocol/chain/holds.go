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
	maxHolds   = (ledger.MaxProcessors + 1) * ledger.MaxOpenHolds
)

func holdList(holds *[]ledger.Hold) canon.Value {
	return canon.Func(func(c *canon.Codec) { canon.Values(c, holds, chunkHolds) })
}

// DecodeHolds returns the holds in a chunk that has ChunkInfo.Holds.
func DecodeHolds(data []byte) (holds []ledger.Hold, err error) {
	err = canon.Decode(data, holdList(&holds))
	return holds, err
}

// holdChunks cuts holds into the contents of chunks. Each has one payer's only, so that a processor can fetch its own.
func holdChunks(holds []ledger.Hold, books int) (chunks [][]ledger.Hold) {
	byBook := make([][]ledger.Hold, books)
	for _, h := range holds {
		book := h.From.Processor.Book()
		byBook[book] = append(byBook[book], h)
	}
	for _, own := range byBook {
		chunks = slices.AppendSeq(chunks, slices.Chunk(own, chunkHolds))
	}
	return chunks
}

// nextHolds makes a chunk of the next holds that were open when the scan began.
func (s *scan) nextHolds() Chunk {
	m, holds := &s.manifest, s.holds[0]
	chunk := Chunk{From: m.From, Index: len(m.Chunks), Data: canon.Encode(holdList(&holds))}
	m.Chunks = append(m.Chunks, ChunkInfo{Book: uint16(holds[0].From.Processor.Book()), Holds: true, Height: m.From})
	s.holds, s.unhashed = s.holds[1:], append(s.unhashed, chunk.Data)
	if len(s.holds) == 0 {
		s.holds = nil // frees the copy
	}
	return chunk
}

// holdSum finds the holds that are open at the end of a checkpoint. Each hold begins once, in a chunk or in a
// later block, and ends at most once. So the two cancel, in whichever order they are met.
type holdSum map[uint64]ledger.Hold

func (sum holdSum) toggle(h ledger.Hold) {
	_, met := sum[h.Position]
	if met {
		delete(sum, h.Position)
	} else {
		sum[h.Position] = h
	}
}

func (sum holdSum) addChunk(data []byte) error {
	holds, err := DecodeHolds(data)
	if err != nil {
		return err
	}
	for _, h := range holds {
		sum.toggle(h)
	}
	return nil
}

func (sum holdSum) addEntry(l *ledger.Logged) {
	if l.Outcome == ledger.Held || l.EndsHold() {
		sum.toggle(l.Hold)
	}
}

// open returns the holds by position, once every chunk and block has been added.
func (sum holdSum) open() []ledger.Hold {
	holds := make([]ledger.Hold, 0, len(sum))
	for _, h := range sum {
		holds = append(holds, h)
	}
	slices.SortFunc(holds, func(a, b ledger.Hold) int { return cmp.Compare(a.Position, b.Position) })
	return holds
}

// OpenHolds returns a copy of the open holds by position, after undoing any open block.
func (s *State) OpenHolds() []ledger.Hold {
	s.undo()
	return s.accounts.Holds()
}

// chunksOfHolds returns how many chunks of holds the scan has in all. They come before any other.
func (s *scan) chunksOfHolds() int {
	made := sort.Search(len(s.manifest.Chunks), func(i int) bool { return !s.manifest.Chunks[i].Holds })
	return made + len(s.holds)
}
