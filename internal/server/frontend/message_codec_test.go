package frontend

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// listRequestTypes returns the input type of every method of the API.
func listRequestTypes(t testing.TB) (types []protoreflect.MessageType) {
	for _, file := range listAPIFiles() {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				messageType, err := protoregistry.GlobalTypes.FindMessageByName(methods.Get(index).Input().FullName())
				if err != nil {
					t.Fatal(err)
				}
				types = append(types, messageType)
			}
		}
	}
	return types
}

// listAPIFiles sorts the files, so that a fuzz input always selects the same type.
func listAPIFiles() (files []protoreflect.FileDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("parakv.v1", func(file protoreflect.FileDescriptor) bool {
		files = append(files, file)
		return true
	})
	slices.SortFunc(files, func(a, b protoreflect.FileDescriptor) int { return cmp.Compare(a.Path(), b.Path()) })
	return files
}

func decodeMessage(messageType protoreflect.MessageType, encoded []byte) (proto.Message, error) {
	message := messageType.New().Interface()
	return message, newMessageCodec().Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, message)
}

// generateDensestEncodings yields, for each list and nested message at any depth, an
// encoding that repeats it empty for byteCount bytes.
func generateDensestEncodings(descriptor protoreflect.MessageDescriptor, byteCount int, yield func([]byte)) {
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		wrap := func(content []byte) []byte {
			return protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), content)
		}
		if field.IsPacked() {
			yield(wrap(make([]byte, byteCount)))
		} else if field.IsList() || field.Message() != nil {
			yield(bytes.Repeat(wrap(nil), byteCount/len(wrap(nil))))
		}
		if field.Message() != nil {
			generateDensestEncodings(field.Message(), byteCount, func(nested []byte) { yield(wrap(nested)) })
		}
	}
}

func TestDenseMessageIsRejectedBeforeItIsDecoded(t *testing.T) {
	const byteCount = 4 << 20
	for _, messageType := range listRequestTypes(t) {
		generateDensestEncodings(messageType.Descriptor(), byteCount, func(encoded []byte) {
			message, err := decodeMessage(messageType, encoded)
			if err == nil || !strings.Contains(err.Error(), "_count=") || proto.Size(message) > 0 {
				t.Errorf("type=%s has error=%v and decoded_bytes=%d for the encoding that starts with %x", messageType.Descriptor().Name(), err, proto.Size(message), encoded[:20])
			}
		})
	}
}

// countDecodedElements is the reference for parakvv1.ValidateElementCount. It
// leaves out packed integers, which count by their size.
func countDecodedElements(message protoreflect.Message) (elementCount int) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsPacked() || field.IsMap():
		case field.IsList():
			elementCount += value.List().Len()
			for index := 0; index < value.List().Len() && field.Message() != nil; index++ {
				elementCount += countDecodedElements(value.List().Get(index).Message())
			}
		case field.Message() != nil:
			elementCount += 1 + countDecodedElements(value.Message())
		}
		return true
	})
	return elementCount
}

// FuzzDecodeRequest looks for an encoding on which the decoder panics, or finds
// more elements than the validation did.
func FuzzDecodeRequest(f *testing.F) {
	types := listRequestTypes(f)
	for index, messageType := range types {
		generateDensestEncodings(messageType.Descriptor(), 12, func(encoded []byte) { f.Add(uint8(index), uint8(3), encoded) })
	}
	f.Fuzz(func(t *testing.T, typeIndex, limit uint8, encoded []byte) {
		messageType := types[int(typeIndex)%len(types)]
		message, _ := decodeMessage(messageType, encoded)
		isAccepted := parakvv1.ValidateElementCount(messageType.Descriptor(), encoded, int(limit)) == nil
		if elementCount := countDecodedElements(message.ProtoReflect()); isAccepted && elementCount > int(limit) {
			t.Fatalf("type=%s has element_count=%d, but passed limit=%d", messageType.Descriptor().Name(), elementCount, limit)
		}
	})
}
