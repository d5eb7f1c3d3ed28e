package runtimeconfig

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
)

const (
	// coresPerShard leaves cores for gRPC, garbage collection, flushes and compactions.
	coresPerShard        = 2
	maxDefaultShardCount = 4
	// minDedicatingCoreCount is the size of the smallest machine on which loops get cores of their own.
	minDedicatingCoreCount = 4
	// minQuotaCoreCount is the Go runtime's lower bound for a GOMAXPROCS that follows a quota.
	minQuotaCoreCount = 2
)

// usableCoreCount is read before any poller raises GOMAXPROCS.
var usableCoreCount = countUsableCores()

// GetUsableCoreCount returns the number of cores that the affinity and the CPU quotas of the
// process permitted at its start, or the GOMAXPROCS environment variable.
func GetUsableCoreCount() int { return usableCoreCount }

// GetDefaultShardCount returns the number of event loops of a node with coreCount usable cores.
func GetDefaultShardCount(coreCount int) int {
	return min(max(coreCount/coresPerShard, 1), maxDefaultShardCount)
}

func countUsableCores() int {
	if os.Getenv("GOMAXPROCS") != "" {
		return runtime.GOMAXPROCS(0)
	}
	return limitToCPUQuotas(os.DirFS("/"), runtime.GOMAXPROCS(0))
}

// limitToCPUQuotas includes the ancestors of the process's cgroup, which the Go runtime ignores.
func limitToCPUQuotas(root fs.FS, coreCount int) int {
	for _, directory := range listCgroupDirectories(root, "cpu") {
		var quota, period int
		isFound := scanFile(root, directory+"/cpu.max", "%d %d", &quota, &period) ||
			(scanFile(root, directory+"/cpu.cfs_quota_us", "%d", &quota) && scanFile(root, directory+"/cpu.cfs_period_us", "%d", &period))
		if isFound && quota > 0 && period > 0 {
			coreCount = min(coreCount, max((quota+period-1)/period, minQuotaCoreCount))
		}
	}
	return coreCount
}

// FindLoopCores returns the cores for a node that named none. Dedicated cores only lower
// its latency, so it returns none if the system rejects them.
func FindLoopCores(shardCount int, logger *slog.Logger) []int {
	cores, _ := affinity.ListQuietCores() // Other systems than Linux list none.
	cores = selectLoopCores(cores, usableCoreCount, shardCount)
	if err := affinity.CheckCores(cores); err != nil {
		logger.Info("the event loops cannot have cores of their own; sharing all cores", "error", err)
		return nil
	}
	return cores
}

// selectLoopCores returns shardCount of cores. It returns none if the loops would get more
// than half of quotaCoreCount, or if that quota shows that the cores are shared.
func selectLoopCores(cores []int, quotaCoreCount, shardCount int) []int {
	if quotaCoreCount < max(len(cores), minDedicatingCoreCount, coresPerShard*shardCount) || shardCount < 1 || len(cores) <= shardCount {
		return nil
	}
	// Nodes on one machine are unlikely to select the same block.
	return cores[rand.N(len(cores)/shardCount)*shardCount:][:shardCount]
}

// DedicateCores returns a pin for each of cores, by index. The other threads of the process stay
// off those cores while a pin is active and, if mayRelease is set, no other process uses them.
func DedicateCores(ctx context.Context, cores []int, mayRelease bool, logger *slog.Logger) (map[int]*affinity.Pin, error) {
	pins := map[int]*affinity.Pin{}
	if len(cores) == 0 {
		return pins, nil
	}
	var onContention func(time.Duration)
	if mayRelease {
		onContention = func(duration time.Duration) {
			logger.Info("other processes use the cores of the event loops; sharing all cores", "loop_cores", cores, "duration", duration)
		}
	}
	partition, err := affinity.NewPartition(ctx, cores, onContention)
	if err != nil {
		return nil, fmt.Errorf("--loop-cores=%v: %w", cores, err)
	}
	for index, core := range cores {
		pins[index] = partition.NewPin(core)
	}
	return pins, nil
}
