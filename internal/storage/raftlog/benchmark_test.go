package raftlog

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

func readProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// openOnDisk opens logCount new logs at once and waits for their first spares.
func openOnDisk(b *testing.B, logCount int) []*Log {
	logs := make([]*Log, logCount)
	var tasks sync.WaitGroup
	for index := range logs {
		options := Options{Directory: b.TempDir(), RunInBackground: tasks.Go}
		tasks.Go(func() {
			var err error
			if logs[index], err = Open(options, nil); err != nil {
				b.Error(err)
				return
			}
			b.Cleanup(func() { requireNoError(b, logs[index].Close()) })
		})
	}
	tasks.Wait()
	if b.Failed() {
		b.FailNow()
	}
	return logs
}

// BenchmarkStart measures the time until 60 new logs on one disk have a pre-written segment.
func BenchmarkStart(b *testing.B) {
	for b.Loop() {
		openOnDisk(b, 60)
	}
}

// BenchmarkSync syncs 1,000-byte records in a closed loop on several logs of one disk.
func BenchmarkSync(b *testing.B) {
	for _, logCount := range []int{1, 9} {
		b.Run(fmt.Sprintf("logs=%d", logCount), func(b *testing.B) {
			logs, record := openOnDisk(b, logCount), make([]byte, 1000)
			latencies := make([]time.Duration, logCount*b.N)
			b.ResetTimer()
			initialCPUTime := readProcessCPUTime(b)
			var writers sync.WaitGroup
			for logIndex, log := range logs {
				writers.Go(func() {
					for index := range b.N {
						start := time.Now()
						log.Append(record)
						durable, err := log.Sync()
						latencies[logIndex*b.N+index] = time.Since(start)
						if err == nil {
							err = log.Truncate(durable)
						}
						if err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			writers.Wait()
			b.ReportMetric(float64(readProcessCPUTime(b)-initialCPUTime)/1e3/float64(len(latencies)), "cpu-µs/sync")
			slices.Sort(latencies)
			for unit, perMille := range map[string]int{"p50-µs": 500, "p99-µs": 990, "p99.9-µs": 999} {
				b.ReportMetric(float64(latencies[len(latencies)*perMille/1000])/1e3, unit)
			}
		})
	}
}
