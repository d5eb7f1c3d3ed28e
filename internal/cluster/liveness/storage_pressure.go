package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// pressureLifetime covers the time between two replies of a watched node.
const pressureLifetime = busyWatchInterval + suspicionTimeout

// SetStoragePressure sets what this node's heartbeat replies report.
func (t *Tracker) SetStoragePressure(pressure wire.StoragePressure, maxGroupLockBytes uint32) {
	own := t.getOrCreatePeer(t.config.NodeID)
	own.maxGroupLockBytes.Store(maxGroupLockBytes)
	t.setPeerStoragePressure(own, pressure)
}

// GetMaxGroupLockBytes returns the limit that node has reported with a full disk. Any goroutine may call it.
func (t *Tracker) GetMaxGroupLockBytes(node kv.NodeID) uint32 {
	return t.getOrCreatePeer(node).maxGroupLockBytes.Load()
}

func (t *Tracker) setPeerStoragePressure(p *peer, pressure wire.StoragePressure) {
	if pressure.IsDiskFull() {
		now := t.config.ReadMonotonic()
		p.pressureReportedAt.Store(int64(now))
		t.fullDiskReportedUntil.Store(int64(now + pressureLifetime))
	}
	if p.storagePressure.Swap(uint32(pressure)) != uint32(pressure) {
		t.config.OnChange()
	}
}

// GetStoragePressure returns the latest report of node, which may be this one. Any goroutine may call it.
func (t *Tracker) GetStoragePressure(node kv.NodeID) wire.StoragePressure {
	return wire.StoragePressure(t.getOrCreatePeer(node).storagePressure.Load())
}

// HasFullDisks reports whether any node has recently reported a full disk. Any goroutine may call it.
func (t *Tracker) HasFullDisks(now time.Duration) bool {
	return int64(now) < t.fullDiskReportedUntil.Load()
}

// WatchStoragePressure returns a recent report of a full disk, or else wire.PressureNone. It watches
// such a node, because no other report would follow. Any goroutine may call it.
func (t *Tracker) WatchStoragePressure(node kv.NodeID, now time.Duration) wire.StoragePressure {
	pressure := t.GetStoragePressure(node)
	if !pressure.IsDiskFull() || t.Watch(node, now) || now >= time.Duration(t.getOrCreatePeer(node).pressureReportedAt.Load())+pressureLifetime {
		return wire.PressureNone
	}
	return pressure
}
