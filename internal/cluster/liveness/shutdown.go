package liveness

// AnnounceShutdown gives this node SlownessShutdown for the rest of its run, and tells the peers that share its groups.
// Its leaders then transfer their leases, and no peer returns one or expects a direct acknowledgement from it.
func (t *Tracker) AnnounceShutdown() {
	t.getOrCreatePeer(t.config.NodeID).lag.isShuttingDown.Store(true)
	for p := range t.iteratePeers() {
		if p.replicaCount.Load() > 0 {
			t.SendLagReport(p.id)
		}
	}
	t.config.OnChange()
}
