package store

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Load returns the latest state that the disk can give, and the write-ahead log. It starts from the bookmark, or
// else from the newest checkpoint that is sound, or from genesis. It replays up to the first hole, so after
// damage the state may be below Live.Height. Call it before Append or Keep. A later call must follow a Flush, and
// leaves the scrub as it is.
func (s *Store) Load(founding *ledger.Roster, scheme keys.Scheme) (*chain.State, wal.Live, error) {
	if err := s.accept(founding); err != nil {
		return nil, wal.Live{}, err
	}
	state, unread := s.firstState(founding, scheme)
	s.profiles.setBooks(state.Books())
	// A cut that has taken the checkpoints follows a seal under the order. So peers have one, which is quicker than the whole log.
	if !s.cutBack || state.Height() > 0 {
		if err := s.replay(state); err != nil {
			return nil, wal.Live{}, err
		}
	}
	if err := s.Err(); err != nil {
		return nil, wal.Live{}, err
	}
	if state.Height() < unread.height && !disk.Unreadable(unread.err) {
		return nil, wal.Live{}, unread.err
	}
	if err := s.claim(founding); err != nil {
		return nil, wal.Live{}, err
	}
	if err := s.fail(s.protocol.raise(state.Roster().Protocol)); err != nil {
		return nil, wal.Live{}, err
	}
	s.keeping.Lock()
	if head, err := s.Block(state.Height()); err == nil && head.Header.Hash() == state.HeadHash() {
		_ = s.fail(s.tree.advance(head)) // returned below
	}
	s.keeping.Unlock()
	if recent := state.Recent(); state.Height() > s.Live().Height { // fetched blocks had outrun the write-ahead log
		var records []wal.Record
		if s.outdated(state) {
			records = append(records, new(wal.Lost))
		}
		if err := s.Append(append(records, &wal.Sealed{Block: recent[len(recent)-1]})...); err != nil {
			return nil, wal.Live{}, err
		}
	}
	s.loaded.top, s.loaded.unread = s.Height(), unread
	s.scrub.once.Do(func() { s.startScrub(lineage{roster: state.Roster(), height: state.Height()}) })
	return state, s.Live(), s.Err()
}

// accept begins to write in the folder, unless it is another's or has an unknown format.
func (s *Store) accept(founding *ledger.Roster) error {
	if s.foreign(founding) {
		return errForeign
	}
	if err := cmp.Or(s.checkOwner(), s.checkLabel(founding)); err != nil {
		return err
	}
	if err := s.stopIfUnknown(s.blocks.survey(s.Checkpoints())); err != nil {
		return err
	}
	if err := s.makeRoom(s.keepsWhole); err != nil {
		return err
	}
	s.wal.mu.Lock()
	s.wal.label.network = markOf(founding)
	s.wal.mu.Unlock()
	return s.begin()
}

// loaded is what Load leaves for WorthReloading. Nothing changes it afterwards.
type loaded struct {
	top    uint64   // the highest block that had been stored
	lacked []uint64 // the block at which each way to a state ended early
	unread readFailure
}

// WorthReloading reports whether another start would get further than a state, since a block, a checkpoint or the votes that
// this one lacked can be read now.
// Only a Load replays the stored log, so if every validator met the fault, nothing else leads on.
func (s *Store) WorthReloading(height uint64) bool {
	if unread := s.loaded.unread; s.regained(height) || height < unread.height && unread.again() == nil {
		return true
	}
	return height < s.loaded.top && slices.ContainsFunc(s.loaded.lacked, func(lacked uint64) bool {
		_, err := s.Block(lacked)
		return err == nil
	})
}

// readFailure is why the checkpoint at a height could not be read. It may be whole, and once the log is pruned it may be
// the only way to a state, so it is kept.
type readFailure struct {
	height uint64
	err    error
	again  func() error // repeats the read
}

func (f *readFailure) Error() string { return "a checkpoint cannot be read: " + f.err.Error() }

