package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
)

// ErrMalformed reports input that is truncated or has an invalid field.
var ErrMalformed = errors.New("malformed encoding")

var errTruncated = fmt.Errorf("%w: a field exceeds the remaining bytes, or an integer is oversized", ErrMalformed)

// Value is a type with an encoding.
type Value interface {
	// Code passes each field to the codec, in order. It must not write to the
	// value while encoding, because other goroutines may be reading it.
	Code(c *Codec)
}

// Codec either appends fields to a buffer or reads them from one. After a
// decoding error, all further fields are zero.
type Codec struct {
	buffer []byte
	// offset is the number of decoded bytes. Advancing it is cheaper than slicing buffer, which needs a write barrier.
	offset   int
	decoding bool
	// isTruncated stands for errTruncated in err.
	isTruncated    bool
	clusterVersion clusterversion.Version
	err            error
	// itemCount is the decoded items, and maxItemCount their limit or zero.
	itemCount, maxItemCount int
}

// NewDecoder returns a Codec that reads data. Decoded byte slices alias data.
func NewDecoder(data []byte) *Codec { return &Codec{buffer: data, decoding: true} }

// MakeDecoder is NewDecoder without an allocation.
func MakeDecoder(data []byte) Codec { return Codec{buffer: data, decoding: true} }

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value Value) []byte {
	c := Codec{buffer: buffer}
	value.Code(&c)
	return c.buffer
}

// Decode reads all of data into value.
func Decode(data []byte, value Value) error {
	c := NewDecoder(data)
	value.Code(c)
	if c.countRemainingBytes() > 0 {
		c.Fail("trailing_bytes=%d, expected 0", c.countRemainingBytes())
	}
	return c.Err()
}

// Buffer returns the bytes encoded so far, or the bytes not yet decoded. The
// zero Codec is an encoder.
func (c *Codec) Buffer() []byte { return c.buffer[c.offset:] }

func (c *Codec) countRemainingBytes() int { return len(c.buffer) - c.offset }

// Reset replaces the buffer.
func (c *Codec) Reset(buffer []byte) {
	c.buffer, c.offset, c.err, c.isTruncated = buffer, 0, nil, false
}

// HasSuffix reports whether to code the last fields of a value, which an encoding has only if isSet.
func (c *Codec) HasSuffix(isSet bool) bool {
	if c.decoding {
		return c.countRemainingBytes() > 0
	}
	return isSet
}

// IsDecoding reports the direction of the codec.
func (c *Codec) IsDecoding() bool { return c.decoding }

// Err returns the first decoding error.
func (c *Codec) Err() error {
	if c.isTruncated && c.err == nil {
		return errTruncated
	}
	return c.err
}

// Fail records a decoding error and discards the remaining input.
func (c *Codec) Fail(format string, arguments ...any) {
	if !c.hasFailed() {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	c.buffer, c.offset = nil, 0
}

// LimitItems bounds the items of all slices together. An item of one byte may
// decode to a hundred, so the size of the input is not a sufficient limit.
func (c *Codec) LimitItems(maxItemCount int) { c.maxItemCount = maxItemCount }

// CountItems fails if itemCount further items exceed the limit.
func (c *Codec) CountItems(itemCount int) {
	if c.itemCount += itemCount; c.maxItemCount > 0 && c.itemCount > c.maxItemCount {
		c.Fail("item_count=%d exceeds max_item_count=%d", c.itemCount, c.maxItemCount)
	}
}

// failOverflow is separate from Uint, whose stack frame it would enlarge.
//
//go:noinline
func (c *Codec) failOverflow(value uint64, fieldBytes uintptr) {
	c.Fail("value=%d overflows field_bytes=%d", value, fieldBytes)
}

// Uint codes an unsigned integer as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, field *T) {
	switch offset := c.offset; {
	case !c.decoding:
		c.writeUvarint(uint64(*field))
	case uint(offset) < uint(len(c.buffer)) && c.buffer[offset] < 0x80:
		*field, c.offset = T(c.buffer[offset]), offset+1
	default:
		value := c.readUvarint()
		*field = T(value)
		if uint64(*field) != value {
			c.failOverflow(value, unsafe.Sizeof(*field))
		}
	}
}

// Int codes a signed integer as a zigzag varint.
func Int[T ~int64](c *Codec, field *T) {
	if c.decoding {
		*field = T(decodeZigzag(c.readUvarint()))
	} else {
		c.writeUvarint(encodeZigzag(int64(*field)))
	}
}

// Bound codes a signed integer in few bytes if it is near zero or near either end of its range.
func (c *Codec) Bound(field *int64) {
	if c.decoding {
		*field = decodeBound(c.readUvarint())
	} else {
		c.writeUvarint(encodeBound(*field))
	}
}

