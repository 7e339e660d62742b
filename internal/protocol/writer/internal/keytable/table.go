// Package keytable has two hash tables of idempotency keys, which can be warmed before they are used.
package keytable

import (
	"encoding/binary"
	"math/bits"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Stride is how many keys are warmed before they are used. A busy processor's tables are far larger than the
// cache, and a short loop of independent loads has its misses served side by side.
const Stride = 64

// table is open-addressed, and never full. A cell has a tag, 32 bits of a key's hash, above a number from 1
// that tells its owner where the key is.
type table struct {
	cells []uint64
	used  int
}

func hashOf(key ledger.Key, salt uint64) uint64 {
	return mix(mix(mix(binary.LittleEndian.Uint64(key[:8])^salt)^binary.LittleEndian.Uint64(key[8:])) + salt)
}

func mix(x uint64) uint64 {
	high, low := bits.Mul64(x, 0x9e3779b97f4a7c15)
	return high ^ low
}

func (t *table) home(tag uint32) int { return int(uint64(tag) * uint64(len(t.cells)) >> 32) }

func (t *table) next(i int) int {
	if i++; i < len(t.cells) {
		return i
	}
	return 0
}

// homeCell appends where a search for a tag begins, unless the table is empty.
func (t *table) homeCell(cells []*uint64, tag uint32) []*uint64 {
	if t.used == 0 {
		return cells
	}
	return append(cells, &t.cells[t.home(tag)])
}

// load does nothing but miss the cache, so that many misses overlap. It is not inlined, or its loads would be dropped.
//
//go:noinline
func load(cells []*uint64) (sum uint64) {
	for _, cell := range cells {
		sum += *cell
	}
	return sum
}

// grow doubles the table, to at least the given size.
func (t *table) grow(least int) {
	old := t.cells
	*t = table{cells: make([]uint64, max(2*len(old), least))}
	clear(t.cells) // a fresh page that is read before it is written faults twice
	for _, cell := range old {
		if cell != 0 {
			t.insert(cell)
		}
	}
}

func (t *table) insert(cell uint64) {
	i := t.home(uint32(cell >> 32))
	for t.cells[i] != 0 {
		i = t.next(i)
	}
	t.cells[i] = cell
	t.used++
}

// remove empties a cell, and moves back each later one that a search could no longer reach.
func (t *table) remove(hole int) {
	for i := t.next(hole); t.cells[i] != 0; i = t.next(i) {
		if home := t.home(uint32(t.cells[i] >> 32)); t.distance(home, i) >= t.distance(hole, i) {
			t.cells[hole], hole = t.cells[i], i
		}
	}
	t.cells[hole] = 0
	t.used--
}

func (t *table) distance(from, to int) int {
	if to < from {
		to += len(t.cells)
	}
	return to - from
}
