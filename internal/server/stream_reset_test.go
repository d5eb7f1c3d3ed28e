package server_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// nginx counts a reset before the response headers as a failure of the node.
func TestExpiredCallEndsWithAStatusInsteadOfAReset(t *testing.T) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	// The handler's status races with gRPC's timer.
	for range 200 {
		body, bodyWriter := io.Pipe()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+sharedCluster.Endpoints[0]+parakvv1.KeyValue_Get_FullMethodName, body)
		requireNoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Timeout": {"10m"}}
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		response.Body.Close()
		bodyWriter.Close()
		if status := response.Header.Get("Grpc-Status"); status != strconv.Itoa(int(codes.DeadlineExceeded)) {
			t.Fatalf("grpc_status=%q, expected DEADLINE_EXCEEDED", status)
		}
	}
}

type recordingSocket struct {
	net.Conn
	mutex sync.Mutex
	input []byte
}

func (s *recordingSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.input = append(s.input, buffer[:byteCount]...)
	return byteCount, err
}

// HAProxy 2.6 discards a status that a reset follows.
func TestNoResetFollowsTheStatusOfTransact(t *testing.T) {
	tcpSocket, err := net.Dial("tcp", sharedCluster.Endpoints[0])
	requireNoError(t, err)
	socket := &recordingSocket{Conn: tcpSocket}
	node := connectWithDialer(t, func(context.Context, string) (net.Conn, error) { return socket, nil })
	step := makeWriteStep(makePut(newKeyFactory()("a"), "v"))
	step.StepNumber = 2
	requireCode(t, getError(runSteps(node.openRawTransact(t.Context()), step)), codes.Aborted)
	// This response follows all frames of the first stream.
	requireNoError(t, getError(node.GetCluster(t.Context(), &parakvv1.GetClusterRequest{})))
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if resetFrame := []byte{0, 0, 4, 3, 0, 0, 0, 0, 1, 0, 0, 0, 0}; bytes.Contains(socket.input, resetFrame) {
		t.Fatal("stream_id=1 ended with RST_STREAM and NO_ERROR")
	}
}
