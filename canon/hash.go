package canon

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"sync"
)

// Hash is a SHA-256 digest. Its text form is lower-case hexadecimal.
type Hash [32]byte

// Sum hashes "tidewater/1/", the tag, a zero byte and the parts. Each kind of value has its own tag,
// so no hash can stand for two things. At most one part may vary in length.
func Sum(tag string, parts ...[]byte) (sum Hash) {
	var buf [64]byte
	h := sha256.New()
	h.Write(appendPrefix(buf[:0], tag))
	for _, part := range parts {
		h.Write(part)
	}
	h.Sum(sum[:0])
	return sum
}

// Stream returns a hash to which the parts of a Sum can be written bit by bit.
func Stream(tag string) hash.Hash {
	h := sha256.New()
	h.Write(appendPrefix(nil, tag))
	return h
}

const prefix = "tidewater/1/"

func appendPrefix(buf []byte, tag string) []byte {
	return append(append(append(buf, prefix...), tag...), 0)
}

// SumOf hashes the canonical bytes of v under a tag.
func SumOf(tag string, v Value) Hash {
	c := writers.Get().(*Codec)
	defer writers.Put(c)
	c.buf = appendPrefix(c.buf[:0], tag)
	v.Code(c)
	return sha256.Sum256(c.buf)
}

// writers saves SumOf two allocations, which cost as much as hashing a small value does.
var writers = sync.Pool{New: func() any { return new(Codec) }}

// Code implements Value.
func (h *Hash) Code(c *Codec) { c.Fixed(h[:]) }

// IsZero reports whether h is the zero value, which stands for "none".
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return ParseHex(h[:], text) }

// Hex is a byte string whose text form is lower-case hexadecimal.
type Hex []byte

// MarshalText implements encoding.TextMarshaler.
func (b Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Hex) UnmarshalText(text []byte) error {
	*b = make(Hex, len(text)/2)
	return ParseHex(*b, text)
}

// ParseHex fills dst exactly. It refuses upper case, so that a value has one spelling.
func ParseHex(dst, text []byte) error {
	if len(text) != 2*len(dst) || bytes.ContainsAny(text, "ABCDEF") {
		return fmt.Errorf("%w: want %d lower-case hexadecimal digits", ErrMalformed, 2*len(dst))
	}
	if _, err := hex.Decode(dst, text); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}
