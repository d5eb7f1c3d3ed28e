package liveness

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// SetStoragePressure sets what this node's heartbeat replies report.
func (t *Tracker) SetStoragePressure(pressure wire.StoragePressure) {
	t.storagePressure.Store(uint32(pressure))
}

// GetStoragePressure returns the latest report of node, which may be this one. A
// suspected node has none, because its groups continue without it.
func (t *Tracker) GetStoragePressure(node kv.NodeID) wire.StoragePressure {
	if node == t.config.NodeID {
		return wire.StoragePressure(t.storagePressure.Load())
	}
	if p := t.getOrCreatePeer(node); !p.suspected.Load() {
		return wire.StoragePressure(p.storagePressure.Load())
	}
	return wire.PressureNone
}
