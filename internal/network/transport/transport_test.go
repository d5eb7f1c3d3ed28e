package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// makeFrame returns a frame that names its sender and index, in sizes on both
// sides of every buffer limit.
func makeFrame(sender, index int) []byte {
	sizes := []int{0, 1, 100, 100, 100, minReadBufferBytes, 10_000, maxInlineWriteBytes + 1, 100, 100, 300_000}
	frame := binary.LittleEndian.AppendUint32([]byte{byte(sender)}, uint32(index))
	return append(frame, bytes.Repeat([]byte{byte(index)}, sizes[index%len(sizes)])...)
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, frameCount = 4, 100
	for name, config := range map[string]Config{
		"direct":  {NodeID: 1},
		"delayed": {NodeID: 1, Zone: "other", ZoneDelay: time.Millisecond, ZoneJitter: time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			network := &testNetwork{t: t}
			source, destination := network.startNode(config), network.startNode(Config{NodeID: 2})
			var senders sync.WaitGroup
			defer senders.Wait()
			for sender := range senderCount {
				senders.Go(func() {
					for index := range frameCount {
						frame := makeFrame(sender, index)
						source.Send(2, bulkLane, frame)
						clear(frame)
					}
				})
			}
			var nextIndex [senderCount]int
			for range senderCount * frameCount {
				frame := waitForValue(t, destination.frames).frame
				sender := int(frame[0])
				if !bytes.Equal(frame, makeFrame(sender, nextIndex[sender])) || cap(frame) != len(frame) {
					t.Fatalf("frame with length=%d capacity=%d is not index=%d of sender=%d", len(frame), cap(frame), nextIndex[sender], sender)
				}
				nextIndex[sender]++
			}
		})
	}
}

func TestFramesQueuedDuringTheDialAreDelivered(t *testing.T) {
	network := &testNetwork{t: t}
	source, destination := network.createNode(Config{NodeID: 1}), network.createNode(Config{NodeID: 2})
	queued := make(chan struct{})
	network.listen(2, "", func(conn net.Conn) {
		<-queued
		destination.ServeConnection(conn)
	})
	frames := []string{"first", "", "third"}
	for _, frame := range frames {
		source.Send(2, bulkLane, []byte(frame))
	}
	close(queued)
	for _, frame := range frames {
		destination.requireFrame(t, 1, frame)
	}
}

func TestFrameSizeLimitIsExact(t *testing.T) {
	network := &testNetwork{t: t}
	source, destination := network.createNode(Config{NodeID: 1}), network.startNode(Config{NodeID: 2})
	oversized := make([]byte, MaxFrameBytes+1)
	source.Send(2, bulkLane, oversized)
	source.requireLoss(t, 2)
	source.Send(2, bulkLane, oversized[:MaxFrameBytes])
	if frameBytes := len(waitForValue(t, destination.frames).frame); frameBytes != MaxFrameBytes {
		t.Fatalf("frame_bytes=%d, expected %d", frameBytes, MaxFrameBytes)
	}
}

func TestLargestFrameSharesItsQueueWithOtherFrames(t *testing.T) {
	queue := &sendQueue{transport: New(Config{})}
	defer queue.transport.Close()
	largest := make([]byte, MaxFrameBytes)
	for index, frame := range [][]byte{largest[:1<<20], largest, largest[:1<<20], largest} {
		if isQueued, expected := queue.sendFrame(frame), index < 3; isQueued != expected {
			t.Fatalf("frame_index=%d has is_queued=%t, expected %t", index, isQueued, expected)
		}
	}
}

func TestZoneDelayAppliesOnlyToOtherZones(t *testing.T) {
	network := &testNetwork{t: t}
	const delay = 100 * time.Millisecond
	slow, source := network.createNode(Config{NodeID: 4, Zone: "a", ZoneDelay: time.Hour}), network.createNode(Config{NodeID: 1, Zone: "a", ZoneDelay: delay})
	sameZone, otherZone := network.startNode(Config{NodeID: 2, Zone: "a"}), network.startNode(Config{NodeID: 3, Zone: "b"})
	slow.Send(3, bulkLane, []byte("held"))
	slow.Send(2, bulkLane, []byte("near"))
	sameZone.requireFrame(t, 4, "near")
	start := time.Now()
	source.Send(3, bulkLane, []byte("far"))
	otherZone.requireFrame(t, 1, "far")
	if elapsed := time.Since(start); elapsed < delay {
		t.Fatalf("frame arrived after elapsed=%v, expected at least %v", elapsed, delay)
	}
}

