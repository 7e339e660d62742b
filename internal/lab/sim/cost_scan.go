package sim

import "time"

// mostChunks is how many chunks one block may copy.
const mostChunks = 16

// scanner charges for a checkpoint of a large state, which the model's few accounts cannot show. As in package chain,
// a block's chunks are copied and hashed in the spare time after its vote, and written after its seal.
type scanner struct {
	perRound float64 // chunks
	round    uint64  // the last that is sealed
	paid     time.Duration
	owed     time.Duration
}

func (s *scanner) price(ofChunk time.Duration, round uint64) time.Duration {
	return time.Duration(min(s.perRound*float64(round-min(s.round, round)), mostChunks) * float64(ofChunk))
}

func (s *scanner) accept(round uint64) { s.owed = max(s.price(priceOfChunk, round)-s.paid, 0) }

func (s *scanner) payAhead() time.Duration {
	part := min(s.owed, spareSlice)
	s.owed, s.paid = s.owed-part, s.paid+part
	return part
}

func (s *scanner) payForBlock(round uint64) time.Duration {
	s.accept(round)
	price := s.owed + s.price(priceOfChunkWritten, round)
	s.round, s.paid, s.owed = round, 0, 0
	return price
}
