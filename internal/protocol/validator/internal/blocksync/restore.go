package blocksync

import "github.com/tidewater-ledger/tidewater/proof"

const (
	// A replay costs about entryBytes for each entry. Each block's header, with the check of its votes, counts as blockWeight more.
	entryBytes, blockWeight = 48, 8 << 10
	// usualBlock is the cost that farBehind presumes of a block, which it takes for one round.
	usualBlock = 512 << 10
	// Each restoration in a row must spare four times as much as the last, up to mostRestorations of them.
	mostRestorations = 8
	// It doubles the refusals that force the next, up to so many times.
	mostDoublings = 3
)

// AfterRestoring must follow New. It says how many checkpoints have been restored without bringing this validator to the present.
func (s *Syncer) AfterRestoring(times int) { s.restorations = min(times, mostRestorations) }

// dropped reports whether its peers seem to have dropped the next block. Liars can say so too, and a long replay meets a few in a row.
func (s *Syncer) dropped() bool { return s.refused >= maxRefusals<<min(s.restorations, mostDoublings) }

// checkpointBytes is about what a restoration fetches.
func (s *Syncer) checkpointBytes() (size uint64) {
	for _, book := range s.state.Books().Books {
		size += 8 * uint64(book.Accounts)
	}
	return size
}

// farBehind is the number of blocks up to which replaying them is cheaper than restoring a checkpoint, even if each
// is half a megabyte that costs four times as much to execute as to copy. A restoration replays up to two epochs.
func (s *Syncer) farBehind() uint64 { return s.checkpointBytes()>>21 + s.env.Params.EpochRounds }

// worthRestoring reports whether a head's checkpoint is the shorter way to it. A state is given up only for a checkpoint that is
// smaller than the blocks which it spares. On a crowded machine a restoration can take so long that this holds again as soon as it
// has ended, so each raises the bar for the next.
func (s *Syncer) worthRestoring(head *proof.Header) bool {
	own, position := s.state.Height(), s.state.Books().Position
	if head.Checkpoint.Height <= own {
		return false
	}
	spared, behind, round := head.Checkpoint.Height-own, head.Height-own, s.state.Epoch().Round
	perBlock := blockWeight + entryBytes*(max(head.Position, position)-position)/behind
	// A large fleet's blocks have several rounds each, and as many times the entries.
	scale := max(min((max(head.Round, round)-round)/behind, perBlock/usualBlock), 1)
	return scale*spared > s.farBehind()<<(2*s.restorations) && (own == 0 || perBlock*spared > s.checkpointBytes()<<(2*s.restorations))
}