func TestSendTimeFollowsTheFastestTransitOnAnyClock(t *testing.T) {
	const senderLead = 500 * time.Hour
	var r receiver
	for index, step := range []struct{ sentAt, transit, expected time.Duration }{
		{time.Second, 300 * time.Microsecond, 300 * time.Microsecond},
		{2 * time.Second, 10 * time.Microsecond, 10 * time.Microsecond},
		// The receiver read this one late, and one second of drift is allowed.
		{3*time.Second - 4990*time.Microsecond, 5 * time.Millisecond, 110 * time.Microsecond},
	} {
		if actual := r.convertSendTime(step.sentAt+senderLead, step.sentAt+step.transit, step.sentAt+step.transit) - step.sentAt; actual != step.expected {
			t.Errorf("frame %d arrives %v after its send, expected %v", index, actual, step.expected)
		}
	}
}

func TestDelayedFrameIsNeitherEarlyNorOvertaken(t *testing.T) {
	const delay = 20 * time.Millisecond
	network := &testNetwork{t: t}
	source, destination := network.createNode(Config{NodeID: 1}), network.startNode(Config{NodeID: 2})
	source.Send(2, bulkLane, []byte("connect"))
	destination.requireFrame(t, 1, "connect")

	start := time.Now()
	source.SetFaults(nil, delay)
	source.Send(2, bulkLane, []byte("delayed"))
	source.SetFaults(nil, 0)
	source.Send(2, bulkLane, []byte("undelayed"))
	destination.requireFrame(t, 1, "delayed")
	if elapsed := time.Since(start); elapsed < delay {
		t.Fatalf("frame arrived after elapsed=%v, expected at least %v", elapsed, delay)
	}
	destination.requireFrame(t, 1, "undelayed")
}

func TestBlockingDropsOneDirectionUntilCleared(t *testing.T) {
	network := &testNetwork{t: t}
	first, second := network.startNode(Config{NodeID: 1}), network.startNode(Config{NodeID: 2})
	first.SetFaults([]kv.NodeID{2}, 0)
	first.Send(2, bulkLane, []byte("blocked"))
	first.requireLoss(t, 2)
	second.Send(1, bulkLane, []byte("reverse"))
	first.requireFrame(t, 2, "reverse")
	first.SetFaults(nil, 0)
	first.Send(2, bulkLane, []byte("healed"))
	second.requireFrame(t, 1, "healed")
}

func TestLinkRecoversWhenThePeerAppearsAndRestarts(t *testing.T) {
	network := &testNetwork{t: t}
	source := network.createNode(Config{NodeID: 1})
	source.Send(2, bulkLane, []byte("no address"))
	source.requireLoss(t, 2)
	for range 2 {
		destination := network.startNode(Config{NodeID: 2})
		source.Send(2, bulkLane, []byte("reachable"))
		destination.requireFrame(t, 1, "reachable")
		destination.Close()
		source.requireLoss(t, 2)
	}
}

func TestReceiveErrorClosesTheConnection(t *testing.T) {
	network := &testNetwork{t: t}
	source := network.createNode(Config{NodeID: 1})
	network.startNode(Config{NodeID: 2, Receive: func(kv.NodeID, []byte, time.Duration) error { return errors.New("malformed") }})
	source.Send(2, bulkLane, []byte("frame"))
	source.requireLoss(t, 2)
}

func TestStalledConnectionDelaysNoOtherAndIsEnded(t *testing.T) {
	network := &testNetwork{t: t}
	source, healthy := network.createNode(Config{NodeID: 1}), network.startNode(Config{NodeID: 3})
	stalled, resume, heartbeats := make(chan struct{}, 100), make(chan struct{}), make(chan struct{}, 1)
	defer close(resume)
	network.startNode(Config{NodeID: 2, Receive: func(_ kv.NodeID, frame []byte, _ time.Duration) error {
		if string(frame) == "heartbeat" {
			heartbeats <- struct{}{}
			return nil
		}
		stalled <- struct{}{}
		<-resume
		return errors.New("stopped")
	}})
	source.Send(2, bulkLane, nil)
	waitForValue(t, stalled)
	// This exceeds the socket buffers but not maxQueueBytes, so only the stall can cause a loss.
	frame := make([]byte, 32<<10)
	for range (maxQueueBytes - 16<<20) / len(frame) {
		source.Send(2, bulkLane, frame)
	}
	source.Send(3, bulkLane, []byte("other peer"))
	healthy.requireFrame(t, 1, "other peer")
	source.Send(2, urgentLane, []byte("heartbeat"))
	waitForValue(t, heartbeats)
	source.requireLoss(t, 2)
}

