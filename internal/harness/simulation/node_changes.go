package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

const (
	// maxHostCount keeps a run with many joins quick.
	maxHostCount          = 12
	nodeStatePollInterval = 500 * time.Millisecond
)

// samplePlacement lets placement split and move ranges in half of the runs, and
// gives it time to do so under faults in some of those.
func (s *scenario) samplePlacement(r random) {
	if s.config.Settings.IsBalancingPaused = r.sampleChance(0.5); s.config.Settings.IsBalancingPaused {
		return
	}
	s.config.Settings.MaxRangeBytes = sampleElement[uint64](r, 0, 2<<10, 16<<10)
	s.config.Settings.CopyBytesPerSecond = sampleElement[uint64](r, 0, 64<<10)
	if r.sampleChance(0.5) {
		s.config.GroupCount = 0
	}
	if r.sampleChance(0.3) && s.roundDuration < 10*time.Second {
		s.faultNames = append(s.faultNames, "join", "drain", "decommission")
		s.roundDuration, s.meanFaultGap, s.meanArrivalGap = 4*s.roundDuration, 2*s.meanFaultGap, 4*s.meanArrivalGap
	}
}

func (i *injector) startJoin() func() {
	if len(i.cluster.Hosts) < maxHostCount {
		i.cluster.AddHost(sampleElement(i.random, zoneNames[:]...))
	}
	return nil
}

// startDrain ends with an activation, or with the restart that a drain prepares for.
func (i *injector) startDrain() func() {
	host := i.sampleHost()
	i.requestNodeState(host.GetID(), directory.NodeDraining)
	return func() {
		if n := host.GetNode(); n != nil && n.IsDraining() && i.random.sampleChance(0.5) {
			i.startFault("drained_restart", fault{func(*injector) func() { host.Crash(CrashProcess); return host.Restart }, true})()
		} else {
			i.requestNodeState(host.GetID(), directory.NodeActive)
		}
	}
}

// startDecommission sometimes cancels it again.
func (i *injector) startDecommission() func() {
	id := i.sampleHost().GetID()
	i.requestNodeState(id, directory.NodeDecommissioning)
	if i.random.sampleChance(0.7) {
		return nil
	}
	return func() { i.requestNodeState(id, directory.NodeActive) }
}

// requestNodeState asks a random node once.
func (i *injector) requestNodeState(id kv.NodeID, state directory.NodeState) {
	p := i.sampleHost().process
	if p == nil {
		return
	}
	p.execute(func() {
		p.node.SetNodeState(id, state, func(err error) {
			i.cluster.tracer.writeLine("%v set node=%d to state=%v error=%v", p.host, id, state, err)
			if err == nil {
				i.faultCounts["node_"+state.String()]++
			}
		})
	})
}

// finishNodeChanges activates the draining nodes of a healed cluster, and waits
// for every decommission. It adds a host to a zone that lost its other members.
func (r *run) finishNodeChanges() error {
	c := r.cluster
	for deadline := c.now + 2*convergenceTimeout; ; {
		var pending []directory.Node
		for _, host := range c.Hosts {
			if n := host.GetNode(); n != nil && n.GetDirectory().FindNode(n.GetID()).State != directory.NodeActive {
				pending = append(pending, *n.GetDirectory().FindNode(n.GetID()))
			}
		}
		for _, zone := range zoneNames {
			if !slices.ContainsFunc(c.Hosts, func(host *Host) bool {
				return host.Zone == zone && !host.destroyed && !slices.ContainsFunc(pending, func(node directory.Node) bool { return node.ID == host.GetID() && !node.IsMember() })
			}) {
				c.AddHost(zone)
			}
		}
		if len(pending) == 0 {
			return nil
		}
		if c.now >= deadline {
			return fmt.Errorf("%w: nodes=%+v are still draining or being decommissioned", ErrTimeout, pending)
		}
		if index := slices.IndexFunc(pending, func(node directory.Node) bool { return node.State == directory.NodeDraining }); index >= 0 {
			r.injector.requestNodeState(pending[index].ID, directory.NodeActive)
		}
		if err := c.RunFor(nodeStatePollInterval); err != nil {
			return err
		}
	}
}
