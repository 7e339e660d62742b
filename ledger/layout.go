package ledger

import "encoding/binary"

// A transfer's four numbers nearly always fit in twelve bytes, whose high bits then say where each ends. A table of those layouts
// spares a branch for every byte. It is filled in by scanMove, which alone decides what is well formed.

const (
	layoutBytes = 12
	highBits    = 0x8080808080808080
)

// layout has the ends of the payer, the payee's processor, the payee and the amount. None is over four bytes long.
type layout [4]uint8

// layouts is by the high bits. It has only those in which even the greatest numbers are in range, and zeros for the rest.
var layouts = func() (all [1 << layoutBytes]layout) {
	for bits := range all {
		data, ends, longest := make([]byte, entryStart, entryStart+layoutBytes), append(make([]uint8, 0, 5), 0), uint8(0)
		for i := uint8(0); i < layoutBytes && len(ends) < cap(ends); i++ {
			if data = append(data, byte(bits>>i<<7|0x7f)); bits>>i&1 == 0 {
				longest, ends = max(longest, i+1-ends[len(ends)-1]), append(ends, i+1)
			}
		}
		if _, _, _, next := scanMove(data); next <= len(data) && longest <= 4 {
			all[bits] = layout(ends[1:])
		}
	}
	return all
}()

// layoutOf returns the layout of the numbers of an entry that moves money, or nil if they must be scanned.
func layoutOf(data []byte) *layout {
	if len(data) < entryStart+16 {
		return nil
	}
	const gather = 0x0002040810204081 // brings the high bits of a word together in its last byte
	low, high := binary.LittleEndian.Uint64(data[entryStart:]), binary.LittleEndian.Uint64(data[entryStart+layoutBytes-8:])
	ends := &layouts[(low&highBits*gather>>56|high&highBits*gather>>56<<(layoutBytes-8))%(1<<layoutBytes)]
	if ends[3] == 0 || (padding(low)|padding(high))&highBits != 0 {
		return nil
	}
	return ends
}

// padding sets the high bit of each byte that is zero and follows one whose high bit is set. No shortest form has such a byte.
func padding(word uint64) uint64 { return word << 8 &^ (word&^highBits + ^uint64(highBits) | word) }

// readMove reads the accounts and the amount of an entry that moves money. On failure, next is past the end.
func readMove(data []byte) (from uint32, to Account, amount int64, next int) {
	ends := layoutOf(data)
	if ends == nil {
		return scanMove(data)
	}
	numbers := (*[16]byte)(data[entryStart:])
	number := func(start, end uint8) uint64 {
		return uint64(binary.LittleEndian.Uint32(numbers[min(start, layoutBytes):])) & lowSevens[(end-start)%8]
	}
	indexes := squeeze(number(0, ends[0])<<32 | number(ends[1], ends[2]))
	others := squeeze(number(ends[2], ends[3])<<32 | number(ends[0], ends[1]))
	return uint32(indexes >> 32), Account{ProcessorID(others), uint32(indexes)}, int64(others >> 32), entryStart + int(ends[3])
}

// lowSevens has the bits that count in a varint of each length.
var lowSevens = [8]uint64{0, 0x7f, 0x7f7f, 0x7f7f7f, 0x7f7f7f7f}

// squeeze joins the low seven bits of the bytes in each half of a word.
func squeeze(x uint64) uint64 {
	x = x&0x007f007f007f007f | x>>1&0x3f803f803f803f80
	return x&0x00003fff00003fff | x>>2&0x0fffc0000fffc000
}

// moment is varint for what is likely to be a time, which has taken nine bytes since 1972.
func moment(data []byte, at int) (value uint64, next int) {
	if at+9 <= len(data) {
		if word, last := binary.LittleEndian.Uint64(data[at:]), data[at+8]; word&highBits == highBits && last-1 < 0x7f {
			halves := squeeze(word)
			return uint64(uint32(halves)) | halves>>32<<28 | uint64(last)<<56, at + 9
		}
	}
	return varint(data, at)
}
