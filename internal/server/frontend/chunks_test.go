package frontend

import (
	"bytes"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Each pair of bytes in the input is the message_bytes and the size of a chunk.
func FuzzReceiveChunk(f *testing.F) {
	for _, input := range [][]byte{{5, 2, 0, 3}, {5, 2, 0, 4}, {0, 1}, {5, 2, 0, 0, 0, 3}, {5, 2, 3, 3, 4, 0, 0, 4}, {200, 100}} {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var budget bufferBudget
		r := &requestStream{account: budget.openAccount(func(error) {})}
		var expected []byte
		missingBytes := 0
		for ; len(input) >= 2; input = input[2:] {
			chunk := &parakvv1.Chunk{MessageBytes: uint32(input[0]), Data: bytes.Repeat([]byte{byte(len(input))}, int(input[1]))}
			if chunk.MessageBytes > 0 || len(chunk.Data) == 0 {
				expected, missingBytes = nil, int(chunk.MessageBytes)
			}
			expected, missingBytes = append(expected, chunk.Data...), missingBytes-len(chunk.Data)
			completed, err := r.receiveChunk(chunk)
			if (err != nil) != (missingBytes < 0) || (completed != nil) != (missingBytes == 0 && len(chunk.Data) > 0) {
				t.Fatalf("error=%v and is_complete=%t at missing_bytes=%d", err, completed != nil, missingBytes)
			}
			if err != nil {
				break
			}
			if completed != nil && !bytes.Equal(bytes.Join(completed.chunks, nil), expected) {
				t.Fatalf("message=%q, expected %q", completed.chunks, expected)
			}
		}
		r.discardUpload()
		if usedBytes := budget.usedBytes.Load(); usedBytes != 0 {
			t.Fatalf("used_bytes=%d after the end of the stream, expected 0", usedBytes)
		}
	})
}

func TestChunkOfAnOversizedMessageIsRefused(t *testing.T) {
	var budget bufferBudget
	r := &requestStream{account: budget.openAccount(func(error) {})}
	if _, err := r.receiveChunk(&parakvv1.Chunk{MessageBytes: parakvv1.MaxMessageBytes + 1, Data: []byte{1}}); err == nil {
		t.Fatal("error=nil, expected the limit of message_bytes")
	}
}
