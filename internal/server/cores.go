package server

import (
	"context"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
)

// dedicateCores returns the pins of the driver's pollers, by index. The other
// threads of the process stay off those cores until ctx ends.
func (c Config) dedicateCores(ctx context.Context) (map[int]*affinity.Pin, error) {
	pins := map[int]*affinity.Pin{}
	if len(c.LoopCores) == 0 {
		return pins, nil
	}
	partition, err := affinity.NewPartition(ctx, c.LoopCores)
	if err != nil {
		return nil, fmt.Errorf("--loop-cores=%v: %w", c.LoopCores, err)
	}
	for index, core := range c.LoopCores {
		pins[index] = partition.NewPin(core)
	}
	return pins, nil
}
