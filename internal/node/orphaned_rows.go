package node

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	minOrphanSweepInterval = 500 * time.Millisecond
	// orphanSweepPauseFactor times its duration follows a sweep, which bounds its share of a core.
	orphanSweepPauseFactor = 100
)

// orphanSweeper deletes rows that no replica on the node needs. Those remain if
// a replica misses a handover and then leaves the node.
type orphanSweeper struct {
	// The last sweep saw these, and none runs until one changes.
	directoryVersion, registrySerial uint64
	nextSweepAt                      time.Duration
	isRunning                        bool
}

func (c *control) startOrphanSweepIfDue() {
	sweeper, registry := &c.orphanSweeper, c.node.registry
	version, serial, startedAt := c.context.Directory.Version, registry.GetSerial(), c.context.Now
	if sweeper.isRunning || startedAt < sweeper.nextSweepAt || (version == sweeper.directoryVersion && serial == sweeper.registrySerial) {
		return
	}
	sweeper.directoryVersion, sweeper.registrySerial, sweeper.isRunning = version, serial, true
	var occupied []kv.Span
	var elapsed time.Duration
	c.runDiskTask(func() (err error) {
		taskStartedAt := c.context.ReadMonotonic()
		occupied, err = c.node.config.Store.ListOccupiedSpans(registry.ListUnclaimedSpans())
		elapsed = c.context.ReadMonotonic() - taskStartedAt
		return err
	}, func() {
		registry.ClearUnclaimedSpans(c.session, occupied)
		sweeper.isRunning, sweeper.nextSweepAt = false, c.context.Now+max(minOrphanSweepInterval, orphanSweepPauseFactor*elapsed)
	})
}
