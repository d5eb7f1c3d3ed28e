package node

import "github.com/lemonfield-pay/parakv/internal/cluster/liveness"

// BeginShutdown makes the node transfer its leases, and ask its clients to use other nodes. It
// still serves every request. Unlike a drain, this needs no change of the directory, and ends with the run.
func (n *Node) BeginShutdown() { n.control.post(n.liveness.AnnounceShutdown) }

func (n *Node) isShuttingDown() bool {
	return n.liveness.GetSlowness(n.id) == liveness.SlownessShutdown
}

// CheckIdleness follows BeginShutdown, and reports whether an exit would cause neither an election nor a recovery. A
// lease that no other replica can take does not count, as when a whole cluster stops. It calls done on a loop.
func (n *Node) CheckIdleness(done func(isIdle bool)) {
	isIdle := n.isShuttingDown()
	visitShards(n.shards, func(s *shard) {
		isIdle = isIdle && !s.host.HasLeaseToTransfer() && !s.coordinator.HasUnfinishedRequests()
	}, func() { done(isIdle) })
}
