package bulk

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func connectToCluster(t *testing.T, options servertest.Options, config Config) *Cluster {
	t.Helper()
	config.Pool = &adminclient.Pool{}
	t.Cleanup(config.Pool.Close)
	config.Client = client.Config{Endpoints: servertest.StartCluster(t, options).Endpoints, RequestTimeout: 2 * time.Minute}
	cluster, err := Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cluster.Close() })
	return cluster
}

// stallCounter counts the log lines of writes that blocked an event loop.
type stallCounter struct{ atomic.Int64 }

func (c *stallCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("a write waited for flushes")) {
		c.Add(1)
	}
	return len(line), nil
}

func TestWriterWaitsForAStoreWithASlowFlushAndBlocksNoEventLoop(t *testing.T) {
	t.Run("minority", func(t *testing.T) { testWriterBesideStalledFlushes(t, 1) })
	t.Run("majority", func(t *testing.T) { testWriterBesideStalledFlushes(t, 2) })
}

func testWriterBesideStalledFlushes(t *testing.T, stalledNodeCount int) {
	const memtableBytes = 8 << 20
	var flushGate sync.RWMutex
	var stalls stallCounter
	resumeFlushes := sync.OnceFunc(flushGate.Unlock)
	cluster := connectToCluster(t, servertest.Options{Configure: func(index int, config *server.Config) {
		if index >= stalledNodeCount {
			return
		}
		config.MemtableBytes, config.Logger = memtableBytes, slog.New(slog.NewTextHandler(&stalls, nil))
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				flushGate.RLock()
				defer flushGate.RUnlock()
			}
			return nil
		}))
	}}, Config{MaxBytesPerSecond: memtableBytes})
	flushGate.Lock()
	defer resumeFlushes()
	// One sealed and one active buffer of twice the size would block the node.
	// The rows have no values, so their keys must count.
	rows := make([]Row, 7*memtableBytes/2/1000)
	for index := range rows {
		rows[index].Key = fmt.Appendf([]byte{byte(index)}, "%01000d", index)
	}
	written := make(chan error, 1)
	go func() { written <- (&Writer{Cluster: cluster}).WriteRows(t.Context(), rows) }()
	for delayedCount := uint64(0); delayedCount == 0; time.Sleep(20 * time.Millisecond) {
		if len(written) > 0 && stalledNodeCount == 1 {
			break // One node delays writes only while it has leases.
		} else if len(written) > 0 {
			t.Fatalf("no write was delayed before the job ended with error=%v", <-written)
		}
		for _, status := range cluster.Pool.GetStatuses(t.Context(), cluster.Client.Endpoints) {
			delayedCount += status.GetEventCounts()[metrics.WriteDelayed.String()]
		}
	}
	resumeFlushes()
	if err := <-written; err != nil || stalls.Load() > 0 {
		t.Errorf("error=%v stall_count=%d, expected neither", err, stalls.Load())
	}
}

func TestRangesAreListedInPages(t *testing.T) {
	var splitKeys [][]byte
	for index := range 600 {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "%04d%s", index, strings.Repeat("k", 4000)))
	}
	ranges := connectToCluster(t, servertest.Options{SplitKeys: splitKeys}, Config{}).GetRanges(t.Context())
	if !slices.EqualFunc(ranges.starts[1:], splitKeys, func(start *parakvv1.RangeStart, key []byte) bool { return bytes.Equal(start.Start, key) }) {
		t.Errorf("range_count=%d differs from the %d split keys", len(ranges.starts), len(splitKeys))
	}
}

// keyGenerator samples keys with long common prefixes, and keys that are prefixes of others.
var keyGenerator = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 1, 0xff}), 1, 12)

func sampleRanges(t *rapid.T) *Ranges {
	starts := rapid.SliceOfDistinct(keyGenerator, func(key []byte) string { return string(key) }).Draw(t, "starts")
	slices.SortFunc(starts, bytes.Compare)
	ranges := &Ranges{starts: []*parakvv1.RangeStart{{}}}
	for index, start := range starts {
		ranges.starts = append(ranges.starts, &parakvv1.RangeStart{Start: start, GroupId: uint32(index % 3)})
	}
	return ranges
}

