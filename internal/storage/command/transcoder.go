package command

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

const (
	wordBytes = 8
	// blockBytes are copied without a call, and without a branch on the length.
	blockBytes = 16
	// slackBytes follow both buffers. They exceed what the fields between two calls of checkBounds can read or write.
	slackBytes = 512
)

// transcoder converts single fields between their encoded and their packed form.
// Unlike a codec.Codec, it checks its bounds only before a field of unbounded size.
type transcoder struct {
	input, output             []byte
	inputOffset, outputOffset int
	inputEnd, outputEnd       int
	isUnpacking, hasFailed    bool
	// header is that of the current command. While packing, it has no flags: those are set at headerOffset in output.
	header       uint8
	headerOffset int
}

// resetBuffers copies input, so that a field can be loaded without regard to its end.
func (t *transcoder) resetBuffers(input []byte, maxOutputBytes int, isUnpacking bool) {
	growBuffer := func(buffer []byte, byteCount int) []byte {
		return slices.Grow(buffer[:0], byteCount+slackBytes)[:byteCount+slackBytes]
	}
	*t = transcoder{
		input: growBuffer(t.input, len(input)), output: growBuffer(t.output, maxOutputBytes),
		inputEnd: len(input), outputEnd: maxOutputBytes, isUnpacking: isUnpacking,
	}
	copy(t.input, input)
}

// checkBounds reports whether all fields so far were valid and within both buffers.
func (t *transcoder) checkBounds() bool {
	if t.inputOffset > t.inputEnd || t.outputOffset > t.outputEnd {
		t.markFailed()
	}
	return !t.hasFailed
}

// markFailed rewinds the buffers, so the remaining fields of the command stay within them.
func (t *transcoder) markFailed() { t.hasFailed, t.inputOffset, t.outputOffset = true, 0, 0 }

// getOutput returns nil after a failure.
func (t *transcoder) getOutput() []byte {
	if !t.checkBounds() {
		return nil
	}
	return t.output[:t.outputOffset]
}

func loadWord(buffer []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(buffer[offset : offset+wordBytes : len(buffer)])
}

func copyBlock(target []byte, targetOffset int, source []byte, sourceOffset int) {
	*(*[blockBytes]byte)(target[targetOffset : targetOffset+blockBytes]) = *(*[blockBytes]byte)(source[sourceOffset : sourceOffset+blockBytes])
}

func (t *transcoder) readByte() uint8 {
	t.inputOffset++
	return t.input[t.inputOffset-1]
}

func (t *transcoder) writeByte(value uint8) {
	t.output[t.outputOffset] = value
	t.outputOffset++
}

func (t *transcoder) readWord() uint64 {
	t.inputOffset += wordBytes
	return loadWord(t.input, t.inputOffset-wordBytes)
}

// writeWord appends the low byteCount bytes of word.
func (t *transcoder) writeWord(word uint64, byteCount int) {
	binary.LittleEndian.PutUint64(t.output[t.outputOffset:t.outputOffset+wordBytes], word)
	t.outputOffset += byteCount
}

func (t *transcoder) copyWord() { t.writeWord(t.readWord(), wordBytes) }

// readVarint reads at most binary.MaxVarintLen64 bytes.
func (t *transcoder) readVarint() (value uint64) {
	for offset, shift := t.inputOffset, uint(0); ; offset, shift = offset+1, shift+7 {
		next := t.input[offset]
		value |= uint64(next&0x7f) << (shift & 63)
		if next < 0x80 || shift == 63 {
			t.inputOffset = offset + 1
			return value
		}
	}
}

func (t *transcoder) writeVarint(value uint64) {
	output, offset := t.output, t.outputOffset
	for ; value >= 0x80; value, offset = value>>7, offset+1 {
		output[offset] = uint8(value) | 0x80
	}
	output[offset], t.outputOffset = uint8(value), offset+1
}

func (t *transcoder) copyVarint() uint64 {
	if first := t.input[t.inputOffset]; first < 0x80 {
		t.inputOffset++
		t.writeByte(first)
		return uint64(first)
	}
	value := t.readVarint()
	t.writeVarint(value)
	return value
}

