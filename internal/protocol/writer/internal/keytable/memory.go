package keytable

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	pageRecords = 1 << 12
	tableBits   = 8
	parts       = 4 // of a job for several cores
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
	each   ledger.Cores

	// lacking has keys of the last Prefetch that the index lacks, and unasked those that Get has yet to come to.
	lacking, unasked []ledger.Key
}

// NewMemoryIndex returns an empty index. A secret salt keeps anyone from choosing keys that collide.
func NewMemoryIndex(salt uint64) *MemoryIndex { return &MemoryIndex{salt: salt} }

// Cursor implements env.Index.
func (m *MemoryIndex) Cursor() env.Cursor { return m.cursor }

// Get implements env.Index.
func (m *MemoryIndex) Get(key ledger.Key) (env.Record, bool, error) {
	if len(m.unasked) > 0 && m.unasked[0] == key {
		m.unasked = m.unasked[1:]
		return env.Record{}, false, nil
	}
	m.unasked = nil
	record := m.findAnywhere(key)
	if record == nil {
		return env.Record{}, false, nil
	}
	return *record, true, nil
}

// Prefetch looks many entries up on several cores. If all are new, the next calls of Get for them, in order, need not look again.
func (m *MemoryIndex) Prefetch(entries []ledger.Entry) {
	if m.unasked = nil; m.each == nil || len(entries) < env.WorthCores {
		return
	}
	m.lacking = env.RoomFor(m.lacking[:0], len(entries))[:len(entries)]
	var found [parts]bool
	m.each(parts, func(part int) {
		first, end := len(entries)*part/parts, len(entries)*(part+1)/parts
		for i := first; i < end; i++ {
			m.lacking[i] = entries[i].Key
		}
		for keys := range slices.Chunk(m.lacking[first:end], Stride) {
			m.Warm(keys...)
			if slices.ContainsFunc(keys, func(key ledger.Key) bool { return m.findAnywhere(key) != nil }) {
				found[part] = true
				return
			}
		}
	})
	if found == [parts]bool{} {
		m.unasked = m.lacking
	}
}

func (m *MemoryIndex) findAnywhere(key ledger.Key) *env.Record {
	if record := m.find(key); record != nil || m.older == nil {
		return record
	}
	return m.older.find(key)
}

func (m *MemoryIndex) find(key ledger.Key) *env.Record {
	table, tag := m.place(key)
	t := &m.tables[table]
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
	first := m.count
	m.count, m.cursor, m.unasked = first+uint32(len(records)), at, nil
	for len(m.pages)*pageRecords < int(m.count) {
		m.pages = append(m.pages, nil)
	}
	if m.each == nil || len(records) < env.WorthCores {
		m.putPart(records, first, 0, 1)
	} else {
		m.each(parts, func(part int) { m.putPart(records, first, uint32(part), parts) })
	}
	return nil
}

// UseCores has a large Put shared out among cores, unless that is nil.
func (m *MemoryIndex) UseCores(each ledger.Cores) { m.each = each }

// putPart touches only its own share of the pages and of the tables. Parts is a power of two.
func (m *MemoryIndex) putPart(records []env.Record, first, part, parts uint32) {
	for done := uint32(0); int(done) < len(records); done += pageRecords - (first+done)%pageRecords {
		if page := (first + done) / pageRecords; page&(parts-1) == part {
			if m.pages[page] == nil {
				m.pages[page] = new([pageRecords]env.Record)
			}
			copy(m.pages[page][(first+done)%pageRecords:], records[done:])
		}
	}
	var tables [Stride]uint8
	var cells [Stride]uint64
	for i := 0; i < len(records); {
		n := 0
		for ; n < Stride && i < len(records); i++ {
			table, tag := m.place(records[i].Key)
			if tables[n], cells[n] = table, uint64(tag)<<32|uint64(first+uint32(i)+1); uint32(table)*parts>>tableBits == part {
				n++
			}
		}
		m.insert(tables[:n], cells[:n])
	}
}

func (m *MemoryIndex) insert(tables []uint8, cells []uint64) {
	homes := make([]*uint64, 0, Stride)
	for i, cell := range cells {
		homes = m.tables[tables[i]].homeCell(homes, uint32(cell>>32))
	}
	load(homes)
	for i, cell := range cells {
		t := &m.tables[tables[i]]
		if 4*t.used >= 3*len(t.cells) {
			t.grow(32 + int(tables[i]%32)) // tables fill at the same pace, so they start at different sizes to grow at different times
		}
		t.insert(cell)
	}
}

// Reset implements env.Index.
func (m *MemoryIndex) Reset() error { return m.StartAt(env.Cursor{}) }

// StartAt implements env.Index.
func (m *MemoryIndex) StartAt(at env.Cursor) error {
	*m = MemoryIndex{salt: m.salt, each: m.each, start: at, cursor: at}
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
		*m = MemoryIndex{salt: m.salt, each: m.each, start: m.cursor, cursor: m.cursor, older: &older}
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

// At returns the record that All yields after so many others.
func (m *MemoryIndex) At(n int) *env.Record { return &m.pages[n/pageRecords][n%pageRecords] }

// Warm readies the cache for a Get of up to Stride keys.
func (m *MemoryIndex) Warm(keys ...ledger.Key) {
	if len(m.unasked) > 0 {
		return
	}
	homes := make([]*uint64, 0, 2*Stride)
	for _, key := range keys {
		table, tag := m.place(key)
		if homes = m.tables[table].homeCell(homes, tag); m.older != nil {
			homes = m.older.tables[table].homeCell(homes, tag)
		}
	}
	load(homes)
}

func (m *MemoryIndex) place(key ledger.Key) (table uint8, tag uint32) {
	hash := hashOf(key, m.salt)
	return uint8(hash >> (64 - tableBits)), uint32(hash)
}
