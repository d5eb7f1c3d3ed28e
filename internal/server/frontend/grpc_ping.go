package frontend

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A gRPC library answers HTTP/2 pings by itself, so they distinguish a silent client from an idle one. gRPC's
// keepalive cannot serve: its interval is at least 1 s, and it closes the connection. gRPC ignores the acknowledgements.

const (
	pingIntervalCheckCount = 2
	// A ping waits behind the earlier responses. The link is assumed to carry at least this much, which is 320 KiB/s.
	minOutputBytesPerCheck = 16 << 10
)

var pingFrame = []byte{0, 0, 8, http2PingType, 0, 0, 0, 0, 0, 'p', 'a', 'r', 'a', 'k', 'v', 0, 0}

// pingState is the part of a grpcConnection that detects a silent client.
type pingState struct {
	hasInput atomic.Bool
	silence  silenceRecord
	// isPingPending is set from the decision to send a ping until its acknowledgement.
	isPingPending atomic.Bool
	// These are offsets in gRPC's output: its end, that of the latest ping, and that of the latest acknowledged one.
	outputOffset, pingOffset, acknowledgedOffset atomic.Int64

	watchMutex      sync.Mutex
	silenceHandlers map[*func()]struct{}
	isWatching      bool
}

// watchSilence pings the client until stop is called, and calls onSilence if it then sends nothing.
func (c *grpcConnection) watchSilence(onSilence func()) (stop func()) {
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	if !c.isWatching {
		c.isWatching, c.silenceHandlers = true, map[*func()]struct{}{}
		c.acknowledgedOffset.Store(c.outputOffset.Load())
		go c.runSilenceChecks()
	}
	c.silenceHandlers[&onSilence] = struct{}{}
	return func() {
		c.watchMutex.Lock()
		defer c.watchMutex.Unlock()
		delete(c.silenceHandlers, &onSilence)
	}
}

func (c *grpcConnection) runSilenceChecks() {
	for checkCount, silentCheckCount, isWatching := 1, int64(0), true; isWatching; checkCount++ {
		time.Sleep(heartbeatCheckInterval)
		var handlers []*func()
		c.watchMutex.Lock()
		if silentCheckCount++; c.hasInput.Swap(false) {
			silentCheckCount = 0
		} else if silentCheckCount >= max(maxSilentCheckCount, (c.outputOffset.Load()-c.acknowledgedOffset.Load())/minOutputBytesPerCheck) {
			silentCheckCount, handlers = 0, slices.Collect(maps.Keys(c.silenceHandlers))
		}
		isWatching = len(c.silenceHandlers) > 0
		c.isWatching = isWatching
		c.watchMutex.Unlock()
		for _, onSilence := range handlers {
			c.silence.recordSilence()
			(*onSilence)()
		}
		if isWatching && checkCount%pingIntervalCheckCount == 0 && !c.isPingPending.Swap(true) {
			go c.sendPing() // It blocks if the client does not read.
		}
	}
}

func (c *grpcConnection) sendPing() {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	c.isPingDue = true
	if c.writeDuePing() != nil {
		c.Conn.Close()
	}
}

// writeDuePing requires outputMutex. Within a frame or a header block, it leaves the ping to the next Write.
func (c *grpcConnection) writeDuePing() error {
	if !c.isPingDue || !c.output.canInsertFrame() {
		return nil
	}
	c.isPingDue = false
	c.pingOffset.Store(c.outputOffset.Load())
	_, err := c.Conn.Write(pingFrame)
	return err
}

func (c *grpcConnection) observeInput(part framePart, _ []byte) {
	if c.hasInput.Store(true); part.frameType != http2PingType || part.flags&http2AckFlag == 0 {
		return
	}
	if c.input.remainingBytes == 0 {
		c.acknowledgedOffset.Store(max(c.acknowledgedOffset.Load(), c.pingOffset.Load()))
		c.isPingPending.Store(false)
	}
}
