package writer

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	pageRecords = 1 << 12
	tableBits   = 8
)

// MemoryIndex is an Index that takes about 70 bytes a key, and gives the collector nothing to scan.
// Records are appended to pages and never move. Many small hash tables point at them, so that growing
// one is a short pause.
type MemoryIndex struct {
	cursor Cursor
	salt   uint64
	count  uint32
	pages  []*[pageRecords]Record
	tables [1 << tableBits]table
}

// table is open-addressed. A cell has 32 bits of the key's hash above the record's number, from 1.
type table struct {
	cells []uint64
	used  int
}

// NewMemoryIndex returns an empty index. A secret salt keeps anyone from choosing keys that collide.
func NewMemoryIndex(salt uint64) *MemoryIndex { return &MemoryIndex{salt: salt} }

// Cursor implements Index.
func (m *MemoryIndex) Cursor() Cursor { return m.cursor }

// Get implements Index.
func (m *MemoryIndex) Get(key ledger.Key) (Record, bool, error) {
	t, tag := m.place(key)
	if t.used == 0 {
		return Record{}, false, nil
	}
	for i := t.home(tag); t.cells[i] != 0; i = t.next(i) {
		if cell := t.cells[i]; uint32(cell>>32) == tag {
			n := uint32(cell) - 1
			if record := &m.pages[n/pageRecords][n%pageRecords]; record.Key == key {
				return *record, true, nil
			}
		}
	}
	return Record{}, false, nil
}

// Put implements Index.
func (m *MemoryIndex) Put(records []Record, at Cursor) error {
	if uint64(m.count)+uint64(len(records)) >= math.MaxUint32 {
		return errors.New("the index in memory is full")
	}
	for i := range records {
		if m.count%pageRecords == 0 {
			m.pages = append(m.pages, new([pageRecords]Record))
		}
		m.pages[m.count/pageRecords][m.count%pageRecords] = records[i]
		m.count++
		t, tag := m.place(records[i].Key)
		if 4*t.used >= 3*len(t.cells) {
			m.grow(t)
		}
		t.insert(uint64(tag)<<32 | uint64(m.count))
	}
	m.cursor = at
	return nil
}

// Reset implements Index.
func (m *MemoryIndex) Reset() error {
	*m = MemoryIndex{salt: m.salt}
	return nil
}

func (m *MemoryIndex) place(key ledger.Key) (*table, uint32) {
	hash := mix(mix(binary.LittleEndian.Uint64(key[:8])^m.salt) ^ binary.LittleEndian.Uint64(key[8:]))
	hash = mix(hash + m.salt)
	return &m.tables[hash>>(64-tableBits)], uint32(hash)
}

func mix(x uint64) uint64 {
	high, low := bits.Mul64(x, 0x9e3779b97f4a7c15)
	return high ^ low
}

// grow doubles a table. Tables fill at the same pace, so they start at different sizes to grow at
// different times.
func (m *MemoryIndex) grow(t *table) {
	old := t.cells
	*t = table{cells: make([]uint64, max(2*len(old), 32+int(m.count%32)))}
	for _, cell := range old {
		if cell != 0 {
			t.insert(cell)
		}
	}
}

func (t *table) home(tag uint32) int { return int(uint64(tag) * uint64(len(t.cells)) >> 32) }

func (t *table) next(i int) int {
	if i++; i < len(t.cells) {
		return i
	}
	return 0
}

func (t *table) insert(cell uint64) {
	i := t.home(uint32(cell >> 32))
	for t.cells[i] != 0 {
		i = t.next(i)
	}
	t.cells[i] = cell
	t.used++
}