// Below codes an integer in few bytes if it is slightly below reference. Any other takes up to 10.
func Below[T ~uint64](c *Codec, field *T, reference T) {
	if c.decoding {
		*field = reference - T(c.readUvarint())
	} else {
		c.writeUvarint(uint64(reference - *field))
	}
}

// Byte codes all 8 bits of field in one byte.
func (c *Codec) Byte(field *uint8) {
	if c.decoding {
		*field = c.readUint8()
	} else {
		c.buffer = append(c.buffer, *field)
	}
}

// Fixed codes a 64-bit integer in 8 bytes, which suits timestamps and nonces.
func Fixed[T ~uint64](c *Codec, field *T) {
	if c.decoding {
		*field = T(c.readFixed())
	} else {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, uint64(*field))
	}
}

// Block returns the next byteCount bytes, for the caller to fill or to read. That is faster than a
// call for each of many fields. After a decoding error it returns zeros.
func (c *Codec) Block(byteCount int) []byte {
	switch {
	case !c.decoding:
		c.buffer = slices.Grow(c.buffer, byteCount)[:len(c.buffer)+byteCount]
		return c.buffer[len(c.buffer)-byteCount:]
	case c.countRemainingBytes() < byteCount:
		c.markTruncated()
		return make([]byte, byteCount)
	default:
		c.offset += byteCount
		return c.buffer[c.offset-byteCount : c.offset]
	}
}

// Bool codes a boolean.
func (c *Codec) Bool(field *bool) {
	switch {
	case c.decoding:
		*field = c.readCount() != 0
	case *field:
		c.buffer = append(c.buffer, 1)
	default:
		c.buffer = append(c.buffer, 0)
	}
}

// Bytes codes a byte slice. An empty slice decodes as nil.
func (c *Codec) Bytes(field *[]byte) {
	if c.decoding {
		*field = c.readBlock(c.readCount())
		return
	}
	c.writeUvarint(uint64(len(*field)))
	c.buffer = append(c.buffer, *field...)
}

// String codes a string.
func (c *Codec) String(field *string) {
	data := []byte(*field)
	c.Bytes(&data)
	if c.decoding {
		*field = string(data)
	}
}

// readItemCount decodes the length of a slice whose items each have at least one byte.
func (c *Codec) readItemCount() int {
	count := c.readCount()
	if count > uint64(c.countRemainingBytes()) {
		c.markTruncated()
		return 0
	}
	c.CountItems(int(count))
	return int(count)
}

// maxPreallocatedItems keeps a forged length from allocating more memory than
// the items that really follow it.
const maxPreallocatedItems = 1024

// Slice codes a slice. codeItem must code at least one byte. Decoding reuses the
// field's capacity.
func Slice[T any](c *Codec, field *[]T, codeItem func(item *T, c *Codec)) {
	codeSlice(c, field, codeItem, true)
}

// ReusedSlice is Slice for a codeItem that sets every field. It also reuses the
// capacity within the items.
func ReusedSlice[T any](c *Codec, field *[]T, codeItem func(item *T, c *Codec)) {
	codeSlice(c, field, codeItem, false)
}

func codeSlice[T any](c *Codec, field *[]T, codeItem func(item *T, c *Codec), clearsItems bool) {
	if !c.decoding {
		c.writeUvarint(uint64(len(*field)))
		for index := range *field {
			codeItem(&(*field)[index], c)
		}
		return
	}
	length := c.readItemCount()
	if length <= cap(*field) {
		*field = (*field)[:length]
		if clearsItems {
			clear(*field)
		}
		for index := range length {
			codeItem(&(*field)[index], c)
		}
		return
	}
	items := slices.Grow((*field)[:0], min(length, maxPreallocatedItems))
	for index := 0; index < length && !c.hasFailed(); index++ {
		if clearsItems || index == cap(items) {
			var zero T
			items = append(items, zero)
		}
		items = items[:index+1]
		codeItem(&items[index], c)
	}
	*field = items
}

// UintSlice codes a slice of unsigned integers.
func UintSlice[T ~uint32 | ~uint64](c *Codec, field *[]T) {
	Slice(c, field, func(item *T, c *Codec) { Uint(c, item) })
}

// BytesSlice codes a slice of byte slices.
func (c *Codec) BytesSlice(field *[][]byte) {
	Slice(c, field, func(item *[]byte, c *Codec) { c.Bytes(item) })
}

// Optional codes a pointer that may be nil. Decoding reuses the field's value.
func Optional[T any](c *Codec, field **T, codeValue func(value *T, c *Codec)) {
	present := *field != nil
	c.Bool(&present)
	if c.decoding && !present {
		*field = nil
	} else if c.decoding && *field == nil {
		*field = new(T)
	}
	if present {
		codeValue(*field, c)
	}
}

// Version codes a format version and rejects any other.
func (c *Codec) Version(format string, expected uint8) {
	version := expected
	Uint(c, &version)
	if version != expected {
		c.Fail("%s has version=%d, expected %d", format, version, expected)
	}
}
