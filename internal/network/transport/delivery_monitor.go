package transport

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

const (
	// reportBytes is the size of a report's payload: the count of received frames, in
	// little-endian order. The payload of a frame is longer, because of its timing.
	reportBytes = 8
	checkPeriod = 500 * time.Millisecond
	// maxSilentCheckCount is how many checks in a row may find unreported frames and no
	// input. Unlike a deadline, a count does not expire while the process is paused.
	maxSilentCheckCount = 5
)

// deliveryMonitor detects a stall that TCP cannot: a proxy's kernel acknowledges the bytes
// that the proxy never forwards. Each side reports how many frames it has received, and ends the
// connection if its own frames are unreported and no byte arrives. Any byte counts, because a
// report may be behind a backlog. If only this side's direction has stalled, the peer hears nothing.
type deliveryMonitor struct {
	socket *poller.Socket
	queue  *sendQueue

	// receivedCount counts the peer's frames, and deliveredCount is the peer's last report.
	receivedCount, deliveredCount atomic.Uint64
	// hasInput and needsReport cover the time since the last check.
	hasInput, needsReport atomic.Bool
	isScheduled           atomic.Bool

	// mutex serializes the checks.
	mutex            sync.Mutex
	silentCheckCount int
	// lastSentCount is queue.sentCount at the last check.
	lastSentCount uint64
}

func (m *deliveryMonitor) countFrame() {
	m.receivedCount.Add(1)
	m.requestReport()
}

// observeRead also reports a partial frame, which may take long on a slow link.
func (m *deliveryMonitor) observeRead(hasPartialFrame bool) {
	if setFlag(&m.hasInput); hasPartialFrame {
		m.requestReport()
	}
}

func (m *deliveryMonitor) handleReport(payload []byte) {
	m.deliveredCount.Store(binary.LittleEndian.Uint64(payload))
}

func (m *deliveryMonitor) requestReport() {
	setFlag(&m.needsReport)
	m.scheduleCheck()
}

// scheduleCheck must follow each sent frame.
func (m *deliveryMonitor) scheduleCheck() {
	if setFlag(&m.isScheduled) {
		time.AfterFunc(checkPeriod, m.runCheck)
	}
}

// setFlag reports whether it changed flag. It makes no atomic write otherwise.
func setFlag(flag *atomic.Bool) bool { return !flag.Load() && !flag.Swap(true) }

func (m *deliveryMonitor) runCheck() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isScheduled.Store(false)
	deliveredCount := m.deliveredCount.Load()
	sentCount := m.queue.sentCount.Load()
	// While this side sends frames, the peer has input without a report.
	if sentCount == m.lastSentCount && m.needsReport.Swap(false) {
		m.queue.sendReport(binary.LittleEndian.AppendUint64(nil, m.receivedCount.Load()))
	}
	m.lastSentCount = sentCount
	// Unread input shows that this node's loop is blocked, and not the connection.
	hasInput := m.socket.CountUnreadBytes() > 0 || m.hasInput.Swap(false)
	if m.silentCheckCount++; hasInput || sentCount == deliveredCount {
		m.silentCheckCount = 0
	}
	if m.silentCheckCount >= maxSilentCheckCount {
		m.socket.End(fmt.Errorf("peer has sent nothing within timeout=%v, with unreported_frame_count=%d", maxSilentCheckCount*checkPeriod, sentCount-deliveredCount))
	} else if sentCount != deliveredCount || m.needsReport.Load() {
		m.scheduleCheck()
	}
}
