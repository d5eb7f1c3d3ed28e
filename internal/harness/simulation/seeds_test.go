package simulation

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"text/tabwriter"
)

const defaultSeedCount = 32

var (
	firstSeed  = flag.Uint64("first-seed", 1, "the first seed of the range")
	seedCount  = flag.Uint64("seed-count", defaultSeedCount, "the number of seeds in the range")
	singleSeed = flag.Uint64("seed", 0, "run only this seed")
	traceFile  = flag.String("trace-file", "", "write the trace of -seed to this file")
)

// runSeeds calls runSeed on every core for the seeds that the flags select, or
// for one in every stride of them.
func runSeeds(stride uint64, runSeed func(seed uint64)) {
	if *singleSeed != 0 {
		runSeed(*singleSeed)
		return
	}
	var claimed atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := claimed.Add(stride) - stride; offset < *seedCount; offset = claimed.Add(stride) - stride {
				runSeed(*firstSeed + offset)
			}
		})
	}
	workers.Wait()
}

func openTrace(t *testing.T) io.Writer {
	if *traceFile == "" {
		return nil
	}
	if *singleSeed == 0 {
		t.Fatal("-trace-file requires -seed")
	}
	file, err := os.Create(*traceFile)
	if err != nil {
		t.Fatal(err)
	}
	buffered := bufio.NewWriter(file)
	t.Cleanup(func() {
		if err := buffered.Flush(); err != nil {
			t.Error(err)
		}
		if err := file.Close(); err != nil {
			t.Error(err)
		}
	})
	return buffered
}

func TestSeedsKeepEveryGuarantee(t *testing.T) {
	trace := openTrace(t)
	var mutex sync.Mutex
	totalCounts, seedCounts := map[string]uint64{}, map[string]int{}
	runSeeds(1, func(seed uint64) {
		result, err := Run(seed, trace)
		if err != nil {
			t.Errorf("seed=%d: %v", seed, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range result.Counts {
			totalCounts[name] += count
			seedCounts[name] += int(min(count, 1))
		}
	})
	var table strings.Builder
	writer := tabwriter.NewWriter(&table, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, "path\tcount\tseed_count")
	for _, name := range slices.Sorted(maps.Keys(totalCounts)) {
		fmt.Fprintf(writer, "%s\t%d\t%d\n", name, totalCounts[name], seedCounts[name])
	}
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	t.Logf("how often each path ran:\n%s", &table)
	if *singleSeed == 0 && *firstSeed == 1 && *seedCount >= defaultSeedCount {
		checkPathCounts(t, totalCounts)
	}
}

// The second run writes a trace, because tracing must not change a run either.
func TestReplayIsIdentical(t *testing.T) {
	const stride = 4
	runSeeds(stride, func(seed uint64) {
		first, _ := Run(seed, nil)
		second, _ := Run(seed, io.Discard)
		if first.TraceHash == 0 || first.TraceHash != second.TraceHash || !maps.Equal(first.Counts, second.Counts) {
			t.Errorf("seed=%d: trace_hash=%x and then trace_hash=%x, expected equal non-zero hashes and equal counts", seed, first.TraceHash, second.TraceHash)
		}
	})
}
