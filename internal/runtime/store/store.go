// Package store is a validator's disk.
//
//	log/          segments: the write-ahead log, and blocks fetched later; an index beside each finished one; the protocol's mark
//	archive       one, if others pruned on this validator's word before history was coded
//	checkpoints/  chunks and manifests, and the latest bookmark and waypoint
//	coded-profiles/  as volumes/, if the network was founded with its profiles coded
//	extras/       the shards that it keeps beside its shares, while many validators are silent
//	header-hashes  the tree of all headers' hashes, which outlives their blocks
//	network       the first bytes of the hash of the genesis under which it was loaded
//	given-up-N/   the segments and checkpoints that a restart order has given up, or all of this if it kept no block
//	order         the first bytes of the restart order that the write-ahead log's votes are under, once there is one
//	profiles/     one file for each book
//	pruned        the height below which blocks are gone on purpose, once some are
//	pruned-fleet  the fleet for which that was safe, unless it is the founding one
//	safe          the height up to which enough validators have shown their shares
//	tentative     the first segment of a restoration that has not finished; an empty file has that number in its name
//	untrimmed     the height to which a restart order has cut the log back, until the profiles have been too
//	validator     whose folder it is: the validator's ID, plus one
//	volumes/      coded history: each volume's descriptor, with this validator's share; old ones are bound into tomes
//	widened       the height up to which enough validators have shown their extra shards
//
// The write-ahead log is written by the caller's goroutine, and is the only thing that a vote waits for. All
// else can be computed or fetched again, and is written in the background.
//
// Everything carries a checksum, or is a hash. Damage is never an error of the store as a whole: what is damaged is
// simply not held, and if it may have been a vote the write-ahead log loses its Floor. A failed read is not
// damage: nothing is deleted for it, and it is tried again. Nor is what has a sound checksum and does not decode: that
// stops the store, as package format says. A name that cannot be reached gets a spare. After a failed write nobody knows
// what the disk holds, so the store refuses all further work.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/spare"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// DefaultSegmentBytes bounds what a start must read of the write-ahead log, and is the unit of pruning. A small disk has smaller segments.
const DefaultSegmentBytes = 256 << 20

const maxSegmentBytes = 1 << 30 // offsets have 32 bits, and a segment ends only after a block

// ErrClosed is what a store says after Close.
var ErrClosed = errors.New("the store is closed")

// Options has a good default for each zero field.
type Options struct {
	FS           disk.FS
	SegmentBytes int64
	// SegmentSpan, unless it is zero, ends a segment of the write-ahead log once it covers about so much of the log's time.
	SegmentSpan time.Duration
	Log         *slog.Logger
	// Owner is the validator that will vote by the write-ahead log. Create and Load mark the folder as its own, and Load
	// refuses another's. Whoever only reads or fills a folder leaves it nil.
	Owner *ledger.ValidatorID
	// Prepare is shown the balances of a state that Load has allocated, before they are touched.
	// It must not keep them, since Load may drop that state for another.
	// It is off unless given, and gains what Prepare in catchup.Config does.
	Prepare func(balances [][]int64)
	// KeepsWhole, unless it is zero, is for how long coded blocks must stay whole. A start on a full disk deletes older ones.
	KeepsWhole time.Duration
	// Archived, if not nil, is asked by a start on a full disk, with the newest checkpoint. It returns the height below which enough
	// archives have just shown the blocks.
	Archived func(catchup.Disk, *chain.Manifest) (below uint64)
	// Budget paces the scrub. By default the store has one of its own.
	Budget *spare.Budget
}

// Store is safe for concurrent use. It opens, loads and closes a folder, and has four parts for the rest. None of those can reach the Store.
type Store struct {
	*holdings
	journal
	stower
	scrubber
	shelf        // of history
	profileShelf shelf
	annex

	prepare    func(balances [][]int64)
	keepsWhole time.Duration
	archived   func(catchup.Disk, *chain.Manifest) uint64
	lock       io.Closer
	root       folder
	network    mark
	loaded     loaded
	postponed  func() bool // nil, unless Postpone has been called
	cutBack    bool        // by this Open
}

// holdings is what the folder has, and answers all reads. The other parts share it.
type holdings struct {
	health
	log          *slog.Logger
	segmentBytes int64
	self         uint64 // the mark of Options.Owner, or zero

	owner       mark
	order       mark
	tentative   tentativeMark
	protocol    protocolMark
	blocks      *catalog
	tree        tree
	checkpoints *checkpoints
	profiles    *profiles

	begin      func() error // makes a start's first writes, once
	keeping    sync.Mutex   // held while writing anything but the write-ahead log
	background sync.WaitGroup
}

var _ catchup.Disk = (*Store)(nil)

// Create gives a new validator its first write-ahead log, which vouches that it has never voted. Never run it
// for a validator that has lost its disk.
func Create(dir string, options Options) error {
	s, err := open(dir, options)
	if err != nil {
		return err
	}
	if s.blocks.last > 0 {
		return errors.Join(fmt.Errorf("%s has a write-ahead log already", dir), s.Close())
	}
	if err = s.owner.set(s.self); err == nil { // before there is a Floor that another could trust
		s.wal.live.Floor = new(wal.Floor)
		err = s.begin()
	}
	return cmp.Or(err, s.Close())
}

// Open locks a directory and learns what it holds. An empty or missing one is a lost disk. In any other, no file is changed
// before Load has accepted it, or the first Append or Keep.
func Open(dir string, options Options) (*Store, error) {
	s, err := open(dir, options)
	if err == nil && s.blocks.last == 0 && s.begin() != nil { // at once, so that Create refuses a lost disk from now on
		return nil, s.Close()
	}
	return s, err
}

