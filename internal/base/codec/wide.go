package codec

import (
	"encoding/binary"
	"math/bits"

	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

// An int128.Int that fits in 64 bits has the encoding of that int64, so data from before 128-bit adds
// still decodes. Any other has widePrefix and 16 bytes. No encoder writes that two-byte form of the varint 0.
const widePrefix = "\x80\x00"

// MaxWideBytes is the longest encoding of an int128.Int.
const MaxWideBytes = len(widePrefix) + 16

// CountWideBytes returns the size of the field of WideInt or WideBound that starts encoded, which has at least MaxWideBytes.
func CountWideBytes(encoded []byte) int {
	if string(encoded[:len(widePrefix)]) == widePrefix {
		return MaxWideBytes
	}
	if lastBytes := ^binary.LittleEndian.Uint64(encoded) & continuationBits; lastBytes != 0 {
		return bits.TrailingZeros64(lastBytes)/8 + 1
	}
	return wordBytes + 1 + int(encoded[wordBytes]>>7)
}

// WideInt is Int for 128 bits.
func (c *Codec) WideInt(field *int128.Int) {
	switch narrow, fits := field.ToInt64(); {
	case c.isBeyond64Bits(fits):
		c.codeBeyond64Bits(field)
	case c.decoding:
		*field = int128.FromInt64(decodeZigzag(c.readUvarint()))
	default:
		c.writeUvarint(encodeZigzag(narrow))
	}
}

// WideBound is Bound for 128 bits.
func (c *Codec) WideBound(field *int128.Int) {
	switch narrow, fits := field.ToInt64(); {
	case c.isBeyond64Bits(fits):
		c.codeBeyond64Bits(field)
	case c.decoding:
		*field = int128.FromInt64(decodeBound(c.readUvarint()))
	default:
		c.writeUvarint(encodeBound(narrow))
	}
}

// isBeyond64Bits reports whether the next field has widePrefix. A decoder ignores fits.
func (c *Codec) isBeyond64Bits(fits bool) bool {
	if !c.decoding {
		return !fits
	}
	remaining := c.buffer[c.offset:]
	return len(remaining) >= len(widePrefix) && string(remaining[:len(widePrefix)]) == widePrefix
}

func (c *Codec) codeBeyond64Bits(field *int128.Int) {
	if c.decoding {
		c.offset += len(widePrefix)
	} else {
		c.buffer = append(c.buffer, widePrefix...)
	}
	high := uint64(field.High)
	Fixed(c, &high)
	Fixed(c, &field.Low)
	if c.decoding {
		field.High = int64(high)
		if _, fits := field.ToInt64(); fits {
			c.Fail("value=%v has the encoding of an integer beyond 64 bits", *field)
		}
	}
}
