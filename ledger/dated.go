package ledger

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
)

// DatedKey makes a key that says when it was made: a version 7 UUID, whose other bits are taken from random.
// No outcome depends on the date. It is what lets a processor's client forget old keys safely.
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
	if !k.dated() {
		return 0, false
	}
	const millisecond = int64(time.Millisecond)
	milliseconds := int64(binary.BigEndian.Uint64(k[:]) >> 16)
	return min(milliseconds, math.MaxInt64/millisecond) * millisecond, true
}

func (k *Key) dated() bool { return (k[6]>>4^7)|(k[8]>>6^2) == 0 }

// KeyLead is how far ahead of its block a key must be dated to be noted in its processor's Tip.
const KeyLead = 10 * time.Second

// farAhead parts the dates that a wrong clock gives from nearly all of those that random bits give.
const farAhead = 3650 * 24 * time.Hour

// Ahead bounds the dates of all of a processor's keys that were logged KeyLead or more before their dates. Any other
// key is in a block that is nearly as late as its date, or later. So a client that has not read the log up to some Tip
// still knows which dates can be there.
//
// One random key in 64 has the form of a dated one, nearly always of a distant year. A single latest date would then
// cover all keys to come, so the distant ones are bounded from below. Zero stands for none.
type Ahead struct {
	Near int64 // the latest date that was less than ten years ahead
	Far  int64 // the earliest of the others
}

// Meets reports whether one of those keys may be dated between two times, both included.
func (a Ahead) Meets(from, to int64) bool {
	return a.Near != 0 && a.Near >= from || a.Far != 0 && a.Far <= to
}

// note takes in a key that is being logged.
func (a *Ahead) note(key Key, c *clock) {
	switch date, dated := key.Date(); {
	case !dated || c.after(date-int64(KeyLead)):
	case c.after(date - int64(farAhead)):
		a.Near = max(a.Near, date)
	case a.Far == 0 || date < a.Far:
		a.Far = date
	}
}

// Code implements canon.Value.
func (a *Ahead) Code(c *canon.Codec) {
	canon.U64(c, &a.Near)
	canon.U64(c, &a.Far)
}