// hasSpace reports whether outputBytes more fit into the output. Otherwise the conversion fails.
func (t *transcoder) hasSpace(outputBytes uint64) bool {
	if !t.checkBounds() || outputBytes > uint64(t.outputEnd-t.outputOffset) {
		t.markFailed()
	}
	return !t.hasFailed
}

func (t *transcoder) copyBytes(byteCount uint64) {
	if !t.hasSpace(byteCount) || byteCount > uint64(t.inputEnd-t.inputOffset) {
		t.markFailed()
		return
	}
	t.outputOffset += copy(t.output[t.outputOffset:], t.input[t.inputOffset:t.inputOffset+int(byteCount)])
	t.inputOffset += int(byteCount)
}

// convertPredicted converts a varint that the packed form has only if it differs from prediction, which sets flag.
func (t *transcoder) convertPredicted(flag uint8, prediction uint64) (value uint64) {
	if value = prediction; !t.isUnpacking || t.header&flag != 0 {
		value = t.readVarint()
	}
	if !t.isUnpacking {
		if value == prediction {
			return value
		}
		t.output[t.headerOffset] |= flag
	}
	t.writeVarint(value)
	return value
}

// convertZeroWord converts a fixed-size field if it is zero, which the packed form omits. Any other sets flag.
func (t *transcoder) convertZeroWord(flag uint8) (isZero bool) {
	switch {
	case t.isUnpacking && t.header&flag == 0:
		t.writeWord(0, wordBytes)
		return true
	case t.isUnpacking:
		return false
	case loadWord(t.input, t.inputOffset) == 0:
		t.inputOffset += wordBytes
		return true
	default:
		t.output[t.headerOffset] |= flag
		return false
	}
}

// convertFixedTimestamp converts a field of codec.Fixed.
func (t *transcoder) convertFixedTimestamp(prediction hlc.Timestamp) (timestamp hlc.Timestamp) {
	if t.isUnpacking {
		timestamp = t.readTimestamp(prediction)
		t.writeWord(uint64(timestamp), wordBytes)
	} else {
		timestamp = hlc.Timestamp(t.readWord())
		t.writeTimestamp(timestamp, prediction)
	}
	return timestamp
}

// convertTimestampBelow converts a field of codec.Below.
func (t *transcoder) convertTimestampBelow(reference, prediction hlc.Timestamp) (timestamp hlc.Timestamp) {
	if t.isUnpacking {
		timestamp = t.readTimestamp(prediction)
		t.writeVarint(uint64(reference - timestamp))
	} else {
		timestamp = reference - hlc.Timestamp(t.readVarint())
		t.writeTimestamp(timestamp, prediction)
	}
	return timestamp
}

// writeTimestamp writes twice the microseconds from prediction, plus 1 if the difference of the node IDs follows.
func (t *transcoder) writeTimestamp(timestamp, prediction hlc.Timestamp) {
	microseconds := int64(timestamp.Microseconds() - prediction.Microseconds())
	nodeDifference := int64(timestamp.NodeID()) - int64(prediction.NodeID())
	if nodeDifference == 0 {
		t.writeDifference(microseconds << 1)
		return
	}
	t.writeDifference(microseconds<<1 | 1)
	t.writeDifference(nodeDifference)
}

func (t *transcoder) readTimestamp(prediction hlc.Timestamp) hlc.Timestamp {
	first, node := t.readDifference(), prediction.NodeID()
	if first&1 != 0 {
		node += uint32(t.readDifference())
	}
	return hlc.MakeTimestamp(prediction.Microseconds()+uint64(first>>1), node&hlc.MaxNodeID)
}

// writeDifference writes up to 56 bits in two's complement. It is as short as a varint, but needs no
// branch: an integer of N bytes is shifted left by N bits, the highest of which is set.
func (t *transcoder) writeDifference(value int64) {
	byteCount := bits.Len64(uint64(value^value>>63))/7 + 1
	t.writeWord(uint64(value<<1|1)<<((byteCount-1)&7), byteCount)
}

func (t *transcoder) readDifference() int64 {
	word := loadWord(t.input, t.inputOffset)
	byteCount := bits.TrailingZeros64(word|0x80) + 1
	t.inputOffset += byteCount
	return int64(word<<(-8*byteCount&63)) >> (-7 * byteCount & 63)
}
