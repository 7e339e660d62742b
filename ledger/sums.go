package ledger

import (
	"hash/maphash"
	"math/bits"
)

// sums keeps a running sum for each key, and forgets those that are zero. It is a hash table with linear probing. A Go
// map would do, but takes several times as long to insert and delete.
// Nothing depends on the order of its slots, which a secret seed hides from those who choose the keys.
type sums struct {
	slots []sum // a power of two of them, at most a third in use
	used  int
	last  int // the slot of the last add, which the next often shares
	shift uint8
	seed  uint64
}

type sum struct {
	key   uint64
	value int64
}

const leastSums = 16

func newSums() sums {
	return sums{
		slots: make([]sum, leastSums), shift: uint8(bits.LeadingZeros64(leastSums - 1)),
		seed: maphash.Bytes(maphash.MakeSeed(), nil),
	}
}

// empty forgets all sums. It keeps the slots if it has just needed most of them.
func (t *sums) empty() {
	if 12*t.used < len(t.slots) {
		*t = newSums()
	}
	clear(t.slots)
	t.used = 0
}

// home returns the first slot in which a key may be.
func (t *sums) home(key uint64) int {
	hi, lo := bits.Mul64(key^t.seed, 0xa0761d6478bd642f)
	return int((hi ^ lo) * 0x9e3779b97f4a7c15 >> (t.shift & 63))
}

// find returns a key's slot, or the empty one in which it would go.
func (t *sums) find(key uint64) int {
	i := t.home(key)
	for t.slots[i].value != 0 && t.slots[i].key != key {
		i = (i + 1) & (len(t.slots) - 1)
	}
	return i
}

func (t *sums) get(key uint64) int64 { return t.slots[t.find(key)].value }

// add changes a key's sum by something other than zero.
func (t *sums) add(key uint64, change int64) {
	i := t.last & (len(t.slots) - 1)
	if t.slots[i].key != key || t.slots[i].value == 0 {
		i = t.find(key)
		t.last = i
	}
	slot := &t.slots[i]
	was := slot.value
	slot.key, slot.value = key, was+change
	switch {
	case slot.value == 0:
		t.used--
		t.closeGap(i)
	case was == 0:
		if t.used++; 3*t.used > len(t.slots) {
			t.grow()
		}
	}
}

// closeGap moves back the keys that had to pass a slot that is now empty.
func (t *sums) closeGap(gap int) {
	mask := len(t.slots) - 1
	for i := (gap + 1) & mask; t.slots[i].value != 0; i = (i + 1) & mask {
		if (i-t.home(t.slots[i].key))&mask >= (i-gap)&mask {
			t.slots[gap], t.slots[i], gap = t.slots[i], sum{}, i
		}
	}
}

func (t *sums) grow() {
	old := t.slots
	t.slots, t.shift = make([]sum, 2*len(old)), t.shift-1
	for _, slot := range old {
		if slot.value != 0 {
			t.slots[t.find(slot.key)] = slot
		}
	}
}
