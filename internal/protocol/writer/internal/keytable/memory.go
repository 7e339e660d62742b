package keytable

import (
	"errors"
	"math"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	pageRecords = 1 << 12
	tableBits   = 8
)

// MemoryIndex is an env.Index that takes about 80 bytes a key, and gives the collector nothing to scan.
// Records are appended to pages and never move. Many small hash tables point at them, so that growing
// one is a short pause.
type MemoryIndex struct {
	cursor env.Cursor
	start  env.Cursor   // the records below are of the blocks after it
	older  *MemoryIndex // if not nil, has those of some blocks before
	salt   uint64
	count  uint32
	pages  []*[pageRecords]env.Record
	tables [1 << tableBits]table
}

// NewMemoryIndex returns an empty index. A secret salt keeps anyone from choosing keys that collide.
func NewMemoryIndex(salt uint64) *MemoryIndex { return &MemoryIndex{salt: salt} }

// Cursor implements env.Index.
func (m *MemoryIndex) Cursor() env.Cursor { return m.cursor }

// Get implements env.Index.
func (m *MemoryIndex) Get(key ledger.Key) (env.Record, bool, error) {
	record := m.find(key)
	if record == nil && m.older != nil {
		record = m.older.find(key)
	}
	if record == nil {
		return env.Record{}, false, nil
	}
	return *record, true, nil
}

func (m *MemoryIndex) find(key ledger.Key) *env.Record {
	t, tag := m.place(key)
	if t.used == 0 {
		return nil
	}
	for i := t.home(tag); t.cells[i] != 0; i = t.next(i) {
		if cell := t.cells[i]; uint32(cell>>32) == tag {
			n := uint32(cell) - 1
			if record := &m.pages[n/pageRecords][n%pageRecords]; record.Key == key {
				return record
			}
		}
	}
	return nil
}

// Put implements env.Index.
func (m *MemoryIndex) Put(records []env.Record, at env.Cursor) error {
	if uint64(m.count)+uint64(len(records)) >= math.MaxUint32 {
		return errors.New("the index in memory is full")
	}
	for i := range records {
		if i%Stride == 0 {
			for j := range records[i:min(i+Stride, len(records))] {
				m.Warm(records[i+j].Key)
			}
		}
		if m.count%pageRecords == 0 {
			m.pages = append(m.pages, new([pageRecords]env.Record))
		}
		m.pages[m.count/pageRecords][m.count%pageRecords] = records[i]
		m.count++
		t, tag := m.place(records[i].Key)
		if 4*t.used >= 3*len(t.cells) {
			t.grow(32 + int(m.count%32)) // tables fill at the same pace, so they start at different sizes to grow at different times
		}
		t.insert(uint64(tag)<<32 | uint64(m.count))
	}
	m.cursor = at
	return nil
}

// Reset implements env.Index.
func (m *MemoryIndex) Reset() error { return m.StartAt(env.Cursor{}) }

// StartAt implements env.Index.
func (m *MemoryIndex) StartAt(at env.Cursor) error {
	*m = MemoryIndex{salt: m.salt, start: at, cursor: at}
	return nil
}

// Floor implements env.Index.
func (m *MemoryIndex) Floor() env.Cursor {
	if m.older != nil {
		return m.older.start
	}
	return m.start
}

// Forget implements env.Index. Once the newer records span the retention they take the place of the older ones, so the
// index holds up to twice what it must.
func (m *MemoryIndex) Forget(retention time.Duration) {
	if m.cursor.Time-m.start.Time >= int64(retention) {
		older := *m
		older.older = nil
		*m = MemoryIndex{salt: m.salt, start: m.cursor, cursor: m.cursor, older: &older}
	}
}

// Len returns the number of records that All yields.
func (m *MemoryIndex) Len() int { return int(m.count) }

// All yields the records in the order in which they were put, but for those that Forget has set aside.
func (m *MemoryIndex) All(yield func(*env.Record) bool) {
	for n := range m.count {
		if !yield(&m.pages[n/pageRecords][n%pageRecords]) {
			return
		}
	}
}

// Warm readies the cache for a Get or a Put of the key.
func (m *MemoryIndex) Warm(key ledger.Key) {
	t, tag := m.place(key)
	t.warm(tag)
}

func (m *MemoryIndex) place(key ledger.Key) (*table, uint32) {
	hash := hashOf(key, m.salt)
	return &m.tables[hash>>(64-tableBits)], uint32(hash)
}
