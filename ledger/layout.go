package ledger

import (
	"encoding/binary"
	"math/bits"
)

// A transfer's four numbers nearly always fit in twelve bytes, whose high bits then say where each ends. A table of those layouts
// spares a branch for every byte. It is filled in by row.scan, which alone decides what is well formed.

const (
	layoutBytes = 12
	layoutReach = entryStart + 16 + 4 // so many are read, to need no check of bounds
	highBits    = 0x8080808080808080
)

// layout says where the numbers after the payer begin. None is over four bytes long.
type layout struct {
	processor, payee, amount uint8
	// These have the bits that count of the payer above those of the payee, and of the amount above those of the processor.
	indexBits, otherBits uint64
}

// layouts is by the high bits. It has only those in which even the greatest numbers are in range, and zeros for the rest.
var layouts = func() (all [1 << layoutBytes]layout) {
	for high := range all {
		data, ends, longest := make([]byte, entryStart, entryStart+layoutBytes), append(make([]uint8, 0, 5), 0), uint8(0)
		for i := uint8(0); i < layoutBytes && len(ends) < cap(ends); i++ {
			if data = append(data, byte(high>>i<<7|0x7f)); high>>i&1 == 0 {
				longest, ends = max(longest, i+1-ends[len(ends)-1]), append(ends, i+1)
			}
		}
		if new(row).scan(0, data) <= len(data) && longest <= 4 {
			sevens := func(number int) uint64 { return 0x7f7f7f7f >> (32 - 8*(ends[number+1]-ends[number])) }
			all[high] = layout{ends[1], ends[2], ends[3], sevens(0)<<32 | sevens(2), sevens(3)<<32 | sevens(1)}
		}
	}
	return all
}()

// readLayouts reads the fields of entries that move money, for as long as they have a layout, and returns how many. It stops after one
// that has options, and leaves those unread. Each entry's place waits for the length of the one before, so that takes no table.
func readLayouts(rows []row, p ProcessorID, payload []byte, at int, wanted fields) (count int) {
	const gather = 0x0002040810204081 // brings the high bits of a word together in its last byte
	for count < len(rows) && at >= 0 && at <= len(payload)-layoutReach {
		data := (*[layoutReach]byte)(payload[at : at+layoutReach : at+layoutReach])
		low, high := binary.LittleEndian.Uint64(data[entryStart:]), binary.LittleEndian.Uint64(data[entryStart+layoutBytes-8:])
		ends := ^(low&highBits*gather>>56 | high&highBits*gather>>56<<(layoutBytes-8))
		last := ends & (ends - 1)
		last &= last - 1
		last &= last - 1
		l := &layouts[(^ends&(last^(last-1)))%(1<<layoutBytes)] // without the next entry's bits, few are in use
		end := at + entryStart + 1 + bits.TrailingZeros64(last)
		if !Kind(data[0]&^hasOptions).Moves() || l.amount == 0 || (padding(low)|padding(high))&highBits != 0 {
			break
		}
		r := &rows[count]
		r.begin((*[entryStart]byte)(data[:]), at)
		if r.end = uint32(end); wanted == allFields {
			indexes := squeeze((low<<32 | word(data, l.payee)) & l.indexBits)
			r.From.Processor, r.From.Index, r.To.Index = p, uint32(indexes>>32), uint32(indexes)
			others := squeeze((word(data, l.amount)<<32 | word(data, l.processor)) & l.otherBits)
			r.To.Processor, r.Amount = ProcessorID(others), int64(others>>32)
		}
		if count, at = count+1, end; data[0]&hasOptions != 0 {
			break
		}
	}
	return count
}

// word returns four bytes of the numbers.
func word(data *[layoutReach]byte, at uint8) uint64 {
	i := entryStart + int(at%16)
	return uint64(binary.LittleEndian.Uint32(data[i : i+4]))
}

// padding sets the high bit of each byte that is zero and follows one whose high bit is set. No shortest form has such a byte.
func padding(word uint64) uint64 { return word << 8 &^ (word&^highBits + ^uint64(highBits) | word) }

// squeeze joins the low seven bits of the bytes in each half of a word.
func squeeze(x uint64) uint64 {
	x = x&0x007f007f007f007f | x>>1&0x3f803f803f803f80
	return x&0x00003fff00003fff | x>>2&0x0fffc0000fffc000
}

// moment is positive for what is likely to be a time, which has taken nine bytes since 1972.
func moment(data []byte, at int) (value uint64, next int) {
	if at+9 <= len(data) {
		if word, last := binary.LittleEndian.Uint64(data[at:]), data[at+8]; word&highBits == highBits && last-1 < 0x7f {
			halves := squeeze(word)
			return uint64(uint32(halves)) | halves>>32<<28 | uint64(last)<<56, at + 9
		}
	}
	return positive(data, at)
}
