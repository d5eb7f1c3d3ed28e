package server_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// directClient has the methods of a Multiplex client that sendRequests and receiveResponses call.
type directClient struct {
	parakvv1.KeyValue_MultiplexClient
	t      *testing.T
	socket net.Conn
}

// openDirectStream returns once the node has responded to a ping.
func openDirectStream(t *testing.T, address string) directClient {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(conditionTimeout)))
	c := directClient{t: t, socket: socket}
	c.writeBytes([]byte(parakvv1.DirectStreamPreface))
	c.requirePingResponse()
	return c
}

func (c directClient) encodeFrame(requests ...*parakvv1.Request) []byte {
	encoded, err := (&parakvv1.RequestFrame{Requests: requests}).MarshalVT()
	requireNoError(c.t, err)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
}

func (c directClient) writeBytes(data []byte) {
	c.t.Helper()
	requireNoError(c.t, getError(c.socket.Write(data)))
}

func (c directClient) Send(frame *parakvv1.RequestFrame) error {
	return getError(c.socket.Write(c.encodeFrame(frame.Requests...)))
}

func (c directClient) Recv() (*parakvv1.ResponseFrame, error) {
	header := make([]byte, parakvv1.DirectFrameHeaderBytes)
	if _, err := io.ReadFull(c.socket, header); err != nil {
		return nil, err
	}
	frame, body := &parakvv1.ResponseFrame{}, make([]byte, binary.BigEndian.Uint32(header))
	if _, err := io.ReadFull(c.socket, body); err != nil {
		return nil, err
	}
	return frame, frame.UnmarshalVT(body)
}

func (c directClient) requirePingResponse() {
	c.t.Helper()
	sendRequests(c.t, c)
	if frame, err := c.Recv(); err != nil || frame.ClusterTime == 0 || len(frame.Responses) > 0 {
		c.t.Fatalf("frame=%v error=%v, expected only a cluster time", frame, err)
	}
}

func (c directClient) requireEnd() {
	c.t.Helper()
	if frame, err := c.Recv(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("frame=%v error=%v, expected the end of the stream", frame, err)
	}
}

func (c directClient) requireProtocolError(expected string) {
	c.t.Helper()
	if frame, err := c.Recv(); !strings.Contains(frame.GetProtocolError(), expected) {
		c.t.Fatalf("frame=%v error=%v, expected protocol_error=%q", frame, err, expected)
	}
	c.requireEnd()
}

// makeBatchRequest returns a batch with a new transaction ID of n.
func (n testNode) makeBatchRequest(requestID uint64, operations ...*parakvv1.Operation) *parakvv1.Request {
	batch := makeBatch(operations...)
	batch.TransactionId = n.createTransactionID(operations[0].GetKey())
	return &parakvv1.Request{RequestId: requestID, Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}}
}

func makeGetRequest(key []byte) *parakvv1.Request {
	return &parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{key}}}}
}

// openLockingTransaction returns once the transaction holds the cluster's only lock.
func (c directClient) openLockingTransaction(cluster *servertest.Cluster, key []byte) {
	c.t.Helper()
	waitForLocks(c.t, cluster, false)
	id := connectNode(c.t, c.socket.RemoteAddr().String()).createTransactionID(key)
	sendRequests(c.t, c, makeStepRequest(id, makeLongBegin(), makeWriteStep(makePut(key, "uncommitted"))))
	if response := receiveResponses(c.t, c, 1)[0]; response.GetStep() == nil {
		c.t.Fatalf("response=%v, expected a step result", response)
	}
	waitForLocks(c.t, cluster, true)
}

func TestDirectStreamJoinsAFrameThatIsSplitAtAnyByte(t *testing.T) {
	node, stream, key := connectSharedNode(t), openDirectStream(t, sharedCluster.Endpoints[0]), newKeyFactory()
	for splitIndex := 1; ; splitIndex++ {
		value := fmt.Sprintf("%03d", splitIndex)
		frame := stream.encodeFrame(node.makeBatchRequest(0, makePut(key("a"), value)))
		if splitIndex == len(frame) {
			break
		}
		// The response to the ping shows that the node has read the first part.
		stream.writeBytes(append(stream.encodeFrame(), frame[:splitIndex]...))
		requireNoError(t, getError(stream.Recv()))
		stream.writeBytes(frame[splitIndex:])
		committed := receiveResponses(t, stream, 1)[0]
		sendRequests(t, stream, makeGetRequest(key("a")))
		if rows := receiveResponses(t, stream, 1)[0].GetGet().GetRows(); len(rows) != 1 || string(rows[0].Value) != value {
			t.Fatalf("split_index=%d: response=%v rows=%v, expected value=%q", splitIndex, committed, rows, value)
		}
	}
}

