package replica

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// FindStoragePressure implements leaseholder.Replica.
func (r *Replica) FindStoragePressure() (highest wire.StoragePressure, node kv.NodeID) {
	for _, voter := range r.membership.Voters {
		if pressure := r.context.Liveness.GetStoragePressure(voter.Node()); pressure > highest {
			highest, node = pressure, voter.Node()
		}
	}
	return highest, node
}

// lacksSpaceForRows reports that a new replica must not receive its snapshot yet.
func (r *Replica) lacksSpaceForRows() bool {
	return !r.membership.hasVote(r.id) && r.context.Liveness.GetStoragePressure(r.context.NodeID) == wire.PressureDiskFull
}
