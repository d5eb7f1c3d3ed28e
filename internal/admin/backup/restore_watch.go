package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// finalStateTimeout bounds the query after a failure, which may be an interruption.
const finalStateTimeout = 5 * time.Second

var errSuperseded = errors.New("another `parakv restore` has finished or abandoned this restore and opened the cluster; " +
	"run the command again to compare the cluster with the backup")

var errClosedMeanwhile = errors.New("another `parakv restore` has closed the cluster")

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