func TestDirectStreamRespondsToAFrameOfTheMaximumSize(t *testing.T) {
	cluster := startDedicatedCluster(t)
	node, stream := connectNode(t, cluster.Endpoints[0]), openDirectStream(t, cluster.Endpoints[0])
	value := strings.Repeat("v", parakvv1.MaxMessageBytes-1000)
	frame := stream.encodeFrame(node.makeBatchRequest(0, makePut([]byte("a"), value)))
	value += value[:parakvv1.MaxMessageBytes+parakvv1.DirectFrameHeaderBytes-len(frame)]
	stream.writeBytes(stream.encodeFrame(node.makeBatchRequest(0, makePut([]byte("a"), value))))
	if failure := receiveResponses(t, stream, 1)[0].GetError(); failure.GetLimit().GetActual() != uint64(len(value)) {
		t.Fatalf("error=%v, expected a limit with actual=%d", failure, len(value))
	}
	stream.requirePingResponse()
}

func TestEndOfADirectStreamRollsBackItsOpenTransaction(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	other := openDirectStream(t, sharedCluster.Endpoints[0])
	valid := other.encodeFrame(node.makeBatchRequest(0, makePut(key("1"), "v")))
	malformed := append(binary.BigEndian.AppendUint32(nil, uint32(len(valid)-parakvv1.DirectFrameHeaderBytes+1)), valid[parakvv1.DirectFrameHeaderBytes:]...)
	for name, test := range map[string]struct {
		lastBytes     []byte
		clientCloses  bool
		expectedError string
	}{
		"oversized frame":                 {lastBytes: binary.BigEndian.AppendUint32(nil, parakvv1.MaxMessageBytes+1), expectedError: "exceeds max_message_bytes"},
		"malformed after a valid request": {lastBytes: append(malformed, 0xff), expectedError: "is malformed"},
		"disconnect":                      {clientCloses: true},
		"disconnect within a frame":       {lastBytes: valid[:len(valid)-1], clientCloses: true},
	} {
		t.Run(name, func(t *testing.T) {
			stream := openDirectStream(t, sharedCluster.Endpoints[0])
			stream.openLockingTransaction(sharedCluster, key("a"))
			if stream.writeBytes(test.lastBytes); test.clientCloses {
				requireNoError(t, stream.socket.Close())
			} else {
				stream.requireProtocolError(test.expectedError)
			}
			waitForLocks(t, sharedCluster, false)
		})
		node.requireValue(key("a"), "")
		node.requireValue(key("1"), "")
		other.requirePingResponse()
	}
}

func TestDirectStreamIsNotReadWhileItsClientDoesNotRead(t *testing.T) {
	cluster := startDedicatedCluster(t)
	node, key := connectNode(t, cluster.Endpoints[0]), newKeyFactory()
	value := strings.Repeat("v", parakvv1.MaxValueBytes)
	node.commitPuts(makePut(key("a"), value))
	stream := openDirectStream(t, cluster.Endpoints[0])
	// Each request precedes a probe. The probes stop committing once the node pauses the stream.
	const maxRequestCount = 100
	requestCount := 0
	for isRead := true; isRead; requestCount += 2 {
		if requestCount >= 2*maxRequestCount {
			t.Fatalf("the node still reads the stream with %d MiB of unread responses", maxRequestCount)
		}
		get, probeKey := makeGetRequest(key("a")), key(fmt.Sprint("1", requestCount))
		get.RequestId = uint64(requestCount)
		stream.writeBytes(stream.encodeFrame(get, node.makeBatchRequest(uint64(requestCount+1), makePut(probeKey, "v"))))
		isRead = false
		for attempt := 0; attempt < 100 && !isRead; attempt++ {
			// The loops keep serving other clients.
			node.commitPuts(makePut(key("~"), "v"))
			response, err := node.Get(t.Context(), &parakvv1.GetRequest{Keys: [][]byte{probeKey}})
			isRead = err == nil && response.Rows[0].Exists
		}
	}
	for requestID, response := range receiveResponses(t, stream, requestCount) {
		if rows := response.GetGet().GetRows(); response.GetError() != nil || (requestID%2 == 0 && string(rows[0].Value) != value) {
			t.Fatalf("request %d has error=%v or another value", requestID, response.GetError())
		}
	}
	stream.requirePingResponse()
}

func TestShutdownEndsIdleStalledAndBusyDirectStreams(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	other, address := connectNode(t, cluster.Endpoints[1]), cluster.Endpoints[0]
	other.commitPuts(makePut([]byte("large"), strings.Repeat("v", parakvv1.MaxValueBytes)))
	idle, stalled, busy := openDirectStream(t, address), openDirectStream(t, address), openDirectStream(t, address)
	idle.openLockingTransaction(cluster, []byte("locked"))
	for range 64 {
		sendRequests(t, stalled, makeGetRequest([]byte("large")))
	}
	sendRequests(t, busy, connectNode(t, address).makeNumberedBatches(200)...)
	frame, err := busy.Recv()
	requireNoError(t, err)
	requireNoError(t, cluster.StopNode(0))
	for ; err == nil; frame, err = busy.Recv() {
		other.requireNumberedOutcomes(frame)
	}
	if !errors.Is(err, io.EOF) {
		t.Fatalf("error=%v, expected the end of the stream after a whole frame", err)
	}
	idle.requireEnd()
	other.requireValue([]byte("locked"), "")
}
