package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

// A proxy's kernel acknowledges the bytes that the proxy never forwards, so TCP cannot detect
// every stall. The acceptor therefore reports how many bytes it has read, in a frame whose
// payload is that count in little-endian order.
const (
	acknowledgementBytes = 8
	// acknowledgementDelay lets a busy connection share one report between many frames.
	acknowledgementDelay = time.Second
	// maxSilentCheckCount is how many checks in a row may find unacknowledged bytes and no
	// report. Unlike a deadline, a count does not expire while the dialer's process is paused.
	maxSilentCheckCount = 3
	silenceCheckPeriod  = (acknowledgementDelay + stallTimeout) / maxSilentCheckCount
)

// acknowledger is the poller.Stream of an inbound connection.
type acknowledger struct {
	*frameDecoder
	socket      *poller.Socket
	readBytes   atomic.Uint64
	isScheduled atomic.Bool
	// writeMutex orders the reports.
	writeMutex sync.Mutex
}

// Consume implements poller.Stream.
func (a *acknowledger) Consume(byteCount int) error {
	a.readBytes.Add(uint64(byteCount))
	if !a.isScheduled.Load() {
		a.isScheduled.Store(true)
		time.AfterFunc(acknowledgementDelay, a.sendReport)
	}
	return a.frameDecoder.Consume(byteCount)
}

// sendReport has no effect on a socket that has ended.
func (a *acknowledger) sendReport() {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	a.isScheduled.Store(false)
	for report := appendPayload(nil, binary.LittleEndian.AppendUint64(nil, a.readBytes.Load())); len(report) > 0; {
		byteCount, err := a.socket.Write(report, stallTimeout)
		if err != nil {
			a.socket.End(err)
			return
		}
		report = report[byteCount:]
	}
}

// deliveryProgress compares the two ends of an outbound connection. sendQueue.mutex guards it.
type deliveryProgress struct {
	// acknowledgedBytes exceeds writtenBytes until the write that it reports has returned.
	writtenBytes, acknowledgedBytes uint64
	// isChecked is set while the connection has a read deadline.
	isChecked bool
}

// updateCheck keeps a read deadline for as long as bytes are unacknowledged. It
// requires q.mutex.
func (q *sendQueue) updateCheck() {
	var deadline time.Time
	if q.progress.isChecked = q.progress.writtenBytes > q.progress.acknowledgedBytes; q.progress.isChecked {
		deadline = time.Now().Add(silenceCheckPeriod)
	}
	_ = q.writer.conn.SetReadDeadline(deadline) // It fails only on a closed socket, which ends the read.
}

// readAcknowledgements returns when the connection has ended or stalled.
func (q *sendQueue) readAcknowledgements() error {
	silentCheckCount := 0
	reports := q.writer.session.WrapStream(newFrameDecoder(func(report []byte) error {
		if len(report) != acknowledgementBytes {
			return fmt.Errorf("acknowledgement_bytes=%d, expected %d", len(report), acknowledgementBytes)
		}
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.progress.acknowledgedBytes, silentCheckCount = binary.LittleEndian.Uint64(report), 0
		q.updateCheck()
		return nil
	}))
	for {
		byteCount, err := q.writer.conn.Read(reports.GetFreeSpace())
		if errors.Is(err, os.ErrDeadlineExceeded) {
			silentCheckCount++
			err = q.checkSilence(silentCheckCount)
		} else if err == nil {
			err = reports.Consume(byteCount)
		}
		if err != nil {
			return err
		}
	}
}

func (q *sendQueue) checkSilence(silentCheckCount int) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if silentCheckCount < maxSilentCheckCount {
		q.updateCheck()
		return nil
	}
	return fmt.Errorf("peer has read none of unacknowledged_bytes=%d within timeout=%v",
		q.progress.writtenBytes-q.progress.acknowledgedBytes, maxSilentCheckCount*silenceCheckPeriod)
}
