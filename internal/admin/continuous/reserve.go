package continuous

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

// Pruning writes a lease and a manifest before it deletes anything. The reserve is an object that keeps
// the space for them (rule A8). Its content is random, so that no store compresses it.
const (
	reserveName           = "reserve"
	reserveBytes          = 1 << 20
	reserveReleaseTimeout = 2 * time.Second
)

// releaseReserve follows a run that has ended with failure. Stores report a lack of space in many ways,
// so only the failures that leave the location to another process keep the reserve.
func releaseReserve(ctx context.Context, store objectstore.Store, failure error) {
	if failure == nil || errors.Is(failure, objectstore.ErrLeaseHeld) || errors.Is(failure, objectstore.ErrLeaseLost) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reserveReleaseTimeout)
	defer cancel()
	_ = store.DeleteObject(ctx, reserveName) // The next run that fails repeats it.
}

// restoreReserve precedes the first segment of a run. If the reserve is missing, it prunes first,
// because a segment could take the free space and end the run while the pruning verifies a snapshot.
func (k *snapshotKeeper) restoreReserve(ctx, writing context.Context) error {
	names, err := k.store.ListObjects(ctx)
	if err != nil || slices.Contains(names, reserveName) {
		return err
	}
	// With one snapshot nothing can expire, so no reading of the clock steps is needed.
	if len(k.writer.getManifest().Snapshots) > 1 {
		err = k.watcher.takeReading(ctx)
	}
	if err := errors.Join(err, k.pruneLocation(ctx, writing)); err != nil && ctx.Err() == nil {
		k.cluster.ReportWarning(fmt.Errorf("the pruning has failed, and is repeated: %w", err))
	}
	content := make([]byte, reserveBytes)
	_, _ = rand.Read(content) // It never fails.
	if _, err := k.store.PutObject(ctx, reserveName, content, objectstore.Absent); err != nil && !errors.Is(err, objectstore.ErrConflict) {
		return fmt.Errorf("write file=%s with reserve_bytes=%d; if the location is full, add space or pass a shorter --retention: %w", reserveName, reserveBytes, err)
	}
	return nil
}
