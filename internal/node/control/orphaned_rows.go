package control

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
)

const (
	minOrphanSweepInterval = 500 * time.Millisecond
	// orphanSweepPauseFactor times its duration follows a sweep, which bounds its share of a core.
	orphanSweepPauseFactor = 100
)

// OrphanSweeper deletes rows that no replica on the node needs. Those remain if
// a replica misses a handover and then leaves the node.
type OrphanSweeper struct {
	loop     *Loop
	registry *replica.Registry
	// The last sweep saw these, and none runs until one changes.
	directoryVersion, registrySerial uint64
	nextSweepAt                      time.Duration
	isRunning                        bool
}

// NewOrphanSweeper returns a sweeper of the spans that no replica in registry claims.
func NewOrphanSweeper(loop *Loop, registry *replica.Registry) *OrphanSweeper {
	return &OrphanSweeper{loop: loop, registry: registry}
}

// StartIfDue starts a sweep if the directory or the registry has changed.
func (s *OrphanSweeper) StartIfDue() {
	version, serial, startedAt := s.loop.Directory.Version, s.registry.GetSerial(), s.loop.Now
	if s.isRunning || startedAt < s.nextSweepAt || (version == s.directoryVersion && serial == s.registrySerial) {
		return
	}
	s.directoryVersion, s.registrySerial, s.isRunning = version, serial, true
	var occupied []kv.Span
	var elapsed time.Duration
	s.loop.RunDiskTask(func() (err error) {
		taskStartedAt := s.loop.ReadMonotonic()
		occupied, err = s.loop.Store.ListOccupiedSpans(s.registry.ListUnclaimedSpans())
		elapsed = s.loop.ReadMonotonic() - taskStartedAt
		return err
	}, func() {
		s.registry.ClearUnclaimedSpans(s.loop.Session, occupied)
		s.isRunning, s.nextSweepAt = false, s.loop.Now+max(minOrphanSweepInterval, orphanSweepPauseFactor*elapsed)
	})
}
