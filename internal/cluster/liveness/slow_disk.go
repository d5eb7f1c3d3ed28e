package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// syncMargin is to the typical sync what lagMargin is to a sample. A leader applies an entry, and
// so releases locks, only after its own sync. A follower's slow disk delays no apply that a request awaits.
const syncMargin = 4 * time.Millisecond

// maxToleratedSync is the longest typical sync to which timeouts adapt. A failover on such disks
// takes most of the time for which a commit waits past its deadline, so a slower disk counts as failed.
const maxToleratedSync = 5 * time.Second

// GetSyncWait returns how long a record usually takes to become durable on node, which may be this one: it
// waits for the sync in progress and then for its own. Any goroutine may call it.
func (t *Tracker) GetSyncWait(node kv.NodeID) time.Duration {
	return computeSyncWait(time.Duration(t.getOrCreatePeer(node).lag.typicalSync.Load()))
}

func computeSyncWait(typicalSync time.Duration) time.Duration {
	return 2 * min(max(typicalSync, 0), maxToleratedSync)
}

// GetLogWait is GetSyncWait, or the node's recent peak lag if that is greater. It thus covers a
// first slow sync that is still in progress. Any goroutine may call it.
func (t *Tracker) GetLogWait(node kv.NodeID) time.Duration {
	peakLag := time.Duration(t.getOrCreatePeer(node).lag.peakLag.Load())
	return max(t.GetSyncWait(node), min(peakLag, 2*maxToleratedSync))
}

// Slowness orders nodes by how badly they serve as a leaseholder.
type Slowness uint8

// The values of Slowness.
const (
	SlownessNone Slowness = iota
	// SlownessDegraded is a node with a slow disk or with jitter. It gives up its leases, but its transactions continue.
	SlownessDegraded
	// SlownessFullDisk also gives them up to a degraded node, because a leader must append.
	SlownessFullDisk
	// SlownessCriticalDisk also gives them up to a node with a full disk, which still accepts deletes.
	SlownessCriticalDisk
	// SlownessDepletedDisk also gives them up to a node with a critical disk, which recovers by itself.
	SlownessDepletedDisk
	// SlownessNode is one for which IsSlow holds.
	SlownessNode
	// SlownessShutdown is a node that is about to exit.
	SlownessShutdown
)

// GetSlowness takes any node, also this one. Any goroutine may call it.
func (t *Tracker) GetSlowness(node kv.NodeID) Slowness {
	switch lag := &t.getOrCreatePeer(node).lag; {
	case lag.isShuttingDown.Load():
		return SlownessShutdown
	case lag.isSlow.Load():
		return SlownessNode
	case t.GetStoragePressure(node) == wire.PressureDiskDepleted:
		return SlownessDepletedDisk
	case t.GetStoragePressure(node) == wire.PressureDiskCritical:
		return SlownessCriticalDisk
	case t.GetStoragePressure(node).IsDiskFull():
		return SlownessFullDisk
	case lag.isDegraded.Load():
		return SlownessDegraded
	default:
		return SlownessNone
	}
}

// ObserveSync takes the duration of the latest log sync with each lag sample, and reports whether the
// disk has become slow or recovered. busyLag is as in ObserveLag, because a loop sees the end of a sync.
func (t *Tracker) ObserveSync(now, duration, busyLag time.Duration) (hasChanged, hasSlowDisk bool) {
	t.lag.typicalSync.addSample(duration)
	own := t.lag.typicalSync.median
	t.getOrCreatePeer(t.config.NodeID).lag.typicalSync.Store(int64(own))
	t.getOrCreatePeer(t.config.NodeID).lag.peakLag.Store(int64(t.lag.peakLag))
	peers := t.computeUpperQuartile(func(report *wire.LagReport) time.Duration { return report.TypicalSyncDuration }, own)
	hasChanged = t.lag.disk.observeSample(now, own, syncMargin+t.config.ToleratedStall+max(busyLag+lagFactor*peers, t.GetCongestionDelay()))
	if hasChanged {
		t.publishDegradation()
	}
	return hasChanged, t.lag.disk.isSlow
}

func (t *Tracker) isDegraded() bool { return t.lag.disk.isSlow || t.lag.jitter.isSlow }

func (t *Tracker) publishDegradation() {
	t.getOrCreatePeer(t.config.NodeID).lag.isDegraded.Store(t.isDegraded())
	t.config.OnChange()
}
