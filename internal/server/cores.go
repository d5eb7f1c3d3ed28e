package server

import (
	"context"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
)

// dedicateCores returns the pins of the driver's pollers, by index. The other
// threads of the process stay off those cores until ctx ends.
func (c Config) dedicateCores(ctx context.Context) (map[int]*affinity.Pin, error) {
	pins, cores := map[int]*affinity.Pin{}, slices.Concat(c.LoopCores, c.LogCores)
	if len(cores) == 0 {
		return pins, nil
	}
	partition, err := affinity.NewPartition(ctx, cores)
	if err != nil {
		return nil, fmt.Errorf("--loop-cores=%v and --log-core=%v: %w", c.LoopCores, c.LogCores, err)
	}
	for index, core := range c.LoopCores {
		pins[index] = partition.NewPin(core)
	}
	for _, core := range c.LogCores {
		pins[c.ShardCount+1] = partition.NewPin(core)
	}
	return pins, nil
}
