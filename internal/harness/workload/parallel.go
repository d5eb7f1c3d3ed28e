package workload

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// computeInParallel calls compute for each index below count, on all cores.
func computeInParallel(count int, compute func(index int)) {
	workerCount := runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			for index := worker * count / workerCount; index < (worker+1)*count/workerCount; index++ {
				compute(index)
			}
		})
	}
	group.Wait()
}

// ProcessBatches calls process for consecutive batches of items, at most
// concurrency at a time, and stops at the first error.
func ProcessBatches[T any](ctx context.Context, items []T, batchSize, concurrency int, process func(context.Context, []T) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for batch := range slices.Chunk(items, batchSize) {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error { return process(groupContext, batch) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
