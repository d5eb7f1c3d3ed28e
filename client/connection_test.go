package client

import (
	"context"
	"errors"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// newManualConnection returns a connection without goroutines, whose frames the
// test takes itself.
func newManualConnection() *connection {
	return &connection{node: &node{}, identity: &parakvv1.GetClusterResponse{}, senderWakeup: make(chan struct{}, 1), sent: map[uint64]*call{}}
}

func takeRequests(t *testing.T, c *connection) []*parakvv1.Request {
	var frame parakvv1.RequestFrame
	testcheck.RequireNoError(t, frame.UnmarshalVT(c.takeFrame().bytes[parakvv1.DirectFrameHeaderBytes:]))
	return frame.Requests
}

func startGet(t *testing.T, c *connection, keyBytes int) *call {
	call, err := c.startCall(&parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{make([]byte, keyBytes)}}}})
	testcheck.RequireNoError(t, err)
	return call
}

func TestQueuedRequestsShareFramesOfBoundedSize(t *testing.T) {
	c := newManualConnection()
	for _, keyBytes := range []int{1, 1, maxFrameBytes / 2, maxFrameBytes / 2, 2 * maxFrameBytes, 1} {
		startGet(t, c, keyBytes)
	}
	for _, expectedCount := range []int{3, 1, 1, 1} {
		requireEqual(t, "requests in the frame", len(takeRequests(t, c)), expectedCount)
	}
	requireEqual(t, "frame after the last", c.takeFrame(), nil)
}

func TestQueuedRequestsShareFramesOfBoundedRequestCount(t *testing.T) {
	c := newManualConnection()
	for range parakvv1.MaxFrameRequestCount + 1 {
		startGet(t, c, 1)
	}
	for _, expectedCount := range []int{parakvv1.MaxFrameRequestCount, 1} {
		requireEqual(t, "requests in the frame", len(takeRequests(t, c)), expectedCount)
	}
}

func TestCancelledRequestIsDefiniteOnlyBeforeItIsSent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c := newManualConnection()
	dropped, sent := startGet(t, c, 1), startGet(t, c, 2)
	requireEqual(t, "queued request has no response", isResponseMissing(dropValue(c.waitForCall(ctx, dropped))), false)
	requests := takeRequests(t, c)
	requireEqual(t, "request count", len(requests), 1)
	requireEqual(t, "request ID", requests[0].RequestId, sent.id)
	requireEqual(t, "sent request has no response", isResponseMissing(dropValue(c.waitForCall(ctx, sent))), true)
}

func TestConnectionFailureIsDefiniteOnlyForQueuedRequests(t *testing.T) {
	c := newManualConnection()
	sent := startGet(t, c, 1)
	takeRequests(t, c)
	queued := startGet(t, c, 1)
	c.failCalls(errors.New("reset"))
	for call, expected := range map[*call]bool{sent: true, queued: false} {
		_, err := c.waitForCall(t.Context(), call)
		requireErrorIs(t, err, ErrUnavailable)
		requireEqual(t, "response is missing", isResponseMissing(err), expected)
	}
	requireErrorIs(t, dropValue(c.startCall(&parakvv1.Request{})), ErrUnavailable)
}

func TestClusterClockKeepsItsHighestBound(t *testing.T) {
	var clock clusterClock
	clock.observe(2 * fakeClusterMicroseconds << parakvv1.TimestampNodeBits)
	clock.observe(fakeClusterMicroseconds << parakvv1.TimestampNodeBits)
	requireEqual(t, "cluster time in units of the fake time", clock.readMicroseconds()/fakeClusterMicroseconds, 2)
}

func TestIdleConnectionFollowsAJumpOfClusterTime(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{SilenceTimeout: defaultSilenceTimeout})
	cluster.clusterMicroseconds.Store(2 * fakeClusterMicroseconds)
	waitUntil(t, "the new cluster time", func() bool {
		connection := findConnection(db, cluster.nodes[0].address.Address)
		return connection != nil && connection.clock.readMicroseconds() >= 2*fakeClusterMicroseconds
	})
}
