package sstwriter

import (
	"encoding/binary"
	"math/bits"

	"github.com/klauspost/compress/s2"
)

const (
	// minSavedPercent of a block's size justify its decompression on each read.
	minSavedPercent = 12
	// One block in blocksPerTrial is compressed by both encoders. The general one serves the following
	// blocks if its output is smaller by minGeneralGainPercent.
	blocksPerTrial        = 64
	minGeneralGainPercent = 8

	// The key encoder compares windowBytes of each row, which end windowEndOffset after its key.
	windowBytes       = 48
	windowEndOffset   = 16
	signatureHashBits = 7

	// These are limits of Snappy's elements.
	minShortCopyBytes, maxShortCopyBytes = 4, 11
	maxShortCopyOffset, maxCopyOffset    = 1<<11 - 1, 1<<16 - 1
	maxShortLiteralBytes                 = 60
	shortCopyTag, copyTag                = 1, 2
	// shortLiteralBytes are copied without a call, which needs as much spare capacity.
	shortLiteralBytes = 16
)

// compressor writes Snappy's block format with one of two encoders. The general one searches
// the whole block. The key encoder only compares the end of each key with that of the latest key of
// the same signature, or else of the previous key. That is several times faster, and as good if the values do not compress.
type compressor struct {
	blockCount         int
	usesGeneralEncoder bool
	keyOutput, output  []byte
}

// compressBlock returns nil if compression saves too little. The result is valid until the next call.
func (c *compressor) compressBlock(b *dataBlock) (compressed []byte) {
	isTrial := c.blockCount%blocksPerTrial == 0
	if c.blockCount++; isTrial || !c.usesGeneralEncoder {
		c.keyOutput = encodeKeyMatches(c.keyOutput, b)
		compressed = c.keyOutput
	}
	if isTrial || c.usesGeneralEncoder {
		c.output = blockPool.Grow(c.output[:0], s2.MaxEncodedLen(len(b.data)))
		c.output = s2.EncodeSnappy(c.output[:cap(c.output)], b.data)
		if c.usesGeneralEncoder = !isTrial || 100*len(c.output) < (100-minGeneralGainPercent)*len(compressed); c.usesGeneralEncoder {
			compressed = c.output
		}
	}
	if 100*len(compressed) > (100-minSavedPercent)*len(b.data) {
		return nil
	}
	return compressed
}

// encodeKeyMatches overwrites buffer.
func encodeKeyMatches(buffer []byte, b *dataBlock) []byte {
	// A copy saves at least 1 byte, and the literal before it has at most 5 bytes of header.
	maxBytes := binary.MaxVarintLen64 + 2*len(b.data) + shortLiteralBytes
	output, data := blockPool.Grow(buffer[:0], maxBytes)[:maxBytes], b.data
	outputBytes, encodedBytes := binary.PutUvarint(output, uint64(len(data))), 0
	var latestBySignature [1 << signatureHashBits]keyLocation
	var previous keyLocation
	for _, key := range b.keys {
		latest := &latestBySignature[key.signature*0x9e3779b1>>(32-signatureHashBits)]
		if latest.signature == key.signature {
			previous = *latest
		}
		start, offset := int(key.end)+windowEndOffset-windowBytes, int(key.end-previous.end)
		*latest, previous = key, key
		if start < offset || start+windowBytes > len(data) || offset > maxCopyOffset {
			continue
		}
		equal := findEqualBytes((*[windowBytes]byte)(data[start:]), (*[windowBytes]byte)(data[start-offset:]))
		equal &= ^uint64(0) << max(encodedBytes-start, 0)
		// A bit of matchStarts is set if 4 equal bytes start there.
		for matchStarts := equal & (equal >> 1) & (equal >> 2) & (equal >> 3); matchStarts != 0; {
			index := bits.TrailingZeros64(matchStarts)
			matchBytes := bits.TrailingZeros64(^(equal >> index))
			outputBytes += putLiteral(output[outputBytes:], data[encodedBytes:start+index])
			outputBytes += putCopy(output[outputBytes:], offset, matchBytes)
			encodedBytes = start + index + matchBytes
			matchStarts &= ^uint64(0) << (index + matchBytes)
		}
	}
	return output[:outputBytes+putLiteral(output[outputBytes:], data[encodedBytes:])]
}

// findEqualBytes sets bit i if left[i] equals right[i].
func findEqualBytes(left, right *[windowBytes]byte) (mask uint64) {
	const lowBits, gatherFactor = 0x7f7f7f7f7f7f7f7f, 0x0102040810204080
	for index := 0; index <= windowBytes-wordBytes; index += wordBytes {
		difference := binary.LittleEndian.Uint64(left[index:]) ^ binary.LittleEndian.Uint64(right[index:])
		// The highest bit of each zero byte is set. The product gathers those bits in its highest byte.
		zeroBytes := ^((difference&lowBits + lowBits) | difference | lowBits)
		mask |= (zeroBytes >> 7 * gatherFactor >> 56) << index
	}
	return mask
}

func putLiteral(output, literal []byte) (byteCount int) {
	switch length := len(literal); {
	case length == 0:
		return 0
	case length <= shortLiteralBytes && cap(literal) >= shortLiteralBytes:
		output[0] = byte(length-1) << 2
		*(*[shortLiteralBytes]byte)(output[1:]) = [shortLiteralBytes]byte(literal[:shortLiteralBytes])
		return 1 + length
	case length <= maxShortLiteralBytes:
		output[0], byteCount = byte(length-1)<<2, 1
	default:
		lengthBytes := (bits.Len(uint(length-1)) + 7) / 8
		output[0], byteCount = byte(maxShortLiteralBytes-1+lengthBytes)<<2, 1+lengthBytes
		binary.LittleEndian.PutUint32(output[1:], uint32(length-1))
	}
	return byteCount + copy(output[byteCount:], literal)
}

// putCopy takes a length of minShortCopyBytes to windowBytes.
func putCopy(output []byte, offset, length int) (byteCount int) {
	if length <= maxShortCopyBytes && offset <= maxShortCopyOffset {
		output[1], output[0] = byte(offset), byte(offset>>8<<5|(length-minShortCopyBytes)<<2|shortCopyTag)
		return 2
	}
	output[2], output[1], output[0] = byte(offset>>8), byte(offset), byte((length-1)<<2|copyTag)
	return 3
}
