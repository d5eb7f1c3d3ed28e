package client

import (
	"context"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// The cutoff of a deletion is the cluster time at its start. A snapshot would wait for every group and lock,
// so it comes from one node's clock instead. No estimate is too low, which would spare an earlier row.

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
	reading        Timestamp
}

func (c *connection) estimateCutoff(ctx context.Context, startedAt time.Time) (cutoffEstimate, error) {
	return estimateCutoff(startedAt, func() (*parakvv1.GetClusterResponse, error) {
		return parakvv1.NewKeyValueClient(c.channel).GetCluster(ctx, &parakvv1.GetClusterRequest{})
	})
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
		cutoff := reading.ToTime().Add(cutoffMargin - parakvv1.GetMinClusterDuration(min(sentAt.Sub(startedAt), steadyTime)))
		if index == 0 || cutoff.Before(best.cutoff) {
			best = cutoffEstimate{cutoff: cutoff, unmeasuredTime: max(time.Since(startedAt)-steadyTime, 0), reading: reading}
		}
		if time.Since(sentAt) <= maxPromptReadTime {
			break
		}
	}
	return best, nil
}
