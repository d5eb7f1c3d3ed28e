package poller

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// testStream passes each read to consume.
type testStream struct {
	buffer  [4096]byte
	consume func(data []byte) error
}

func (s *testStream) GetFreeSpace() []byte        { return s.buffer[:] }
func (s *testStream) Consume(byteCount int) error { return s.consume(s.buffer[:byteCount]) }

func newRecordingStream() (*testStream, chan string) {
	reads := make(chan string, 10)
	return &testStream{consume: func(data []byte) error {
		reads <- string(data)
		return nil
	}}, reads
}

func startIdlePoller(t *testing.T) *Poller {
	p := createPoller(t, Options{})
	startPoller(t, p, skipIteration)
	return p
}

// connectSocket returns both ends of a connection. The caller must close socket.
func connectSocket(t *testing.T, p *Poller) (socket *Socket, peer net.Conn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	peer, err = net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	t.Cleanup(func() { peer.Close() })
	requireNoError(t, peer.SetDeadline(time.Now().Add(testTimeout)))
	accepted, err := listener.AcceptTCP()
	requireNoError(t, err)
	socket, err = p.Adopt(accepted)
	requireNoError(t, err)
	return socket, peer
}

func sendText(t *testing.T, peer net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(peer, text)
	requireNoError(t, err)
}

func requireEndCause(t *testing.T, socket *Socket, expected error) {
	t.Helper()
	waitForValue(t, socket.ended)
	if cause := socket.WaitUntilEnded(); !errors.Is(cause, expected) {
		t.Fatalf("cause=%v, expected %v", cause, expected)
	}
}

func TestSocketDeliversEveryByteBeforeTheEnd(t *testing.T) {
	socket, peer := connectSocket(t, startIdlePoller(t))
	defer socket.Close()
	expected := make([]byte, 4<<20)
	rand.Read(expected)
	var actual []byte
	sendText(t, peer, string(expected[:100])) // These arrive before Start.
	socket.Start(&testStream{consume: func(data []byte) error {
		actual = append(actual, data...)
		return nil
	}})
	sendText(t, peer, string(expected[100:]))
	requireNoError(t, peer.Close())
	requireEndCause(t, socket, io.EOF)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("received byte_count=%d that differ from the %d sent", len(actual), len(expected))
	}
}

func TestPausedSocketIsNotReadUntilItResumes(t *testing.T) {
	p := startIdlePoller(t)
	paused, pausedPeer := connectSocket(t, p)
	defer paused.Close()
	active, activePeer := connectSocket(t, p)
	defer active.Close()
	stream, reads := newRecordingStream()
	paused.Start(stream)
	active.Start(stream)
	paused.SetReading(false)
	sendText(t, pausedPeer, "paused")
	for range 3 {
		sendText(t, activePeer, "active")
		if actual := waitForValue(t, reads); actual != "active" {
			t.Fatalf("read=%q, expected only the active socket", actual)
		}
	}
	paused.SetReading(true)
	if actual := waitForValue(t, reads); actual != "paused" {
		t.Fatalf("read=%q, expected the bytes that arrived during the pause", actual)
	}
}

func TestStreamErrorEndsTheSocketAndStaysItsCause(t *testing.T) {
	socket, peer := connectSocket(t, startIdlePoller(t))
	malformed := errors.New("malformed")
	socket.Start(&testStream{consume: func([]byte) error { return malformed }})
	sendText(t, peer, "frame")
	if _, err := peer.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the peer read error=%v, expected io.EOF", err)
	}
	socket.Close()
	requireEndCause(t, socket, malformed)
	if _, err := socket.Write([]byte("late"), 0); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("error=%v for a write after Close, expected net.ErrClosed", err)
	}
}

// fillSocket writes until a write times out, and returns the byte count.
func fillSocket(t *testing.T, socket *Socket) (totalBytes int) {
	t.Helper()
	for data := make([]byte, 1<<20); ; {
		byteCount, err := socket.Write(data, 10*time.Millisecond)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return totalBytes
		}
		requireNoError(t, err)
		totalBytes += byteCount
	}
}

func TestWriteToAFullSocketContinuesWhenThePeerReads(t *testing.T) {
	socket, peer := connectSocket(t, startIdlePoller(t))
	defer socket.Close()
	totalBytes := fillSocket(t, socket)
	for byteCount := -1; byteCount != 0; totalBytes += byteCount {
		var err error
		byteCount, err = socket.Write(make([]byte, 4096), 0)
		requireNoError(t, err)
	}
	written := make(chan error, 1)
	go func() {
		_, err := socket.Write([]byte{1}, testTimeout)
		written <- err
	}()
	received := make([]byte, totalBytes+1)
	_, err := io.ReadFull(peer, received)
	requireNoError(t, errors.Join(err, waitForValue(t, written)))
	if index := bytes.IndexByte(received, 1); index != totalBytes {
		t.Fatalf("the last write arrived at index=%d, expected %d", index, totalBytes)
	}
}

func TestCloseEndsABlockedWrite(t *testing.T) {
	socket, _ := connectSocket(t, startIdlePoller(t))
	fillSocket(t, socket)
	failed := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			_, err = socket.Write(make([]byte, 4096), time.Hour)
		}
		failed <- err
	}()
	time.AfterFunc(parkDelay, socket.Close)
	if err := waitForValue(t, failed); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error=%v, expected that of a closed socket", err)
	}
}

// Each Socket is closed with unread bytes, and the next one reuses its descriptor.
func TestStreamGetsOnlyItsOwnBytesAndNoneAfterClose(t *testing.T) {
	p := startIdlePoller(t)
	for index := range 200 {
		socket, peer := connectSocket(t, p)
		isClosed, started := false, make(chan struct{}, 100)
		socket.Start(&testStream{consume: func(data []byte) error {
			if isClosed || data[0] != byte(index) {
				t.Errorf("socket %d got byte=%d with is_closed=%t", index, data[0], isClosed)
			}
			started <- struct{}{}
			return nil
		}})
		sendText(t, peer, string(bytes.Repeat([]byte{byte(index)}, 32<<10)))
		waitForValue(t, started)
		socket.Close()
		isClosed = true
		peer.Close()
	}
}

func TestStreamMayWriteWhileItsSocketIsBeingClosed(t *testing.T) {
	socket, peer := connectSocket(t, startIdlePoller(t))
	closed, writeErr := make(chan struct{}), make(chan error, 1)
	socket.Start(&testStream{consume: func(data []byte) error {
		go func() {
			socket.Close()
			close(closed)
		}()
		// The pause lets Close reach its wait for this call. The test passes without it.
		<-socket.ended
		time.Sleep(20 * time.Millisecond)
		_, err := socket.Write(data, 0)
		writeErr <- err
		return nil
	}})
	sendText(t, peer, "request")
	if waitForValue(t, writeErr) == nil {
		t.Error("a write after the end succeeded")
	}
	waitForValue(t, closed)
}
