package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

const fixedDelay = 3500 * time.Microsecond

// fixedDelayNode responds with success to every batch and Get after fixedDelay.
type fixedDelayNode struct {
	parakvv1.UnimplementedKeyValueServer
	net.Listener
	id      uint32
	members []*parakvv1.NodeAddress
	streams chan<- *fixedDelayStream
}

// startFixedDelayCluster starts 9 nodes with one spinning thread per zone, which run until
// the process exits. It returns one address.
func startFixedDelayCluster(b *testing.B) string {
	members := make([]*parakvv1.NodeAddress, 9)
	var streams chan *fixedDelayStream
	for index := range members {
		if index%3 == 0 {
			streams = make(chan *fixedDelayStream, len(members))
			go pollStreams(streams)
		}
		listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
		testcheck.RequireNoError(b, err)
		node := &fixedDelayNode{Listener: listener, id: uint32(index + 1), members: members, streams: streams}
		members[index] = &parakvv1.NodeAddress{NodeId: node.id, Address: listener.Addr().String(), Zone: fmt.Sprint("zone", index/3)}
		server := grpc.NewServer()
		parakvv1.RegisterKeyValueServer(server, node)
		go func() { _ = server.Serve(node) }()
	}
	return members[0].Address
}

func (n *fixedDelayNode) GetCluster(context.Context, *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	return &parakvv1.GetClusterResponse{ClusterId: 1, NodeId: n.id, Nodes: n.members, AcceptsDirectStream: true}, nil
}

// Accept returns the next connection that is not a direct stream.
func (n *fixedDelayNode) Accept() (net.Conn, error) {
	for {
		connection, err := n.Listener.Accept()
		if err != nil {
			return nil, err
		}
		raw, _ := connection.(*net.TCPConn).SyscallConn()
		preface := make([]byte, len(parakvv1.DirectStreamPreface))
		_ = raw.Read(func(descriptor uintptr) bool {
			byteCount, _, _ := syscall.Recvfrom(int(descriptor), preface, syscall.MSG_PEEK)
			return byteCount >= 0
		})
		if string(preface) != parakvv1.DirectStreamPreface {
			return connection, nil
		}
		_, _ = io.ReadFull(connection, preface)
		stream := &fixedDelayStream{input: make([]byte, 0, 1<<20)}
		_ = raw.Control(func(descriptor uintptr) { stream.descriptor, _ = syscall.Dup(int(descriptor)) })
		connection.Close()
		n.streams <- stream
	}
}

type fixedDelayStream struct {
	descriptor    int
	input, output []byte
	pending       []pendingResponse
}

type pendingResponse struct {
	dueAt     time.Duration
	requestID uint64
	body      []byte
}

var (
	commitBody, _ = (&parakvv1.Response{Body: &parakvv1.Response_CommitBatch{CommitBatch: &parakvv1.CommitResponse{CommitTimestamp: 1 << 60}}}).MarshalVT()
	getBody, _    = (&parakvv1.Response{Body: &parakvv1.Response_Get{Get: &parakvv1.GetResponse{
		Rows: []*parakvv1.Row{{Key: make([]byte, keyBytes), Value: []byte("1000000000"), Exists: true}},
	}}}).MarshalVT()
)

// pollStreams reads only sockets that have bytes, because a read locks the socket against its sender.
func pollStreams(accepted <-chan *fixedDelayStream) {
	var streams []*fixedDelayStream
	var descriptors []unix.PollFd
	for {
		if len(accepted) > 0 || len(streams) == 0 {
			stream := <-accepted
			streams, descriptors = append(streams, stream), append(descriptors, unix.PollFd{Fd: int32(stream.descriptor), Events: unix.POLLIN})
		}
		_, _ = unix.Poll(descriptors, 0)
		for index, stream := range streams {
			if descriptors[index].Revents != 0 {
				stream.readRequests()
			}
			stream.writeDueResponses()
		}
	}
}

// readRequests relies on the order of the client's fields: ID, timeout and body.
func (s *fixedDelayStream) readRequests() {
	const requestsFieldNumber, getFieldNumber = 1, 4
	byteCount, err := poller.ReadDescriptor(s.descriptor, s.input[len(s.input):cap(s.input)])
	if err != nil {
		return
	}
	remaining, dueAt := s.input[:len(s.input)+byteCount], poller.ReadClock()+fixedDelay
	for len(remaining) >= parakvv1.DirectFrameHeaderBytes {
		end := parakvv1.DirectFrameHeaderBytes + int(binary.BigEndian.Uint32(remaining))
		if end > len(remaining) {
			break
		}
		frame := remaining[parakvv1.DirectFrameHeaderBytes:end]
		if remaining = remaining[end:]; len(frame) == 0 || frame[0]>>3 != requestsFieldNumber {
			s.output, frame = binary.BigEndian.AppendUint32(s.output, 0), nil // A ping may have the client's name.
		}
		for len(frame) > 0 {
			request, requestBytes := protowire.ConsumeBytes(frame[1:])
			id, idBytes := protowire.ConsumeVarint(request[1:])
			_, _, timeoutBytes := protowire.ConsumeField(request[1+idBytes:])
			response := pendingResponse{dueAt, id, commitBody}
			if request[1+idBytes+timeoutBytes]>>3 == getFieldNumber {
				response.body = getBody
			}
			s.pending, frame = append(s.pending, response), frame[1+requestBytes:]
		}
	}
	s.input = append(s.input[:0], remaining...)
}

func (s *fixedDelayStream) writeDueResponses() {
	if now := poller.ReadClock(); len(s.pending) > 0 && s.pending[0].dueAt <= now {
		headerOffset, dueCount := len(s.output), 0
		s.output = binary.BigEndian.AppendUint32(s.output, 0)
		for ; dueCount < len(s.pending) && s.pending[dueCount].dueAt <= now; dueCount++ {
			response := s.pending[dueCount]
			s.output = protowire.AppendTag(s.output, 1, protowire.BytesType)
			s.output = protowire.AppendVarint(s.output, uint64(1+protowire.SizeVarint(response.requestID)+len(response.body)))
			s.output = protowire.AppendVarint(protowire.AppendTag(s.output, 1, protowire.VarintType), response.requestID)
			s.output = append(s.output, response.body...)
		}
		binary.BigEndian.PutUint32(s.output[headerOffset:], uint32(len(s.output)-headerOffset-parakvv1.DirectFrameHeaderBytes))
		s.pending = slices.Delete(s.pending, 0, dueCount)
	}
	if len(s.output) > 0 {
		if byteCount, err := poller.WriteDescriptor(s.descriptor, s.output); err == nil {
			s.output = slices.Delete(s.output, 0, byteCount)
		}
	}
}
