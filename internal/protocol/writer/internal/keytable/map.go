package keytable

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Map holds a value for each pending key. Go's own map cannot be warmed, and its misses of the cache were half
// of the busiest client's work (journal/against-cometbft.md).
type Map[V any] struct {
	salt  uint64 // secret, so that nobody can choose keys that collide
	table table
	pages [][]slot[V] // all but the last are full, so that growing copies little and leaves little spare
	slots uint32
	free  []uint32 // numbers of slots, from 1
}

const pageSlots = 1 << 12

type slot[V any] struct {
	key   ledger.Key
	value V
}

// NewMap returns an empty map, whose hash function depends on a secret seed.
func NewMap[V any](seed [32]byte) Map[V] {
	salt := canon.Sum("askers", seed[:])
	return Map[V]{salt: binary.LittleEndian.Uint64(salt[:])}
}

func (m *Map[V]) slot(number uint32) *slot[V] {
	return &m.pages[(number-1)/pageSlots][(number-1)%pageSlots]
}

func (m *Map[V]) tag(key ledger.Key) uint32 { return uint32(hashOf(key, m.salt)) }

// Warm readies the cache for a use of up to Stride keys.
func (m *Map[V]) Warm(keys []ledger.Key) {
	cells := make([]*uint64, 0, Stride)
	for _, key := range keys {
		cells = m.table.homeCell(cells, m.tag(key))
	}
	load(cells)
}

// find returns the index of a key's cell, and the number of its slot, which is zero if it has none.
func (m *Map[V]) find(key ledger.Key) (cell int, number uint32) {
	t, tag := &m.table, m.tag(key)
	for i := t.home(tag); t.used > 0 && t.cells[i] != 0; i = t.next(i) {
		number := uint32(t.cells[i])
		if uint32(t.cells[i]>>32) == tag && m.slot(number).key == key {
			return i, number
		}
	}
	return 0, 0
}

// Len returns the number of keys.
func (m *Map[V]) Len() int { return m.table.used }

// Get returns a key's value.
func (m *Map[V]) Get(key ledger.Key) (value V, found bool) {
	_, number := m.find(key)
	if number == 0 {
		return value, false
	}
	return m.slot(number).value, true
}

// Add takes a key that is not there.
func (m *Map[V]) Add(key ledger.Key, value V) {
	if len(m.free) == 0 {
		if m.slots%pageSlots == 0 {
			m.pages = append(m.pages, make([]slot[V], 0, min(m.slots, pageSlots)))
		}
		last := &m.pages[len(m.pages)-1]
		*last = append(*last, slot[V]{})
		m.slots++
		m.free = append(m.free, m.slots)
	}
	number := m.free[len(m.free)-1]
	m.free, *m.slot(number) = m.free[:len(m.free)-1], slot[V]{key, value}
	if 2*m.table.used >= len(m.table.cells) {
		m.table.grow(32)
	}
	m.table.insert(uint64(m.tag(key))<<32 | uint64(number))
}

// Remove deletes those of the keys that are there.
func (m *Map[V]) Remove(keys []ledger.Key) {
	for some := range slices.Chunk(keys, Stride) {
		m.Warm(some)
		for _, key := range some {
			cell, number := m.find(key)
			if number > 0 {
				m.table.remove(cell)
				m.free = append(m.free, number)
			}
		}
	}
}

// Trim gives up the spare room of a map that is mostly empty.
func (m *Map[V]) Trim() {
	if m.Len() < int(m.slots/8) {
		small := Map[V]{salt: m.salt}
		for key, value := range m.All {
			small.Add(key, value)
		}
		*m = small
	}
}

// All yields every key with its value, in no particular order.
func (m *Map[V]) All(yield func(ledger.Key, V) bool) {
	for _, cell := range m.table.cells {
		number := uint32(cell)
		if number > 0 && !yield(m.slot(number).key, m.slot(number).value) {
			return
		}
	}
}
