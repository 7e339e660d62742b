// Package canon gives every value that is hashed, signed, stored or sent exactly one encoding, and
// defines the hashes and Merkle trees built on those bytes.
//
// A type describes its layout once, in a Code method that both writes and reads it, so the two
// directions cannot drift apart. Integers are big-endian and of fixed width; strings and lists follow
// a 32-bit length. Decoding refuses whatever would not encode back to the same bytes, and allocates
// only in proportion to the input that it has consumed.
package canon

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrMalformed marks bytes that are not the canonical encoding of any value.
var ErrMalformed = errors.New("malformed encoding")

// Value is a type with a canonical encoding. Code must not change the value unless c is Reading.
type Value interface{ Code(c *Codec) }

// Codec is a pass over one value, in either direction. After an error, reads yield zeros.
type Codec struct {
	buf     []byte
	reading bool
	trusted bool
	err     error
}

// Func makes a Value of a function that visits fields.
type Func func(c *Codec)

// Code implements Value.
func (f Func) Code(c *Codec) { f(c) }

// Encode returns the canonical bytes of v.
func Encode(v Value) []byte { return Append(make([]byte, 0, 256), v) }

// Append appends the canonical bytes of v to buf.
func Append(buf []byte, v Value) []byte {
	c := Codec{buf: buf}
	v.Code(&c)
	return c.buf
}

// Decode fills the zero value v from all of data. Byte strings in v alias data.
func Decode(data []byte, v Value) error { return decode(&Codec{buf: data, reading: true}, v) }

// DecodeTrusted is Decode for bytes that this program encoded, and has kept under a checksum since.
// Values may skip the checks that they passed before they were encoded.
func DecodeTrusted(data []byte, v Value) error {
	return decode(&Codec{buf: data, reading: true, trusted: true}, v)
}

func decode(c *Codec, v Value) error {
	v.Code(c)
	if len(c.buf) > 0 {
		c.Fail("%d bytes left over", len(c.buf))
	}
	return c.err
}

// Reading reports whether the pass is decoding.
func (c *Codec) Reading() bool { return c.reading }

// Trusted reports whether the pass is one of DecodeTrusted.
func (c *Codec) Trusted() bool { return c.trusted }

// Decoded reports whether the pass is decoding and has met no error, so that derived fields can be set.
func (c *Codec) Decoded() bool { return c.reading && c.err == nil }

// Fail ends a decoding pass with an error. The first error wins.
func (c *Codec) Fail(format string, args ...any) {
	if c.Decoded() {
		c.err = fmt.Errorf("%w: %w", ErrMalformed, fmt.Errorf(format, args...))
		c.buf = nil
	}
}

