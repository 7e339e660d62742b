package chain

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Executing a block again costs about ten times as much as adding up the changes that it recorded: its
// signatures, Merkle trees and running hashes are the rest. A validator has done all that once for its
// own log. So every few seconds it saves a bookmark, which is the state without the balances. A start
// takes the newest copy of each chunk, adds the recorded changes up to the bookmark, and executes only
// the blocks after it.

const (
	// bookmarkEntries is about the most entries that a start must execute.
	bookmarkEntries = 1 << 20
	// cheapHolds is how many open holds a bookmark can have for about a twentieth of what the log writes meanwhile.
	cheapHolds = 1 << 16
	// sampledAccounts is how many balances of each book a bookmark vouches for.
	sampledAccounts = 512
)

// Bookmark is the sealed state after a block, apart from the balances. It never changes. It proves
// nothing, so only the validator that made it may use it.
type Bookmark struct {
	snapshot Snapshot
	sample   canon.Hash // of some balances, to check those that are rebuilt
}

// Code implements canon.Value.
func (b *Bookmark) Code(c *canon.Codec) {
	b.snapshot.Code(c)
	b.sample.Code(c)
}

// Height returns the height of the bookmark's block.
func (b *Bookmark) Height() uint64 { return b.snapshot.whole.Height }

// Checkpoint returns the last checkpoint that was complete at the bookmark; zero if there was none.
func (b *Bookmark) Checkpoint() proof.Checkpoint { return b.snapshot.checkpoint }

// bookmark returns a bookmark if one is due after the block that has just been committed, or else nil.
func (s *State) bookmark(positionBefore uint64) *Bookmark {
	// A bookmark copies every open hold, so when there are many, bookmarks come less often.
	var holds uint64
	for i := range s.Books().Books {
		holds += uint64(s.Books().Books[i].OpenHolds)
	}
	spacing := uint64(bookmarkEntries) << bits.Len64(holds/cheapHolds)
	busy := s.Books().Position/spacing != positionBefore/spacing
	milestone := s.OpensEpoch() || s.checkpoint.Height == s.Height()
	if !busy && (!milestone || holds >= cheapHolds) {
		return nil
	}
	b := &Bookmark{snapshot: *s.Snapshot(), sample: s.sample()}
	if s.scan != nil {
		// The scan goes on, but it only appends to what it has hashed.
		b.snapshot.scan = &scan{manifest: s.scan.manifest, holds: s.scan.holds, book: s.scan.book, start: s.scan.start}
	}
	return b
}

// sample hashes evenly spaced balances of every book.
func (s *State) sample() canon.Hash {
	var data []byte
	for _, book := range s.accounts.Balances {
		for i := 0; i < len(book); i += 1 + len(book)/sampledAccounts {
			data = binary.BigEndian.AppendUint64(data, uint64(book[i]))
		}
	}
	return canon.Sum("sample", data)
}

// Recovery rebuilds the state at a bookmark from a validator's own disk. Call AddChanges once or more. Then call AddBlock for each
// height from First to the bookmark's, or Pass for those whose changes were added, and then State. The bookmark's own block
// cannot be passed. Unlike a Restoration it trusts the disk's checksums, and hashes neither chunks nor entries.
type Recovery struct {
	// First is the height of the first block that a copy lacks.
	First uint64

	bookmark *Bookmark
	state    *State
	copies   [][]chunkCopy // the newest of each book's chunks
	filled   bool
	reached  canon.Hash // the last header that was added or passed
	last     *proof.Block
}

// chunkCopy is zero for a chunk that has no copy.
type chunkCopy struct {
	Chunk
	height uint64
}

// Source is Changes with a way to the data of each run. That is asked for in order, and not kept.
type Source struct {
	*Changes
	Read func(run int) ([]byte, error)
}

// Recover starts from a bookmark and the manifest of its Checkpoint, which is nil if there is none. It
// allocates all balances, and shows them to prepare before it touches them.
func Recover(
	founding *ledger.Roster, scheme keys.Scheme, b *Bookmark, base *Manifest, prepare func([][]int64),
) (*Recovery, error) {
	var checkpoint proof.Checkpoint
	if base != nil {
		checkpoint = base.Checkpoint()
	}
	if checkpoint != b.Checkpoint() {
		return nil, rejected("the bookmark at height %d needs another checkpoint", b.Height())
	}
	state, err := b.snapshot.emptyState(founding, scheme)
	if err != nil {
		return nil, err
	}
	if state.head == nil || state.head.Header.NextRoster != state.Roster().Hash {
		return nil, rejected("the bookmark at height %d is not this network's", b.Height())
	}
	prepare(state.accounts.Balances)

	r := &Recovery{bookmark: b, state: state}
	for _, book := range state.accounts.Balances {
		r.copies = append(r.copies, make([]chunkCopy, (len(book)+ChunkAccounts-1)/ChunkAccounts))
	}
	earliest := uint64(0) // an account without a copy has its opening balance at this height
	if base != nil {
		r.choose(base)
		earliest = base.From
	}
	if state.scan != nil {
		r.choose(&state.scan.manifest)
	}
	r.First = b.Height() // the state remembers its last block
	for _, copied := range slices.Concat(r.copies...) {
		r.First = min(r.First, max(copied.height, earliest)+1)
	}
	return r, nil
}

