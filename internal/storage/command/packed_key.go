package command

import (
	"encoding/binary"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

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

// keyPacker codes the keys of one entry. The reference of a key is the last one of the same length, which
// probably has the same layout. Without one it is the previous key, which may have the same prefix.
type keyPacker struct {
	previous []byte
	// byLength is indexed by the length modulo keyLengthClasses.
	byLength [keyLengthClasses][]byte
	// decoded backs the keys that are not literal, up to maxDecodedBytes.
	decoded         []byte
	maxDecodedBytes int
}

func (p *keyPacker) getReference(keyBytes int) []byte {
	if candidate := p.byLength[uint(keyBytes)%keyLengthClasses]; len(candidate) == keyBytes {
		return candidate
	}
	return p.previous
}

func (p *keyPacker) codeKey(c *codec.Codec, key *[]byte) {
	if c.IsDecoding() {
		*key = p.decodeKey(c)
	} else {
		c.Reset(appendPackedKey(c.Buffer(), *key, p.getReference(len(*key))))
	}
	p.previous, p.byLength[uint(len(*key))%keyLengthClasses] = *key, *key
}

func appendPackedKey(buffer, key, reference []byte) []byte {
	reference = reference[:min(len(reference), len(key))]
	nextMatch := findMatch(key, reference, 0)
	if nextMatch == len(key) {
		return append(binary.AppendUvarint(buffer, uint64(len(key))<<1), key...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(key))<<1|1)
	for offset := 0; offset < len(key); {
		start := offset
		for end := min(offset+maxMatchBytes, len(reference)); offset < end && key[offset] == reference[offset]; {
			offset++
		}
		if nextMatch < offset {
			nextMatch = findMatch(key, reference, offset)
		}
		token := byte(offset-start) << tokenBits
		if nextMatch == len(key) {
			return append(append(buffer, token|remainingLiterals), key[offset:]...)
		}
		literalBytes := min(nextMatch-offset, remainingLiterals-1)
		buffer = append(append(buffer, token|byte(literalBytes)), key[offset:offset+literalBytes]...)
		offset += literalBytes
	}
	return buffer
}

// findMatch returns the first index from offset on at which two bytes of key equal those
// of reference, or len(key). A single byte would save no more than its token costs.
func findMatch(key, reference []byte, offset int) int {
	for ; offset+1 < len(reference); offset++ {
		if binary.LittleEndian.Uint16(key[offset:]) == binary.LittleEndian.Uint16(reference[offset:]) {
			return offset
		}
	}
	return len(key)
}

func (p *keyPacker) decodeKey(c *codec.Codec) []byte {
	var header uint32
	codec.Uint(c, &header)
	keyBytes := int(header >> 1)
	if keyBytes > p.maxDecodedBytes-len(p.decoded) {
		c.Fail("key_bytes=%d exceeds remaining_bytes=%d", keyBytes, p.maxDecodedBytes-len(p.decoded))
		return nil
	}
	if header&1 == 0 {
		return c.Block(keyBytes)
	}
	// Earlier keys keep the old array if this one grows.
	p.decoded = slices.Grow(p.decoded, keyBytes)[:len(p.decoded)+keyBytes]
	key, input := p.decoded[len(p.decoded)-keyBytes:], c.Buffer()
	referenceBytes := copy(key, p.getReference(keyBytes))
	for offset := 0; offset < keyBytes; {
		if len(input) == 0 {
			c.Fail("a packed key ends at offset=%d of key_bytes=%d", offset, keyBytes)
			return nil
		}
		matchBytes, literalBytes := int(input[0]>>tokenBits), int(input[0]&remainingLiterals)
		offset += matchBytes
		if literalBytes == remainingLiterals {
			literalBytes = keyBytes - offset
		}
		if (matchBytes > 0 && offset > referenceBytes) || literalBytes > min(keyBytes-offset, len(input)-1) {
			c.Fail("token=%#x exceeds its reference, its input or key_bytes=%d", input[0], keyBytes)
			return nil
		}
		offset += copy(key[offset:], input[1:1+literalBytes])
		input = input[1+literalBytes:]
	}
	c.Block(len(c.Buffer()) - len(input))
	return key
}