func (c *Codec) take(n int) []byte {
	if n > len(c.buf) {
		c.Fail("ends %d bytes early", n-len(c.buf))
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// Fixed codes the bytes of an array.
func (c *Codec) Fixed(b []byte) {
	if c.reading {
		copy(b, c.take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

// Raw returns the next n bytes, for a value that is coded by hand. If the pass is Reading they are the input, or zeros after an error.
// Otherwise the caller must fill them at once.
func (c *Codec) Raw(n int) []byte {
	if !c.reading {
		c.buf = slices.Grow(c.buf, n)[:len(c.buf)+n]
		return c.buf[len(c.buf)-n:]
	}
	return c.read(n)
}

// read is take, but gives zeros after an error.
func (c *Codec) read(n int) []byte {
	if taken := c.take(n); len(taken) == n {
		return taken
	}
	return make([]byte, n)
}

// U8 codes one byte.
func U8[T ~uint8](c *Codec, x *T) {
	if c.reading {
		*x = T(c.read(1)[0])
	} else {
		c.buf = append(c.buf, uint8(*x))
	}
}

// U16 codes a 16-bit integer.
func U16[T ~uint16](c *Codec, x *T) {
	if c.reading {
		*x = T(binary.BigEndian.Uint16(c.read(2)))
	} else {
		c.buf = binary.BigEndian.AppendUint16(c.buf, uint16(*x))
	}
}

// U32 codes a 32-bit integer.
func U32[T ~uint32](c *Codec, x *T) {
	if c.reading {
		*x = T(binary.BigEndian.Uint32(c.read(4)))
	} else {
		c.buf = binary.BigEndian.AppendUint32(c.buf, uint32(*x))
	}
}

// U64 codes a 64-bit integer, in two's complement if it is signed.
func U64[T ~uint64 | ~int64](c *Codec, x *T) {
	if c.reading {
		*x = T(binary.BigEndian.Uint64(c.read(8)))
	} else {
		c.buf = binary.BigEndian.AppendUint64(c.buf, uint64(*x))
	}
}

// Bool codes a byte that is 0 or 1.
func Bool(c *Codec, x *bool) {
	var b uint8
	if *x {
		b = 1
	}
	U8(c, &b)
	if b > 1 {
		c.Fail("%d is not a boolean", b)
	}
	if c.reading {
		*x = b == 1
	}
}

// Version codes a format's version, and refuses any other.
func Version(c *Codec, version uint8) {
	got := version
	if U8(c, &got); got != version {
		c.Fail("format version %d, but this program reads version %d", got, version)
	}
}

// Tagged codes the tag of a field that takes no bytes when it is absent, and returns whether the field follows. A format can so
// gain fields and keep its old bytes, in a place where those never have the tag's value.
func Tagged(c *Codec, tag uint8, present bool) bool {
	if c.reading {
		present = len(c.buf) > 0 && c.buf[0] == tag
	}
	if present {
		U8(c, &tag)
	}
	return present
}

func (c *Codec) length(n, limit int) int {
	got := uint32(n)
	if U32(c, &got); c.reading && uint64(got) > uint64(limit) {
		c.Fail("length %d is over the limit of %d", got, limit)
		return 0
	}
	return int(got)
}

// Bytes codes a byte string of at most limit bytes. An empty one decodes as nil.
func Bytes[T ~[]byte](c *Codec, b *T, limit int) {
	n := c.length(len(*b), limit)
	if !c.reading {
		c.buf = append(c.buf, *b...)
	} else if n > 0 {
		*b = c.take(n)
	}
}

// String codes a string of at most limit bytes.
func String(c *Codec, s *string, limit int) {
	b := []byte(*s)
	if Bytes(c, &b, limit); c.reading {
		*s = string(b)
	}
}

// List codes at most limit elements. Every element must take at least one byte.
func List[S ~[]T, T any](c *Codec, list *S, limit int, element func(*Codec, *T)) {
	n := c.length(len(*list), limit)
	for i := 0; i < n && c.err == nil; i++ {
		if c.reading {
			var zero T
			*list = append(*list, zero)
		}
		element(c, &(*list)[i])
	}
}

// Packed is Raw for a whole List of at most limit elements that have one size. Count matters only if the pass is not Reading.
// After an error, there are no bytes.
func (c *Codec) Packed(count, size, limit int) []byte {
	if count = c.length(count, limit); c.reading {
		return c.take(count * size)
	}
	return c.Raw(count * size)
}

// Pointer is the constraint for types whose pointers are Values.
type Pointer[T any] interface {
	*T
	Value
}

// Values codes a list of Values.
func Values[T any, P Pointer[T]](c *Codec, list *[]T, limit int) {
	List(c, list, limit, func(c *Codec, v *T) { P(v).Code(c) })
}

// Required codes a pointer that is never nil.
func Required[T any, P Pointer[T]](c *Codec, p **T) {
	if c.reading {
		*p = new(T)
	}
	P(*p).Code(c)
}

// Optional codes a boolean and, unless the pointer is nil, what it points to.
func Optional[T any, P Pointer[T]](c *Codec, p **T) {
	present := *p != nil
	if Bool(c, &present); present {
		Required[T, P](c, p)
	}
}
