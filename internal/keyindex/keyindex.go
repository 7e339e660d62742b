// Package keyindex keeps a processor's logged keys on disk, in Pebble.
//
// Nearly every question is about a key that is new, so Bloom filters answer most without touching the
// disk. Records are written in the background, each batch together with its cursor, and without a
// write-ahead log: the ledger is that log, so a crash only means learning the last half minute again.
package keyindex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// maxBacklog bounds the records that wait to be written. Beyond it, Put waits.
	maxBacklog = 1 << 18
	flushEvery = 30 * time.Second
	version    = 1
)

// markKey cannot be mistaken for an entry's key, which has 16 bytes.
var markKey = []byte("mark")

// mark says whose keys an index holds, and how far.
type mark struct {
	network   canon.Hash
	processor ledger.ProcessorID
	cursor    writer.Cursor
}

func (m *mark) Code(c *canon.Codec) {
	canon.Version(c, version)
	m.network.Code(c)
	canon.U16(c, &m.processor)
	m.cursor.Code(c)
}

// Index is a writer.Index whose memory does not grow with it. It is not safe for concurrent use.
type Index struct {
	dir  string
	log  *slog.Logger
	lock io.Closer
	mark mark // as of the last Put
	*database
}

// database is an Index from one Reset to the next.
type database struct {
	db      *pebble.DB
	healthy context.Context // ends, with the cause, when Pebble fails in the background
	fail    context.CancelCauseFunc

	reader     *pebble.Iterator // nil, or a view of at least the first readerSees batches
	readerSees uint64

	wake    chan struct{} // closed to end the background writer
	emptied chan struct{} // tells Put that the backlog has been taken
	stopped chan struct{}

	mu sync.Mutex
	// Every record is in backlog, or in writing, or in the first written batches.
	backlog, writing map[ledger.Key]writer.Record
	backlogMark      mark
	written          uint64
}

// Open opens the index in a directory, or creates it. One that is damaged or is another's is emptied.
func Open(dir string, network canon.Hash, processor ledger.ProcessorID, log *slog.Logger) (*Index, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// Pebble's own lock is not enough: failing to get it must not be taken for damage.
	lock, err := vfs.Default.Lock(filepath.Join(dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("another client may be using the index of keys in %s: %w", dir, err)
	}
	x := &Index{dir: filepath.Join(dir, "keys"), log: log, lock: lock, mark: mark{network: network, processor: processor}}
	if err = x.open(); err == nil {
		err = x.readMark()
	}
	if err != nil && !isEnvironment(err) {
		log.Warn("emptying the index of keys", "dir", dir, "reason", err)
		err = x.Reset()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening the index of keys in %s: %w", dir, err), x.Close())
	}
	return x, nil
}

func (x *Index) open() (err error) {
	d := &database{
		wake: make(chan struct{}, 1), emptied: make(chan struct{}, 1), stopped: make(chan struct{}),
		backlog: map[ledger.Key]writer.Record{}, writing: map[ledger.Key]writer.Record{},
	}
	d.healthy, d.fail = context.WithCancelCause(context.Background())
	if d.db, err = openPebble(x.dir, x.log, d.fail); err != nil {
		return err
	}
	x.database = d
	go d.writeBacklog()
	return nil
}

func (x *Index) readMark() error {
	value, found, err := x.read(markKey, 0)
	if !found {
		return err
	}
	var stored mark
	if err := canon.Decode(value, &stored); err != nil {
		return err
	}
	if stored.network != x.mark.network || stored.processor != x.mark.processor {
		return errors.New("it is of another network or processor")
	}
	x.mark = stored
	return nil
}

// Cursor implements writer.Index.
func (x *Index) Cursor() writer.Cursor { return x.mark.cursor }

// Get implements writer.Index.
func (x *Index) Get(key ledger.Key) (writer.Record, bool, error) {
	if x.database == nil {
		return writer.Record{}, false, os.ErrClosed
	}
	x.mu.Lock()
	record, found := x.backlog[key]
	if !found {
		record, found = x.writing[key]
	}
	written := x.written
	x.mu.Unlock()
	if found {
		return record, true, nil
	}
	value, found, err := x.read(key[:], written)
	if !found {
		return writer.Record{}, false, err
	}
	stored := writer.Record{Key: key}
	err = canon.Decode(value, &stored)
	return stored, err == nil, err
}

// read looks in the first written batches, at least. It reuses an iterator, because DB.Get builds one
// for each call and ignores the filters of the lowest level, where most keys are.
func (d *database) read(key []byte, written uint64) (value []byte, found bool, err error) {
	if d.readerSees < written {
		d.closeReader()
	}
	if d.reader == nil {
		if d.reader, err = d.db.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, false, err
		}
		d.readerSees = written
	}
	if !d.reader.SeekPrefixGE(key) {
		return nil, false, d.reader.Error()
	}
	value, err = d.reader.ValueAndErr()
	return value, err == nil, err
}

