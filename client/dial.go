package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/tcpdial"
)

// handshakeRoundTripCount bounds the round trips of TCP, TLS and the requests in one step
// of a handshake. Each may take Config.SilenceTimeout.
const handshakeRoundTripCount = 6

// lateHandshakeFactor extends that timeout while nodes respond late.
const lateHandshakeFactor = 4

// dialNode returns a connection that lives until ctx ends or it fails. The
// caller must call its run method. If replaced is set, it accepts only a node that passes checkReplacement.
func (p *pool) dialNode(ctx context.Context, node *node, replaced *connection) (*connection, error) {
	config := p.config
	c := &connection{node: node, restoreID: config.RestoreID, senderWakeup: make(chan struct{}, 1), sent: map[uint64]*call{}}
	c.resolver, c.dialOverride, c.addressIndex = config.resolver, config.dialOverride, node.nextAddressIndex.Add(1)-1
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	var err error
	c.channel, err = createChannel(config, node.address, c.dialSocket)
	if err != nil {
		c.cancel(err)
		return nil, fmt.Errorf("address=%s: %w", node.address, err)
	}
	if err := c.performHandshake(p, replaced); err != nil {
		c.cancel(err)
		c.channel.Close()
		p.adoptFirstCluster(c.identity)
		return nil, fmt.Errorf("address=%s: %w", node.address, context.Cause(c.ctx))
	}
	node.nextAddressIndex.Store(c.addressIndex)
	return c, nil
}

func createChannel(config *Config, address string, dial dialFunc) (*grpc.ClientConn, error) {
	return grpc.NewClient(tcpdial.FormatGRPCTarget(address), append(certs.NewDialOptions(config.getTLSConfig, config.credentials),
		grpc.WithContextDialer(dial),
		grpc.WithDisableRetry(),
		// Static windows turn off gRPC's bandwidth probes, which cost two
		// packets per round trip.
		grpc.WithStaticStreamWindowSize(parakvv1.MaxMessageBytes),
		grpc.WithStaticConnWindowSize(parakvv1.MaxMessageBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(parakvv1.MaxMessageBytes)),
	)...)
}

// attachClusterID makes nodes of other clusters refuse the calls of the returned context. Every call beside
// c.stream needs it, because a proxy routes each anew, and gRPC reconnects without a handshake.
func (c *connection) attachClusterID(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, parakvv1.ClusterIDMetadataKey, parakvv1.FormatClusterID(c.identity.ClusterId))
}

// performHandshake takes the node's identity and clock from the stream, because GetCluster may
// reach another node behind a load balancer, or another incarnation.
func (c *connection) performHandshake(pool *pool, replaced *connection) error {
	fetchIdentity := func(ctx context.Context) (err error) {
		if c.identity, err = c.fetchCluster(ctx); err == nil && c.identity.ClusterId == 0 {
			return errors.New("the node is not part of an initialized cluster")
		}
		return err
	}
	if err := c.runHandshakeStep(pool, fetchIdentity); err != nil {
		return err
	}
	var reply parakvv1.ResponseFrame
	openStream := func(ctx context.Context) error {
		err := c.openStream(ctx, pool.config, &reply)
		if err == nil && replaced != nil {
			return replaced.checkReplacement(&reply)
		}
		return err
	}
	// A round-robin load balancer could give the stream of every whole handshake to the same failed node.
	if c.runHandshakeStep(pool, openStream) != nil {
		if err := c.runHandshakeStep(pool, openStream); err != nil {
			return err
		}
	}
	c.observeNodeState(&reply)
	c.acceptsChunks = reply.AcceptsChunks
	if reply.NodeId == 0 {
		return c.runHandshakeStep(pool, fetchIdentity) // The frames of a node before peer protocol 5 have no identity.
	}
	if reply.ClusterId != c.identity.ClusterId {
		return fmt.Errorf("the address leads to both cluster_id=%016x and cluster_id=%016x", reply.ClusterId, c.identity.ClusterId)
	}
	c.identity.NodeId, c.identity.Incarnation = reply.NodeId, reply.Incarnation
	return nil
}

