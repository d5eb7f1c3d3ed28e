package client

import (
	"context"
	"fmt"
	"time"
)

// The cutoff of a deletion is the timestamp of a snapshot that is requested after the start of the call, and arrives within
// maxCutoffDelay of it. That is above every earlier commit and below every later write, whatever the nodes' clocks do meanwhile.
const maxCutoffDelay = 1250 * time.Millisecond

// cutoffSource has the two snapshots that can supply a cutoff.
type cutoffSource struct {
	// resolveInPrefix returns RowSelection.Before, or the present if that is earlier. It waits for the groups and the locks of the prefix.
	resolveInPrefix func(context.Context) (Timestamp, error)
	// openClusterSnapshot needs every group, and waits for no lock.
	openClusterSnapshot func(context.Context) (*Snapshot, error)
}

// chooseCutoff returns the lower of requested and the timestamp of a timely snapshot. Without such a snapshot, a strict call keeps
// only a requested cutoff that is known to precede startedAt: by the caller's wall clock, or because it is at most earlierCutoff.
func (s cutoffSource) chooseCutoff(ctx context.Context, requested, earlierCutoff Timestamp, startedAt time.Time, isStrict bool) (Timestamp, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isTimely := func() bool { return time.Since(startedAt) <= maxCutoffDelay }
	clusterCutoffs := make(chan Timestamp, 1)
	go func() {
		ctx, cancel := context.WithDeadline(ctx, startedAt.Add(maxCutoffDelay))
		defer cancel()
		if snapshot, err := s.openClusterSnapshot(ctx); err == nil && isTimely() {
			clusterCutoffs <- snapshot.GetTimestamp() + 1
		}
	}()
	resolved, err := s.resolveInPrefix(ctx)
	if err != nil {
		return requested, err
	}
	select {
	case cutoff := <-clusterCutoffs:
		return min(resolved, cutoff), nil
	default:
	}
	if isTimely() || !isStrict || (resolved == requested && (requested <= earlierCutoff || requested.ToTime().Before(startedAt))) {
		return resolved, nil
	}
	return requested, wrapUnavailable(fmt.Errorf("no row was selected, because the cutoff is unknown: the cluster responded %v after the start, "+
		"and the limit is %v; repeat the call, or pass an earlier cutoff", time.Since(startedAt).Round(time.Millisecond), maxCutoffDelay))
}
