package client

import (
	"context"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// The cutoff of a deletion is the cluster time at its start. Its snapshot may have waited for a group or a lock,
// so the clock of the node that opened it dates that start. No estimate is too low, which would spare an earlier row.

const (
	// cutoffMargin covers the lag of one node's clock behind the others.
	cutoffMargin = 250 * time.Millisecond
	// maxUnmeasuredTime bounds the time after the start for which the node cannot tell how far cluster time has advanced.
	maxUnmeasuredTime = time.Second
	// A delayed request raises an estimate, so the clock is read up to maxClockReadCount times, until one reading is prompt.
	maxClockReadCount = 3
	maxPromptReadTime = 50 * time.Millisecond
)

type cutoffEstimate struct {
	// cutoff is late by cutoffMargin, the delay of a request, and at most unmeasuredTime.
	cutoff         time.Time
	unmeasuredTime time.Duration
	// nominalCutoff assumes that cluster time has followed the caller's clock.
	nominalCutoff time.Time
}

// chooseCutoff calls resolveBeforeTimestamp first. Only then is the node's clock known to be above all earlier commits of the prefix.
func chooseCutoff(
	ctx context.Context, expiry parakvv1.ExpiryClient, keyValue parakvv1.KeyValueClient, selection RowSelection, startedAt time.Time,
) (resolved Timestamp, estimate cutoffEstimate, err error) {
	resolved = selection.Before
	if err := resolveBeforeTimestamp(ctx, expiry, selection.Prefix, &resolved); err != nil {
		return 0, estimate, err
	}
	estimate, err = estimateCutoff(startedAt, func() (*parakvv1.GetClusterResponse, error) {
		cluster, err := keyValue.GetCluster(ctx, &parakvv1.GetClusterRequest{})
		// A proxy can pass this call to another node, which has missed a step. The snapshot is then the only reading.
		if err == nil && resolved.ToTime().Sub(Timestamp(cluster.ClusterTime).ToTime()) > cutoffMargin/2 {
			return &parakvv1.GetClusterResponse{ClusterTime: uint64(resolved)}, nil
		}
		return cluster, err
	})
	return resolved, estimate, err
}

func estimateCutoff(startedAt time.Time, getCluster func() (*parakvv1.GetClusterResponse, error)) (best cutoffEstimate, err error) {
	for index := range maxClockReadCount {
		sentAt := time.Now()
		cluster, err := getCluster()
		if err != nil {
			return best, err
		}
		// Across a step or a restart, elapsed time says nothing about cluster time.
		reading, steadyTime := Timestamp(cluster.ClusterTime), time.Duration(cluster.SteadyClockMicroseconds)*time.Microsecond
		elapsed := sentAt.Sub(startedAt)
		measured := min(elapsed, steadyTime)
		subtracted := parakvv1.GetMinClusterDuration(measured)
		cutoff := reading.ToTime().Add(cutoffMargin - subtracted)
		if index == 0 || cutoff.Before(best.cutoff) {
			best = cutoffEstimate{
				cutoff: cutoff, nominalCutoff: reading.ToTime().Add(cutoffMargin - elapsed),
				unmeasuredTime: max(time.Since(startedAt)-steadyTime, 0) + measured - subtracted,
			}
		}
		if time.Since(sentAt) <= maxPromptReadTime {
			break
		}
	}
	return best, nil
}
