// Package keyindex keeps a processor's logged keys on disk, in Pebble.
//
// Nearly every question is about a key that is new, so it should cost a hash table and a few Bloom
// filters, and neither a disk nor a walk down one of Pebble's memtables. Recent records therefore gather
// in a map. From time to time they go to disk in the background, as one batch with their cursor. There is
// no write-ahead log: the ledger is that log, and a crash only means learning the last seconds again.
package keyindex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// Recent records are saved when there are this many, or they are this old. If twice as many gather
	// before the last save has ended, Put waits for it.
	saveRecords = 1 << 19
	saveEvery   = 15 * time.Second
	version     = 1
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
	healthy context.Context // ends, with the cause, when anything fails in the background
	fail    context.CancelCauseFunc

	// Every record is in recent, or in saving, or in the tables.
	recent  map[ledger.Key]writer.Record
	saving  map[ledger.Key]writer.Record // read by the background too, so unchanged until saved is closed
	tables  tables
	saved   chan struct{} // nil unless a save is under way
	savedAt time.Time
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
		if err = x.readMark(); err != nil {
			x.fail(err) // so that no mark is saved over it
		}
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
	d := &database{recent: map[ledger.Key]writer.Record{}, saving: map[ledger.Key]writer.Record{}, savedAt: time.Now()}
	d.healthy, d.fail = context.WithCancelCause(context.Background())
	if d.db, err = openPebble(x.dir, x.log, d.fail); err != nil {
		return err
	}
	x.database, d.tables = d, tables{db: d.db, prefetched: map[ledger.Key]lookup{}}
	return nil
}

func (x *Index) readMark() error {
	value, found, err := x.tables.read(0, markKey)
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
	if record, found := x.recent[key]; found {
		return record, true, nil
	}
	if record, found := x.saving[key]; found {
		return record, true, nil
	}
	return x.tables.get(key)
}

// Prefetch makes the next calls of Get for the entries' keys cheap, by reading the disk for many at once.
// It changes no answer.
func (x *Index) Prefetch(entries []ledger.Entry) {
	if x.database != nil {
		x.tables.prefetch(entries)
	}
}

// Put implements writer.Index.
func (x *Index) Put(records []writer.Record, at writer.Cursor) error {
	if x.database == nil {
		return os.ErrClosed
	}
	x.mark.cursor = at
	for i := range records {
		x.recent[records[i].Key] = records[i]
	}
	x.endSave(len(x.recent) >= 2*saveRecords)
	if len(x.recent) >= saveRecords || time.Since(x.savedAt) >= saveEvery {
		x.beginSave(x.mark)
	}
	return context.Cause(x.healthy)
}

// beginSave hands the recent records to the background, unless that is busy or has failed.
func (d *database) beginSave(at mark) {
	if d.saved != nil || d.healthy.Err() != nil {
		return
	}
	d.recent, d.saving, d.saved, d.savedAt = d.saving, d.recent, make(chan struct{}), time.Now()
	go func(records map[ledger.Key]writer.Record, saved chan struct{}) {
		defer close(saved)
		if err := d.save(records, &at); err != nil {
			d.fail(err)
		}
	}(d.saving, d.saved)
}

// endSave lets go of the records that are now on disk, if the save has ended or it is told to wait for that.
func (d *database) endSave(wait bool) {
	if d.saved == nil {
		return
	}
	if !wait {
		select {
		case <-d.saved:
		default:
			return
		}
	}
	if <-d.saved; d.healthy.Err() == nil {
		d.tables.refresh()
		clear(d.saving)
	}
	d.saved = nil
}

func (d *database) save(records map[ledger.Key]writer.Record, at *mark) error {
	batch := d.db.NewBatchWithSize(64 * len(records))
	defer batch.Close()
	var record writer.Record
	var value []byte
	for _, record = range records {
		value = canon.Append(value[:0], &record)
		if err := batch.Set(record.Key[:], value, nil); err != nil {
			return err
		}
	}
	if err := errors.Join(batch.Set(markKey, canon.Encode(at), nil), batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	flushed, err := d.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-d.healthy.Done(): // Pebble would retry a failed flush for ever
	}
	return nil
}

// Reset implements writer.Index. If the trouble is the machine's, such as a full disk, it keeps the index
// and returns that trouble, since learning the keys again would not help.
func (x *Index) Reset() error {
	if x.database != nil {
		if cause := context.Cause(x.healthy); isEnvironment(cause) {
			return cause
		}
		x.fail(os.ErrClosed) // nothing is worth saving
	}
	_ = x.close()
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
	d.endSave(true)
	d.beginSave(x.mark)
	d.endSave(true)
	d.tables.refresh()
	return errors.Join(context.Cause(d.healthy), d.db.Close())
}
