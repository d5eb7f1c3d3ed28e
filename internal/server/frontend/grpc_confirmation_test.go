package frontend

import (
	"io"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestOnlyALaterPingConfirmsACall(t *testing.T) {
	for _, maxReadBytes := range []int{1, 5, 100} {
		socket := &scriptedSocket{maxReadBytes: maxReadBytes}
		c := &grpcConnection{Conn: socket}
		calls := []<-chan struct{}{c.requestConfirmation(), c.requestConfirmation(), c.requestConfirmation()}
		for index, step := range []struct {
			ping          []byte
			expectedCount int
		}{{pingFrame, 0}, {confirmationFrame, 0}, {pingFrame, 0}, {confirmationFrame, 1}, {pingFrame, 1}, {confirmationFrame, 3}, {confirmationFrame, 3}} {
			socket.input.Write(encodeHTTP2Frame(http2PingType, http2AckFlag, 0, step.ping[http2HeaderBytes:]))
			_, err := io.Copy(io.Discard, c)
			testcheck.RequireNoError(t, err)
			confirmedCount := 0
			for _, confirmed := range calls {
				select {
				case <-confirmed:
					confirmedCount++
				default:
				}
			}
			if confirmedCount != step.expectedCount {
				t.Fatalf("max_read_bytes=%d step_index=%d has confirmed_count=%d, expected %d", maxReadBytes, index, confirmedCount, step.expectedCount)
			}
		}
	}
}
