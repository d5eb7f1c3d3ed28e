package codec

import "encoding/binary"

// The methods in this file decode one field each, and are small enough for the compiler to inline into
// those of codec.go. At a failure they only set isTruncated, because a call would prevent that.

// markTruncated discards the remaining input.
func (c *Codec) markTruncated() { c.offset, c.isTruncated = len(c.buffer), true }

// readUint8 decodes the field of Byte.
func (c *Codec) readUint8() uint8 {
	if offset := c.offset; uint(offset) < uint(len(c.buffer)) {
		c.offset++
		return c.buffer[offset]
	}
	c.isTruncated = true
	return 0
}

// readFixed decodes the field of Fixed.
func (c *Codec) readFixed() uint64 {
	if remaining := c.buffer[c.offset:]; len(remaining) >= wordBytes {
		c.offset += wordBytes
		return binary.LittleEndian.Uint64(remaining)
	}
	c.markTruncated()
	return 0
}

// readCount decodes a varint of up to 35 bits that is usually short, such as a length.
func (c *Codec) readCount() (count uint64) {
	for shift := uint(0); uint(c.offset) < uint(len(c.buffer)) && shift < 35; shift += 7 {
		next := c.buffer[c.offset]
		c.offset++
		count |= uint64(next&0x7f) << shift
		if next < 0x80 {
			return count
		}
	}
	c.markTruncated()
	return 0
}

// readBlock returns the next byteCount bytes, or nil for none. With readCount, it decodes the field of Bytes.
func (c *Codec) readBlock(byteCount uint64) []byte {
	remaining := c.buffer[c.offset:]
	switch {
	case byteCount == 0:
		return nil
	case byteCount > uint64(len(remaining)):
		c.markTruncated()
		return nil
	default:
		c.offset += int(byteCount)
		return remaining[:byteCount:byteCount]
	}
}

// hasFailed reports whether Err is not nil.
func (c *Codec) hasFailed() bool { return c.isTruncated || c.err != nil }
