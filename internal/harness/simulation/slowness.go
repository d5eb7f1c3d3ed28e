package simulation

import "time"

// StallShard keeps one shard loop of the running node from running for duration,
// while its other loops continue.
func (h *Host) StallShard(index int, duration time.Duration) { h.process.stallLoop(index, duration) }

// BusyWait implements node.BusyWaiter. Like all work, it takes no virtual time.
func (p *process) BusyWait(duration time.Duration) time.Duration {
	p.host.BusyWaitTime += duration
	return p.host.BusyThreadPreemption
}