func TestFullQueueDropsFramesAndReportsTheLoss(t *testing.T) {
	network := &testNetwork{t: t}
	destination, resume := network.startNode(Config{NodeID: 2}), make(chan struct{})
	var lookupCount atomic.Int32
	source := network.createNode(Config{NodeID: 1, LookupNode: func(id kv.NodeID) (string, string, bool) {
		if lookupCount.Add(1) > 1 { // The first is within Send, and the second holds up the dial.
			<-resume
		}
		return network.lookupNode(id)
	}})
	frame := make([]byte, maxQueueBytes/2)
	source.Send(2, bulkLane, frame)
	source.Send(2, bulkLane, frame)
	source.Send(2, bulkLane, []byte("fits"))
	close(resume)
	source.requireLoss(t, 2)
	waitForValue(t, destination.frames)
	destination.requireFrame(t, 1, "fits")
}

func TestLossReportsAreLimitedButNeverOmitted(t *testing.T) {
	node := (&testNetwork{t: t}).createNode(Config{NodeID: 1})
	start := time.Now()
	for range 3 {
		node.getOrCreatePeer(3).reportLoss()
		node.requireLoss(t, 3)
	}
	if elapsed := time.Since(start); elapsed < 2*lossReportInterval {
		t.Fatalf("3 reports took elapsed=%v, expected at least %v", elapsed, 2*lossReportInterval)
	}
}

func TestHandshakeRejectsAnotherVersionClusterOrNode(t *testing.T) {
	for parameter, modify := range map[string]func(*hello){
		"cluster_versions": func(h *hello) { h.ClusterVersions.Min, h.ClusterVersions.Max = 8, 9 },
		"protocol_version": func(h *hello) { h.Version++ },
		"cluster_id":       func(h *hello) { h.ClusterID++ },
		"node_id":          func(h *hello) { h.Destination++ },
	} {
		t.Run(parameter, func(t *testing.T) {
			network := &testNetwork{t: t}
			sent, destination := network.createNode(Config{NodeID: 1}).makeHello(2), network.createNode(Config{NodeID: 2})
			modify(&sent)
			conn, served := network.dialNode(destination)
			requireNoError(t, writeHello(conn, sent))
			reply, err := readHello(conn)
			requireNoError(t, err)
			if err := sent.checkPeer(reply); err == nil || !strings.Contains(err.Error(), parameter) {
				t.Fatalf("err=%v, expected it to name %s", err, parameter)
			}
			waitForValue(t, served)
		})
	}
}

func TestEndOfStreamBehindAFrameIsNoticed(t *testing.T) {
	network := &testNetwork{t: t}
	closed, frames := make(chan struct{}), make(chan struct{}, 2)
	conn, served := network.dialNode(network.createNode(Config{NodeID: 2, Receive: func(kv.NodeID, []byte, time.Duration) error {
		frames <- struct{}{}
		<-closed
		return nil
	}}))
	requireNoError(t, performHandshake(conn, bulkLane))
	// While Receive blocks, the second frame and the end of the stream merge into one poller event.
	for range 2 {
		_, err := conn.Write(appendPayload(nil, []byte("frame"), make([]byte, timingBytes)))
		requireNoError(t, err)
		waitUntil(t, func() bool { return len(frames) > 0 })
	}
	requireNoError(t, conn.Close())
	close(closed)
	waitForValue(t, served)
	if len(frames) != 2 {
		t.Fatalf("frame_count=%d, expected 2", len(frames))
	}
}

func TestCloseEndsServeConnectionAndRejectsSends(t *testing.T) {
	network := &testNetwork{t: t}
	node := network.createNode(Config{NodeID: 2})
	conn, served := network.dialNode(node)
	requireNoError(t, performHandshake(conn, bulkLane))
	node.Close()
	waitForValue(t, served)
	if node.getOrCreatePeer(1).getOrCreateLink(bulkLane).sendFrame([]byte("late")) {
		t.Fatal("a frame was accepted after Close")
	}
}
