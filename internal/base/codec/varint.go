package codec

import (
	"encoding/binary"
	"math/bits"
)

// The varints are those of encoding/binary. One of 2 to 8 bytes is converted as a single word,
// because a loop over its bytes mispredicts its last branch.

const (
	wordBytes = 8
	// continuationBits has the high bit of each byte, which is set in all but the last byte of a varint.
	continuationBits = 0x8080808080808080
	// maxWordValue is the highest value whose varint fits in a word.
	maxWordValue = 1<<(7*wordBytes) - 1
)

// readUvarint decodes the field of Uint.
func (c *Codec) readUvarint() uint64 {
	remaining := c.buffer[c.offset:]
	if len(remaining) > 0 && remaining[0] < 0x80 {
		c.offset++
		return uint64(remaining[0])
	}
	if len(remaining) >= wordBytes {
		word := binary.LittleEndian.Uint64(remaining)
		if lastBytes := ^word & continuationBits; lastBytes != 0 {
			c.offset += bits.TrailingZeros64(lastBytes)/8 + 1
			return packSeptets(word & (lastBytes ^ (lastBytes - 1)))
		}
	}
	value, byteCount := binary.Uvarint(remaining)
	if byteCount <= 0 {
		c.markTruncated()
		return 0
	}
	c.offset += byteCount
	return value
}

func (c *Codec) writeUvarint(value uint64) {
	if value < 0x80 {
		c.buffer = append(c.buffer, byte(value))
	} else {
		c.writeLongUvarint(value)
	}
}

// writeLongUvarint may overwrite up to 6 bytes of spare capacity beyond the varint.
func (c *Codec) writeLongUvarint(value uint64) {
	length := len(c.buffer)
	if value > maxWordValue || cap(c.buffer)-length < wordBytes {
		c.buffer = binary.AppendUvarint(c.buffer, value)
		return
	}
	byteCount := (bits.Len64(value) + 6) / 7
	word := spreadSeptets(value) | continuationBits&(1<<(8*uint(byteCount-1)&63)-1)
	binary.LittleEndian.PutUint64(c.buffer[length:length+wordBytes], word)
	c.buffer = c.buffer[:length+byteCount]
}

// packSeptets concatenates the low 7 bits of each byte of word.
func packSeptets(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// spreadSeptets is the inverse of packSeptets, for a value up to maxWordValue.
func spreadSeptets(value uint64) uint64 {
	value = value&0x000000000fffffff | value<<4&0x0fffffff00000000
	value = value&0x00003fff00003fff | value<<2&0x3fff00003fff0000
	return value&0x007f007f007f007f | value<<1&0x7f007f007f007f00
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1 ^ value>>63) }

func decodeZigzag(encoded uint64) int64 { return int64(encoded>>1) ^ -int64(encoded&1) }

func encodeBound(value int64) uint64 {
	// Flipping the sign bit moves both ends of the range next to zero.
	offset := value << 1 >> 1
	return encodeZigzag(offset)<<1 | uint64(offset^value)>>63
}

func decodeBound(encoded uint64) int64 { return decodeZigzag(encoded>>1) ^ int64(encoded<<63) }
