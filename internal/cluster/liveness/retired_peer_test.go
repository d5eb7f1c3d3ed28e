package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// addDeadNode lists a node without replicas in the zone of neighbor. Like a transport, the observer reports each failed dial.
func (c *testCluster) addDeadNode(observer, neighbor *testNode, isRetired bool) (id kv.NodeID, dialCount *int) {
	id, dialCount = kv.NodeID(len(c.directory.Nodes)+1), new(int)
	c.directory.Nodes = append(slices.Clip(c.directory.Nodes), directory.Node{ID: id, Address: fmt.Sprint("host:", id), Zone: c.directory.FindNode(neighbor.id).Zone, Retired: isRetired})
	for _, n := range c.nodes {
		n.config.Send = dropMessagesTo(id, n.config.Send, func() {
			if n == observer {
				*dialCount++
				n.ReportConnectionLost(id, c.now)
			}
		})
	}
	observer.ReportConnectionLost(id, c.now)
	return id, dialCount
}

func dropMessagesTo[Message any](id kv.NodeID, send func(kv.NodeID, Message), onDrop func()) func(kv.NodeID, Message) {
	return func(to kv.NodeID, message Message) {
		if to == id {
			onDrop()
		} else {
			send(to, message)
		}
	}
}

func TestRetiredNodeGetsNoHeartbeatsAndStaysSuspected(t *testing.T) {
	c, n, second, _ := startTestCluster(t)
	retiredID, dialCount := c.addDeadNode(n, second, true)
	c.runFor(2 * watchDuration)
	requireEqual(t, "dial_count", *dialCount, 0)
	requireEqual(t, "is_suspected", n.IsSuspected(retiredID), true)
}

func TestStallBesideADeadNodeInEachOtherZoneIsNoIsolation(t *testing.T) {
	for _, isRetired := range []bool{true, false} {
		for _, stall := range []time.Duration{300 * time.Millisecond, 5 * time.Second} {
			c, n, second, third := startTestCluster(t)
			c.addDeadNode(n, second, isRetired)
			c.addDeadNode(n, third, isRetired)
			c.runFor(time.Second)
			n.isPaused, second.isPaused, third.isPaused = true, true, true
			c.runFor(stall)
			n.isPaused, second.isPaused, third.isPaused = false, false, false
			for end := c.now + time.Second; c.now < end; c.runStep() {
				requireEqual(t, fmt.Sprintf("is_retired=%t stall=%v: is_isolated", isRetired, stall), n.IsIsolated(), false)
			}
			n.setIsolated(true)
			c.runUntil(promiseDuration, n.IsIsolated)
		}
	}
}
