package codec

import (
	"encoding/binary"
	"unsafe"
)

// Words codes a slice as little-endian bytes, with one copy.
// T must consist of 64-bit integers only.
func Words[T comparable](c *Codec, field *[]T) {
	itemBytes := int(unsafe.Sizeof(*new(T)))
	viewBytes := func(items []T) []byte {
		return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*itemBytes)
	}
	encoded := viewBytes(*field)
	if c.Bytes(&encoded); !c.decoding {
		convertByteOrder(c.buffer[len(c.buffer)-len(encoded):])
		return
	}
	if *field = nil; len(encoded)%itemBytes != 0 {
		c.Fail("byte_count=%d is not a multiple of item_bytes=%d", len(encoded), itemBytes)
	} else if len(encoded) > 0 {
		*field = make([]T, len(encoded)/itemBytes)
		copy(viewBytes(*field), encoded)
		convertByteOrder(viewBytes(*field))
	}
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
