// Package store is a validator's disk.
//
//	log/          segments: the write-ahead log, and blocks fetched later; an index beside each finished one
//	checkpoints/  chunks and manifests, and the latest bookmark
//	network       the first bytes of the hash of the genesis under which it was loaded
//	profiles/     one file for each book
//	pruned        the height below which blocks are gone on purpose, once some are
//	pruned-fleet  the fleet for which that was safe, unless it is the founding one
//	tentative     the first segment of a restoration that has not finished
//	validator     whose folder it is: the validator's ID, plus one
//
// The write-ahead log is written by the caller's goroutine, and is the only thing that a vote waits for. All
// else can be computed or fetched again, and is written in the background.
//
// Everything carries a checksum. Damage is never an error of the store as a whole: what is damaged is
// simply not held, and if it may have been a vote the write-ahead log loses its Floor. A failed read is not
// damage: nothing is deleted for it, and it stops a start that needs the file. After a failed write nobody knows
// what the disk holds, so the store refuses all further work.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// DefaultSegmentBytes bounds what a start must read of the write-ahead log, and is the unit of pruning.
const DefaultSegmentBytes = 256 << 20

const maxSegmentBytes = 1 << 30 // offsets have 32 bits, and a segment ends only after a block

// ErrClosed is what a store says after Close.
var ErrClosed = errors.New("the store is closed")

// Options has a good default for each zero field.
type Options struct {
	FS           disk.FS
	SegmentBytes int64
	Log          *slog.Logger
	// Owner is the validator that will vote by the write-ahead log. Create and Load mark the folder as its own, and Load
	// refuses another's. Whoever only reads or fills a folder leaves it nil.
	Owner *ledger.ValidatorID
	// Prepare is shown the balances of a state that Load has allocated, before they are touched.
	// It must not keep them, since Load may drop that state for another.
	// It is off unless given, and gains what Prepare in catchup.Config does.
	Prepare func(balances [][]int64)
}

// Store is safe for concurrent use.
type Store struct {
	log          *slog.Logger
	segmentBytes int64
	prepare      func(balances [][]int64)
	lock         io.Closer
	self         uint64 // the mark of Options.Owner, or zero

	network     mark
	owner       mark
	pruned      mark
	prunedFleet mark
	tentative   mark
	blocks      *catalog
	wal         walHead
	history     *writer // for fetched blocks; nil until there are some
	checkpoints *checkpoints
	profiles    *profiles
	scrub       scrub
	loaded      loaded
	queue       queue
	keeping     sync.Mutex // held while writing anything but the write-ahead log

	background sync.WaitGroup
	stopOnce   sync.Once
	stopped    chan struct{}
	err        error // set before stopped is closed
}

var _ catchup.Disk = (*Store)(nil)

// Create gives a new validator its first write-ahead log, which vouches that it has never voted. Never run it
// for a validator that has lost its disk.
func Create(dir string, options Options) error {
	s, err := open(dir, options, true)
	if err != nil {
		return err
	}
	return s.Close()
}

// Open locks a directory and recovers what it holds. An empty or missing one is a lost disk.
func Open(dir string, options Options) (*Store, error) { return open(dir, options, false) }

func open(path string, options Options, create bool) (*Store, error) {
	root, err := makeFolder(cmp.Or(options.FS, disk.OS), path)
	if err != nil {
		return nil, err
	}
	s := &Store{
		log: cmp.Or(options.Log, slog.New(slog.DiscardHandler)), stopped: make(chan struct{}),
		segmentBytes: min(cmp.Or(options.SegmentBytes, DefaultSegmentBytes), maxSegmentBytes),
	}
	if options.Owner != nil {
		s.self = uint64(*options.Owner) + 1
	}
	s.prepare = options.Prepare
	if s.prepare == nil {
		s.prepare = func([][]int64) {}
	}
	s.queue.changed.L = &s.queue.mu
	if s.lock, err = root.fs.Lock(root.join("lock")); err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another validator using it? %w", path, err)
	}
	if err := s.recover(root, create); err != nil {
		s.release()
		return nil, fmt.Errorf("opening %s: %w", path, err)
	}
	s.background.Go(s.drain)
	return s, nil
}

func (s *Store) recover(root folder, create bool) (err error) {
	if err := s.network.open(root, "network"); err != nil {
		return err
	}
	if err := s.owner.open(root, "validator"); err != nil {
		return err
	}
	if err := s.pruned.open(root, "pruned"); err != nil {
		return err
	}
	if err := s.prunedFleet.open(root, "pruned-fleet"); err != nil {
		return err
	}
	if s.blocks, err = openCatalog(root, s.log); err != nil {
		return err
	}
	if err := s.tentative.open(root, "tentative"); err != nil {
		return err
	}
	if err := s.dropTentative(); err != nil {
		return err
	}
	if s.checkpoints, err = openCheckpoints(root); err != nil {
		return err
	}
	if s.profiles, err = openProfiles(root, s.log); err != nil {
		return err
	}
	if create {
		if s.blocks.last > 0 {
			return errors.New("it has a write-ahead log already")
		}
		if err := s.owner.set(s.self); err != nil { // before there is a Floor that another could trust
			return err
		}
		s.wal.live.Floor = new(wal.Floor)
	}
	return s.recoverWAL()
}

// Space returns how many bytes of the disk the store may still use, and the disk's size.
func (s *Store) Space() (free, total uint64, err error) {
	return s.blocks.dir.fs.Space(s.blocks.dir.path)
}

// Failed is closed once a write has failed, and after Close. The process should then stop.
func (s *Store) Failed() <-chan struct{} { return s.stopped }

// Err says why Failed is closed, or returns nil.
func (s *Store) Err() error {
	select {
	case <-s.stopped:
		return s.err
	default:
		return nil
	}
}

// fail stops the store for good unless err is nil. Trying again would be wrong: after a failed fsync the
// kernel may have dropped the data, and the next fsync then succeeds.
func (s *Store) fail(err error) error {
	if err == nil {
		return nil
	}
	s.stop(fmt.Errorf("the disk failed or is full: %w", err))
	return s.err
}

func (s *Store) stop(err error) {
	s.stopOnce.Do(func() {
		s.err = err
		close(s.stopped)
		s.queue.wake()
	})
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
	if s.checkpoints != nil {
		s.checkpoints.close()
	}
	if s.profiles != nil {
		s.profiles.close()
	}
	_ = s.lock.Close()
	s.lock = nil
}