func TestBatchesHoldEveryRowOnceAndLargeOnesStayInOneGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ranges, prefix := sampleRanges(t), rapid.SliceOfN(rapid.Byte(), 0, 1).Draw(t, "prefix")
		value := make([]byte, rapid.SampledFrom([]int{0, targetBatchBytes / 4}).Draw(t, "value_bytes"))
		var rows []Row
		for index, key := range rapid.SliceOf(keyGenerator).Draw(t, "keys") {
			rows = append(rows, Row{Key: slices.Concat(prefix, key), Value: value, Line: index})
		}
		expected := slices.Clone(rows)
		slices.SortStableFunc(expected, func(left, right Row) int { return bytes.Compare(left.Key, right.Key) })
		sorted := sortRows(rows)
		if !slices.EqualFunc(sorted, expected, func(row *Row, other Row) bool { return row.Line == other.Line }) {
			t.Fatal("sortRows differs from a stable sort")
		}
		getGroup := func(row *Row) uint32 { return ranges.starts[ranges.findIndex(row.Key)].GroupId }
		useCounts := make([]int, len(rows))
		for _, b := range makeBatches(ranges, sorted) {
			for _, row := range b.rows {
				if useCounts[row.Line]++; len(value) > 0 && (len(b.rows) > 4 || getGroup(row) != getGroup(b.rows[0])) {
					t.Fatalf("a batch of %d rows of value_bytes=%d is too large or spans groups", len(b.rows), len(value))
				}
			}
		}
		if slices.ContainsFunc(useCounts, func(count int) bool { return count != 1 }) {
			t.Fatalf("use_counts=%v, expected 1 for each row", useCounts)
		}
	})
}

func TestPartsOfASpanAreAdjacentAndNotEmpty(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ranges, maxCount, bound := sampleRanges(t), rapid.IntRange(1, 8).Draw(t, "max_count"), rapid.OneOf(keyGenerator, rapid.Just([]byte(nil)))
		span := kv.Span{Start: bound.Draw(t, "start"), End: bound.Draw(t, "end")}
		if span.IsEmpty() {
			span.End = nil
		}
		parts, end := ranges.SplitSpan(span, maxCount), span.Start
		for _, part := range parts {
			if !bytes.Equal(part.Start, end) || part.IsEmpty() || ranges.limitSpan(part, 1).IsEmpty() {
				t.Fatalf("span=%q has parts=%q", span, parts)
			}
			end = part.End
		}
		if !bytes.Equal(end, span.End) || len(parts) > maxCount {
			t.Fatalf("span=%q has parts=%q", span, parts)
		}
	})
}

func TestWindowSettlesWhereTheQueueDelayIsAtItsTarget(t *testing.T) {
	const baseLatency, serviceTime = 40 * time.Millisecond, time.Millisecond
	limiter := newThrottle(0, DefaultQueueDelay)
	// The server responds to one request per serviceTime, and otherCount of its queue are another client's.
	for _, otherCount := range []int{0, 15, 100, 0} {
		for range 5000 {
			for limiter.inFlightCount < int(limiter.window) {
				limiter.acquireSlot()
			}
			limiter.releaseSlot(baseLatency+time.Duration(limiter.inFlightCount+otherCount)*serviceTime, nil)
		}
		if expected := max(int(DefaultQueueDelay/serviceTime)-otherCount, 1); int(limiter.window) < expected || int(limiter.window) > expected+initialWindow {
			t.Errorf("other_count=%d: window=%.1f, expected about %d", otherCount, limiter.window, expected)
		}
	}
}

// Chunks never change a line or its number, wherever they end.
func TestChunksAreWholeLines(t *testing.T) {
	for _, lineBytes := range []int{1, 7, chunkBytes - 1, chunkBytes, chunkBytes + 1, MaxLineBytes} {
		input := strings.Repeat(strings.Repeat("x", lineBytes-1)+"\n", 3*chunkBytes/lineBytes) + "last"
		reader, joined := chunkReader{input: strings.NewReader(input)}, []byte(nil)
		for err := error(nil); err == nil; {
			var next chunk
			if next, err = reader.readChunk(); len(joined) != next.precedingLineCount*lineBytes {
				t.Fatalf("line_bytes=%d: a chunk at offset=%d follows %d lines", lineBytes, len(joined), next.precedingLineCount)
			}
			joined = append(joined, next.text...)
		}
		if string(joined) != input {
			t.Errorf("line_bytes=%d: the chunks have %d bytes, expected %d", lineBytes, len(joined), len(input))
		}
	}
}
