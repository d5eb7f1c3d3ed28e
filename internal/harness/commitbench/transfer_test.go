package commitbench

import (
	"context"
	"flag"
	"runtime"
	"runtime/pprof"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

const (
	defaultRate = 50_000
	// warmupDuration fills the pools and buffers. It exceeds reuseDelay.
	warmupDuration = 300 * time.Millisecond
)

var (
	rate             = flag.Float64("rate", defaultRate, "transfers per second of virtual time in the benchmark")
	accountCount     = flag.Int("accounts", 100_000, "accounts in the benchmark")
	coordinatorCount = flag.Int("coordinators", nodeCount, "nodes that receive transfers")
	loopInterval     = flag.Duration("loop-interval", 100*time.Microsecond, "virtual time for which one run keeps an event loop busy")
)

// budgets has the highest permitted cost of a transfer, by unit.
var budgets = map[string]float64{
	"allocs/op":   12,
	"messages/op": 32,
}

// readTotals returns the cost of everything so far, by the unit of its quotient per transfer.
func (l *ledger) readTotals() map[string]float64 {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	var usage syscall.Rusage
	testcheck.RequireNoError(l.t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return map[string]float64{
		"allocs/op": float64(memory.Mallocs),
		"B/op":      float64(memory.TotalAlloc - l.allocatedArenaBytes),
		// Unlike ns/op, this includes the garbage collector and the stores' goroutines.
		"cpu-ns/op": float64(usage.Utime.Nano() + usage.Stime.Nano()),
		// This includes a node's messages to itself.
		"messages/op":        float64(l.messageCount),
		"frames/op":          float64(l.metrics.GetCount(metrics.FrameSent)),
		"frame-B/op":         float64(l.frameBytes),
		"entries/op":         float64(l.metrics.GetCount(metrics.EntryProposed)),
		"syncs/op":           float64(l.metrics.GetCount(metrics.LogSynced)),
		"virtual-latency-us": float64(l.totalLatency.Microseconds()),
	}
}

// measureTransfers returns the mean cost of the transfers of submit, by unit. In a CPU profile,
// `pprof -tagfocus phase=measured` leaves out the setup and the checks.
func (l *ledger) measureTransfers(submit func()) map[string]float64 {
	before, countBefore := l.readTotals(), l.submittedCount
	pprof.Do(context.Background(), pprof.Labels("phase", "measured"), func(context.Context) { submit() })
	costs := l.readTotals()
	for unit, total := range costs {
		costs[unit] = (total - before[unit]) / float64(l.submittedCount-countBefore)
	}
	return costs
}

func startWarmLedger(t testing.TB, accountCount int, transfersPerSecond float64) *ledger {
	l := createLedger(startCluster(t), accountCount)
	l.submitTransfers(int(warmupDuration.Seconds()*transfersPerSecond), transfersPerSecond)
	return l
}

func BenchmarkTransfer(b *testing.B) {
	l := startWarmLedger(b, *accountCount, *rate)
	b.ReportAllocs()
	costs := l.measureTransfers(func() {
		for b.Loop() {
			l.submitTransfers(1, *rate)
		}
	})
	l.checkResults()
	for unit, cost := range costs {
		b.ReportMetric(cost, unit)
	}
}

func TestTransferStaysWithinBudgets(t *testing.T) {
	l := startWarmLedger(t, 20_000, defaultRate)
	costs := l.measureTransfers(func() { l.submitTransfers(10_000, defaultRate) })
	l.checkResults()
	t.Logf("costs=%v", costs)
	for unit, budget := range budgets {
		if invariants.Enabled && unit == "allocs/op" {
			continue // The checks may allocate.
		}
		if costs[unit] <= 0 || costs[unit] > budget {
			t.Errorf("a transfer costs %.2f %s, expected more than 0 and at most budget=%v", costs[unit], unit, budget)
		}
	}
}
