// Package canon is the canonical binary encoding of signed statements and of
// messages between nodes.
//
// Integers are big-endian and of fixed width. A string has a 16-bit length, a
// byte slice or a list a 32-bit one. Every value has exactly one encoding, and
// decoding refuses anything else.
package canon

import (
	"encoding/binary"
	"errors"
	"math"
	"sync"
)

// ErrMalformed reports bytes that are not the encoding of the value asked for.
var ErrMalformed = errors.New("malformed encoding")

// A Value lists its fields once, for both encoding and decoding.
type Value interface {
	Fields(c *Codec)
}

// A Codec either writes the fields that it is shown, or fills them in.
type Codec struct {
	buf      []byte
	decoding bool
	failed   bool
}

// codecs spares each message an allocation, since a Codec that is passed to an interface cannot be on the stack.
var codecs = sync.Pool{New: func() any { return new(Codec) }}

// run shows v's fields to a copy of a codec, and returns that copy.
func run(start Codec, v Value) (end Codec) {
	c := codecs.Get().(*Codec)
	*c = start
	v.Fields(c)
	end, *c = *c, Codec{}
	codecs.Put(c)
	return end
}

// Append adds the encoding of v to buf.
func Append(buf []byte, v Value) []byte { return run(Codec{buf: buf}, v).buf }

// Marshal returns the encoding of v.
func Marshal(v Value) []byte { return Append(make([]byte, 0, 256), v) }

// Unmarshal fills v from data, all of which must be used. v keeps no reference to data.
func Unmarshal(data []byte, v Value) error {
	if c := run(Codec{buf: data, decoding: true}, v); c.failed || len(c.buf) != 0 {
		return ErrMalformed
	}
	return nil
}

// UnmarshalPrefix is Unmarshal for a message that may end with fields which v does not know. It is never for a signed statement.
func UnmarshalPrefix(data []byte, v Value) error {
	if run(Codec{buf: data, decoding: true}, v).failed {
		return ErrMalformed
	}
	return nil
}

// Decoding reports whether the fields are being filled in.
func (c *Codec) Decoding() bool { return c.decoding }

// More reports whether a field that a later version added at the end of a message is there. It always is when encoding.
func (c *Codec) More() bool { return !c.decoding || len(c.buf) > 0 }

// Require makes decoding fail unless ok holds.
func (c *Codec) Require(ok bool) {
	if !ok && c.decoding {
		c.failed, c.buf = true, nil
	}
}

func (c *Codec) take(n int) []byte {
	c.Require(n >= 0 && n <= len(c.buf))
	if c.failed {
		return nil
	}
	b := c.buf[:n]
	c.buf = c.buf[n:]
	return b
}

// Fixed handles an array, such as a key or a hash.
func (c *Codec) Fixed(b []byte) {
	if c.decoding {
		copy(b, c.take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

func (c *Codec) integer(v uint64, width int) uint64 {
	var b [8]byte
	binary.BigEndian.PutUint64(b[:], v)
	c.Fixed(b[8-width:])
	return binary.BigEndian.Uint64(b[:])
}

// set writes only while decoding, so that a value can be encoded concurrently.
func set[T any](c *Codec, field *T, v T) {
	if c.decoding {
		*field = v
	}
}

// U8 handles an 8-bit integer.
func U8[T ~uint8](c *Codec, v *T) { set(c, v, T(c.integer(uint64(*v), 1))) }

// U16 handles a 16-bit integer.
func U16[T ~uint16](c *Codec, v *T) { set(c, v, T(c.integer(uint64(*v), 2))) }

// U32 handles a 32-bit integer.
func U32[T ~uint32](c *Codec, v *T) { set(c, v, T(c.integer(uint64(*v), 4))) }

// U64 handles a 64-bit integer, signed or not.
func U64[T ~uint64 | ~int64](c *Codec, v *T) { set(c, v, T(c.integer(uint64(*v), 8))) }

// Bool handles one byte that is 0 or 1.
func (c *Codec) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	U8(c, &b)
	c.Require(b <= 1)
	set(c, v, b == 1)
}

// String handles text. Encoding keeps the first 65,535 bytes.
func (c *Codec) String(v *string) {
	n := uint16(min(len(*v), math.MaxUint16))
	U16(c, &n)
	if c.decoding {
		*v = string(c.take(int(n)))
	} else {
		c.buf = append(c.buf, (*v)[:n]...)
	}
}

// Bytes handles a slice of any length.
func (c *Codec) Bytes(v *[]byte) {
	n := uint32(len(*v))
	U32(c, &n)
	if c.decoding {
		*v = append([]byte(nil), c.take(int(n))...)
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Pointer is the pointer type through which a T is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// List handles a slice of values. Decoding refuses more than limit of them.
func List[T any, P Pointer[T]](c *Codec, v *[]T, limit int) {
	ListOf(c, v, limit, func(element *T, c *Codec) { P(element).Fields(c) })
}

// ListOf is List for elements that have several encodings. one handles each.
func ListOf[T any](c *Codec, v *[]T, limit int, one func(*T, *Codec)) {
	n := uint32(len(*v))
	U32(c, &n)
	if c.decoding {
		c.Require(int64(n) <= int64(min(limit, len(c.buf))))
		*v = nil
		if n > 0 && !c.failed {
			*v = make([]T, n)
		}
	}
	for i := range *v {
		one(&(*v)[i], c)
	}
}

// Optional handles a value that may be nil.
func Optional[T any, P Pointer[T]](c *Codec, v **T) {
	present := *v != nil
	c.Bool(&present)
	if !present {
		set(c, v, nil)
		return
	}
	if c.decoding {
		*v = new(T)
	}
	P(*v).Fields(c)
}
