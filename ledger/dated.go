package ledger

import (
	"encoding/binary"
	"math"
	"time"
)

// DatedKey makes a key that says when it was made: a version 7 UUID, whose other bits are taken from random.
// The ledger gives the date no meaning. It is what lets a processor's client forget old keys safely.
func DatedKey(made time.Time, random [16]byte) Key {
	key := Key(random)
	milliseconds := binary.BigEndian.AppendUint64(nil, uint64(made.UnixMilli()))
	copy(key[:6], milliseconds[2:])
	key[6] = 0x70 | key[6]&0x0f // the version
	key[8] = 0x80 | key[8]&0x3f // the variant
	return key
}

// Date returns the time in a version 7 UUID, in Unix nanoseconds. Any other key has none.
func (k Key) Date() (date int64, dated bool) {
	if k[6]>>4 != 7 || k[8]>>6 != 2 {
		return 0, false
	}
	const millisecond = int64(time.Millisecond)
	milliseconds := int64(binary.BigEndian.Uint64(k[:]) >> 16)
	return min(milliseconds, math.MaxInt64/millisecond) * millisecond, true
}
