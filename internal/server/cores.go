package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
)

// minDedicatingCoreCount is the size of the smallest machine on which loops get cores of their own.
const minDedicatingCoreCount = 4

// selectLoopCores returns shardCount of cores. It returns none if the loops would get more
// than half of quotaCoreCount, or if that quota shows that the cores are shared.
func selectLoopCores(cores []int, quotaCoreCount, shardCount int) []int {
	if quotaCoreCount < max(len(cores), minDedicatingCoreCount, coresPerShard*shardCount) || shardCount < 1 || len(cores) <= shardCount {
		return nil
	}
	// Nodes on one machine are unlikely to select the same block.
	return cores[rand.N(len(cores)/shardCount)*shardCount:][:shardCount]
}

// dedicateCores returns the pins of the driver's pollers, by index. The other
// threads of the process stay off those cores until ctx ends.
func (c Config) dedicateCores(ctx context.Context) (map[int]*affinity.Pin, error) {
	pins := map[int]*affinity.Pin{}
	if len(c.LoopCores) == 0 {
		return pins, nil
	}
	var onRelease func(time.Duration)
	if c.MaySelectCores {
		onRelease = func(duration time.Duration) {
			c.Logger.Info("other processes use the cores of the event loops; sharing all cores", "loop_cores", c.LoopCores, "duration", duration)
		}
	}
	partition, err := affinity.NewPartition(ctx, c.LoopCores, onRelease)
	if err != nil {
		return nil, fmt.Errorf("--loop-cores=%v: %w", c.LoopCores, err)
	}
	for index, core := range c.LoopCores {
		pins[index] = partition.NewPin(core)
	}
	return pins, nil
}
