package server_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// These are the limits of docs/guide/security.md.
const (
	shedBufferedBytes = 192 << 20
	maxBufferedBytes  = 384 << 20
)

var getIncompleteMessage = sync.OnceValue(func() []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, parakvv1.MaxMessageBytes), make([]byte, parakvv1.MaxMessageBytes-1)...)
})

func makeIncompleteCall(t *testing.T, endpoint, method string) *http.Request {
	lastByte, lastByteWriter := io.Pipe()
	t.Cleanup(func() { lastByteWriter.Close() })
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+endpoint+method,
		io.MultiReader(bytes.NewReader(getIncompleteMessage()), lastByte))
	requireNoError(t, err)
	request.Header.Set("Content-Type", "application/grpc")
	request.Body = struct {
		io.Reader
		io.Closer
	}{request.Body, lastByte}
	return request
}

func TestIncompleteMessagesAreBoundedAcrossConnections(t *testing.T) {
	cluster := startDedicatedCluster(t)
	// Each function returns another that sends the message, and returns once the node has closed the connection.
	for name, connect := range map[string]func(t *testing.T) func(){
		"direct": func(t *testing.T) func() {
			socket := openDirectStream(t, cluster.Endpoints[0]).socket
			requireNoError(t, socket.SetDeadline(time.Time{}))
			return func() {
				_, _ = socket.Write(getIncompleteMessage()[1:])
				_, _ = io.Copy(io.Discard, socket)
			}
		},
		"gRPC": func(t *testing.T) func() {
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetUnencryptedHTTP2(true)
			request := makeIncompleteCall(t, cluster.Endpoints[0], parakvv1.KeyValue_Multiplex_FullMethodName)
			return func() {
				if response, err := transport.RoundTrip(request); err == nil {
					response.Body.Close()
					<-t.Context().Done()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			const excessCount, connectionCount = 2, maxBufferedBytes/parakvv1.MaxMessageBytes + 2
			closed := make(chan struct{}, connectionCount)
			for range connectionCount {
				sendUntilClosed := connect(t)
				go func() {
					sendUntilClosed()
					closed <- struct{}{}
				}()
			}
			for closedCount := range excessCount {
				select {
				case <-closed:
				case <-time.After(conditionTimeout):
					t.Fatalf("closed_count=%d of %d connections, expected %d", closedCount, connectionCount, excessCount)
				}
			}
			connectNode(t, cluster.Endpoints[0]).commitPuts(makePut(newKeyFactory()("a"), "v"))
		})
	}
}

func TestUnreadResponsesAreBoundedAcrossCalls(t *testing.T) {
	checkUnreadResponseLimit(t, startDedicatedCluster(t), shedBufferedBytes)
}

func checkUnreadResponseLimit(t *testing.T, cluster *servertest.Cluster, maxUnreadBytes int) {
	node, key := connectNode(t, cluster.Endpoints[0]), newKeyFactory()
	node.commitPuts(makePut(key("a"), strings.Repeat("v", parakvv1.MaxValueBytes)), makePut(key("b"), "small"))
	stalled, err := grpc.NewClient(cluster.Endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	requireNoError(t, err)
	defer stalled.Close()
	request := &parakvv1.GetRequest{Keys: [][]byte{key("a")}}
	for unreadBytes := 0; ; unreadBytes += parakvv1.MaxValueBytes {
		if unreadBytes > maxUnreadBytes {
			t.Fatalf("the node holds unread_bytes=%d, expected at most %d", unreadBytes, maxUnreadBytes)
		}
		call, err := stalled.NewStream(t.Context(), &grpc.StreamDesc{}, parakvv1.KeyValue_Get_FullMethodName)
		requireNoError(t, err)
		requireNoError(t, call.SendMsg(request))
		// Only a successful call has headers.
		if header, _ := call.Header(); header == nil {
			requireFailure(t, call.RecvMsg(&parakvv1.GetResponse{}), codes.Aborted, parakvv1.ErrorReason_ERROR_REASON_OVERLOADED)
			break
		}
	}
	node.requireValue(key("b"), "small")
	// The node closes the stalled connection, which makes room for other clients.
	waitUntil(t, func() error { return getError(node.Get(t.Context(), request)) })
}

func TestInputOfEndedCallsLeavesTheBufferBudget(t *testing.T) {
	cluster := startDedicatedCluster(t)
	node, key := connectNode(t, cluster.Endpoints[0]), newKeyFactory()
	value := strings.Repeat("v", parakvv1.MaxValueBytes)
	node.commitPuts(makePut(key("a"), value))
	for range 8 {
		node.openMultiplex(t.Context())
	}
	for range 2 * shedBufferedBytes / len(value) / 3 {
		// The node never decodes the steps behind the invalid one.
		unread := makeWriteStep(makePut(key("b"), value))
		_, err := runSteps(node.openTransact(t.Context()), makeGetStep(key("b")), makeGetStep(key("c")), makeGetStep(nil), unread, unread, unread)
		requireFailure(t, err, codes.InvalidArgument, parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
	}
	requireNoError(t, getError(node.Get(t.Context(), &parakvv1.GetRequest{Keys: [][]byte{key("a")}})))
}

func TestConcurrentUploadsAreRefusedWithoutClosingTheirConnection(t *testing.T) {
	cluster := startDedicatedCluster(t)
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	const excessCount, uploadCount = 2, maxBufferedBytes/parakvv1.MaxMessageBytes + 2
	results := make(chan error, uploadCount)
	for index := range uploadCount {
		method := []string{parakvv1.KeyValue_CommitBatch_FullMethodName, parakvv1.KeyValue_Transact_FullMethodName}[index%2]
		request := makeIncompleteCall(t, cluster.Endpoints[0], method)
		go func() {
			response, err := transport.RoundTrip(request)
			if err == nil {
				if response.Body.Close(); response.Header.Get("Grpc-Status") != strconv.Itoa(int(codes.ResourceExhausted)) {
					err = fmt.Errorf("header=%v, expected RESOURCE_EXHAUSTED", response.Header)
				}
			}
			results <- err
		}()
	}
	for range excessCount {
		requireNoError(t, <-results)
	}
}

func TestStepsBehindALockWaitAbortOnlyTheExcessTransactions(t *testing.T) {
	cluster := startDedicatedCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	node, key := connectNode(t, cluster.Endpoints[0]), newKeyFactory()
	value := strings.Repeat("v", parakvv1.MaxValueBytes)
	node.commitPuts(makePut(key("large"), value))
	waitForLocks(t, cluster, false)
	holder := openDirectStream(t, cluster.Endpoints[1])
	defer holder.socket.Close()
	holder.openLockingTransaction(cluster, key("a"))

	const stepCount = 3
	const streamCount = shedBufferedBytes/parakvv1.MaxValueBytes/stepCount + 1
	failures := make(chan error, streamCount)
	for range streamCount {
		steps := []*parakvv1.TransactionStep{makeGetStep(key("a"))}
		steps[0].GetGet().ForUpdate = true
		for range stepCount {
			steps = append(steps, makeWriteStep(makePut(key("b"), value)))
		}
		stream := node.openTransact(ctx)
		go func() { failures <- getError(runSteps(stream, steps...)) }()
	}
	err := <-failures
	for status.Code(err) == codes.ResourceExhausted { // That call was refused before its first step.
		err = <-failures
	}
	if requireFailure(t, err, codes.Aborted, parakvv1.ErrorReason_ERROR_REASON_OVERLOADED); !strings.Contains(err.Error(), "max_upload_bytes") {
		t.Fatalf("error=%v, expected one that names max_upload_bytes", err)
	}
	node.requireValue(key("large"), value)
}
