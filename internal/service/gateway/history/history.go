// Package history keeps a processor's events, which are the posted entries that debit or credit it, and
// makes each account's statement from them.
//
// It is a cache of the log, so nothing is synced: after a crash it holds an earlier state, whose cursor
// says where to go on. Three kinds of record are kept in Pebble, each written in ascending order of key,
// which keeps compaction cheap:
//
//   - events, in chunks, by position;
//   - the account index, in segments. Postings gather in memory, and are sorted and written a million at a
//     time. A statement costs one seek for each segment that it spans;
//   - a copy of the running balances, made once there have been as many postings as there are balances.
//
// Open rebuilds what was in memory from the events since the last copy. Memory is one segment and eight
// bytes for each account in use, however long the history.
package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The first byte of each key, and what follows it.
const (
	balancesTable = 'b' // the copy's position, the page's number
	indexTable    = 'c' // the segment's last position, then the account and position of the page's last posting
	eventsTable   = 'e' // the chunk's last position
	markTable     = 'm'
)

const (
	chunkBytes      = 8 << 10
	segmentPostings = 1 << 20
	damagedFile     = "DAMAGED" // tells the next Open to start again
)

// ErrForeign means that the folder holds the history of another processor or network.
var ErrForeign = errors.New("the folder belongs to another processor or network")

// Event is a posted entry that moved money from or to the processor.
type Event struct {
	ledger.Entry
	Position uint64
}

// mark says how far each table reaches. It is written in the same batch as what it describes.
type mark struct {
	Network       canon.Hash
	Processor     ledger.ProcessorID
	client.Cursor        // events are complete up to its Position
	Indexed       uint64 // the last position of the last segment
	Copied        uint64 // the position of the copy of the balances; never above Indexed
}

func (m *mark) Code(c *canon.Codec) {
	canon.Version(c, 1)
	m.Network.Code(c)
	canon.U16(c, &m.Processor)
	m.Cursor.Code(c)
	canon.U64(c, &m.Indexed)
	canon.U64(c, &m.Copied)
}

// Store is one processor's history. One goroutine may call Append while any number read.
type Store struct {
	db          *pebble.DB
	damaged     *atomic.Bool
	processor   ledger.ProcessorID
	segmentSize int
	balances    balances // only Append uses these two
	sinceCopy   int

	mu       sync.Mutex
	mark     mark
	postings []posting     // after mark.Indexed, by position; only ever appended to or replaced
	advanced chan struct{} // closed and replaced when mark.Position grows
}

// Open opens or creates the history in dir. One that is damaged is discarded, to be read from the log again.
func Open(dir string, genesis *ledger.Genesis, processor ledger.ProcessorID, log *slog.Logger) (*Store, error) {
	if _, err := os.Stat(filepath.Join(dir, damagedFile)); err != nil {
		s, err := open(dir, genesis, processor, log)
		if !errors.Is(err, errUnreadable) {
			return s, err
		}
	}
	log.Warn("the history of events is damaged, and will be read from the log again", "dir", dir)
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	return open(dir, genesis, processor, log)
}

var errUnreadable = errors.New("the history is unreadable")

func open(dir string, genesis *ledger.Genesis, processor ledger.ProcessorID, log *slog.Logger) (*Store, error) {
	damaged := new(atomic.Bool)
	db, err := pebble.Open(dir, &pebble.Options{
		CacheSize: 16 << 20, MemTableSize: 16 << 20, MaxOpenFiles: 256, Logger: pebbleLogger{log},
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			damaged.Store(true)
			log.Error("the history of events is damaged", "file", info.Path,
				"error", errors.Join(info.Details, os.WriteFile(filepath.Join(dir, damagedFile), nil, 0o600)))
		}},
	})
	if err != nil {
		// A folder that is locked, or not ours to write, must not be taken for a damaged one.
		if errors.Is(err, os.ErrPermission) || isLocked(err) {
			return nil, fmt.Errorf("%s is in use or not writable: %w", dir, err)
		}
		return nil, fmt.Errorf("%w: %w", errUnreadable, err)
	}
	s := &Store{db: db, damaged: damaged, processor: processor, segmentSize: segmentPostings, advanced: make(chan struct{})}
	if int(processor) < len(genesis.Processors) {
		founder := &genesis.Processors[processor]
		s.balances.founded, s.balances.opening = founder.Accounts, founder.OpeningBalance
	}
	if err := s.recover(genesis.Hash()); errors.Is(err, ErrForeign) {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), db.Close())
	} else if err != nil {
		return nil, errors.Join(errUnreadable, err, db.Close())
	}
	return s, nil
}

