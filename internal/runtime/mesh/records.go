package mesh

import (
	"encoding/binary"
	"fmt"
)

// A TLS record costs its reader microseconds, and need not add to any frame: it may only change the keys, or hold one
// byte. No quota on frames sees that. An honest peer makes one record for each frame, and a few for each 16 KB of a large
// one. So each record is a debt of recordBytes, which the start of a frame repays, or that many bytes of it.
const (
	recordBytes = 1 << 10
	maxDebt     = 16 * recordBytes
)

// records follows the TLS records that a socket has given out.
type records struct {
	debt   int
	header [5]byte
	have   int // of the next header
	rest   int // of the present record
}

// room returns how much may be read next. TLS must never read ahead, or records would be owed before they could be repaid.
func (r *records) room() int {
	if r.rest > 0 {
		return r.rest
	}
	return len(r.header) - r.have
}

// count takes note of no more than room bytes.
func (r *records) count(p []byte) {
	if r.rest > 0 {
		r.rest -= len(p)
	} else if r.have += copy(r.header[r.have:], p); r.have == len(r.header) {
		r.debt, r.have, r.rest = r.debt+recordBytes, 0, int(binary.BigEndian.Uint16(r.header[3:]))
	}
}

func (r *records) repay(bytes int) { r.debt = max(0, r.debt-bytes) }

func (r *records) check() error {
	if r.debt > maxDebt {
		return fmt.Errorf("%w: it sends TLS records that carry next to nothing", errAbuse)
	}
	return nil
}

// Read returns what TLS has decrypted.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.tls.Read(p)
	c.socket.records.repay(n)
	return n, err
}
