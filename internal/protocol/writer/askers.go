package writer

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// firstAskers maps each pending key to its first asker. Go's own map cannot be warmed, and its misses of the
// cache were half of the busiest client's work (journal/against-cometbft.md).
type firstAskers struct {
	salt  uint64 // secret, so that nobody can choose keys that collide
	table table
	slots []askerSlot
	free  []uint32 // numbers of slots, from 1
}

type askerSlot struct {
	key   ledger.Key
	asker asker
}

func newFirstAskers(seed [32]byte) firstAskers {
	salt := canon.Sum("askers", seed[:])
	return firstAskers{salt: binary.LittleEndian.Uint64(salt[:])}
}

func (f *firstAskers) tag(key ledger.Key) uint32 { return uint32(hashOf(key, f.salt)) }

func (f *firstAskers) warm(key ledger.Key) { f.table.warm(f.tag(key)) }

// find returns the index of a key's cell, and the number of its slot, which is zero if it has none.
func (f *firstAskers) find(key ledger.Key) (cell int, number uint32) {
	t, tag := &f.table, f.tag(key)
	for i := t.home(tag); t.used > 0 && t.cells[i] != 0; i = t.next(i) {
		if number := uint32(t.cells[i]); uint32(t.cells[i]>>32) == tag && f.slots[number-1].key == key {
			return i, number
		}
	}
	return 0, 0
}

func (f *firstAskers) get(key ledger.Key) (asker, bool) {
	if _, number := f.find(key); number > 0 {
		return f.slots[number-1].asker, true
	}
	return asker{}, false
}

// add takes a key that is not there.
func (f *firstAskers) add(key ledger.Key, a asker) {
	if len(f.free) == 0 {
		f.slots = append(roomFor(f.slots, 1), askerSlot{})
		f.free = append(f.free, uint32(len(f.slots)))
	}
	number := f.free[len(f.free)-1]
	f.free, f.slots[number-1] = f.free[:len(f.free)-1], askerSlot{key, a}
	if 2*f.table.used >= len(f.table.cells) {
		f.table.grow(32)
	}
	f.table.insert(uint64(f.tag(key))<<32 | uint64(number))
}

func (f *firstAskers) remove(keys []ledger.Key) {
	for some := range slices.Chunk(keys, stride) {
		for _, key := range some {
			f.warm(key)
		}
		for _, key := range some {
			if cell, number := f.find(key); number > 0 {
				f.table.remove(cell)
				f.free = append(f.free, number)
			}
		}
	}
}

func (f *firstAskers) all(yield func(ledger.Key, asker) bool) {
	for _, cell := range f.table.cells {
		if number := uint32(cell); number > 0 && !yield(f.slots[number-1].key, f.slots[number-1].asker) {
			return
		}
	}
}
