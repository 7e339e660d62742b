package keyindex

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// maxReaders look keys up at once. There are more than cores need, to keep a disk's queue filled.
	maxReaders = 16
	// minShare is the fewest keys that are worth a goroutine.
	minShare = 128
	// maxPrefetched bounds the memory that one prefetch takes. Further keys are read when they are asked for.
	maxPrefetched = 1 << 17
	// diskPerFilterByte is how many bytes of tables go with one byte of their filters.
	diskPerFilterByte = 32
)

// tables reads what has reached the disk: at least all that had at the last refresh.
type tables struct {
	db *pebble.DB
	// readers are made when needed and then reused, since DB.Get would build an iterator for each call.
	readers    [maxReaders]*pebble.Iterator
	prefetched map[ledger.Key]lookup
	lookups    []lookup // scratch space for a prefetch
}

type lookup struct {
	record *writer.Record // nil if the key is absent
	err    error
}

// refresh forgets all that was read, which a save has made stale.
func (t *tables) refresh() {
	for i, reader := range t.readers {
		if reader != nil {
			_ = reader.Close() // it repeats an error that read has returned
			t.readers[i] = nil
		}
	}
	clear(t.prefetched)
}

func (t *tables) get(key ledger.Key) (writer.Record, bool, error) {
	l, ok := t.prefetched[key]
	if !ok {
		l = t.lookUp(0, new(key))
	}
	if l.record == nil {
		return writer.Record{}, false, l.err
	}
	return *l.record, true, nil
}

func (t *tables) prefetch(entries []ledger.Entry) {
	entries = entries[:min(len(entries), maxPrefetched)]
	readers := min(maxReaders, len(entries)/minShare)
	if readers < 2 {
		return
	}
	t.lookups = slices.Grow(t.lookups[:0], len(entries))[:len(entries)]
	var reading sync.WaitGroup
	for reader := range readers {
		reading.Go(func() {
			for i := len(entries) * reader / readers; i < len(entries)*(reader+1)/readers; i++ {
				t.lookups[i] = t.lookUp(reader, &entries[i].Key)
			}
		})
	}
	reading.Wait()
	clear(t.prefetched)
	for i := range entries {
		t.prefetched[entries[i].Key] = t.lookups[i]
	}
}

func (t *tables) lookUp(reader int, key *ledger.Key) lookup {
	value, found, err := t.read(reader, key[:])
	if !found {
		return lookup{err: err}
	}
	record := &writer.Record{Key: *key}
	if err := canon.Decode(value, record); err != nil {
		return lookup{err: err}
	}
	return lookup{record: record}
}

// read returns a value that is valid until the reader's next use.
func (t *tables) read(reader int, key []byte) (value []byte, found bool, err error) {
	if t.readers[reader] == nil {
		// A filter is read whole, so one that is not in the cache costs far more than the block that it
		// would spare. Once they no longer fit, those of the last level, which are nine in ten, go unused.
		fit := int64(t.db.Metrics().DiskSpaceUsage())/diskPerFilterByte < cacheBytes/2
		if t.readers[reader], err = t.db.NewIter(&pebble.IterOptions{UseL6Filters: fit, OnlyReadGuaranteedDurable: true}); err != nil {
			return nil, false, err
		}
	}
	iterator := t.readers[reader]
	if !iterator.SeekPrefixGE(key) {
		return nil, false, iterator.Error()
	}
	value, err = iterator.ValueAndErr()
	return value, err == nil, err
}
