package parakvv1

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxElementCount limits the nested messages and list items of one message that a
// node receives. An element takes minElementBytes on the wire and up to 80 times as
// much once decoded, so MaxMessageBytes alone would permit gigabytes.
const MaxElementCount = 1 << 18

// minElementBytes is a tag and an empty value. A packed integer may be shorter,
// but it grows at most 8 times.
const minElementBytes = 2

// ValidateElementCount checks an encoded message before it is decoded, and stops at
// the first element past limit. It does not read a message that is too short to
// exceed limit, so an ordinary request costs nothing.
func ValidateElementCount(descriptor protoreflect.MessageDescriptor, encoded []byte, limit int) *Error {
	if len(encoded) <= minElementBytes*limit {
		return nil
	}
	elementCount, err := countElements(descriptor, encoded, limit)
	if err != nil {
		return NewError(ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "the %s is malformed: %v", descriptor.Name(), err)
	}
	return CheckLimit("element_count", elementCount, limit)
}

// countElements refuses a field that it cannot skip, because a decoder might
// continue after it. No message of the API contains itself, which bounds the recursion.
func countElements(descriptor protoreflect.MessageDescriptor, encoded []byte, limit int) (elementCount int, err error) {
	fields := descriptor.Fields()
	for len(encoded) > 0 && elementCount <= limit {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			return 0, protowire.ParseError(fieldBytes)
		}
		switch field := fields.ByNumber(number); {
		case field == nil:
		case field.Message() != nil && wireType == protowire.BytesType:
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			nestedCount, err := countElements(field.Message(), nested, limit-elementCount-1)
			if err != nil {
				return 0, err
			}
			elementCount += 1 + nestedCount
		case field.IsPacked():
			elementCount += fieldBytes / minElementBytes
		case field.IsList():
			elementCount++
		}
		encoded = encoded[fieldBytes:]
	}
	return elementCount, nil
}
