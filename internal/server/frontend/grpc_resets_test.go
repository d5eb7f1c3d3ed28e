package frontend

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func FuzzResetFilterRewritesResetsAtAnyWriteBoundary(f *testing.F) {
	for writeBytes := range uint16(24) {
		f.Add([]byte("payload"), writeBytes)
	}
	f.Add(encodeReset(1, http2.ErrCodeCancel), uint16(1000))
	f.Fuzz(func(t *testing.T, payload []byte, writeBytes uint16) {
		encodeHeaders := func(streamID uint32, flags byte) []byte {
			return encodeHTTP2Frame(http2HeadersType, flags, streamID, payload)
		}
		encodeExpiry := func(streamID uint32) []byte {
			return encodeHTTP2Frame(http2HeadersType, http2EndStreamFlag|http2EndHeadersFlag, streamID, expiredStatusBlock)
		}
		encodeStatus := func(streamID uint32) []byte { return encodeHeaders(streamID, http2EndStreamFlag) }
		encodeRequestEnd := func(streamID uint32) []byte {
			return encodeHTTP2Frame(http2DataType, http2EndStreamFlag, streamID, payload)
		}
		continuation, ping := encodeHTTP2Frame(http2ContinuationType, 0, 3, payload), encodeHTTP2Frame(6, 1, 0, make([]byte, 8))
		const cancel, noError, refused = http2.ErrCodeCancel, http2.ErrCodeNo, http2.ErrCodeRefusedStream
		type frames = [][]byte
		steps := []struct {
			name                    string
			now                     time.Duration
			input, output, expected frames
		}{
			{"an expired unary call", 0, frames{encodeHeaders(1, 0), encodeRequestEnd(1)}, frames{encodeReset(1, cancel)}, frames{encodeExpiry(1)}},
			{"an expired upload", 0, frames{encodeHeaders(3, 0)}, frames{ping, encodeReset(3, cancel), ping}, frames{ping, encodeExpiry(3), ping}},
			{"an expired download", 0, frames{encodeHeaders(5, 0)}, frames{encodeHeaders(5, 0), encodeReset(5, cancel)}, frames{encodeHeaders(5, 0), encodeReset(5, cancel)}},
			{"a refused stream", 0, frames{encodeHeaders(7, 0)}, frames{encodeReset(7, refused)}, frames{encodeReset(7, refused)}},
			{"statuses of open requests", 0, frames{encodeHeaders(9, 0), encodeHeaders(11, 0), encodeHeaders(13, 0)},
				frames{encodeStatus(9), encodeReset(9, noError), encodeStatus(11), encodeReset(11, noError), encodeStatus(13), encodeReset(13, noError)},
				frames{encodeStatus(9), encodeStatus(11), encodeStatus(13)}},
			{"a stream that the client has reset", 0, frames{encodeHeaders(15, 0), encodeReset(15, cancel)}, frames{encodeReset(15, cancel)}, nil},
			{"the delay", resetDelay - 1, frames{encodeRequestEnd(9), encodeReset(11, cancel)}, frames{ping}, frames{ping}},
			{"the end of the delay", resetDelay, nil, frames{continuation, ping}, frames{continuation, encodeReset(3, noError), encodeReset(13, noError), ping}},
		}
		var filter resetFilter
		var scanner frameScanner
		for _, step := range steps {
			for input := slices.Concat(step.input...); len(input) > 0; {
				part := scanner.scanPart(input)
				filter.observeInput(part)
				input = input[part.byteCount:]
			}
			var actual []byte
			for output := range slices.Chunk(slices.Concat(step.output...), int(writeBytes)+1) {
				actual = append(actual, filter.filterOutput(output, step.now)...)
			}
			if expected := slices.Concat(step.expected...); !bytes.Equal(actual, expected) {
				t.Fatalf("%s has output=%x, expected %x", step.name, actual, expected)
			}
		}
		if len(filter.streams) > 0 || len(filter.delayedResets) > 0 {
			t.Fatalf("streams=%v and delayed_resets=%v remain", filter.streams, filter.delayedResets)
		}
	})
}
