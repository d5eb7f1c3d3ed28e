package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// MaxHoldGracePeriod leaves room for the renewal interval below parakvv1.MaxHistoryHold.
	MaxHoldGracePeriod     = parakvv1.MaxHistoryHold / 2
	renewalsPerGracePeriod = 4
	holdRetryInterval      = time.Second
)

// Hold keeps a timestamp readable beyond the history retention period.
type Hold struct {
	cluster      *Cluster
	id           uint64
	timestamp    client.Timestamp
	stopRenewals context.CancelFunc
	renewals     sync.WaitGroup
}

// HoldHistory keeps timestamp readable until Release, or until gracePeriod after
// StopRenewals or the end of the process. It fails only if the timestamp has
// expired: most jobs end within the retention period and need no hold, so they
// proceed with a warning while the system group is unavailable.
func (c *Cluster) HoldHistory(ctx context.Context, id uint64, timestamp client.Timestamp, gracePeriod time.Duration) (*Hold, error) {
	h := &Hold{cluster: c, id: id, timestamp: timestamp}
	interval := gracePeriod / renewalsPerGracePeriod
	err := h.setDuration(ctx, gracePeriod+interval)
	if errors.Is(err, client.ErrHistoryExpired) || ctx.Err() != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	if err != nil {
		c.ReportWarning(fmt.Errorf("the snapshot is not held yet, so it may expire with the history retention period: %w", err))
	}
	ctx, h.stopRenewals = context.WithCancel(ctx)
	h.renewals.Go(func() {
		for {
			delay := interval
			if errors.Is(err, client.ErrUnavailable) {
				delay = min(interval, holdRetryInterval)
			}
			if timers.SleepFor(ctx, delay) != nil {
				return
			}
			wasHeld := err == nil
			if err = h.setDuration(ctx, gracePeriod+interval); err != nil && wasHeld && ctx.Err() == nil {
				c.ReportWarning(fmt.Errorf("the hold of the snapshot was not renewed, and expires within grace_period=%v unless a retry succeeds: %w", gracePeriod, err))
			}
		}
	})
	return h, nil
}

func (h *Hold) setDuration(ctx context.Context, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, 2*nodeTimeout)
	defer cancel()
	return h.cluster.callAnyNode(ctx, func(ctx context.Context, node parakvv1.BulkClient) error {
		state, err := node.GetRestore(ctx, &parakvv1.GetRestoreRequest{})
		if err != nil {
			return err
		}
		_, err = node.HoldHistory(ctx, &parakvv1.HoldHistoryRequest{
			HoldId: h.id, ReadTimestamp: uint64(h.timestamp), DurationMicroseconds: uint64(duration.Microseconds()),
			ObservedDirectoryVersion: state.DirectoryVersion,
		})
		return err
	})
}

// StopRenewals leaves the hold in place for its grace period.
func (h *Hold) StopRenewals() {
	h.stopRenewals()
	h.renewals.Wait()
}

// Release ends the hold, also after ctx has ended. If that fails, the hold expires.
func (h *Hold) Release(ctx context.Context) {
	h.StopRenewals()
	h.removeFromCluster(ctx)
}

// ReleaseHistory is Hold.Release for a hold whose renewals have stopped.
func (c *Cluster) ReleaseHistory(ctx context.Context, id uint64, timestamp client.Timestamp) {
	(&Hold{cluster: c, id: id, timestamp: timestamp}).removeFromCluster(ctx)
}

func (h *Hold) removeFromCluster(ctx context.Context) {
	if err := h.setDuration(context.WithoutCancel(ctx), 0); err != nil {
		h.cluster.ReportWarning(fmt.Errorf("the hold of the snapshot was not released, and may retain history until it expires: %w", err))
	}
}
