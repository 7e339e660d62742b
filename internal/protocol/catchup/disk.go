package catchup

import (
	"errors"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// What a Disk says of something that it cannot give.
var (
	ErrGone   = errors.New("not held here") // never fetched, pruned or damaged
	ErrUnread = errors.New("it cannot be read now")
	ErrFuture = errors.New("not sealed here yet")
)

// Span is the heights from First to Last, both included.
type Span struct{ First, Last uint64 }

// DamagedChunk names a chunk of a complete checkpoint that the disk could not give.
type DamagedChunk struct {
	From  uint64
	Index int
	Hash  canon.Hash
}

// Disk is a read-only view of what a validator has stored. It gives what it was given, or an error.
type Disk interface {
	// These answer from memory, and a Replica calls them at any time.

	// Height returns the height of the highest block.
	Height() uint64
	// Holes returns the heights from 1 to Height whose blocks are not held, in ascending order.
	Holes() []Span
	// Pruned returns the last PruneFleet that the disk has acted on, in this process or an earlier one, and the highest PruneBelow with it.
	Pruned() (below, fleet uint64)
	// Checkpoints returns the From and Height of each complete checkpoint, oldest first.
	Checkpoints() []Span
	// DamagedChunks returns those that have been found, and not kept since.
	DamagedChunks() []DamagedChunk
	// PageHash returns the running hash of the profiles held for a page; zero if there are none.
	PageHash(id wire.PageID) canon.Hash
	// LackedHashes returns the proved nodes of the tree of header hashes whose children are not held, lowest level first.
	LackedHashes() []hashtree.Subtree
	// Backlog returns how many bytes of Keep still wait to be written.
	Backlog() int

	// These may wait for the disk. A Replica calls them while no validator runs, to resume a
	// download. Otherwise it reads only the blocks on either side of a hole, and a few hashes for each hole or archive.

	// Block returns the block at a height.
	Block(height uint64) (*proof.Block, error)
	// HeaderHash returns the hash of the header at a height, if the hashes that are held tie it to the head.
	HeaderHash(height uint64) (_ canon.Hash, proved bool)
	// Chunk returns a chunk of the checkpoint, complete or not, whose scan began at from.
	Chunk(from uint64, index int) ([]byte, error)

	// These are for Serve, and for a page that nobody has whole.

	// Hashes returns nodes of the tree of header hashes, unchecked, with zeros for those that are not held.
	Hashes(nodes []hashtree.Node) ([]canon.Hash, error)
	// PackedChunk is Chunk, but may return the balances as chain.AppendPacked gives them, if that is shorter.
	PackedChunk(from uint64, index int) ([]byte, error)
	// Manifest returns the manifest of the complete checkpoint at a height.
	Manifest(height uint64) (*chain.Manifest, error)
	// Page returns the profiles of a page's first count accounts, unless some may be missing. See Remains.
	Page(id wire.PageID, count int) ([][]byte, error)
}

// Keep is what goes to disk apart from the write-ahead log. No vote depends on it, so it is written in the
// background, in the order of its fields, and a crash may lose any of it.
type Keep struct {
	// Committed is Effects.Committed, for its checkpoints and the profiles that it opens.
	Committed []chain.Committed

	// Restoring says that a restoration begins. Only the checkpoint vouches for the Blocks from here on, so they are
	// deleted if Restoring comes again, or the process ends, before Restored.
	Restoring bool

	// These have been fetched from peers, and verified.
	Blocks []*proof.Block
	Pages  []*wire.Page
	Chunks []chain.Chunk
	// Hashes are nodes below those of LackedHashes. The disk keeps the ones that those prove.
	Hashes []hashtree.Nodes
	// Restored, if not nil, is the last block of a checkpoint that has been restored, with the Books
	// and Epoch after it and the Manifest that completes the chunks. The next Committed follows it.
	Restored *chain.Committed

	// PruneBelow, if not zero, allows blocks below that height to be deleted.
	PruneBelow uint64
	// PruneFleet names the fleet for which enough archives hold those blocks.
	PruneFleet uint64
}

// Empty reports whether there is nothing to do.
func (k *Keep) Empty() bool {
	return len(k.Committed)+len(k.Blocks)+len(k.Pages)+len(k.Chunks)+len(k.Hashes) == 0 && !k.Restoring && k.Restored == nil && k.PruneBelow == 0
}
