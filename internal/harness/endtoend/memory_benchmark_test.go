package endtoend

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

var nodeMemoryBytes = flag.Uint64("memory-bytes", 1<<30, "memory of each node in BenchmarkMemoryLimit")

const (
	// The rows of BenchmarkMemoryLimit have 256 MiB.
	memoryRowCount, memoryValueBytes     = 4096, 64 << 10
	memoryLoadDuration                   = 15 * time.Second
	memoryClientCount, memoryLoaderCount = 8, 32
)

// memoryLoad is the concurrent callers of one case, and the rows of each of their calls.
type memoryLoad struct{ writerCount, readerCount, scannerCount, rowsPerCall int }

// BenchmarkMemoryLimit overloads one of three nodes with large requests. It fails if the
// resident size of any node exceeds its --memory-bytes. Run it with -benchtime 1x.
func BenchmarkMemoryLimit(b *testing.B) {
	for _, c := range []struct {
		name string
		load memoryLoad
	}{
		{"commits-64KiB", memoryLoad{writerCount: 8192, rowsPerCall: 1}},
		{"commits-15MiB", memoryLoad{writerCount: 48, rowsPerCall: 240}},
		{"gets-8MiB", memoryLoad{readerCount: 256, rowsPerCall: 128}},
		{"scans", memoryLoad{scannerCount: 256}},
		{"all-4MiB", memoryLoad{writerCount: 128, readerCount: 128, scannerCount: 128, rowsPerCall: 64}},
	} {
		b.Run(c.name, func(b *testing.B) {
			options := localcluster.GetDefaultOptions()
			options.NodeCount, options.RangeCount = 3, 60
			options.NodeFlags = []string{fmt.Sprint("--memory-bytes=", *nodeMemoryBytes), "--shards=4"}
			cluster := startClusterWithOptions(b, options)
			completedCount := runMemoryLoad(b, localcluster.ListAddresses(cluster.ListNodes())[0], c.load)
			peakBytes := (&operationFixture{cluster: cluster}).readUsage(b).peakMemoryBytes
			summary := fmt.Sprintf("peak_memory_mebibytes=%d of %d, and completed_count=%d", peakBytes>>20, *nodeMemoryBytes>>20, completedCount)
			if peakBytes > *nodeMemoryBytes || completedCount == 0 {
				b.Fatal(summary)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(peakBytes>>20), "peak-memory-MiB")
			b.ReportMetric(float64(completedCount), "completed")
		})
	}
}

// runMemoryLoad returns the number of calls that succeeded.
func runMemoryLoad(b *testing.B, endpoint string, load memoryLoad) int64 {
	var clients []*client.DB
	for range memoryClientCount {
		db, err := client.Connect(b.Context(), client.Config{Endpoints: []string{endpoint}, DisableDiscovery: true})
		checkNoError(b, err)
		b.Cleanup(func() { _ = db.Close() }) // The end of the load leaves commits without a result.
		clients = append(clients, db)
	}
	value, keys := []byte(testcheck.MakeRandomText(0, memoryValueBytes)), make([][]byte, memoryRowCount)
	var loaders errgroup.Group
	loaders.SetLimit(memoryLoaderCount)
	for index := range keys {
		keys[index] = fmt.Appendf([]byte{byte(index)}, "/%d", index)
		loaders.Go(func() error {
			_, err := clients[0].Put(b.Context(), keys[index], value)
			return err
		})
	}
	checkNoError(b, loaders.Wait())

	ctx, cancel := context.WithTimeout(b.Context(), memoryLoadDuration)
	defer cancel()
	var callers errgroup.Group
	var completedCount, writtenCount atomic.Int64
	startCallers := func(callerCount int, call func(db *client.DB) error) {
		for index := range callerCount {
			callers.Go(func() error {
				for ctx.Err() == nil {
					err := call(clients[index%len(clients)])
					if err == nil {
						completedCount.Add(1)
					} else if errors.Is(err, client.ErrLimitExceeded) {
						return err
					}
				}
				return nil
			})
		}
	}
	startCallers(load.writerCount, func(db *client.DB) error {
		operations := make([]client.Operation, load.rowsPerCall)
		for index := range operations {
			rowNumber := writtenCount.Add(1)
			operations[index] = client.Put(fmt.Appendf([]byte{byte(rowNumber)}, "/new/%d", rowNumber), value)
		}
		_, err := db.CommitBatch(ctx, operations...)
		return err
	})
	startCallers(load.readerCount, func(db *client.DB) error {
		_, err := db.GetMany(ctx, keys[rand.IntN(len(keys)-load.rowsPerCall):][:load.rowsPerCall]...)
		return err
	})
	startCallers(load.scannerCount, func(db *client.DB) error {
		_, err := db.ScanPage(ctx, client.Span{Start: keys[rand.IntN(len(keys))]}, client.ScanOptions{})
		return err
	})
	checkNoError(b, callers.Wait())
	return completedCount.Load()
}