func (s *Store) recover(network canon.Hash) error {
	s.mark = mark{Network: network, Processor: s.processor}
	data, closer, err := s.db.Get([]byte{markTable})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if err := errors.Join(canon.Decode(data, &s.mark), closer.Close()); err != nil {
		return err
	}
	if s.mark.Network != network || s.mark.Processor != s.processor {
		return ErrForeign
	}
	if err := s.balances.load(s.db, s.mark.Copied); err != nil {
		return err
	}
	return s.scan(s.mark.Copied, func(e *Event) bool {
		if s.postings = s.post(s.postings, e); e.Position <= s.mark.Indexed {
			s.postings = s.postings[:0]
		}
		return true
	})
}

// Close releases the folder. No other call may be running.
func (s *Store) Close() error { return s.db.Close() }

// Cursor returns where the feed must go on. It is zero for an empty history.
func (s *Store) Cursor() client.Cursor { return s.view().Cursor }

// Position returns how far the history is complete.
func (s *Store) Position() uint64 { return s.view().Position }

// view is the store at one moment.
type view struct {
	mark
	postings []posting
	advanced <-chan struct{}
}

func (s *Store) view() view {
	s.mu.Lock()
	defer s.mu.Unlock()
	return view{s.mark, s.postings, s.advanced}
}

// Await returns once the history is complete up to a position.
func (s *Store) Await(ctx context.Context, position uint64) error {
	for v := s.view(); v.Position < position; v = s.view() {
		select {
		case <-v.advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Append adds the news of the block after Cursor, or starts again with that of the first block. After an
// error the store may still be read, but must be opened again before the next Append.
func (s *Store) Append(news *client.News) error {
	if s.damaged.Load() {
		return fmt.Errorf("%w: start again, and it will be rebuilt from the log", errUnreadable)
	}
	v := s.view()
	batch := s.db.NewBatch()
	defer batch.Close()
	if height := news.Cursor.Height; height == 1 && v.Height > 0 {
		if err := batch.DeleteRange([]byte{balancesTable}, []byte{markTable}, nil); err != nil {
			return err
		}
		v.Indexed, v.Copied, v.postings, s.balances.pages = 0, 0, nil, nil
	} else if height != v.Height+1 {
		return fmt.Errorf("the history ends at height %d, and cannot take height %d", v.Height, height)
	}
	v.Cursor, v.postings = news.Cursor, s.writeEvents(batch, news, v.postings)
	if len(v.postings) >= s.segmentSize {
		writeSegment(batch, v.Position, v.postings)
		v.Indexed, v.postings = v.Position, make([]posting, 0, cap(v.postings))
		if s.sinceCopy >= s.balances.size() {
			if err := s.balances.copy(s.db, batch, v.Position); err != nil {
				return err
			}
			v.Copied, s.sinceCopy = v.Position, 0
		}
	}
	set(batch, []byte{markTable}, canon.Encode(&v.mark))
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if v.Position > s.mark.Position {
		close(s.advanced)
		s.advanced = make(chan struct{})
	}
	s.mark, s.postings = v.mark, v.postings
	return nil
}

// writeEvents adds a block's events to the batch, and appends their postings.
func (s *Store) writeEvents(batch *pebble.Batch, news *client.News, postings []posting) []posting {
	var chunk []byte
	var last uint64
	news.Each(func(l *ledger.Logged) {
		if l.Outcome != ledger.Posted || !l.Kind.Moves() {
			return
		}
		if len(chunk) >= chunkBytes {
			set(batch, key(eventsTable, last), chunk)
			chunk = chunk[:0]
		}
		chunk, last = ledger.AppendCredit(chunk, l.Position, l.From.Processor, l.Bytes), l.Position
		postings = s.post(postings, &Event{l.Entry, l.Position})
	})
	if len(chunk) > 0 {
		set(batch, key(eventsTable, last), chunk)
	}
	return postings
}

// readChunk visits events in the encoding of credits, and reports whether visit wants more.
func readChunk(chunk []byte, visit func(*Event) bool) bool {
	var e Event
	for {
		var n int
		if e.Position, n = ledger.ReadCredit(chunk, &e.Entry); n == 0 {
			return true
		}
		if chunk = chunk[n:]; !visit(&e) {
			return false
		}
	}
}

// Events returns up to limit events after a position, and the position up to which none is left out.
func (s *Store) Events(after uint64, limit int) (events []Event, through uint64, err error) {
	if through = s.Position(); through <= after {
		return nil, after, nil
	}
	err = s.scan(after, func(e *Event) bool {
		if e.Position > through {
			return false
		}
		if events = append(events, *e); len(events) == limit {
			through = e.Position
		}
		return true
	})
	return events, through, err
}

// scan visits the events after a position, for as long as visit returns true. The value is reused.
func (s *Store) scan(after uint64, visit func(*Event) bool) error {
	chunks, err := table(s.db, eventsTable)
	if err != nil {
		return err
	}
	later := func(e *Event) bool { return e.Position <= after || visit(e) }
	for ok := chunks.SeekGE(key(eventsTable, after+1)); ok && readChunk(chunks.Value(), later); {
		ok = chunks.Next()
	}
	return chunks.Close()
}

func key(table byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 24), table), position)
}
