package endtoend

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// Unlike the benchmark's generator, these writers do not lower their concurrency after rejections.
func TestWritersWithoutBackoffGetOnlyDefiniteAndTrueResults(t *testing.T) {
	const writerCount, callsPerWriter, timeout = 8192, 4, 300 * time.Millisecond
	ctx := newTestContext(t)
	db, err := client.Connect(ctx, client.Config{Endpoints: localcluster.ListAddresses(startTestCluster(t, 3, 0).ListNodes())})
	checkNoError(t, err)
	defer db.Close()
	formatKey := func(writer, index int) []byte { return fmt.Appendf([]byte{byte(writer + 100*index)}, "/%d", writer) }
	commitCounts := make([]int, writerCount)
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() error {
			for range callsPerWriter {
				callCtx, cancel := context.WithTimeout(ctx, timeout)
				_, err := db.CommitBatch(callCtx, client.Add(formatKey(writer, 0), 1).CreateIfAbsent(), client.Add(formatKey(writer, 1), 1).CreateIfAbsent())
				if cancel(); err == nil {
					commitCounts[writer]++
				} else if !errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrConflict) {
					return err
				}
			}
			return nil
		})
	}
	checkNoError(t, writers.Wait())

	var readers errgroup.Group
	readers.SetLimit(64)
	totalCount := 0
	for writer, commitCount := range commitCounts {
		totalCount += commitCount
		readers.Go(func() error {
			rows, err := workload.RetryThroughOutage(ctx, func() ([]client.Row, error) { return db.GetMany(ctx, formatKey(writer, 0), formatKey(writer, 1)) })
			for _, row := range rows {
				if row.Exists != (commitCount > 0) || (row.Exists && string(row.Value) != strconv.Itoa(commitCount)) {
					return fmt.Errorf("key=%q has value=%q, expected commit_count=%d", row.Key, row.Value, commitCount)
				}
			}
			return err
		})
	}
	checkNoError(t, readers.Wait())
	t.Logf("commit_count=%d of call_count=%d", totalCount, writerCount*callsPerWriter)
}
