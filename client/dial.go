package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// handshakeRoundTripCount bounds the round trips of TCP, TLS, the first ping and
// the calls of GetCluster. Each may take Config.SilenceTimeout.
const handshakeRoundTripCount = 6

// dialNode returns a connection that lives until ctx ends or it fails. The
// caller must call its run method.
func (p *pool) dialNode(ctx context.Context, node *node) (*connection, error) {
	config, startedAt := p.config, time.Now()
	c := &connection{node: node, restoreID: config.RestoreID, senderWakeup: make(chan struct{}, 1), sent: map[uint64]*call{}}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	var err error
	c.channel, err = grpc.NewClient("passthrough:///"+node.address, append(certs.NewDialOptions(config.getTLSConfig, config.credentials),
		grpc.WithContextDialer(c.dialSocket),
		grpc.WithDisableRetry(),
		// Static windows turn off gRPC's bandwidth probes, which cost two
		// packets per round trip.
		grpc.WithStaticStreamWindowSize(parakvv1.MaxMessageBytes),
		grpc.WithStaticConnWindowSize(parakvv1.MaxMessageBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(parakvv1.MaxMessageBytes)),
	)...)
	if err != nil {
		c.cancel(err)
		return nil, fmt.Errorf("address=%s: %w", node.address, err)
	}
	timeout := handshakeRoundTripCount * config.SilenceTimeout
	timer := time.AfterFunc(timeout, func() { c.cancel(fmt.Errorf("no response within %v", timeout)) })
	defer timer.Stop()
	err = c.performHandshake(config)
	if c.receivedByteCount.Load() > 0 && time.Since(startedAt) > config.SilenceTimeout {
		p.recordLateResponse()
	}
	if err != nil {
		c.cancel(err)
		c.channel.Close()
		return nil, fmt.Errorf("address=%s: %w", node.address, context.Cause(c.ctx))
	}
	return c, nil
}

// performHandshake takes the node's identity and clock from the stream, because GetCluster may
// reach another node behind a load balancer, or another incarnation.
func (c *connection) performHandshake(config *Config) error {
	offer, err := c.fetchCluster(c.ctx)
	if err != nil {
		return err
	}
	if offer.AcceptsDirectStream && !config.DisableDirectStream {
		c.stream, err = c.openDirectStream(config)
	} else {
		c.stream, err = c.openGRPCStream()
	}
	if err != nil {
		return err
	}
	pingSentAt := time.Now()
	var reply parakvv1.ResponseFrame
	if err := exchangePing(c.stream, &reply); err != nil {
		return cmp.Or(c.fetchRejection(), err)
	}
	c.observeNodeState(&reply)
	c.roundTripMeter.addSample(time.Since(pingSentAt))
	fetchStartedAt := time.Now()
	if c.identity, err = c.fetchCluster(c.ctx); err != nil {
		return err
	}
	c.roundTripMeter.addSample(time.Since(fetchStartedAt))
	if c.identity.ClusterId == 0 {
		return errors.New("the node is not part of an initialized cluster")
	}
	if reply.NodeId == 0 {
		return nil // The frames of a node before peer protocol 5 have no identity.
	}
	if reply.ClusterId != c.identity.ClusterId {
		return fmt.Errorf("the address leads to both cluster_id=%016x and cluster_id=%016x", reply.ClusterId, c.identity.ClusterId)
	}
	c.identity.NodeId, c.identity.Incarnation = reply.NodeId, reply.Incarnation
	return nil
}

func exchangePing(stream frameStream, reply *parakvv1.ResponseFrame) error {
	// After a failed send, the receive returns the status of the stream.
	_ = stream.sendFrame(encodeFrame(nil, 0).bytes)
	return stream.receiveFrame(reply)
}

// fetchRejection returns why the node rejects a stream, or nil. It asks through
// gRPC, because the node closes a rejected direct stream without a status.
func (c *connection) fetchRejection() error {
	stream, err := c.openGRPCStream()
	if err != nil {
		return err
	}
	return exchangePing(stream, &parakvv1.ResponseFrame{})
}

func (c *connection) fetchCluster(ctx context.Context) (*parakvv1.GetClusterResponse, error) {
	return parakvv1.NewKeyValueClient(c.channel).GetCluster(ctx, &parakvv1.GetClusterRequest{})
}

func (c *connection) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	// Closing the channel alone would wait to flush to a silent node.
	context.AfterFunc(c.ctx, func() { socket.Close() })
	return countingSocket{socket, &c.receivedByteCount}, nil
}

// countingSocket exposes the progress of a response that is still arriving.
type countingSocket struct {
	net.Conn
	receivedByteCount *atomic.Int64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.receivedByteCount.Add(int64(byteCount))
	return byteCount, err
}
