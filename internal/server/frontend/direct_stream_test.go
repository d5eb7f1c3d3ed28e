package frontend

import (
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

// openDirectStream does not run the stream's poller.
func openDirectStream(t *testing.T) (_ *directStream, client net.Conn) {
	loop, err := poller.New(poller.Options{})
	testcheck.RequireNoError(t, err)
	t.Cleanup(loop.Close)
	listener := nettest.OpenListener(t, "127.0.0.1:0")
	client, err = net.Dial("tcp", listener.Addr().String())
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	connection, err := listener.Accept()
	testcheck.RequireNoError(t, err)
	stream := &directStream{requestStream: requestStream{backend: &Backend{}, account: new(bufferBudget).openAccount(nil)}, poller: loop}
	stream.socket, err = loop.Adopt(connection)
	testcheck.RequireNoError(t, err)
	t.Cleanup(stream.socket.Close)
	stream.socket.Start(stream)
	return stream, client
}

func waitForTraffic(t *testing.T, stream *directStream, description string, matches func(streamTraffic) bool) {
	for deadline := time.Now().Add(time.Minute); !matches(stream.sampleTraffic()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("traffic=%+v, expected %s", stream.sampleTraffic(), description)
		}
	}
}

func TestOldInputBehindABlockedFlushIsNoLastingHeartbeat(t *testing.T) {
	stream, client := openDirectStream(t)
	stream.unsentBytes = pauseUnsentBytes + 1
	stream.updateReading()
	_, err := client.Write([]byte{0})
	testcheck.RequireNoError(t, err)
	waitForTraffic(t, stream, "unread input", func(traffic streamTraffic) bool { return traffic.hasUnreadInput })
	if !stream.isPaused {
		t.Fatalf("the stream is read at unsent_bytes=%d", stream.unsentBytes)
	}

	stream.unsentBytes-- // The flush has written some frames, and never finishes.
	var running sync.WaitGroup
	running.Go(func() { stream.poller.Run(func() time.Duration { return time.Second }) })
	defer running.Wait()
	defer stream.poller.Stop()
	waitForTraffic(t, stream, "no sign of a live client", func(traffic streamTraffic) bool {
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		return !stream.showsLiveClient(traffic, traffic)
	})
}

func TestAcknowledgedOutputIsProgressWithoutAnotherWrite(t *testing.T) {
	stream, client := openDirectStream(t)
	var whileFull streamTraffic
	for chunk, isFull := make([]byte, 64<<10), false; !isFull; isFull = len(stream.writeOutput(chunk, 0)) == len(chunk) {
		whileFull = stream.sampleTraffic()
	}
	_, err := io.CopyN(io.Discard, client, stream.writtenBytes.Load())
	testcheck.RequireNoError(t, err)
	var violation error
	if stream.sampleTraffic().outputBytes == whileFull.outputBytes {
		violation = fmt.Errorf("output_bytes=%d did not rise while the client received", whileFull.outputBytes)
	}
	testcheck.ExpectFailure(t, "A slow receiver can count as silent", violation)
}

func TestOutputAloneIsNoHeartbeat(t *testing.T) {
	stream := requestStream{unsentBytes: pauseUnsentBytes + 1}
	// One old ping is unread and holds back no later one. The kernel of a paused client still accepts output.
	previous := streamTraffic{hasUnreadInput: true, inputBytes: 4}
	current := previous
	current.outputBytes += 64 << 10
	var violation error
	if stream.showsLiveClient(previous, current) {
		violation = fmt.Errorf("traffic=%+v counts as a heartbeat without new input", current)
	}
	testcheck.ExpectFailure(t, "A client that pauses during a slow download keeps its locks for seconds", violation)
}