// runHandshakeStep gives step a context that ends with the connection, or once step has failed or timed out.
// Only bytes that arrive over SilenceTimeout after its start are a late response. Earlier ones
// may be from a load balancer, or from another backend than the one that is silent.
func (c *connection) runHandshakeStep(pool *pool, step func(context.Context) error) error {
	config := pool.config
	ctx, cancel := context.WithCancelCause(c.ctx)
	timerCtx, stopTimer := context.WithCancel(ctx)
	var timer sync.WaitGroup
	timer.Go(func() {
		var previousByteCount int64
		const tickCount = handshakeRoundTripCount * silenceTickCount
		// A new handshake would queue behind the same work as this one while nodes respond late.
		for tickIndex := 0; tickIndex < tickCount || (tickIndex < lateHandshakeFactor*tickCount && pool.hasLateNode()); tickIndex++ {
			err := waitForTick(timerCtx, config.SilenceTimeout/silenceTickCount)
			byteCount := c.receivedByteCount.Load()
			if tickIndex >= silenceTickCount && byteCount > previousByteCount {
				pool.recordLateResponse()
			}
			if err != nil {
				return
			}
			previousByteCount = byteCount
		}
		cancel(fmt.Errorf("no response within %v", handshakeRoundTripCount*config.SilenceTimeout))
	})
	err := step(ctx)
	stopTimer()
	if timer.Wait(); err != nil {
		cancel(err)
	}
	return context.Cause(ctx)
}

// openStream sets c.stream, which lives until ctx ends, and reply to its latest frame.
func (c *connection) openStream(ctx context.Context, config *Config, reply *parakvv1.ResponseFrame) (err error) {
	isDirect := c.identity.AcceptsDirectStream && !config.DisableDirectStream
	if isDirect {
		c.stream, err = c.openDirectStream(ctx, config)
	} else {
		c.stream, err = c.openGRPCStream(ctx)
	}
	if err != nil {
		return err
	}
	// The estimate of the round trip needs two samples.
	for range 2 {
		pingSentAt := time.Now()
		reply.Reset()
		if err := exchangePing(c.stream, config.Name, reply); err != nil && isDirect {
			return cmp.Or(c.fetchRejection(ctx), err)
		} else if err != nil {
			return err
		}
		c.roundTripMeter.addSample(time.Since(pingSentAt))
	}
	c.roundTripMeter.minimum = c.roundTripMeter.getEstimate()
	return nil
}

func exchangePing(stream frameStream, clientName string, reply *parakvv1.ResponseFrame) error {
	// After a failed send, the receive returns the status of the stream.
	_ = stream.sendFrame(encodeFields(&parakvv1.RequestFrame{AcceptsProgressFrames: true, AcceptsChunks: true, ClientName: clientName}).bytes)
	return stream.receiveFrame(reply)
}

// fetchRejection returns why the node rejects a stream, or nil. It asks through
// gRPC, because the node closes a rejected direct stream without a status.
func (c *connection) fetchRejection(ctx context.Context) error {
	stream, err := c.openGRPCStream(ctx)
	if err != nil {
		return err
	}
	return exchangePing(stream, "", &parakvv1.ResponseFrame{})
}

func (c *connection) fetchCluster(ctx context.Context) (*parakvv1.GetClusterResponse, error) {
	return parakvv1.NewKeyValueClient(c.channel).GetCluster(ctx, &parakvv1.GetClusterRequest{})
}

type dialFunc func(ctx context.Context, address string) (net.Conn, error)

func (c *connection) openSocket(ctx context.Context, address string) (net.Conn, error) {
	if c.dialOverride != nil {
		return c.dialOverride(ctx, address)
	}
	return tcpdial.DialFromIndex(ctx, &net.Dialer{Resolver: c.resolver}, address, int(c.addressIndex))
}

func (c *connection) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	socket, err := c.openSocket(ctx, address)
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