// newStore joins the parts, which know of no folder yet.
func newStore(options Options) *Store {
	held := &holdings{
		log: cmp.Or(options.Log, slog.New(slog.DiscardHandler)), segmentBytes: min(cmp.Or(options.SegmentBytes, DefaultSegmentBytes), maxSegmentBytes),
	}
	s := &Store{holdings: held, keepsWhole: options.KeepsWhole, archived: options.Archived, journal: journal{holdings: held, segmentSpan: options.SegmentSpan}}
	s.stower.holdings, s.stower.votes = held, &s.journal
	s.scrubber.holdings, s.scrubber.flush = held, s.Flush
	s.stopped, s.onStop = make(chan struct{}), s.queue.wake
	if options.Owner != nil {
		s.self = uint64(*options.Owner) + 1
	}
	if options.Budget == nil {
		options.Budget = spare.Unmeasured()
	}
	s.prepare, s.scrub.job = options.Prepare, options.Budget.Job()
	if s.prepare == nil {
		s.prepare = func([][]int64) {}
	}
	s.queue.changed.L = &s.queue.mu
	return s
}

func open(path string, options Options) (*Store, error) {
	s := newStore(options)
	root := folder{withSpares(cmp.Or(options.FS, disk.OS), s.log), filepath.Clean(path), new(sync.Map)}
	err := root.make()
	if err != nil {
		return nil, err
	}
	if s.lock, err = root.fs.Lock(root.join("lock")); err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another validator using it? %w", path, err)
	}
	s.root = root
	if _, total, err := root.fs.Space(root.path); err == nil && options.SegmentBytes == 0 { // a full disk is freed a segment at a time
		s.segmentBytes = min(s.segmentBytes, max(int64(total/16), 1<<20))
	}
	if s.cutBack, err = finishGivingUp(root, options); err == nil {
		err = s.read(root)
	}
	if err != nil {
		s.release()
		return nil, fmt.Errorf("opening %s: %w", path, err)
	}
	s.begin = sync.OnceValue(func() error { return s.fail(s.recover(root)) })
	s.background.Go(s.drain)
	return s, nil
}

// read learns what the folder holds, and changes nothing in it.
func (s *Store) read(root folder) (err error) {
	s.tree.dir = root
	if err := s.protocol.open(root); err != nil {
		return err
	}
	marks := []*mark{&s.order, &s.network, &s.owner, &s.pruned, &s.prunedFleet, &s.safe, &s.archive, &s.untrimmed}
	for i, name := range []string{"order", "network", "validator", "pruned", "pruned-fleet", "safe", "archive", untrimmedName} {
		if err := marks[i].open(root, name); err != nil {
			return err
		}
		if err := marks[i].unread; err != nil {
			s.log.Warn("a file cannot be read, and is kept", "file", root.join(name), "error", err)
		}
	}
	if err := cmp.Or(s.tentative.read(root), s.open(&s.holdings.health, root, "volumes"), s.profileShelf.open(&s.holdings.health, root, "coded-profiles")); err != nil {
		return err
	}
	if err := s.openAnnex(&s.holdings.health, root); err != nil {
		return err
	}
	if s.blocks, err = openCatalog(root, s.log); err != nil {
		return err
	}
	if s.checkpoints, err = openCheckpoints(root); err != nil {
		return err
	}
	if err := cmp.Or(s.readWAL(), s.checkpoints.survey()); err != nil {
		return err
	}
	s.blocks.hideHistory(s.tentative.value.Load())
	s.blocks.height = max(s.blocks.height, s.wal.live.Height)
	s.profiles, err = openProfiles(root, s.log)
	return err
}

// recover makes a start's first writes.
func (s *Store) recover(root folder) error {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	if err := errors.Join(root.prepare(s.blocks.dir), root.prepare(s.checkpoints.dir), root.prepare(s.profiles.dir)); err != nil {
		return err
	}
	if err := errors.Join(s.syncNames(), s.profileShelf.syncNames(), s.extras.syncNames(), s.blocks.rewriteTails()); err != nil {
		return err
	}
	if err := s.dropTentative(); err != nil {
		return err
	}
	s.blocks.height = max(s.blocks.height, s.wal.live.Height)
	// The new segment makes the verdict on the old one durable: one that starts without a Floor has lost it.
	if err := s.beginSegment(); err != nil {
		return err
	}
	if err := s.protocol.raise(leastMark); err != nil { // only now that the newest segment has a label
		return err
	}
	return s.blocks.finishScanned()
}

// Space returns how many bytes of the disk the store may still use, and the disk's size.
func (s *Store) Space() (free, total uint64, err error) {
	return s.blocks.dir.fs.Space(s.blocks.dir.path)
}

// Close writes out what it can, and unlocks the directory. It returns the failure, if there was one.
func (s *Store) Close() error {
	err := s.Flush()
	s.stop(ErrClosed)
	s.background.Wait()
	s.release()
	return err
}

// release ignores errors: whatever mattered has been synced, or has failed already.
func (s *Store) release() {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	if s.lock == nil {
		return
	}
	s.wal.active.close()
	s.history.close()
	s.tree.close()
	s.dropDraft()
	s.profileShelf.dropDraft()
	if s.checkpoints != nil {
		s.checkpoints.close()
	}
	if s.profiles != nil {
		s.profiles.close()
	}
	_ = s.lock.Close()
	s.lock = nil
}
