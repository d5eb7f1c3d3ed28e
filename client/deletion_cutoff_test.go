package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestCutoffFollowsTheStartOfTheCallOrIsKnownToBeUncertain(t *testing.T) {
	const waitTime = 5 * time.Second
	for name, test := range map[string]struct {
		firstRequestDelay, responseDelay time.Duration
		// clockChange is what cluster time gains or loses just before the end of the wait.
		clockChange time.Duration
	}{
		"no delay":                       {},
		"slow responses":                 {responseDelay: 2 * time.Second},
		"paused node":                    {firstRequestDelay: waitTime},
		"step during the pause":          {firstRequestDelay: waitTime, clockChange: time.Minute},
		"clock step":                     {clockChange: time.Minute},
		"clock that stood in the outage": {clockChange: -waitTime},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				startedAt, requestDelay := time.Now(), test.firstRequestDelay
				time.Sleep(waitTime - requestDelay)
				steadySince := startedAt.Add(-time.Hour)
				if test.clockChange != 0 {
					steadySince = startedAt.Add(waitTime)
				}
				estimate, err := estimateCutoff(startedAt, func() (*parakvv1.GetClusterResponse, error) {
					time.Sleep(requestDelay)
					requestDelay = 0
					defer time.Sleep(test.responseDelay)
					reading, err := MakeTimestamp(time.Now().Add(test.clockChange))
					return &parakvv1.GetClusterResponse{ClusterTime: uint64(reading), SteadyClockMicroseconds: uint64(time.Since(steadySince).Microseconds())}, err
				})
				testcheck.RequireNoError(t, err)
				delay, isUncertain := estimate.cutoff.Sub(startedAt), estimate.unmeasuredTime > maxUnmeasuredTime
				requireEqual(t, "is_uncertain", isUncertain, test.clockChange != 0)
				if delay < cutoffMargin-time.Millisecond || (delay > 2*cutoffMargin && !isUncertain) {
					t.Errorf("cutoff_delay=%v, expected %v to %v", delay, cutoffMargin, 2*cutoffMargin)
				}
			})
		})
	}
}

func TestLongWaitLeavesOnlyACutoffFromBeforeTheStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		startedAt := time.Now()
		time.Sleep(100 * time.Second)
		now, err := MakeTimestamp(time.Now())
		testcheck.RequireNoError(t, err)
		estimate, err := estimateCutoff(startedAt, func() (*parakvv1.GetClusterResponse, error) {
			return &parakvv1.GetClusterResponse{ClusterTime: uint64(now), SteadyClockMicroseconds: uint64(time.Hour.Microseconds())}, nil
		})
		testcheck.RequireNoError(t, err)
		requireErrorIs(t, dropValue(limitBeforeTimestamp(0, now, estimate, true)), ErrUnavailable)
		for offset, isAccepted := range map[time.Duration]bool{-time.Second: true, 6 * time.Second: false} {
			requested, err := MakeTimestamp(startedAt.Add(offset))
			testcheck.RequireNoError(t, err)
			requireEqual(t, "is_accepted", dropValue(limitBeforeTimestamp(requested, requested, estimate, true)) == nil, isAccepted)
		}
	})
}

// laggingNode has missed a step of cluster time, which it learns with its first snapshot.
type laggingNode struct {
	parakvv1.ExpiryClient
	parakvv1.KeyValueClient
	grpc.ClientStream
	clock, clusterTime Timestamp
	// isBehindProxy is set if another node opens that snapshot.
	isBehindProxy bool
}

func (n *laggingNode) GetCluster(context.Context, *parakvv1.GetClusterRequest, ...grpc.CallOption) (*parakvv1.GetClusterResponse, error) {
	return &parakvv1.GetClusterResponse{ClusterTime: uint64(n.clock), SteadyClockMicroseconds: uint64(time.Hour.Microseconds())}, nil
}

func (n *laggingNode) CountRows(context.Context, *parakvv1.RowSelection, ...grpc.CallOption) (grpc.ServerStreamingClient[parakvv1.SpanProgress], error) {
	return n, nil
}

func (n *laggingNode) Recv() (*parakvv1.SpanProgress, error) {
	if !n.isBehindProxy {
		n.clock = n.clusterTime
	}
	return &parakvv1.SpanProgress{BeforeTimestamp: uint64(n.clusterTime)}, nil
}

func TestCutoffIsNotTakenFromALaggingClock(t *testing.T) {
	lagging, err := MakeTimestamp(time.Now())
	testcheck.RequireNoError(t, err)
	current, err := MakeTimestamp(time.Now().Add(time.Minute))
	testcheck.RequireNoError(t, err)
	for _, isBehindProxy := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T) {
			node := &laggingNode{clock: lagging, clusterTime: current, isBehindProxy: isBehindProxy}
			resolved, estimate, err := chooseCutoff(t.Context(), node, node, RowSelection{Prefix: keyA}, time.Now())
			testcheck.RequireNoError(t, err)
			cutoff, err := limitBeforeTimestamp(0, resolved, estimate, true)
			testcheck.RequireNoError(t, err)
			requireEqual(t, "cutoff", cutoff, current)
		})
	}
}