// firstState returns the state from which Load replays, and the newest checkpoint that it could not read, if any.
func (s *Store) firstState(founding *ledger.Roster, scheme keys.Scheme) (_ *chain.State, unread readFailure) {
	if bookmark := s.usefulBookmark(); bookmark != nil {
		state, err := s.recoverAt(founding, scheme, bookmark)
		if err == nil {
			return state, unread
		}
		s.log.Warn("the bookmark cannot be used, so this start will be slower", "height", bookmark.Height(), "error", err)
		debug.FreeOSMemory() // before the next state is allocated
	}
	for _, span := range slices.Backward(s.Checkpoints()) {
		state, err := s.restore(founding, scheme, span)
		if err == nil {
			return state, unread
		}
		if failure, ok := errors.AsType[*readFailure](err); ok && unread.err == nil {
			unread = *failure
		}
		s.log.Warn("a checkpoint cannot be used", "height", span.Last, "error", err)
		debug.FreeOSMemory()
	}
	return chain.NewPrepared(founding, scheme, s.prepare), unread
}

func (s *Store) restore(founding *ledger.Roster, scheme keys.Scheme, span catchup.Span) (*chain.State, error) {
	unsound := func(err error) error {
		s.keeping.Lock()
		defer s.keeping.Unlock()
		return errors.Join(err, s.fail(s.checkpoints.demote(span)))
	}
	failedRead := func(err error, again func() error) error {
		if isLost(err) {
			return unsound(err)
		}
		return &readFailure{span.Last, err, again}
	}
	m, err := s.Manifest(span.Last)
	if err != nil {
		return nil, failedRead(err, func() error { return errorOf(s.Manifest(span.Last)) })
	}
	restoration, err := chain.Restore(founding, scheme, m)
	if err != nil {
		return nil, err
	}
	s.prepare(restoration.Balances())
	for index := range m.Chunks {
		data, err := s.Chunk(m.From, index)
		if err != nil {
			return nil, failedRead(err, func() error { return errorOf(s.Chunk(m.From, index)) })
		}
		if err := restoration.AddChunk(index, data); err != nil && m.Holds(index, data) {
			return nil, s.stopIfUnknown(&format.Unknown{File: s.checkpoints.dir.join(fmt.Sprintf(chunksName, m.From)), Reason: err})
		} else if err != nil {
			return nil, unsound(err)
		}
	}
	for b := range s.ahead(span, canon.Hash{}) {
		if err := restoration.AddBlock(b); err != nil {
			return nil, err
		}
	}
	if restoration.State() == nil {
		return nil, errors.New("a block of its scan is missing")
	}
	return restoration.State(), nil
}

func errorOf[T any](_ T, err error) error { return err }

// replay also writes again the chunks and profiles that a crash, or damage, has cost.
func (s *Store) replay(state *chain.State) error {
	for b := range s.ahead(catchup.Span{First: state.Height() + 1, Last: s.Height()}, state.Roster().Network) {
		committed, err := state.Replay(b)
		if err != nil {
			return fmt.Errorf("the stored log is not this network's: %w", err)
		}
		if err := s.write(&catchup.Keep{Committed: []chain.Committed{committed}}); err != nil {
			return err
		}
	}
	return nil
}

// ahead yields a span's blocks up to the first hole. It reads the next few on other cores, and there
// checks their signatures too unless network is zero. It is for Load and Import alone.
func (s *Store) ahead(span catchup.Span, network canon.Hash) iter.Seq[*proof.Block] {
	return func(yield func(*proof.Block) bool) {
		var reading []chan *proof.Block
		stream := logStream{catalog: s.blocks}
		defer stream.close()
		start := s.background.Go
		if runtime.GOMAXPROCS(0) == 1 { // the caller's thread may have a lower priority
			start = func(read func()) { read() }
		}
		for next := span.First; next <= span.Last || len(reading) > 0; reading = reading[1:] {
			for ; next <= span.Last && len(reading) < min(4, runtime.GOMAXPROCS(0)); next++ {
				read := make(chan *proof.Block, 1)
				reading = append(reading, read)
				height := next
				stream.reach(height)
				start(func() {
					b, err := s.Block(height)
					if err == nil && !network.IsZero() {
						ledger.CheckSignatures(network, wire.Bundles(&wire.Blocks{Blocks: []*proof.Block{b}}))
					}
					read <- b
				})
			}
			if b := <-reading[0]; b == nil {
				s.loaded.lacked = append(s.loaded.lacked, next-uint64(len(reading)))
				return
			} else if !yield(b) {
				return
			}
		}
	}
}