func (d *database) closeReader() {
	if d.reader != nil {
		_ = d.reader.Close() // it repeats an error that read has returned
		d.reader = nil
	}
}

// Put implements writer.Index.
func (x *Index) Put(records []writer.Record, at writer.Cursor) error {
	if x.database == nil {
		return os.ErrClosed
	}
	x.closeReader() // an idle one would keep old tables alive
	x.mark.cursor = at
	x.mu.Lock()
	for i := range records {
		x.backlog[records[i].Key] = records[i]
	}
	x.backlogMark = x.mark
	full := len(x.backlog) >= maxBacklog
	select {
	case <-x.emptied: // old news
	default:
	}
	x.mu.Unlock()
	signal(x.wake)
	if full {
		select {
		case <-x.emptied:
		case <-x.healthy.Done():
		}
	}
	return context.Cause(x.healthy)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// writeBacklog runs in the background until wake is closed or a write fails.
func (d *database) writeBacklog() {
	defer close(d.stopped)
	flushed := time.Now()
	for range d.wake {
		d.mu.Lock()
		d.backlog, d.writing = d.writing, d.backlog
		at := d.backlogMark
		signal(d.emptied)
		d.mu.Unlock()

		err := d.write(d.writing, &at)
		if err == nil && time.Since(flushed) >= flushEvery {
			flushed = time.Now()
			_, err = d.db.AsyncFlush()
		}
		if err != nil {
			d.fail(err)
			return
		}
		d.mu.Lock()
		clear(d.writing)
		d.written++
		d.mu.Unlock()
	}
}

func (d *database) write(records map[ledger.Key]writer.Record, at *mark) error {
	sorted := make([]writer.Record, 0, len(records))
	for _, record := range records {
		sorted = append(sorted, record)
	}
	// A memtable takes keys faster in order.
	slices.SortFunc(sorted, func(a, b writer.Record) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	batch := d.db.NewBatch()
	defer batch.Close()
	var value []byte
	for i := range sorted {
		value = canon.Append(value[:0], &sorted[i])
		if err := batch.Set(sorted[i].Key[:], value, nil); err != nil {
			return err
		}
	}
	if err := batch.Set(markKey, canon.Encode(at), nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// Reset implements writer.Index. If the trouble is the machine's, such as a full disk, it keeps the index
// and returns that trouble, since learning the keys again would not help.
func (x *Index) Reset() error {
	if x.database != nil {
		if cause := context.Cause(x.healthy); isEnvironment(cause) {
			return cause
		}
	}
	_ = x.close() // whatever it could not save is about to go
	x.mark.cursor = writer.Cursor{}
	// Half a database might pass for a whole one, so it is moved aside in one step before it is deleted.
	trash := x.dir + ".old"
	if err := errors.Join(os.RemoveAll(trash), os.Rename(x.dir, trash), os.RemoveAll(trash)); err != nil {
		return err
	}
	return x.open()
}

// Close saves what has been put, and releases the directory.
func (x *Index) Close() error { return errors.Join(x.close(), x.lock.Close()) }

func (x *Index) close() error {
	d := x.database
	if d == nil {
		return nil
	}
	x.database = nil
	d.closeReader()
	close(d.wake)
	select {
	case <-d.stopped:
	case <-d.healthy.Done():
		select {
		case <-d.stopped:
		case <-time.After(5 * time.Second): // a write waits for a flush that cannot succeed
			return context.Cause(d.healthy)
		}
	}
	flushed, err := d.db.AsyncFlush()
	if err == nil {
		select {
		case <-flushed:
		case <-d.healthy.Done():
		}
	}
	return errors.Join(err, context.Cause(d.healthy), d.db.Close())
}
