package server_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// nginx counts a reset before the response headers as a failure of the node.
func TestExpiredCallEndsWithAStatusInsteadOfAReset(t *testing.T) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	// The handler's status races with gRPC's timer.
	var violation error
	for deadline := time.Now().Add(conditionTimeout); violation == nil && time.Now().Before(deadline); {
		body, bodyWriter := io.Pipe()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+sharedCluster.Endpoints[0]+parakvv1.KeyValue_Get_FullMethodName, body)
		requireNoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Timeout": {"10m"}}
		if response, err := transport.RoundTrip(request); err == nil {
			response.Body.Close()
		} else if strings.Contains(err.Error(), "CANCEL") {
			violation = err
		}
		bodyWriter.Close()
	}
	testcheck.ExpectFailure(t, "Expired calls make nginx mark healthy nodes as down", violation)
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
	var violation error
	if resetFrame := []byte{0, 0, 4, 3, 0, 0, 0, 0, 1, 0, 0, 0, 0}; bytes.Contains(socket.input, resetFrame) {
		violation = errors.New("stream_id=1 ended with RST_STREAM and NO_ERROR")
	}
	testcheck.ExpectFailure(t, "HAProxy replaces the status of `Transact` with `CANCELLED`", violation)
}
