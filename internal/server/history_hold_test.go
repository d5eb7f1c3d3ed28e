package server_test

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestSampleReportsAHistoryHoldUntilItsRelease(t *testing.T) {
	node, connection := connectNode(t, sharedCluster.Endpoints[0]), dialGRPCAt(t, sharedCluster.Endpoints[0], nil)
	request := &parakvv1.HoldHistoryRequest{HoldId: 4711, ReadTimestamp: node.commitPuts(makePut([]byte("held"), "1"))}
	for _, duration := range []time.Duration{time.Hour, 0} {
		request.DurationMicroseconds = uint64(duration.Microseconds())
		requireNoError(t, getError(parakvv1.NewBulkClient(connection).HoldHistory(t.Context(), request)))
		waitUntil(t, func() error {
			sample, err := parakvv1.NewMonitoringClient(connection).SampleNode(t.Context(), &parakvv1.SampleNodeRequest{})
			if isHeld := duration > 0; err == nil && ((sample.HistoryHoldCount == 1) != isHeld || (sample.HeldHistoryMicroseconds > 0) != isHeld) {
				return fmt.Errorf("hold_count=%d held_microseconds=%d after duration=%v", sample.HistoryHoldCount, sample.HeldHistoryMicroseconds, duration)
			}
			return err
		})
	}
}