func (r *Recovery) choose(m *Manifest) {
	for index, info := range m.Chunks {
		if !info.Holds { // the bookmark has its own
			r.copies[info.Book][info.Start/ChunkAccounts] = chunkCopy{Chunk{From: m.From, Index: index}, info.Height}
		}
	}
}

// AddChanges passes over the balances once, and adds to each chunk what its copy lacks of some changes.
// The first call starts each chunk from that copy, which read must put into the first of the balances.
func (r *Recovery) AddChanges(sources []Source, read func(copied Chunk, balances []int64) error) error {
	next := make([]int, len(sources))
	for book, balances := range r.state.accounts.Balances {
		for number, copied := range r.copies[book] {
			at, chunk := place{uint16(book), uint32(number)}, balances[number*ChunkAccounts:min((number+1)*ChunkAccounts, len(balances))]
			if err := r.fill(at, chunk, read); err != nil {
				return err
			}
			for i, source := range sources {
				if next[i] < len(source.Runs) && source.Runs[next[i]].place == at {
					if err := source.add(next[i], chunk, copied.height); err != nil {
						return err
					}
					next[i]++
				}
			}
		}
	}
	r.filled = true
	for i, source := range sources {
		if next[i] < len(source.Runs) {
			return source.misfit()
		}
	}
	return nil
}

func (r *Recovery) fill(at place, chunk []int64, read func(Chunk, []int64) error) error {
	founders, owner := r.state.Roster().Genesis.Processors, int(ledger.BookOwner(int(at.book)))
	switch copied := r.copies[at.book][at.number]; {
	case r.filled:
	case copied.height > 0:
		return read(copied.Chunk, chunk)
	case r.bookmark.Checkpoint().Height == 0 && owner < len(founders):
		opening, founded := founders[owner].OpeningBalance, int(founders[owner].Accounts)-int(at.number)*ChunkAccounts
		for i := range min(founded, len(chunk)) {
			chunk[i] = opening
		}
	}
	return nil
}

func (s Source) add(run int, chunk []int64, copied uint64) error {
	if copied >= s.Last {
		return nil
	}
	data, err := s.Read(run)
	if err == nil && (s.Runs[run].after != max(copied, s.First-1) || !addRun(chunk, data)) {
		return s.misfit()
	}
	return err
}

func (s Source) misfit() error {
	return rejected("the changes of blocks %d to %d do not fit the bookmark", s.First, s.Last)
}

// Pass stands for AddBlock of the blocks whose changes have been added. The first may begin before First.
func (r *Recovery) Pass(c *Changes) error { return r.link(c.First, c.Previous, c.Head) }

func (r *Recovery) link(height uint64, previous, head canon.Hash) error {
	if r.reached.IsZero() && height > r.First || !r.reached.IsZero() && previous != r.reached {
		return rejected("block %d does not follow the one before", height)
	}
	r.reached = head
	return nil
}

// AddBlock adds the next block's changes to the chunks that were copied before it.
func (r *Recovery) AddBlock(b *proof.Block) error {
	height := b.Header.Height
	if err := r.link(height, b.Header.Previous, b.Header.Hash()); err != nil {
		return err
	}
	r.last = b

	var changes ledger.ChangeBuffer
	balances, known := r.state.accounts.Balances, true
	eachChange(b, func(a ledger.Account, amount int64) {
		book := a.Processor.Book()
		if book >= len(balances) || int(a.Index) >= len(balances[book]) {
			known = false
		} else if height > r.copies[book][a.Index/ChunkAccounts].height {
			changes.Add(&balances[book][a.Index], amount)
		}
	})
	changes.Flush()
	if !known {
		return rejected("block %d changes an account that the bookmark lacks", height)
	}
	return nil
}

// State checks that the blocks led to the bookmark, and returns the state there.
func (r *Recovery) State() (*State, error) {
	if r.last == nil || r.last.Header.Hash() != r.state.headHash {
		return nil, rejected("the blocks do not lead to the bookmark at height %d", r.bookmark.Height())
	}
	if r.state.sample() != r.bookmark.sample {
		return nil, rejected("the balances differ from those at the bookmark at height %d", r.bookmark.Height())
	}
	if err := r.state.accounts.CheckAll(); err != nil {
		return nil, rejected("at the bookmark at height %d, %v", r.bookmark.Height(), err)
	}
	r.state.recent = []*proof.Block{r.last}
	return r.state, nil
}
