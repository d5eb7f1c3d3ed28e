package simulation

import (
	"slices"
	"time"
)

// contactLog records until when faults may have broken contact, including their recoveryPeriod.
type contactLog struct {
	// brokenUntil has an item for each direction of a link. The link of a host to itself stands for the host.
	brokenUntil map[[2]*Host]time.Duration
	// allBrokenUntil is set by network noise and by unlocated faults.
	allBrokenUntil time.Duration
	// unlocatedFaultCount counts the active faults that the state of hosts and links does not show, such as lost data.
	unlocatedFaultCount int
}

// recordFaults must be called after the start and before the end of each fault.
func (l *contactLog) recordFaults(c *Cluster) {
	if l.brokenUntil == nil {
		l.brokenUntil = map[[2]*Host]time.Duration{}
	}
	until := c.now + recoveryPeriod
	if l.unlocatedFaultCount > 0 || c.Network.Noise != (Noise{}) {
		l.allBrokenUntil = until
	}
	for _, host := range c.Hosts {
		self := [2]*Host{host, host}
		if n := host.GetNode(); n == nil || !n.IsReady() || host.diskGate.closed || host.FreeDiskBytes != 0 || host.SyncDelay != defaultSyncDelay {
			l.brokenUntil[self] = until
		} else if stalledUntil := host.process.delayedUntil; stalledUntil != 0 {
			l.brokenUntil[self] = max(l.brokenUntil[self], stalledUntil+recoveryPeriod)
		}
	}
	for hosts, link := range c.Network.links {
		if link.blockCount > 0 {
			l.brokenUntil[hosts] = until
		}
	}
}

// hasLostContact is false if coordinator and all hosts of two zones, which are a
// majority of every group, have been healthy and connected since the given time.
func (l *contactLog) hasLostContact(coordinator *Host, since time.Duration) bool {
	c := coordinator.cluster
	l.recordFaults(c)
	return l.allBrokenUntil > since || !slices.ContainsFunc(zoneNames[:], func(faultyZone string) bool {
		isNeeded := func(host *Host) bool {
			return host == coordinator || (host.Zone != faultyZone && (!host.destroyed || host.decommissionedAt+recoveryPeriod > since))
		}
		for hosts, until := range l.brokenUntil {
			if until > since && isNeeded(hosts[0]) && isNeeded(hosts[1]) {
				return false
			}
		}
		return true
	})
}

// wasLinkBroken reports whether a fault has broken either direction of a link since the given time.
func (l *contactLog) wasLinkBroken(first, second *Host, since time.Duration) bool {
	return max(l.brokenUntil[[2]*Host{first, second}], l.brokenUntil[[2]*Host{second, first}]) > since
}
