package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	restorePollInterval = 250 * time.Millisecond
	// finalStateTimeout bounds the query after a failure, which may be an interruption.
	finalStateTimeout = 5 * time.Second
)

var errSuperseded = errors.New("another `parakv restore` has finished or abandoned this restore and opened the cluster; " +
	"run the command again to compare the cluster with the backup")

var errClosedMeanwhile = errors.New("another `parakv restore` has closed the cluster")

// watchRestore returns a context that ends with cause once another command has opened or closed the cluster, as hasChanged tells.
// The nodes then reject the requests of this one, which the client would retry until its timeout.
func watchRestore(ctx context.Context, cluster *bulk.Cluster, cause error, hasChanged func(*parakvv1.GetRestoreResponse) bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for timers.SleepFor(ctx, restorePollInterval) == nil {
			if state, _ := cluster.GetRestoreState(ctx); hasChanged(state) {
				cancel(cause)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}

// describeFailure adds the present state of the cluster to the error of a restore that may have closed it.
func (s *Source) describeFailure(ctx context.Context, cluster *bulk.Cluster, failure error) error {
	if errors.Is(context.Cause(ctx), errSuperseded) {
		return errSuperseded
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalStateTimeout)
	defer cancel()
	switch state, _ := cluster.GetRestoreState(ctx); s.BackupID {
	case ID(state.GetEndedRestoreId()):
		return errSuperseded
	case ID(state.GetRestoreId()):
		return fmt.Errorf("%w; the cluster refuses clients until `parakv restore` finishes or is run with --abandon", failure)
	default:
		return fmt.Errorf("%w; `parakv status` shows whether the cluster is still closed for the restore", failure)
	}
}
