package simulation

import (
	"sync"
	"time"
)

// redialDelay mirrors the transport's first backoff.
const redialDelay = 5 * time.Millisecond

// resetConnections tells every peer that its connection to the host closed. Those that reach the
// host's machine then find that it refuses connections.
func (n *Network) resetConnections(host *Host) {
	id := host.GetID()
	for _, peer := range n.cluster.Hosts {
		p := peer.process
		if p == nil {
			continue
		}
		n.reportLoss(p, id)
		if n.OmitsRefusals {
			continue
		}
		p.schedule(redialDelay+3*n.ZoneDelay, func() {
			if host.process == nil && n.getLink(peer, host).blockCount == 0 && n.getLink(host, peer).blockCount == 0 {
				p.node.ReportDialRefused(id)
			}
		})
	}
}

// RefuseDials makes each of dialers see a reset and a refused dial of host, whether or not that runs,
// as a proxy or a firewall can. It loses no frame.
func (n *Network) RefuseDials(dialers []*Host, host *Host) {
	n.cluster.tracer.writeLine("refuse dials from=%v to=%v", dialers, host)
	id := host.GetID()
	for _, dialer := range dialers {
		if p := dialer.process; p != nil && dialer != host && id != 0 {
			n.reportLoss(p, id)
			p.schedule(n.ZoneDelay, func() { p.node.ReportDialRefused(id) })
		}
	}
}

// startFalseRefusal makes a live host look dead. It is cut off from its peers briefly or until the end
// of the fault, and keeps serving its own clients from leases that its followers have already ended.
func (i *injector) startFalseRefusal() func() {
	host, network := i.sampleHost(), i.cluster.Network
	dialers := i.cluster.Hosts
	if i.random.sampleChance(0.3) {
		dialers = i.sampleZone()
	}
	heal := sync.OnceFunc(network.Separate([]*Host{host}, dialers))
	network.RefuseDials(dialers, host)
	if i.random.sampleChance(0.5) {
		i.cluster.Schedule(i.random.sampleDuration(time.Millisecond, 100*time.Millisecond), func() {
			i.contacts.recordFaults(i.cluster)
			heal()
		})
	}
	return heal
}
