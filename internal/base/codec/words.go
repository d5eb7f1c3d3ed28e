package codec

import (
	"encoding/binary"
	"unsafe"
)

// Words codes a slice as little-endian bytes, with one copy.
// T must consist of 64-bit integers only.
func Words[T comparable](c *Codec, field *[]T) {
	if !c.decoding {
		EncodeWords(c, *field)
		return
	}
	var encoded []byte
	c.Bytes(&encoded)
	itemBytes := int(unsafe.Sizeof(*new(T)))
	if *field = nil; len(encoded)%itemBytes != 0 {
		c.Fail("byte_count=%d is not a multiple of item_bytes=%d", len(encoded), itemBytes)
	} else if len(encoded) > 0 {
		*field = make([]T, len(encoded)/itemBytes)
		copy(viewBytes(*field), encoded)
		convertByteOrder(viewBytes(*field))
	}
}

// EncodeWords encodes the concatenation of parts as Words does.
func EncodeWords[T comparable](c *Codec, parts ...[]T) {
	byteCount := 0
	for _, part := range parts {
		byteCount += len(viewBytes(part))
	}
	c.buffer = binary.AppendUvarint(c.buffer, uint64(byteCount))
	for _, part := range parts {
		c.buffer = append(c.buffer, viewBytes(part)...)
	}
	convertByteOrder(c.buffer[len(c.buffer)-byteCount:])
}

func viewBytes[T any](items []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*int(unsafe.Sizeof(*new(T))))
}

// convertByteOrder converts 64-bit integers between native and little-endian order.
func convertByteOrder(data []byte) {
	if binary.NativeEndian.Uint16([]byte{1, 0}) == 1 {
		return
	}
	for ; len(data) > 0; data = data[8:] {
		binary.LittleEndian.PutUint64(data, binary.NativeEndian.Uint64(data))
	}
}
