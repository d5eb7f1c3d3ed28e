package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// operatorDelay is how long a replica waits for a dead node before an operator acts.
const operatorDelay = 10 * time.Second

// abandonmentSpreadTime covers two of the heartbeats that every node exchanges with the system group.
const abandonmentSpreadTime = 2 * time.Second

// deadNodeWait is the wait of a group's replica on host for deadNode.
type deadNodeWait struct {
	group    int
	host     *Host
	deadNode kv.NodeID
}

// abandonDeadNodes is the operator of a healed cluster in which a replica that restarted
// without a last contact waits for a node whose machine or disk is gone.
func (r *run) abandonDeadNodes() (waits []deadNodeWait, err error) {
	c := r.cluster
	var deadNodes []kv.NodeID
	err = c.pollReplicas(operatorDelay, func(groups [][]Replica) string {
		deadNodes, waits = nil, c.listDeadNodeWaits(groups)
		for _, wait := range waits {
			if !slices.Contains(deadNodes, wait.deadNode) {
				deadNodes = append(deadNodes, wait.deadNode)
			}
		}
		if len(deadNodes) == 0 {
			return ""
		}
		return fmt.Sprintf("replicas wait for dead_nodes=%v", deadNodes)
	})
	if err == nil && r.scenario.abandonsEveryDeadNode {
		return nil, r.abandonUnawaitedNodes()
	}
	if !errors.Is(err, ErrTimeout) {
		return nil, err
	}
	for _, id := range deadNodes {
		r.injector.faultCounts["node_abandoned"]++
		for _, host := range c.Hosts {
			if slices.ContainsFunc(waits, func(wait deadNodeWait) bool { return wait.host == host && wait.deadNode == id }) {
				host.abandonNode(id)
			}
		}
	}
	return waits, r.abandonNodesThatTheDirectoryAwaits()
}

// abandonUnawaitedNodes abandons the dead nodes on every running host, although no replica waits for them.
func (r *run) abandonUnawaitedNodes() error {
	c := r.cluster
	for _, member := range c.GetLatestDirectory().Nodes {
		if c.FindHost(member.ID) != nil || !member.HasAddress() {
			continue
		}
		r.injector.faultCounts["node_abandoned"]++
		for _, host := range c.Hosts {
			if host.GetNode() != nil {
				host.abandonNode(member.ID)
			}
		}
	}
	return r.abandonNodesThatTheDirectoryAwaits()
}

// abandonNodesThatTheDirectoryAwaits follows an abandonment. If that has resumed the system
// group, directory changes wait for the other dead nodes.
func (r *run) abandonNodesThatTheDirectoryAwaits() error {
	c := r.cluster
	if err := c.RunFor(operatorDelay); err != nil {
		return err
	}
	for _, host := range c.Hosts {
		if n, sample := host.GetNode(), new(parakvv1.SampleNodeResponse); n != nil {
			n.AddWaitDetails(sample, func() {
				for _, id := range sample.DirectoryAwaitedNodeIds {
					if c.FindHost(kv.NodeID(id)) == nil {
						host.abandonNode(kv.NodeID(id))
					}
				}
			})
		}
	}
	return nil
}

// precedesAbandonment reports whether failure is about a read from before all nodes knew of an abandonment.
func (c *Cluster) precedesAbandonment(failure *parakvv1.Error) bool {
	var timestamp hlc.Timestamp
	_, err := fmt.Sscanf(failure.Message, "read_timestamp=%d", &timestamp)
	return err == nil && timestamp < c.abandonmentKnownAt
}

func (h *Host) abandonNode(id kv.NodeID) {
	// The clocks of nodes that are not ready can differ by seconds, and the latest one dates the abandonment.
	h.cluster.abandonmentKnownAt = max(h.cluster.abandonmentKnownAt, h.GetNode().ReadClusterTime().Add(abandonmentSpreadTime))
	h.GetNode().AbandonNode(id, func(err error) { h.cluster.tracer.writeLine("%v abandoned node=%d error=%v", h, id, err) })
}

func (c *Cluster) listDeadNodeWaits(groups [][]Replica) (waits []deadNodeWait) {
	for group, replicas := range groups {
		for _, replica := range replicas {
			for _, id := range replica.AwaitedNodes {
				if c.FindHost(id) == nil {
					waits = append(waits, deadNodeWait{group: group, host: replica.Host, deadNode: id})
				}
			}
		}
	}
	return waits
}
