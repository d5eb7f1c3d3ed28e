package liveness

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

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
	if p.storagePressure.Swap(uint32(pressure)) != uint32(pressure) {
		t.config.OnChange()
	}
}

// GetStoragePressure returns the latest report of node, which may be this one. Any goroutine may call it.
func (t *Tracker) GetStoragePressure(node kv.NodeID) wire.StoragePressure {
	return wire.StoragePressure(t.getOrCreatePeer(node).storagePressure.Load())
}
