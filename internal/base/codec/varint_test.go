package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestVarintsEqualThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		value, spareBytes := random.Uint64()>>random.IntN(65), random.IntN(2*wordBytes)
		encoder := Codec{buffer: make([]byte, 0, spareBytes)}
		Uint(&encoder, &value)
		if expected := binary.AppendUvarint(nil, value); !bytes.Equal(encoder.Buffer(), expected) {
			t.Fatalf("value=%d has encoding=%x, expected %x", value, encoder.Buffer(), expected)
		}
		decoder := MakeDecoder(append(encoder.Buffer(), bytes.Repeat([]byte{0xff}, spareBytes)...))
		if decoded := decoder.readUvarint(); decoded != value || len(decoder.Buffer()) != spareBytes {
			t.Fatalf("decoded=%d with remaining_bytes=%d, expected %d and %d", decoded, len(decoder.Buffer()), value, spareBytes)
		}
	}
}

func FuzzReadUvarint(f *testing.F) {
	for byteCount := range binary.MaxVarintLen64 + 2 {
		f.Add(bytes.Repeat([]byte{0xff}, byteCount))
		f.Add(append(bytes.Repeat([]byte{0x81}, byteCount), 2, 0, 0, 0, 0, 0, 0, 0))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, byteCount := binary.Uvarint(data)
		decoder := MakeDecoder(data)
		if value := decoder.readUvarint(); value != expected || decoder.hasFailed() != (byteCount <= 0) {
			t.Fatalf("data=%x has value=%d and error=%v, expected %d with byte_count=%d", data, value, decoder.Err(), expected, byteCount)
		}
		decoder = MakeDecoder(data)
		if count := decoder.readCount(); !decoder.hasFailed() && (count != expected || len(decoder.Buffer()) != len(data)-byteCount) {
			t.Fatalf("data=%x has count=%d, expected %d with byte_count=%d", data, count, expected, byteCount)
		}
	})
}
