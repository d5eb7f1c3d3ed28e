package frontend

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

type recordingSocket struct {
	net.Conn
	output bytes.Buffer
}

func (s *recordingSocket) Write(output []byte) (int, error) { return s.output.Write(output) }

func TestPingSplitsNoFrameAndNoHeaderBlock(t *testing.T) {
	payload := []byte("payload")
	for _, output := range [][]byte{
		encodeHTTP2Frame(http2DataType, 0, 1, payload),
		encodeHTTP2Frame(http2HeadersType, http2EndHeadersFlag, 1, payload),
		slices.Concat(encodeHTTP2Frame(http2HeadersType, 0, 1, payload), encodeHTTP2Frame(http2ContinuationType, 0, 1, payload),
			encodeHTTP2Frame(http2ContinuationType, http2EndHeadersFlag, 1, nil)),
	} {
		for offset := 1; offset <= len(output); offset++ {
			socket := &recordingSocket{}
			c := &grpcConnection{Conn: socket}
			_, err := c.Write(output[:offset])
			testcheck.RequireNoError(t, err)
			c.sendPing()
			_, err = c.Write(output[offset:])
			testcheck.RequireNoError(t, err)
			if expected := slices.Concat(output, pingFrame); !bytes.Equal(socket.output.Bytes(), expected) {
				t.Fatalf("offset=%d has output=%x, expected %x", offset, socket.output.Bytes(), expected)
			}
		}
	}
}

func TestSilenceTimeoutGrowsOnlyWithLargeUnacknowledgedOutput(t *testing.T) {
	for outputBytes, expected := range map[int]time.Duration{0: 800 * time.Millisecond, 256 << 10: 800 * time.Millisecond, 640 << 10: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c, startedAt, delays := &grpcConnection{Conn: &recordingSocket{}}, time.Now(), make(chan time.Duration)
			stop := c.watchSilence(func() { delays <- time.Since(startedAt) })
			_, err := c.Write(encodeHTTP2Frame(http2DataType, 0, 1, make([]byte, outputBytes)))
			testcheck.RequireNoError(t, err)
			if delay := <-delays; delay != expected {
				t.Errorf("output_bytes=%d has delay=%v, expected %v", outputBytes, delay, expected)
			}
			stop()
			time.Sleep(time.Second)
		})
	}
}
