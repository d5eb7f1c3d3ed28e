package frontend

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// scriptedSocket returns at most maxReadBytes of input at a time, and discards its output.
type scriptedSocket struct {
	net.Conn
	input        bytes.Buffer
	maxReadBytes int
}

func (s *scriptedSocket) Read(buffer []byte) (int, error) {
	return s.input.Read(buffer[:min(len(buffer), s.maxReadBytes)])
}

func (*scriptedSocket) Write(output []byte) (int, error) { return len(output), nil }

func FuzzConnectionCountsTheInputOfOpenStreams(f *testing.F) {
	for _, maxReadBytes := range []uint16{0, 3, 9, 50000} {
		f.Add([]byte("payload"), uint8(2), maxReadBytes)
		f.Add(make([]byte, 70000), uint8(0), maxReadBytes)
	}
	f.Fuzz(func(t *testing.T, payload []byte, padBytes uint8, maxReadBytes uint16) {
		var buffers bufferBudget
		socket := &scriptedSocket{maxReadBytes: int(maxReadBytes) + 1}
		c := &grpcConnection{Conn: socket, account: buffers.openAccount(nil), input: frameScanner{remainingBytes: http2PrefaceBytes}, streams: map[uint32]*streamInput{}}
		padded := slices.Concat([]byte{padBytes}, payload, make([]byte, padBytes))
		steps := []struct {
			input, output        []byte
			isCall               bool
			expectedPayloadCount int
		}{
			{input: make([]byte, http2PrefaceBytes)},
			{input: encodeHTTP2Frame(http2HeadersType, 0, 1, payload), isCall: true},
			{input: encodeHTTP2Frame(http2HeadersType, 0, 3, nil)},
			{input: encodeHTTP2Frame(http2HeadersType, 0, 5, nil), isCall: true},
			{input: encodeHTTP2Frame(http2HeadersType, 0, 7, nil), isCall: true},
			{input: encodeHTTP2Frame(http2DataType, 0, 3, payload)},
			{input: encodeHTTP2Frame(http2DataType, 0, 1, payload), expectedPayloadCount: 1},
			{input: encodeHTTP2Frame(http2DataType, http2PaddedFlag, 5, padded), expectedPayloadCount: 2},
			{input: encodeHTTP2Frame(http2DataType, http2EndStreamFlag, 7, payload), expectedPayloadCount: 3},
			{output: encodeHTTP2Frame(http2HeadersType, 0, 1, payload), expectedPayloadCount: 3},
			{output: encodeHTTP2Frame(http2HeadersType, http2EndStreamFlag, 1, payload), expectedPayloadCount: 2},
			{input: encodeHTTP2Frame(http2DataType, 0, 1, payload), expectedPayloadCount: 2},
			{output: encodeHTTP2Frame(http2ResetType, 0, 5, make([]byte, 4)), expectedPayloadCount: 1},
			{input: encodeHTTP2Frame(http2ResetType, 0, 7, make([]byte, 4))},
			{input: payload, output: payload},
		}
		for _, step := range steps {
			socket.input.Write(step.input)
		}
		reader := bufio.NewReader(c)
		for index, step := range steps {
			input := make([]byte, len(step.input))
			_, err := io.ReadFull(reader, input)
			testcheck.RequireNoError(t, err)
			if step.isCall {
				c.trackCall(t.Context())
			}
			_, err = c.Write(step.output)
			testcheck.RequireNoError(t, err)
			if actual, expected := int(buffers.usedBytes.Load()), step.expectedPayloadCount*len(payload); actual != expected || !bytes.Equal(input, step.input) {
				t.Fatalf("step_index=%d leaves used_bytes=%d, expected %d and unchanged input", index, actual, expected)
			}
		}
	})
}
