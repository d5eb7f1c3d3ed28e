package bulk

import (
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func makeEscapedLine(valueBytes int) string { return strings.Repeat(`\u0000`, valueBytes) + "\n" }

func TestChunkMemoryIsBoundedForLongLines(t *testing.T) {
	for valueBytes, maxCapacity := range map[int]int{
		parakvv1.MaxValueBytes / 2: chunkBytes,
		parakvv1.MaxValueBytes:     MaxLineBytes + 1<<20,
	} {
		const lineCount = 3
		reader := chunkReader{input: strings.NewReader(strings.Repeat(makeEscapedLine(valueBytes), lineCount+2))}
		for reader.lineCount < lineCount {
			next, err := reader.readChunk()
			testcheck.RequireNoError(t, err)
			if cap(next.text) > maxCapacity {
				t.Errorf("value_bytes=%d: capacity=%d, expected at most %d", valueBytes, cap(next.text), maxCapacity)
				break
			}
		}
	}
}

func TestRowBufferIsSizedForDecodedBytes(t *testing.T) {
	const valueBytes = 1000
	capacity := 0
	_, err := chunk{text: []byte(makeEscapedLine(valueBytes))}.parseRows(func(_, buffer []byte) (Row, []byte, error) {
		capacity = cap(buffer)
		return Row{Key: []byte("key")}, buffer, nil
	})
	testcheck.RequireNoError(t, err)
	if capacity < valueBytes || capacity > 2*valueBytes {
		t.Fatalf("capacity=%d, expected %d to %d", capacity, valueBytes, 2*valueBytes)
	}
}
