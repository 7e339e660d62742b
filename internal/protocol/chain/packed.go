package chain

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"
)

var errPacking = errors.New("these are not packed balances")

// A packed chunk has the count of its balances, in two bytes, and then groups of them. A group has the least of its balances as a
// varint, a byte with a width, and what each has above the least in so many bits, from the lowest. Zeros fill the last group,
// and 8 more end the chunk, so that every balance can be read with one load.
const (
	groupBalances = 64
	widestPacked  = 57 // a wider one could span nine bytes, so it takes all 64 bits
)

// AppendPacked takes big-endian balances.
func AppendPacked(packed, data []byte) []byte {
	packed = binary.BigEndian.AppendUint16(packed, uint16(len(data)/8))
	var values [groupBalances]uint64
	for group := range slices.Chunk(data, 8*groupBalances) {
		least, most := readGroup(values[:len(group)/8], group)
		width := uint(bits.Len64(most - least))
		if width > widestPacked {
			width = 64
		}
		packed = append(binary.AppendUvarint(packed, least), byte(width))
		start := len(packed)
		packed = append(packed, make([]byte, width*groupBalances/8+8)...)
		packGroup(packed[start:], values[:len(group)/8], least, width)
		packed = packed[:len(packed)-8]
	}
	return append(packed, make([]byte, 8)...)
}

//go:noinline
func readGroup(values []uint64, data []byte) (uint64, uint64) {
	least, most := int64(math.MaxInt64), int64(math.MinInt64) // signed, or one closed account would widen its group to 64 bits
	for i := range values {
		value := int64(binary.BigEndian.Uint64(data[8*i : 8*i+8]))
		values[i], least, most = uint64(value), min(least, value), max(most, value)
	}
	return uint64(least), uint64(most)
}

//go:noinline
func packGroup(out []byte, values []uint64, least uint64, width uint) {
	var word uint64
	var bit uint
	for _, value := range values {
		word |= (value - least) << (bit % 8)
		binary.LittleEndian.PutUint64(out[bit/8:bit/8+8], word)
		word, bit = word>>((bit%8+width)&^7), bit+width
	}
}

// Unpack fills the first of the balances, and returns them. The packed bytes may be anything.
func Unpack(balances []int64, packed []byte) ([]int64, error) {
	if len(packed) < 2 || int(binary.BigEndian.Uint16(packed)) > len(balances) {
		return nil, errPacking
	}
	balances, packed = balances[:binary.BigEndian.Uint16(packed)], packed[2:]
	for group := range slices.Chunk(balances, groupBalances) {
		if packed = unpackGroup(group, packed); packed == nil {
			return nil, errPacking
		}
	}
	return balances, nil
}

// unpackGroup returns what follows the group, or nil if that is cut short.
func unpackGroup(group []int64, packed []byte) []byte {
	least, n := binary.Uvarint(packed)
	if n <= 0 || n == len(packed) {
		return nil
	}
	width, packed := uint(packed[n]), packed[n+1:]
	size, mask := width*groupBalances/8, uint64(1)<<width-1
	if width > 64 || size+8 > uint(len(packed)) {
		return nil
	}
	for i, bit := 0, uint(0); i < len(group); i, bit = i+1, bit+width {
		group[i] = int64(least + binary.LittleEndian.Uint64(packed[bit/8:bit/8+8])>>(bit%8)&mask)
	}
	return packed[size:]
}

// UnpackChunk returns the bytes that a manifest names.
func UnpackChunk(packed []byte) ([]byte, error) {
	room := unpackingRoom.Get().(*[ChunkAccounts]int64)
	defer unpackingRoom.Put(room)
	balances, err := Unpack(room[:], packed)
	return EncodeBalances(balances), err
}

var unpackingRoom = sync.Pool{New: func() any { return new([ChunkAccounts]int64) }}
