package conformance

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const maxProxyMessageBytes = 64 << 20

// errLost is the indefinite status of a call whose message the proxy has dropped.
var errLost = status.Error(codes.Unavailable, "the proxy dropped a message")

// errStalled makes the proxy drop a message and leave its call open, as a paused node would.
var errStalled = errors.New("the proxy stalled a call")

// messageFilter sees each request and response in turn. An error drops the message, and becomes its call's status.
type messageFilter func(proto.Message) error

func passMessage(proto.Message) error { return nil }

// proxy is a gRPC load balancer that sends each call to the next node.
type proxy struct {
	connections atomic.Pointer[[]*grpc.ClientConn]
	callCount   atomic.Uint64
	filterMutex sync.Mutex
	filter      messageFilter
	// observeCall may be nil.
	observeCall func(ctx context.Context, methodName string)
}

// startProxy returns the proxy's address.
func startProxy(t testing.TB, cluster *localcluster.Cluster, filter messageFilter) string {
	p := &proxy{filter: filter}
	p.setCluster(t, cluster)
	return p.start(t)
}

// setCluster applies to new calls.
func (p *proxy) setCluster(t testing.TB, cluster *localcluster.Cluster) {
	var connections []*grpc.ClientConn
	for _, node := range cluster.ListNodes() {
		connection, err := cluster.GetConnection(node)
		checkNoError(t, err)
		connections = append(connections, connection)
	}
	p.connections.Store(&connections)
}

func (p *proxy) start(t testing.TB, options ...grpc.ServerOption) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkNoError(t, err)
	server := grpc.NewServer(append(options, grpc.UnknownServiceHandler(p.forwardCall), grpc.MaxRecvMsgSize(maxProxyMessageBytes))...)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func (p *proxy) forwardCall(_ any, downstream grpc.ServerStream) error {
	path, _ := grpc.MethodFromServerStream(downstream)
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(path[1:], "/", ".")))
	if err != nil {
		return err
	}
	method := descriptor.(protoreflect.MethodDescriptor)
	// Health checks have no turn, so that consecutive calls of a client reach different nodes.
	connections := *p.connections.Load()
	connection := connections[0]
	if method.Name() != "Check" {
		connection = connections[p.callCount.Add(1)%uint64(len(connections))]
	}
	ctx := downstream.Context()
	for _, clusterID := range metadata.ValueFromIncomingContext(ctx, parakvv1.ClusterIDMetadataKey) {
		ctx = metadata.AppendToOutgoingContext(ctx, parakvv1.ClusterIDMetadataKey, clusterID)
	}
	if p.observeCall != nil {
		p.observeCall(ctx, string(method.Name()))
	}
	upstream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, path,
		grpc.MaxCallRecvMsgSize(maxProxyMessageBytes))
	if err != nil {
		return err
	}
	callErrors := make(chan error, 2)
	go func() {
		err := p.copyMessages(method.Input(), downstream.RecvMsg, upstream.SendMsg)
		if err == nil {
			_ = upstream.CloseSend()
			return
		}
		callErrors <- err
	}()
	go func() { callErrors <- p.copyMessages(method.Output(), upstream.RecvMsg, downstream.SendMsg) }()
	err = <-callErrors
	if errors.Is(err, errStalled) {
		<-downstream.Context().Done()
	}
	return err
}

// copyMessages returns nil at the end of either stream.
func (p *proxy) copyMessages(descriptor protoreflect.MessageDescriptor, receiveMessage, sendMessage func(any) error) error {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	for err == nil {
		message := messageType.New().Interface()
		err = receiveMessage(message)
		if err == nil {
			p.filterMutex.Lock()
			err = p.filter(message)
			p.filterMutex.Unlock()
		}
		if err == nil {
			err = sendMessage(message)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// findMessage returns the first Target within message, itself included, or nil. It makes a filter independent
// of whether a client uses unary calls, Transact or Multiplex.
func findMessage[Target proto.Message](message proto.Message) (found Target) {
	if target, ok := message.(Target); ok {
		return target
	}
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Message() != nil && field.IsList() {
			for index := 0; index < value.List().Len() && !found.ProtoReflect().IsValid(); index++ {
				found = findMessage[Target](value.List().Get(index).Message().Interface())
			}
		} else if field.Message() != nil {
			found = findMessage[Target](value.Message().Interface())
		}
		return !found.ProtoReflect().IsValid()
	})
	return found
}

func containsMessage[Target proto.Message](message proto.Message) bool {
	return findMessage[Target](message).ProtoReflect().IsValid()
}
