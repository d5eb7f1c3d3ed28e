package command

import "math/bits"

// A packed key starts with a varint: twice its length, plus 1 if it shares bytes with its reference key.
// If not, its bytes follow. Otherwise tokens follow until the key is complete. A token's high half counts
// bytes that equal the reference's at the same offsets, and its low half the literal bytes after the token.
const (
	tokenBits     = 4
	maxMatchBytes = 1<<tokenBits - 1
	// remainingLiterals in the low half of a token stands for all remaining bytes of the key.
	remainingLiterals = 1<<tokenBits - 1
	keyLengthClasses  = 16
)

// keyLocation is a key in the unpacked commands.
type keyLocation struct{ start, length int32 }

// keyReferences has the earlier keys of an entry.
type keyReferences struct {
	previous keyLocation
	// byLength is indexed by the length modulo keyLengthClasses.
	byLength [keyLengthClasses]keyLocation
}

// addKey returns the reference of a key: the last key of the same length, which probably
// has the same layout, or else the previous key, which may have the same prefix.
func (r *keyReferences) addKey(start, length int) (referenceStart, comparableBytes int) {
	added, slot := keyLocation{int32(start), int32(length)}, &r.byLength[uint(length)%keyLengthClasses]
	reference := *slot
	if reference.length != added.length {
		reference = r.previous
	}
	r.previous, *slot = added, added
	return int(reference.start), min(int(reference.length), length)
}

func (p *packer) convertKey() {
	if p.isUnpacking {
		p.unpackKey()
	} else {
		p.packKey()
	}
}

func (p *packer) packKey() {
	length := p.readVarint()
	if !p.checkBounds() || length > uint64(p.inputEnd-p.inputOffset) {
		p.markFailed()
		return
	}
	keyBytes := int(length)
	referenceStart, comparableBytes := p.previous.keys.addKey(p.inputOffset, keyBytes)
	key, reference := p.input[p.inputOffset:], p.input[referenceStart:]
	nextMatch := findMatch(key, reference, 0, comparableBytes)
	if nextMatch < 0 {
		p.writeVarint(length << 1)
		p.copyBytes(length)
		return
	}
	p.writeVarint(length<<1 | 1)
	for offset := 0; offset < keyBytes; {
		matchBytes := max(min(countEqualBytes(key, reference, offset), maxMatchBytes, comparableBytes-offset), 0)
		offset += matchBytes
		if nextMatch < offset {
			nextMatch = findMatch(key, reference, offset, comparableBytes)
		}
		literalBytes := nextMatch - offset
		if nextMatch < 0 {
			literalBytes = keyBytes - offset
		}
		if nextMatch < 0 && literalBytes >= remainingLiterals {
			p.writeByte(uint8(matchBytes<<tokenBits | remainingLiterals))
			p.inputOffset += offset
			p.copyBytes(uint64(literalBytes))
			return
		}
		literalBytes = min(literalBytes, remainingLiterals-1)
		p.writeByte(uint8(matchBytes<<tokenBits | literalBytes))
		copyBlock(p.output, p.outputOffset, key, offset)
		p.outputOffset += literalBytes
		offset += literalBytes
		if !p.checkBounds() {
			return
		}
	}
	p.inputOffset += keyBytes
}

// countEqualBytes compares up to two words from offset on.
func countEqualBytes(key, reference []byte, offset int) int {
	equalBits := bits.TrailingZeros64(loadWord(key, offset) ^ loadWord(reference, offset))
	if equalBits == 64 {
		equalBits += bits.TrailingZeros64(loadWord(key, offset+wordBytes) ^ loadWord(reference, offset+wordBytes))
	}
	return equalBits / 8
}

// findMatch returns the first index from offset on at which two bytes below end are equal
// in key and reference, or -1. A single byte would save no more than its token costs.
func findMatch(key, reference []byte, offset, end int) int {
	const lowBits = 0x7f7f7f7f7f7f7f7f
	for ; offset+1 < end; offset += wordBytes - 1 {
		difference := loadWord(key, offset) ^ loadWord(reference, offset)
		equalBytes := ^(difference&lowBits + lowBits | difference | lowBits)
		if equalPairs := equalBytes & (equalBytes >> 8); equalPairs != 0 {
			if index := offset + bits.TrailingZeros64(equalPairs)/8; index+1 < end {
				return index
			}
			break
		}
	}
	return -1
}

func (p *packer) unpackKey() {
	header := p.readVarint()
	p.writeVarint(header >> 1)
	if !p.hasSpace(header >> 1) {
		return
	}
	keyStart, keyBytes := p.outputOffset, int(header>>1)
	referenceStart, comparableBytes := p.previous.keys.addKey(keyStart, keyBytes)
	if header&1 == 0 {
		p.copyBytes(header >> 1)
		return
	}
	input, output, inputOffset, offset := p.input, p.output, p.inputOffset, 0
	for offset < keyBytes && inputOffset < p.inputEnd {
		matchBytes, literalBytes := int(input[inputOffset]>>tokenBits), int(input[inputOffset]&remainingLiterals)
		inputOffset++
		if matchBytes > max(comparableBytes-offset, 0) {
			break
		}
		copyBlock(output, keyStart+offset, output, referenceStart+offset)
		offset += matchBytes
		if literalBytes == remainingLiterals {
			p.inputOffset, p.outputOffset = inputOffset, keyStart+offset
			p.copyBytes(uint64(keyBytes - offset))
			return
		}
		copyBlock(output, keyStart+offset, input, inputOffset)
		inputOffset += literalBytes
		offset += literalBytes
	}
	p.inputOffset, p.outputOffset = inputOffset, keyStart+keyBytes
	if offset != keyBytes {
		p.markFailed()
	}
}
